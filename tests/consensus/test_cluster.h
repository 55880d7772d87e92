// Controllers that run only EtcdConsensus: one thread and one real etcd process each.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "consensus/etcd_consensus.h"

namespace neurocut::consensus {

// Polls `condition`, and returns false if it does not hold within `timeout`.
bool WaitUntil(const std::function<bool()>& condition, Duration timeout = 90s);

// CompareAndSwap is thread-safe; only the test's thread may call the other methods.
class TestCluster {
 public:
  explicit TestCluster(uint32_t controller_count, bool use_tls = false);
  ~TestCluster();

  uint32_t size() const { return controllers_.size(); }
  const std::filesystem::path& root() const { return root_; }
  // Applies to controllers that start later.
  EtcdOptions& options() { return options_; }
  std::filesystem::path GetDirectory(uint32_t index) const;

  void Start(uint32_t index);
  void StartAll();
  // The member gets SIGKILL.
  void Kill(uint32_t index);
  void KillAll();
  // Ends the controller as SIGTERM does, after its handover.
  void Stop(uint32_t index);
  bool IsRunning(uint32_t index) const { return controllers_[index] != nullptr; }
  // Sends `signal` to the controller's etcd process, if it has one.
  void SignalMember(uint32_t index, int signal);
  // Drops the bootstrap protocol messages that `receiver` gets from `sender`.
  void SetLinkCut(uint32_t sender, uint32_t receiver, bool is_cut);

  // These four need a controller that is not running.
  void WipeDisk(uint32_t index);
  void SaveDisk(uint32_t index);
  void RestoreDisk(uint32_t index);
  void MoveToNewAddress(uint32_t index, bool updates_other_controllers = true);

  std::string DescribeState(uint32_t index);
  bool IsVoting(uint32_t index);
  // Waits until every running controller votes.
  bool WaitForVoters();
  bool WaitForState(uint32_t index, const std::string& text);

  StatusOr<runtime::RegisterValue> CompareAndSwap(uint32_t index, int64_t expected_revision,
                                                  const std::string& bytes);
  // Retries until the outcome is known. Reports a test failure after a timeout.
  runtime::RegisterValue Read(uint32_t index);
  // Writes `count` values, each of which is its revision as text, and returns the last revision.
  int64_t WriteSequence(uint32_t index, int count);

 private:
  class Controller;

  runtime::RegisterValue SwapUntilKnown(uint32_t index, int64_t expected_revision,
                                        const std::string& bytes);
  transport::Address AllocateAddress();
  std::vector<transport::Address> ListNodeAddresses() const;

  std::filesystem::path root_;
  EtcdOptions options_;
  int address_count_ = 0;
  std::vector<std::atomic<bool>> cut_links_;
  std::mutex mutex_;  // Guards changes to `controllers_` against CompareAndSwap.
  std::vector<std::unique_ptr<Controller>> controllers_;
};

// Writes a new authority and a certificate for `name` into `directory`.
transport::TlsFiles CreateTlsFiles(const std::filesystem::path& directory, const std::string& name);

}  // namespace neurocut::consensus
