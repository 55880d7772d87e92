#include "consensus/socket_reset.h"

#include <absl/strings/numbers.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>

#include "base/files.h"

namespace neurocut::consensus {
namespace {

namespace fs = std::filesystem;

bool ResetIfStalled(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      info.tcpi_retransmits == 0) {
    return false;
  }
  // Unlike shutdown, this discards the unsent bytes, and sends the peer a reset at once.
  const sockaddr no_address{.sa_family = AF_UNSPEC};
  return connect(socket.get(), &no_address, sizeof(no_address)) == 0;
}

}  // namespace

StatusOr<int> ResetStalledSockets(pid_t pid) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (process.get() < 0) return MakeSystemError("open", fmt::format("process {}", pid));
  int reset_count = 0;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    std::error_code ignored;
    int number = 0;
    if (!fs::read_symlink(entry->path(), ignored).string().starts_with("socket:") ||
        !absl::SimpleAtoi(entry->path().filename().string(), &number)) {
      continue;
    }
    const FileDescriptor socket(
        static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), number, 0)));
    if (socket.get() < 0 && errno != EBADF) return MakeSystemError("copy", entry->path());
    reset_count += socket.get() >= 0 && ResetIfStalled(socket) ? 1 : 0;
  }
  return reset_count;
}

}  // namespace neurocut::consensus
