#include "replication/commit_token_checker.h"

#include <charconv>

#include "base/error_name.h"
#include "replication/lineage.h"

namespace neurocut::replication {
namespace {

// Removes the number and the colon after it from `text`.
std::optional<uint64_t> ConsumeNumber(std::string_view& text, int base) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, base);
  text.remove_prefix(end - text.data());
  if (error != std::errc() || !text.starts_with(':')) return std::nullopt;
  text.remove_prefix(1);
  return number;
}

}  // namespace

bool CommitTokenChecker::HasVersion() const {
  const std::lock_guard lock(mutex_);
  return snapshot_.record != nullptr;
}

std::string CommitTokenChecker::GetToken() const {
  const std::lock_guard lock(mutex_);
  return token_;
}

runtime::RollbackFreeRange CommitTokenChecker::GetRollbackFreeRange() const {
  const std::lock_guard lock(mutex_);
  return rollback_free_range_;
}

std::optional<Status> CommitTokenChecker::CheckToken(std::string_view token) const {
  const std::lock_guard lock(mutex_);
  return CompareWithSnapshot(token, environment_.GetTime());
}

void CommitTokenChecker::AwaitCheck(std::string token,
                                    std::move_only_function<void(Status)> on_done) {
  {
    const std::lock_guard lock(mutex_);
    waiters_.push_back({std::move(token), environment_.GetTime(), std::move(on_done)});
    has_new_waiter_ = true;
  }
  environment_.RequestAdvance();
}

std::optional<Status> CommitTokenChecker::CompareWithSnapshot(std::string_view token,
                                                              TimePoint arrival_time) const {
  const std::optional<uint64_t> version = ConsumeNumber(token, 10);
  const std::optional<uint64_t> epoch_id = ConsumeNumber(token, 16);
  if (!version || !epoch_id) {
    return absl::InvalidArgumentError("Neurocut-Commit must be copied from a response");
  }
  if (token != cluster_id_) return OkStatus();  // The cluster id has a check of its own.
  if (!snapshot_.record) return std::nullopt;
  const wire::Record& head = *snapshot_.record;
  const TimePoint committed_after = snapshot_.current.committed_after;
  const uint64_t known_version = std::min(*version, head.version());
  const wire::EpochStart* start = FindEpochStart(head, known_version);
  if (start == nullptr) {
    if (!full_lineage_ || full_lineage_->version() < known_version) {
      needs_full_lineage_ = true;
      return std::nullopt;
    }
    start = FindEpochStart(*full_lineage_, known_version);
  }
  // A record from before lineages were kept has the epoch id 0.
  if (start == nullptr && *epoch_id != 0 && full_lineage_->lineage_size() >= kMaxFullLineageSize) {
    return AttachErrorName(MakeError(StatusCode::kInvalidArgument,
                                     "the cluster may have lost commits: this client's version {} "
                                     "precedes the last {} elections, and cannot be checked",
                                     *version, kMaxFullLineageSize),
                           kLostCommits);
  }
  const bool has_same_epoch = (start == nullptr ? 0 : start->id()) == *epoch_id;
  if (*version <= head.version()) {
    if (has_same_epoch) return OkStatus();
  } else if (committed_after <= arrival_time) {
    // An epoch that is still committing has lost none of its records.
    const bool is_fresh = committed_after > arrival_time - runtime::kMaxVersionAge;
    return has_same_epoch && is_fresh ? std::optional(OkStatus()) : std::nullopt;
  }
  refused_version_ = version;
  return AttachErrorName(
      MakeError(StatusCode::kInvalidArgument,
                "the cluster has lost commits: this client has seen a version {} that is not in "
                "its history, which is at version {}; see \"Lost commits\" in docs/operations.md",
                *version, head.version()),
      kLostCommits);
}

void CommitTokenChecker::HandleFullLineage(const StatusOr<runtime::ProducerReply>& reply) {
  is_fetching_lineage_ = false;
  environment_.RequestAdvance();
  if (!reply.ok()) {
    wait_deadline_ = kDistantPast;  // Commits would extend the wait without end.
    return;
  }
  wire::Record record;
  record.set_version(reply->version.value());
  record.mutable_lineage()->Add(reply->lineage.begin(), reply->lineage.end());
  // A controller that has just returned from another history may have answered.
  if (HaveDiverged(record, *versions_.snapshot().record)) return;
  const std::lock_guard lock(mutex_);
  full_lineage_ = std::move(record);
}

TimePoint CommitTokenChecker::Advance() {
  const TimePoint now = environment_.GetTime();
  const std::lock_guard lock(mutex_);
  if (const wire::RecordId& id = versions_.seen_record_id(); id.hash() != token_hash_) {
    token_hash_ = id.hash();
    token_ = FormatCommitToken(id, cluster_id_);
  }
  if (const wire::Record* record = versions_.seen_record()) {
    rollback_free_range_ = {Version(record->last_replacement_version()),
                            Version(record->version())};
  }
  if (refused_version_ && now >= next_warning_time_) {
    next_warning_time_ = now + environment_.tuning().stability_window;
    environment_.Log(runtime::Severity::kWarning,
                     fmt::format("refusing a client that has seen a version {} which this cluster "
                                 "lacks; see \"Lost commits\" in docs/operations.md",
                                 *std::exchange(refused_version_, std::nullopt)));
  }
  const VersionSnapshot& snapshot = versions_.snapshot();
  if (snapshot.record != snapshot_.record) wait_deadline_ = kDistantFuture;
  snapshot_ = snapshot;
  if (waiters_.empty()) return kDistantFuture;
  wait_deadline_ = std::min(wait_deadline_, now + runtime::kDefaultScoreTimeout);
  needs_full_lineage_ = false;
  std::erase_if(waiters_, [&](Waiter& waiter) {
    std::optional<Status> result = CompareWithSnapshot(waiter.token, waiter.arrival_time);
    if (!result && !versions_.history_status().ok()) result = versions_.history_status();
    if (!result && now < wait_deadline_) return false;
    waiter.on_done(result.value_or(absl::FailedPreconditionError(
        "this gateway could not read the history up to the version that the client has seen")));
    return true;
  });
  if (waiters_.empty()) return kDistantFuture;
  if (needs_full_lineage_ && !std::exchange(is_fetching_lineage_, true)) {
    queries_.GetFullLineage(std::bind_front(&CommitTokenChecker::HandleFullLineage, this));
  }
  if (!std::exchange(has_new_waiter_, false)) return wait_deadline_;
  versions_.StartRead();
  return now;
}

}  // namespace neurocut::replication
