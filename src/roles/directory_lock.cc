#include "roles/directory_lock.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "roles/wait_until.h"
#include "transport/posix_directory.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLockFileName = "neurocut.lock";
constexpr struct flock kWholeFileLock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

}  // namespace

StatusOr<DirectoryLock> DirectoryLock::Acquire(const fs::path& directory) {
  RETURN_IF_ERROR(transport::OpenPosixDirectory(directory).status());
  const fs::path path = directory / kLockFileName;
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) return MakeSystemError("open", path);
  if (WaitUntil(1s, [&] { return fcntl(file.get(), F_SETLK, &kWholeFileLock) == 0; })) {
    return DirectoryLock(std::move(file));
  }
  if (errno != EAGAIN && errno != EACCES) return MakeSystemError("lock", path);
  ASSIGN_OR_RETURN(const std::optional<pid_t> holder, FindHolder(directory));
  return MakeError(StatusCode::kAlreadyExists, "{} is in use by the running process {}",
                   directory.string(), holder.value_or(0));
}

StatusOr<std::optional<pid_t>> DirectoryLock::FindHolder(const fs::path& directory) {
  const fs::path path = directory / kLockFileName;
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() && errno == ENOENT) return std::nullopt;
  struct flock lock = kWholeFileLock;
  if (!file.is_open() || fcntl(file.get(), F_GETLK, &lock) != 0) {
    return MakeSystemError("examine", path);
  }
  if (lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

Status DirectoryLock::StopHolder(const fs::path& directory, int signal_number, Duration timeout) {
  ASSIGN_OR_RETURN(const std::optional<pid_t> holder, FindHolder(directory));
  if (!holder) return OkStatus();
  if (*holder <= 0) {
    return MakeError(StatusCode::kPermissionDenied,
                     "{} is in use by a process of another PID namespace", directory.string());
  }
  const auto is_still_holder = [&] { return FindHolder(directory).value_or(holder) == holder; };
  // If the process id still holds the lock after this call, the descriptor refers to the holder.
  // Kernels before 5.3 lack the call; there the check directly precedes each signal.
  const FileDescriptor process(syscall(SYS_pidfd_open, *holder, 0));
  for (const int number : {signal_number, SIGCONT}) {
    if (!is_still_holder()) return OkStatus();
    const int result = process.is_open()
                           ? syscall(SYS_pidfd_send_signal, process.get(), number, nullptr, 0)
                           : kill(*holder, number);
    if (result != 0 && errno != ESRCH) {
      return MakeSystemError("signal process", std::to_string(*holder));
    }
  }
  if (WaitUntil(timeout, [&] { return !is_still_holder(); })) return OkStatus();
  return MakeError(StatusCode::kDeadlineExceeded, "process {} still uses {} after {} s", *holder,
                   directory.string(), ToSeconds(timeout));
}

}  // namespace neurocut::roles
