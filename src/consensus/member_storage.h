#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "base/status.h"
#include "base/time.h"
#include "consensus/gate.pb.h"
#include "runtime/directory.h"

namespace neurocut::consensus {

// A controller's consensus directory: the bootstrap protocol's state file and the member's data
// directory. Calls block, are made one at a time while no member runs, and may be repeated after an
// error.
class MemberStorage {
 public:
  struct PreparedMember {
    std::filesystem::path directory;
    Duration sync_latency{};  // The lowest of several samples.
  };

  // Fails if the state file has another format version or `cluster_id`.
  static StatusOr<std::unique_ptr<MemberStorage>> Open(const std::filesystem::path& path,
                                                       std::string cluster_id);
  ~MemberStorage();

  // Raises the promised ballot to at least `ballot`, durably, and reads the disk. Fails while
  // another process holds the lock. damage() has the cause if the result is marked as damaged.
  StatusOr<gate::DiskState> Promise(uint64_t ballot);

  // Atomically replaces the stored member with a new one of `generation`: the learner
  // `learner_id` if that is given, else the initial voter `controller_index`. Call Promise first.
  // Its copy is kept, and later calls of Promise return it unless the new member's is newer.
  StatusOr<PreparedMember> ReplaceMember(const gate::Generation& generation,
                                         uint32_t controller_index,
                                         std::optional<uint64_t> learner_id = std::nullopt,
                                         uint64_t member_nonce = 0);

  // The lowest of `sample_count` samples. Unlike the other calls, it may run beside a member.
  StatusOr<Duration> MeasureSyncLatency(int sample_count);

  const Status& damage() const { return damage_; }
  // The member process inherits it, so that the directory stays locked until that process is gone.
  int lock_descriptor() const { return lock_descriptor_; }

 private:
  MemberStorage() = default;

  // Returns nothing if `content` is damaged.
  StatusOr<std::optional<gate::StateFile>> ParseState(const std::string& content) const;
  Status LoadState();
  // Keeps an unreadable state file under another name, and restores it once it is readable.
  Status PreserveUnreadableState();
  Status RemoveUnreadableState();
  Status StoreState(const gate::StateFile& state);
  Status RemoveUnusedMembers();

  std::filesystem::path path_;
  std::string cluster_id_;
  std::unique_ptr<runtime::Directory> directory_;
  int lock_descriptor_ = -1;
  gate::StateFile state_;
  std::optional<gate::Copy> copy_;  // Cached until the next ReplaceMember.
  Status damage_;
  TimePoint first_read_error_time_ = kDistantFuture;  // Of the state file, while the errors last.
};

}  // namespace neurocut::consensus
