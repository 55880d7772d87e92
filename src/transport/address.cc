#include "transport/address.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include "base/files.h"

namespace neurocut::transport {

bool IsIpAddress(const std::string& host) {
  in6_addr parsed{};
  return !host.contains('\0') && (inet_pton(AF_INET, host.c_str(), &parsed) == 1 ||
                                  inet_pton(AF_INET6, host.c_str(), &parsed) == 1);
}

std::string GetWildcardHost() {
  const FileDescriptor probe(socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return probe.is_open() ? "::" : "0.0.0.0";
}

void EnableDualStack(int socket_descriptor) {
  const int is_v6_only = 0;
  setsockopt(socket_descriptor, IPPROTO_IPV6, IPV6_V6ONLY, &is_v6_only, sizeof(is_v6_only));
}

Status ValidateHost(const std::string& host) {
  constexpr size_t kMaxHostNameBytes = 253;
  const bool is_name =
      !host.empty() && host.size() <= kMaxHostNameBytes && std::ranges::all_of(host, [](char c) {
        return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_';
      });
  if (is_name || IsIpAddress(host)) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "\"{}\" is not a host name or an IP address",
                   host);
}

StatusOr<Address> Address::Parse(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (colon_index == std::string_view::npos || host.contains(':') != is_bracketed) {
    return MakeError(StatusCode::kInvalidArgument,
                     "address \"{}\" must have the form host:port or [IPv6 address]:port", text);
  }
  if (is_bracketed) host = host.substr(1, host.size() - 2);

  Address address{.host = std::string(host)};
  RETURN_IF_ERROR(ValidateHost(address.host));
  const auto [end, error] = std::from_chars(&text[colon_index] + 1, text.end(), address.port);
  if (error != std::errc() || end != text.end()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the port of address \"{}\" must be an integer from 0 to 65535", text);
  }
  return address;
}

std::string Address::ToString() const {
  return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

bool Address::IsLoopback() const {
  if (in_addr v4{}; inet_pton(AF_INET, host.c_str(), &v4) == 1) {
    return ntohl(v4.s_addr) >> 24 == IN_LOOPBACKNET;
  }
  if (in6_addr v6{}; inet_pton(AF_INET6, host.c_str(), &v6) == 1) return IN6_IS_ADDR_LOOPBACK(&v6);
  return host == "localhost";
}

}  // namespace neurocut::transport
