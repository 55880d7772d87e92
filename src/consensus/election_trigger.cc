#include "consensus/election_trigger.h"

#include <algorithm>
#include <utility>

namespace neurocut::consensus {
namespace {

constexpr Duration kMinElectionTimeout = 160ms;
constexpr Duration kMaxElectionTimeout = 10s;
constexpr int kElectionTimeoutFactor = 5;
// A leader whose controller and disk answer is more likely to be busy than to have failed.
constexpr int kResponsiveLeaderFactor = 2;
// Two controllers would split the vote, so the lower one goes first. It may reach no majority.
constexpr int kDeferralFactor = 5;
constexpr Duration kMinBackoffWindow = 2s;
constexpr uint32_t kMaxDoublingCount = 4;
constexpr uint64_t kFounderTerm = 1;  // See EncodeFounderWal.

}  // namespace

Duration ComputeElectionTimeout(Duration sync_latency, Duration round_trip_time) {
  return std::clamp(kElectionTimeoutFactor * (sync_latency + round_trip_time), kMinElectionTimeout,
                    kMaxElectionTimeout);
}

Duration ComputeSilenceTimeout(Duration sync_latency) {
  return std::max(kMaxEchoAge, 3 * sync_latency);
}

std::optional<ElectionTrigger::Campaign> ElectionTrigger::Advance(const Input& input,
                                                                  TimePoint now) {
  // A voter is ready once its disk has completed an fsync.
  std::vector<uint32_t> ready_indices;
  std::vector<Duration> sync_latencies;
  uint64_t term = std::max(input.own_term, kFounderTerm);
  bool has_serving_voter = false;
  bool is_deferring = false;
  for (uint32_t index = 0; index < input.voters.size(); ++index) {
    const gate::Report* report = input.voters[index];
    if (!report) continue;
    is_deferring |= index < input.controller_index && report->awaits_transaction();
    term = std::max(term, report->leader_term());
    has_serving_voter |= report->is_serving();
    if (!report->has_sync_latency()) continue;
    ready_indices.push_back(index);
    sync_latencies.emplace_back(report->sync_latency());
  }
  // An election that has just begun gets its time too, whoever has started it.
  const bool is_same_wait = std::exchange(advance_time_, now) >= input.wait_start_time;
  // etcd reports the term of its last applied entry, so on slow disks a new leader shows first.
  const bool has_new_leader =
      std::exchange(leader_id_, input.leader_id) != input.leader_id && input.leader_id != 0;
  if (is_same_wait && (term > term_ || has_new_leader)) term_change_time_ = now;
  term_ = is_same_wait ? std::max(term_, term) : term;
  const size_t majority = input.voters.size() / 2 + 1;
  if (ready_indices.size() < majority) return std::nullopt;
  std::ranges::sort(sync_latencies);
  sync_latency_ = sync_latencies[majority - 1];
  Duration timeout = ComputeElectionTimeout(sync_latency_, input.round_trip_time);

  const bool is_retry = last_time_ >= input.wait_start_time;
  if (!is_retry && now - last_time_ > kMinBackoffWindow + 4 * timeout) recent_count_ = 0;
  const bool has_ready_leader = std::erase_if(ready_indices, [&](uint32_t index) {
                                  return input.voters[index]->leader_term() == term;
                                }) > 0;
  if (ready_indices.empty()) return std::nullopt;
  if (is_deferring) timeout *= kDeferralFactor;
  if (has_ready_leader) {
    timeout *= kResponsiveLeaderFactor;
  } else if (input.is_leader_silent && recent_count_ == 0 && !is_deferring) {
    timeout = {};
  }
  // The second campaign is needed whenever the first candidate's log is behind.
  timeout *= 1 << std::min(recent_count_ / 2, kMaxDoublingCount);
  if (now < std::max({input.wait_start_time, last_time_, term_change_time_}) + timeout) {
    return std::nullopt;
  }

  // The candidates take turns, beginning with this controller's own member.
  const auto next = std::ranges::lower_bound(
      ready_indices, is_retry ? last_campaign_.controller_index + 1 : input.controller_index);
  // A candidate ignores a request of its own term. A new generation's leader is never replaced,
  // because a member whose first proposal is lost starts to serve only seconds later.
  if (is_retry && has_serving_voter) term = std::max(term, last_campaign_.term + 1) + 1;
  last_campaign_ = {next == ready_indices.end() ? ready_indices.front() : *next, term};
  last_time_ = now;
  recent_count_ += has_serving_voter ? 1 : 0;
  return last_campaign_;
}

}  // namespace neurocut::consensus
