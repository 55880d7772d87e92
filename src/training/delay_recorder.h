#pragma once

#include <map>
#include <span>
#include <utility>

#include "base/ids.h"
#include "base/time.h"
#include "wire/messages.pb.h"

namespace neurocut::training {

// The time from the start of a stage until the first frame of another member of the pass arrives.
struct MemberDelay {
  NodeId member;
  Duration delay;
};

// Collects how late the other members of this server's passes are, relative to each other.
class DelayRecorder {
 public:
  // `delays` are those of all members in one stage.
  void AddStage(bool is_training, std::span<const MemberDelay> delays) {
    Duration total = kDelayOffset * std::ssize(delays);
    for (const MemberDelay& entry : delays) total += entry.delay;
    for (const auto& [member, delay] : delays) {
      wire::PeerDelay& sum = sums_[{member, is_training}];
      sum.set_server(member.value());
      sum.set_is_training(is_training);
      sum.set_sample_count(sum.sample_count() + 1);
      const auto ratio = static_cast<float>(ToSeconds((delay + kDelayOffset) * std::ssize(delays)) /
                                            ToSeconds(total));
      sum.set_relative_delay_sum(sum.relative_delay_sum() + (is_training ? ratio : ratio * ratio));
    }
  }

  // Moves what was added since the last call into `status`.
  void FillStatus(wire::ServerStatus& status) {
    for (auto& [key, sum] : std::exchange(sums_, {})) *status.add_peer_delays() = std::move(sum);
  }

 private:
  // Delays far below this count as equal.
  static constexpr Duration kDelayOffset = 200us;

  std::map<std::pair<NodeId, bool>, wire::PeerDelay> sums_;
};

}  // namespace neurocut::training
