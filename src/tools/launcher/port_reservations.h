#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/status.h"
#include "cluster/files.h"
#include "transport/address.h"

namespace neurocut::tools {

// Keeps other `neurocut up` processes away from a cluster's ports, also while a node restarts. A
// reservation is an abstract Unix socket named after the address, so it is atomic, belongs to the
// network namespace and ends with this object or the process. Not thread-safe.
class PortReservations {
 public:
  // Reserves `count` consecutive ports, all or none. Fails if one is reserved already, even by this
  // object, or cannot be bound. `first.host` must be an IPv4 address.
  Status ReservePorts(const transport::Address& first, uint16_t count);

  // Returns the first of `count` newly reserved ports, which are below the range from which the
  // kernel picks the ports of outgoing connections by default.
  StatusOr<uint16_t> AllocatePorts(const std::string& host, uint16_t count);

  // Has no effect unless this object has reserved `address`.
  void ReleasePort(const transport::Address& address) { sockets_.erase(address.ToString()); }

 private:
  std::map<std::string, FileDescriptor> sockets_;  // By address.
  std::map<std::string, uint32_t> next_offsets_;   // For each host.
};

}  // namespace neurocut::tools
