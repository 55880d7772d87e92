#include "tools/launcher/port_reservations.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <random>

namespace neurocut::tools {
namespace {

constexpr uint32_t kFirstAutomaticPort = 10'000;
constexpr uint32_t kAutomaticPortCount = 22'000;

template <typename SocketAddress>
bool BindSocket(const FileDescriptor& socket, const SocketAddress& address) {
  return bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

StatusOr<FileDescriptor> ReservePort(const transport::Address& address) {
  sockaddr_un name{.sun_family = AF_UNIX};
  ("neurocut/" + address.ToString()).copy(name.sun_path + 1, sizeof(name.sun_path) - 1);
  FileDescriptor reservation(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!reservation.is_open() || !BindSocket(reservation, name)) {
    return MakeSystemError("listen on", address.ToString());
  }
  sockaddr_in endpoint{.sin_family = AF_INET, .sin_port = htons(address.port)};
  if (inet_pton(AF_INET, address.host.c_str(), &endpoint.sin_addr) != 1) {
    return MakeError(StatusCode::kInvalidArgument, "'{}' is not an IPv4 address", address.host);
  }
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  if (!probe.is_open() ||
      setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      !BindSocket(probe, endpoint)) {
    return MakeSystemError("listen on", address.ToString());
  }
  return reservation;
}

}  // namespace

Status PortReservations::ReservePorts(const transport::Address& first, uint16_t count) {
  std::map<std::string, FileDescriptor> sockets;
  for (uint16_t index = 0; index < count; ++index) {
    const transport::Address address{first.host, static_cast<uint16_t>(first.port + index)};
    ASSIGN_OR_RETURN(sockets[address.ToString()], ReservePort(address));
  }
  sockets_.merge(sockets);
  return OkStatus();
}

StatusOr<uint16_t> PortReservations::AllocatePorts(const std::string& host, uint16_t count) {
  uint32_t& offset =
      next_offsets_.try_emplace(host, std::random_device()() % kAutomaticPortCount).first->second;
  Status status;
  for (uint32_t attempt = 0; attempt < kAutomaticPortCount; ++attempt) {
    const uint16_t port = kFirstAutomaticPort + offset++ % kAutomaticPortCount;
    status = ReservePorts({host, port}, count);
    if (status.ok()) return port;
  }
  return AddContext(status, "no port is free");
}

}  // namespace neurocut::tools
