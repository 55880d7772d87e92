// The user at the other end of a loopback TCP connection. It authenticates peers where there are no
// credentials. All functions are thread-safe.
#pragma once

#include <sys/types.h>

#include "base/status.h"

namespace neurocut::transport {

enum class SocketTable {
  kAny,    // sock_diag, and then /proc if that has no entry.
  kProcfs  // /proc/net/tcp and tcp6. It scans all sockets, but needs no CONFIG_INET_DIAG.
};

// Returns the owner of the peer's socket. `descriptor` is a connected TCP socket. Fails with
// kUnavailable if no process holds the peer's socket, as before its accept and after its close, and
// with kPermissionDenied if this network namespace has no such socket.
StatusOr<uid_t> FindPeerUser(int descriptor, SocketTable table = SocketTable::kAny);

// Like FindPeerUser, but also fails with kPermissionDenied unless that user is root or this
// process's effective user.
Status CheckPeerUser(int descriptor);

}  // namespace neurocut::transport
