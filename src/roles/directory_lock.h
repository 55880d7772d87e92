#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "base/status.h"
#include "base/time.h"
#include "cluster/files.h"

namespace neurocut::roles {

// Exclusive use of a directory by one process: a POSIX record lock on the file `neurocut.lock` in
// it. The lock ends with the process, children do not inherit it, and the kernel reports who holds
// it, so no process id is ever read from a stale file.
class DirectoryLock {
 public:
  // Creates `directory` if it is missing. Waits up to a second for a holder that is exiting, and
  // then fails with kAlreadyExists.
  static StatusOr<DirectoryLock> Acquire(const std::filesystem::path& directory);

  // The holder itself must not call these two: closing the file would release its lock.
  static StatusOr<std::optional<pid_t>> FindHolder(const std::filesystem::path& directory);
  // Sends `signal_number` and SIGCONT to the holder, if any, and waits until the lock is free.
  // Fails with kDeadlineExceeded after `timeout`.
  static Status StopHolder(const std::filesystem::path& directory, int signal_number,
                           Duration timeout);

 private:
  explicit DirectoryLock(FileDescriptor file) : file_(std::move(file)) {}

  FileDescriptor file_;
};

}  // namespace neurocut::roles
