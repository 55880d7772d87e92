#include "transport/socket_owner.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>
#include <optional>
#include <sstream>

#include "base/files.h"

namespace neurocut::transport {
namespace {

// In network byte order. An IPv4 address is in its IPv4-mapped form.
struct SocketAddress {
  bool is_ipv4() const { return words[0] == 0 && words[1] == 0 && words[2] == htonl(0xffff); }
  size_t GetFirstWordIndex(bool as_ipv4) const { return as_ipv4 ? words.size() - 1 : 0; }

  std::array<uint32_t, 4> words{};
  uint16_t port = 0;
};

struct SocketEntry {
  uint32_t state = 0;
  uid_t user = 0;
  uint64_t inode = 0;
};

// `get_name` is getsockname or getpeername.
std::optional<SocketAddress> GetSocketAddress(int descriptor, decltype(getsockname)* get_name) {
  union {
    sockaddr any;
    sockaddr_in ipv4;
    sockaddr_in6 ipv6;
  } name{.ipv6 = {}};
  socklen_t size = sizeof(name);
  if (get_name(descriptor, &name.any, &size) != 0) return std::nullopt;
  if (name.any.sa_family == AF_INET) {
    return SocketAddress{{0, 0, htonl(0xffff), name.ipv4.sin_addr.s_addr}, name.ipv4.sin_port};
  }
  SocketAddress address{.port = name.ipv6.sin6_port};
  std::memcpy(address.words.data(), &name.ipv6.sin6_addr, sizeof(address.words));
  return address;
}

// An IPv4 query also finds an IPv6 socket with IPv4-mapped addresses.
std::optional<SocketEntry> QuerySockDiag(const SocketAddress& source,
                                         const SocketAddress& destination) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 query;
  } request{};
  request.header = {.nlmsg_len = sizeof(request),
                    .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                    .nlmsg_flags = NLM_F_REQUEST};
  request.query.sdiag_family = source.is_ipv4() ? AF_INET : AF_INET6;
  request.query.sdiag_protocol = IPPROTO_TCP;
  request.query.idiag_states = UINT32_MAX;
  inet_diag_sockid& id = request.query.id;
  id.idiag_sport = source.port;
  id.idiag_dport = destination.port;
  const size_t first_index = source.GetFirstWordIndex(source.is_ipv4());
  std::copy(source.words.begin() + first_index, source.words.end(), id.idiag_src);
  std::copy(destination.words.begin() + first_index, destination.words.end(), id.idiag_dst);
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  // The kernel queues its reply during the send, and the receive drops the attributes.
  struct {
    nlmsghdr header;
    inet_diag_msg entry;
  } reply{};
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!netlink.is_open() || send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      recv(netlink.get(), &reply, sizeof(reply), MSG_DONTWAIT) != sizeof(reply) ||
      reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  // Without a connected socket, the kernel returns a listener on the source port.
  if (reply.entry.id.idiag_dport != destination.port) return std::nullopt;
  return SocketEntry{reply.entry.idiag_state, reply.entry.idiag_uid, reply.entry.idiag_inode};
}

std::string FormatProcfsAddress(const SocketAddress& address, bool as_ipv4) {
  std::string text;
  for (size_t index = address.GetFirstWordIndex(as_ipv4); index < address.words.size(); ++index) {
    text += fmt::format("{:08X}", address.words[index]);
  }
  return fmt::format("{}:{:04X}", text, ntohs(address.port));
}

StatusOr<SocketEntry> ScanProcfs(const SocketAddress& source, const SocketAddress& destination) {
  for (const bool as_ipv4 : {true, false}) {
    if (as_ipv4 && !source.is_ipv4()) continue;
    const char* path = as_ipv4 ? "/proc/thread-self/net/tcp" : "/proc/thread-self/net/tcp6";
    std::ifstream file(path);
    if (!file && errno != ENOENT) {
      return MakeError(StatusCode::kUnavailable, "{}", GetMessage(MakeSystemError("open", path)));
    }
    const std::string key = fmt::format(": {} {} ", FormatProcfsAddress(source, as_ipv4),
                                        FormatProcfsAddress(destination, as_ipv4));
    for (std::string line; std::getline(file, line);) {
      const size_t offset = line.find(key);
      if (offset == std::string::npos) continue;
      // The columns are st, tx_queue:rx_queue, tr:tm->when, retrnsmt, uid, timeout and inode.
      std::istringstream columns(line.substr(offset + key.size()));
      SocketEntry entry;
      std::string unused;
      columns >> std::hex >> entry.state >> unused >> unused >> unused >> std::dec >> entry.user >>
          unused >> entry.inode;
      if (columns) return entry;
    }
  }
  return absl::PermissionDeniedError("the peer's socket is not in this network namespace");
}

}  // namespace

StatusOr<uid_t> FindPeerUser(int descriptor, SocketTable table) {
  Status closed_error = absl::UnavailableError("no process holds the peer's socket");
  const std::optional<SocketAddress> local = GetSocketAddress(descriptor, getsockname);
  const std::optional<SocketAddress> peer = GetSocketAddress(descriptor, getpeername);
  if (!local || !peer) return closed_error;
  const std::optional<SocketEntry> found =
      table == SocketTable::kAny ? QuerySockDiag(*peer, *local) : std::nullopt;
  const StatusOr<SocketEntry> entry = found ? *found : ScanProcfs(*peer, *local);
  // After a reset, the entry may be that of a later connection from the same port.
  if (!GetSocketAddress(descriptor, getpeername)) return closed_error;
  RETURN_IF_ERROR(entry.status());
  // The kernel reports user 0 for a socket that its process has closed.
  if (entry->inode == 0 || entry->state == TCP_SYN_SENT) return closed_error;
  return entry->user;
}

Status CheckPeerUser(int descriptor) {
  ASSIGN_OR_RETURN(const uid_t user, FindPeerUser(descriptor));
  if (user == 0 || user == geteuid()) return OkStatus();
  return MakeError(StatusCode::kPermissionDenied,
                   "the connection belongs to user {}, but the cluster to user {}", user,
                   geteuid());
}

}  // namespace neurocut::transport
