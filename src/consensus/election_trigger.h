// Decides when this controller makes an etcd member start a raft election. etcd's own election
// timeout is fixed when a member starts, so it is long, and this one follows the disks and links.
// It affects progress only. No I/O and no clock; not thread-safe.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "consensus/bootstrap_protocol.h"

namespace neurocut::consensus {

// Two report intervals and some slack: an echo is never older while a controller works.
inline constexpr Duration kMaxEchoAge = 300ms;

// For an election, which needs two round trips and two fsyncs.
Duration ComputeElectionTimeout(Duration sync_latency, Duration round_trip_time);

// After this long without an answer, a controller counts as failed. On slow disks an election takes
// seconds, so a short stall is awaited.
Duration ComputeSilenceTimeout(Duration sync_latency);

class ElectionTrigger {
 public:
  struct Input {
    // Since when this controller has waited for a transaction, and has said so in its reports.
    TimePoint wait_start_time;
    // The current members whose controllers have answered since then, and lately.
    ReportList voters;
    uint32_t controller_index = 0;  // Of this controller.
    uint64_t own_term = 0;          // Of its member, or 0.
    uint64_t leader_id = 0;         // As its member knows it, or 0.
    bool is_leader_silent = false;  // Its controller was already silent before the wait.
    Duration round_trip_time{};
  };
  struct Campaign {
    uint32_t controller_index = 0;
    uint64_t term = 0;  // The member campaigns in the next one, unless its own is higher.
  };

  // Call it often during a wait. The caller passes the result to that controller's member.
  std::optional<Campaign> Advance(const Input& input, TimePoint now);

  // The fsync time of a majority, as of the last Advance that knew one.
  Duration sync_latency() const { return sync_latency_; }

 private:
  Duration sync_latency_{};
  uint64_t term_ = 0;
  uint64_t leader_id_ = 0;
  TimePoint term_change_time_ = kDistantPast;  // If it was during a wait.
  TimePoint advance_time_ = kDistantPast;
  uint32_t recent_count_ = 0;  // Of campaigns in close succession.
  TimePoint last_time_ = kDistantPast;
  Campaign last_campaign_;
};

}  // namespace neurocut::consensus
