#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut::transport {

struct Address {
  std::string host;  // A host name, or an IPv4 or IPv6 address without brackets.
  uint16_t port = 0;

  // Accepts "host:port" and "[IPv6 address]:port". Port 0 is valid.
  static StatusOr<Address> Parse(std::string_view text);
  // The inverse of Parse.
  std::string ToString() const;
  // True for "localhost", 127.0.0.0/8 and ::1. Resolves no name.
  bool IsLoopback() const;

  friend bool operator==(const Address&, const Address&) = default;
};

bool IsIpAddress(const std::string& host);

// Returns the host that listens on every interface: "::", or "0.0.0.0" if the kernel has no IPv6.
std::string GetWildcardHost();

// Lets a socket that is bound to "::" accept IPv4 too, whatever net.ipv6.bindv6only is. Call it
// before bind. Has no effect on an IPv4 socket.
void EnableDualStack(int socket_descriptor);

// Succeeds for an IP address, and for a name of letters, digits, '.', '-' and '_'.
Status ValidateHost(const std::string& host);

}  // namespace neurocut::transport
