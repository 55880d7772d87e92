#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "base/status.h"
#include "base/time.h"
#include "consensus/etcd_options.h"

namespace neurocut::consensus {

struct MemberLaunch {
  uint32_t controller_index = 0;
  std::filesystem::path directory;  // Must have a WAL.
  Duration election_timeout{};
  int inherited_descriptor = -1;
};

// Returns the absolute path of the binary that EtcdOptions::etcd_binary selects. Runs each
// candidate, and skips those of an unsupported version.
StatusOr<std::filesystem::path> FindEtcdBinary(const std::filesystem::path& configured_path);

std::string GetPeerUrl(const EtcdOptions& options, uint32_t controller_index);

// A running etcd. The kernel kills it when the thread that called Start ends. Not thread-safe.
class MemberProcess {
 public:
  static StatusOr<std::unique_ptr<MemberProcess>> Start(const EtcdOptions& options,
                                                        const MemberLaunch& launch);
  // Kills the process and blocks until it is gone.
  ~MemberProcess();

  // 0 once CheckRunning has failed.
  pid_t pid() const { return pid_; }
  // Sends SIGKILL and does not wait.
  void Kill() const;

  // Returns an error with the cause once the process has ended. Also bounds the log file's size.
  Status CheckRunning();

 private:
  MemberProcess(pid_t pid, std::filesystem::path log_path)
      : pid_(pid), log_path_(std::move(log_path)) {}

  pid_t pid_;  // 0 once reaped.
  std::filesystem::path log_path_;
  Status exit_status_;
};

}  // namespace neurocut::consensus
