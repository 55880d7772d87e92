#include "consensus/register_client.h"

#include <algorithm>

#include "consensus/naming.h"

namespace neurocut::consensus {
namespace {

constexpr Duration kMinAttemptTimeout = 80ms;
constexpr int kMaxAttemptCount = 4;
constexpr Duration kRequestTimeout = 10s;
// The delay after an attempt that failed at once. It keeps a caller that retries from spinning.
constexpr Duration kRetryDelay = 10ms;
// A caller that still needs a failed operation repeats it within this time.
constexpr Duration kMaxRepetitionDelay = 100ms;

}  // namespace

void RegisterClient::CompareAndSwap(int64_t expected_revision, std::string bytes, Handler on_done) {
  const bool is_retry = failed_write_ && failed_write_->expected_revision == expected_revision &&
                        failed_write_->bytes == bytes;
  const uint64_t operation_id = is_retry ? failed_write_->operation_id : next_operation_id_++;
  failed_write_.reset();
  const TimePoint now = BootClock::now();
  wait_start_time_ = std::min(GetWaitStartTime(now), now);
  Operation& operation = operations_[operation_id] = {.expected_revision = expected_revision,
                                                      .bytes = std::move(bytes),
                                                      .on_done = std::move(on_done)};
  if (operation.bytes.size() > kMaxValueBytes) {
    operation.attempt_count = kMaxAttemptCount;
    operation.error = MakeError(StatusCode::kOutOfRange, "the value has {} bytes; the limit is {}",
                                operation.bytes.size(), kMaxValueBytes);
    return;
  }
  StartAttempt(operation_id, operation, now);
}

TimePoint RegisterClient::GetWaitStartTime(TimePoint now) const {
  return operations_.empty() && now > last_failure_time_ + kMaxRepetitionDelay ? kDistantFuture
                                                                               : wait_start_time_;
}

void RegisterClient::SetMembers(const gate::Generation& generation,
                                const std::vector<ServingMember>& members) {
  if (generation.number() != generation_.number()) {
    generation_ = generation;
    clients_.clear();  // So every reply belongs to generation_.
    leader_term_ = 0;
  }
  std::erase_if(clients_, [&](const auto& entry) {
    return std::ranges::none_of(members, [&](const ServingMember& member) {
      return member.member_id == entry.first && member.address == entry.second->address();
    });
  });
  for (const ServingMember& member : members) {
    auto& client = clients_[member.member_id];
    if (!client) {
      client = std::make_unique<EtcdClient>(io_context_, member.address, tls_, member.member_id);
    }
    if (member.leader_term > leader_term_) {
      leader_term_ = member.leader_term;
      selected_id_ = leader_id_ = member.member_id;
    }
  }
  if (!clients_.contains(selected_id_)) SelectNextMember();
  has_seen_all_members_ |= !members.empty() && std::ssize(members) == generation.peer_urls_size();
}

TimePoint RegisterClient::Advance(TimePoint now) {
  for (auto& [member_id, client] : clients_) client->ExpireRequests(now);
  std::vector<uint64_t> due_ids;
  for (const auto& [operation_id, operation] : operations_) {
    if (operation.attempt_deadline <= now) due_ids.push_back(operation_id);
  }
  for (const uint64_t operation_id : due_ids) {
    Operation& operation = operations_.at(operation_id);
    if (operation.member_id == selected_id_) SelectNextMember();
    if (operation.attempt_count < kMaxAttemptCount) {
      StartAttempt(operation_id, operation, now);
    } else {
      if (operation.expected_revision != kImpossibleRevision) {
        failed_write_ = {operation_id, operation.expected_revision, std::move(operation.bytes)};
      }
      last_failure_time_ = now;
      Complete(operation_id, AddContext(operation.error, "etcd"));
    }
  }
  TimePoint next_time = kDistantFuture;
  for (const auto& [operation_id, operation] : operations_) {
    next_time = std::min(next_time, operation.attempt_deadline);
  }
  return next_time;
}

void RegisterClient::StartAttempt(uint64_t operation_id, Operation& operation, TimePoint now) {
  ++operation.attempt_count;
  if (clients_.empty()) {
    operation.attempt_deadline = now + kRetryDelay;
    operation.error = absl::UnavailableError("no member has completed the bootstrap protocol");
    return;
  }
  operation.member_id = selected_id_;
  operation.attempt_deadline = now + GetAttemptTimeout();
  operation.error = absl::UnavailableError("the transaction timed out");

  const int64_t seed_revision = generation_.seed().revision();
  const bool can_match = operation.expected_revision >= seed_revision &&
                         (operation.expected_revision > 0 || has_seen_all_members_);
  const auto request = EtcdRequest::EncodeSwap(
      GetRegisterKey(generation_.number()),
      can_match ? operation.expected_revision - seed_revision : kImpossibleRevision,
      can_match ? operation.bytes : "");
  clients_.at(selected_id_)
      ->Send(request, now + kRequestTimeout,
             [this, operation_id, member_id = selected_id_, now](StatusOr<EtcdReply> reply) {
               if (reply.ok()) {
                 latencies_[latency_count_++ % latencies_.size()] = BootClock::now() - now;
                 wait_start_time_ = BootClock::now();
                 last_failure_time_ = kDistantPast;
               }
               HandleReply(operation_id, member_id, std::move(reply));
             });
}

void RegisterClient::HandleReply(uint64_t operation_id, uint64_t member_id,
                                 StatusOr<EtcdReply> reply) {
  const auto entry = operations_.find(operation_id);
  if (entry == operations_.end()) return;
  Operation& operation = entry->second;
  const gate::Value& seed = generation_.seed();
  if (reply.ok() && !reply->is_swapped &&
      seed.revision() + reply->version == operation.expected_revision) {
    reply = absl::UnavailableError("the first write waits until every controller's member votes");
  }
  if (!reply.ok()) {
    if (member_id != operation.member_id) return;
    operation.error = reply.status();
    operation.attempt_deadline =
        std::min(operation.attempt_deadline, BootClock::now() + kRetryDelay);
    return;
  }
  selected_id_ = member_id;
  if (reply->is_swapped) {
    Complete(operation_id,
             runtime::RegisterValue{operation.expected_revision + 1, std::move(operation.bytes)});
  } else if (reply->version == 0) {
    Complete(operation_id, runtime::RegisterValue{seed.revision(), seed.content()});
  } else {
    Complete(operation_id,
             runtime::RegisterValue{seed.revision() + reply->version, std::move(reply->value)});
  }
}

void RegisterClient::Complete(uint64_t operation_id, StatusOr<runtime::RegisterValue> result) {
  operations_.extract(operation_id).mapped().on_done(std::move(result));
}

// Rotates over the followers. They reach the leader if it works, and otherwise elect a new one.
void RegisterClient::SelectNextMember() {
  for (size_t step = 0; step < clients_.size(); ++step) {
    const auto next = clients_.upper_bound(selected_id_);
    selected_id_ = (next == clients_.end() ? clients_.begin() : next)->first;
    if (selected_id_ != leader_id_) return;
  }
}

// The minimum rises only when all recent attempts were slow, and falls with the first fast one.
Duration RegisterClient::GetAttemptTimeout() const {
  return std::max({kMinAttemptTimeout, min_latency_, 2 * std::ranges::min(latencies_)});
}

}  // namespace neurocut::consensus
