#include "tests/simulation/history_checker.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "base/error_name.h"
#include "runtime/training_rates.h"

namespace neurocut::simulation {
namespace {

constexpr Duration kPromisedVersionAge = 2s;

bool AreBitsEqual(const std::vector<float>& left, const std::vector<float>& right) {
  return ViewBytes(left) == ViewBytes(right);
}

}  // namespace

HistoryChecker::HistoryChecker(Scheduler& scheduler, const model::Network& model,
                               model::RowBatch score_rows, uint64_t max_batch_visit_count)
    : scheduler_(scheduler),
      network_(model),
      settings_(model.settings()),
      reference_(std::in_place, model, threads_),
      score_rows_(std::move(score_rows)),
      max_batch_visit_count_(max_batch_visit_count) {}

Duration HistoryChecker::TakeMaxCommitGap() {
  return std::max(std::exchange(max_commit_gap_, {}), scheduler_.now() - last_commit_time());
}

void HistoryChecker::OnSend(NodeId /*sender*/, std::span<const NodeId> /*receivers*/,
                            const wire::Envelope& message) {
  if (!message.has_segment()) return;
  proposed_segments_.try_emplace(runtime::GetSegmentKey(message.segment()), message.segment());
}

void HistoryChecker::OnDecision(const wire::Decision& decision, bool /*is_late*/) {
  const wire::Decision previous = std::exchange(decision_, decision);
  const wire::Record& record = decision.record();
  if (decision.epoch() != previous.epoch()) {
    scheduler_.Trace("register: epoch {}", decision.epoch());
    scheduler_.Expect(decision.epoch() > previous.epoch() &&
                          record.SerializeAsString() == previous.record().SerializeAsString(),
                      "the claim of epoch {} does not keep the last record", decision.epoch());
    return;
  }
  scheduler_.Trace("register: version {}, state {}, {} segments, checkpoints {} and {}",
                   record.version(), record.state().version(), record.segments_size(),
                   record.previous_checkpoint().version(), record.checkpoint().version());
  scheduler_.Expect(decision.incarnation() == previous.incarnation(),
                    "two processes wrote in epoch {}", decision.epoch());
  if (!scheduler_.Expect(record.version() == settings_.initial_version.value() + commits_.size(),
                         "version {} was committed out of order", record.version())) {
    return;
  }
  if (!commits_.empty()) ApplyRecord(record);
  if (record.has_admin_state()) ApplyAdminAction(*record.admin_state().actions().rbegin());
  scheduler_.Expect(
      record.digest() == reference_->GetDigest() && record.applied_rows() == applied_row_count_,
      "the digest or row count of version {} differs from the reference", record.version());
  max_commit_gap_ = std::max(max_commit_gap_, scheduler_.now() - last_commit_time());
  const bool has_changed = commits_.empty() || commits_.back().digest != record.digest();
  commits_.push_back({scheduler_.now(), record.digest(), applied_row_count_,
                      has_changed ? reference_->Score(score_rows_) : commits_.back().scores,
                      step_index_});
}

HistoryChecker::Content& HistoryChecker::GetContent(const wire::Batch& batch) {
  return contents_[{{batch.producer_id(), batch.sequence()},
                    std::max(batch.sequence(), batch.last_sequence()),
                    batch.rows(),
                    batch.labels()}];
}

HistoryChecker::Content& HistoryChecker::GetContent(const runtime::TrainRequest& request) {
  return contents_[{{request.producer_id, request.sequence},
                    request.last_sequence.value_or(request.sequence),
                    request.rows,
                    request.labels}];
}

bool HistoryChecker::IsOverBudget(const std::vector<reference::ReferenceRowResult>& rows) const {
  uint64_t visit_count = 0;
  for (const reference::ReferenceRowResult& row : rows) visit_count += row.visit_count;
  return visit_count > max_batch_visit_count_;
}

void HistoryChecker::ApplyRecord(const wire::Record& record) {
  std::vector<std::pair<wire::Batch, bool>> batches;  // With whether the record rejects each.
  std::vector<model::LabelledRows> rows;
  for (const wire::SegmentReference& reference : record.segments()) {
    const auto segment = proposed_segments_.find(runtime::GetSegmentKey(reference));
    if (!scheduler_.Expect(segment != proposed_segments_.end(),
                           "version {} names a segment that was not written, or has expired",
                           record.version())) {
      return;
    }
    std::vector<uint32_t> positions;
    for (int index = 0; index + 1 < reference.batch_ranges_size(); index += 2) {
      for (uint32_t position = reference.batch_ranges(index);
           position < reference.batch_ranges(index + 1); ++position) {
        positions.push_back(position);
      }
    }
    for (const uint32_t position : positions) {
      const wire::Batch& batch = segment->second.batches(position);
      rows.push_back({.labels = {batch.labels().begin(), batch.labels().end()}});
      NEUROCUT_CHECK(rows.back().rows.AppendEncoded(batch.rows(), settings_.input_count()).ok());
      const bool is_rejected = std::ranges::count(reference.rejected_batches(), position) != 0;
      // The budget is no part of the model, so the reference would apply such a batch.
      if (is_rejected &&
          (allows_any_rejection_ || IsOverBudget(reference_->Score(rows.back().rows)))) {
        GetContent(batch).was_rejected = true;
        rows.pop_back();
      } else {
        batches.emplace_back(batch, is_rejected);
      }
    }
  }
  std::erase_if(proposed_segments_,
                [&](const auto& entry) { return entry.second.last_version() <= record.version(); });
  const reference::ReferenceStepResult result = reference_->ApplyStep(rows);
  for (size_t index = 0; index < batches.size(); ++index) {
    ApplyBatch(batches[index].first, result.batches[index], batches[index].second);
  }
  if (rows.empty()) return;
  steps_.push_back({step_index_, std::move(rows), rates_});
  step_index_ = steps_.size() - 1;
}

void HistoryChecker::ApplyAdminAction(const wire::AdminAction& action) {
  const wire::AdminRequest& request = action.request();
  if (action.error_code() != 0) return;
  if (request.kind() == wire::AdminRequest::PAUSE) {
    paused_producer_ids_.insert(request.producer_id());
  } else if (request.kind() == wire::AdminRequest::RESUME) {
    paused_producer_ids_.erase(request.producer_id());
  } else if (request.kind() == wire::AdminRequest::ROLLBACK) {
    RestoreCommit(commits_.at(request.version() - settings_.initial_version.value()));
  } else if (request.kind() == wire::AdminRequest::SET_RATES) {
    rates_ = runtime::ChangeRates(runtime::GetRates(runtime::ReplaceRates(settings_, rates_)),
                                  request.rates())
                 .value();
  }
  reference_->SetRates(runtime::ReplaceRates(settings_, rates_));
}

void HistoryChecker::RestoreCommit(const Commit& commit) {
  step_index_ = commit.step_index;
  std::vector<const Step*> steps;
  for (std::optional<size_t> index = step_index_; index; index = steps_[*index].previous_index) {
    steps.push_back(&steps_[*index]);
  }
  reference_.emplace(network_, threads_);
  for (const Step* step : std::views::reverse(steps)) {
    reference_->SetRates(runtime::ReplaceRates(settings_, step->rates));
    reference_->ApplyStep(step->rows);
  }
}

void HistoryChecker::ApplyBatch(const wire::Batch& batch,
                                const reference::ReferenceBatchResult& result, bool is_rejected) {
  const BatchId id(batch.producer_id(), batch.sequence());
  Content& content = GetContent(batch);
  scheduler_.Expect(is_rejected == (result.is_rejected || IsOverBudget(result.rows)),
                    "the reference disagrees on whether batch {}/{} is over the work limit",
                    id.first, id.second);
  scheduler_.Expect(!paused_producer_ids_.contains("") && !paused_producer_ids_.contains(id.first),
                    "batch {}/{} is in a step although its producer is paused", id.first,
                    id.second);
  if (is_rejected) {
    content.was_rejected = true;
    return;
  }
  for (BatchId claimed = id; claimed.second <= std::max(id.second, batch.last_sequence());
       ++claimed.second) {
    scheduler_.Expect(applied_.emplace(claimed, Version(decision_.record().version())).second,
                      "batch {}/{} was applied twice", id.first, claimed.second);
  }
  scheduler_.Expect(content.unrefused_request_count != 0,
                    "batch {}/{} was applied although it was refused or never sent", id.first,
                    id.second);
  content.applied_version = Version(decision_.record().version());
  for (const reference::ReferenceRowResult& row : result.rows) content.logits.push_back(row.logit);
  applied_row_count_ += result.rows.size();
}

bool HistoryChecker::IsUndone(Version version, const Commit& commit) const {
  const auto step_index =
      commits_.at(version.value() - settings_.initial_version.value()).step_index;
  std::optional<size_t> index = commit.step_index;
  while (index && index > step_index) index = steps_[*index].previous_index;
  return index != step_index;
}

bool HistoryChecker::MayBeUndone(Version version, Version floor, bool is_undone) const {
  return std::ranges::any_of(
      commits_ |
          std::views::drop(std::max(version, floor).value() - settings_.initial_version.value()),
      [&](const Commit& commit) { return IsUndone(version, commit) == is_undone; });
}

const HistoryChecker::Commit* HistoryChecker::CheckVersion(Version version, Version floor) {
  scheduler_.Expect(version >= floor, "versions went backward, from {} to {}", floor.value(),
                    version.value());
  seen_version_ = std::max(seen_version_, version);
  const uint64_t index = version.value() - settings_.initial_version.value();
  return scheduler_.Expect(index < commits_.size(), "a reply has the uncommitted version {}",
                           version.value())
             ? &commits_[index]
             : nullptr;
}

void HistoryChecker::ObserveTrainRequest(const runtime::TrainRequest& request) {
  ++GetContent(request).unrefused_request_count;
}

void HistoryChecker::CheckTrainReply(const runtime::TrainRequest& request, Version floor,
                                     const StatusOr<runtime::TrainReply>& reply) {
  const BatchId id(request.producer_id, request.sequence);
  Content& content = GetContent(request);
  const auto expect = [&](bool condition, std::string_view problem) {
    scheduler_.Expect(condition, "batch {}/{} {}", id.first, id.second, problem);
  };
  if (reply.ok()) {
    CheckVersion(reply->version, floor);
    expect(content.applied_version.has_value(), "was acknowledged but not applied");
    expect(reply->applied_version == content.applied_version &&
               reply->version >= content.applied_version,
           "was acknowledged with the wrong applied_version");
    if (reply->is_duplicate) {
      return expect(content.applied_version && MayBeUndone(*content.applied_version, floor, false),
                    "was acknowledged after its rollback");
    }
    expect(!std::exchange(content.was_reported_as_new, true), "was reported as new twice");
    expect(!request.return_logits || AreBitsEqual(reply->logits, content.logits),
           "got logits that differ from the reference");
    return;
  }
  switch (reply.status().code()) {
    case StatusCode::kDeadlineExceeded:
      return;
    case StatusCode::kAlreadyExists:
      if (GetErrorName(reply.status()) == kBatchRolledBack) {
        return expect(content.applied_version && MayBeUndone(*content.applied_version, floor, true),
                      "was reported as rolled back, but is not");
      }
      expect(GetErrorName(reply.status()).empty(), "lost its idempotency record early");
      expect(applied_.lower_bound(id) !=
                     applied_.upper_bound({id.first, request.last_sequence.value_or(id.second)}) &&
                 !content.applied_version,
             "got a false conflict");
      break;
    case StatusCode::kOutOfRange:
      expect(content.was_rejected, "got limit_exceeded, but no record rejects it");
      break;
    case kTrainingPaused:
      break;
    default:
      expect(absl::IsResourceExhausted(reply.status()) || absl::IsUnavailable(reply.status()),
             GetMessage(reply.status()));
      expect(allows_failing_batches_ || !GetMessage(reply.status()).contains("could not compute"),
             GetMessage(reply.status()));
  }
  expect(--content.unrefused_request_count != 0 || !content.applied_version,
         "was refused although it was applied");
}

void HistoryChecker::CheckScoreReply(const std::vector<uint32_t>& row_indices, Version floor,
                                     Duration clock_offset,
                                     const StatusOr<runtime::ScoreReply>& reply) {
  const auto is_over_work_limit = [&](const Commit& commit) {
    return std::ranges::any_of(
        row_indices, [&](uint32_t index) { return commit.scores[index].is_over_work_limit; });
  };
  if (absl::IsOutOfRange(reply.status())) {
    const uint64_t first_index =
        std::max(floor, settings_.initial_version).value() - settings_.initial_version.value();
    scheduler_.Expect(
        std::ranges::any_of(std::span(commits_).subspan(first_index), is_over_work_limit),
        "a score got limit_exceeded, but its rows are within the work limit");
  }
  if (!reply.ok()) return;
  const Version version = reply->current.version;
  const Commit* commit = CheckVersion(version, floor);
  if (commit == nullptr) return;
  std::vector<float> expected;
  expected.reserve(row_indices.size());
  for (const uint32_t index : row_indices) expected.push_back(commit->scores[index].logit);
  scheduler_.Expect(!is_over_work_limit(*commit) && AreBitsEqual(reply->logits, expected),
                    "a score at version {} differs from the reference", version.value());
  scheduler_.Expect(scheduler_.now() - commit->time <= kPromisedVersionAge,
                    "a score used version {}, which is {:.3f} s old", version.value(),
                    ToSeconds(scheduler_.now() - commit->time));
  scheduler_.Expect(reply->current.committed_after - clock_offset <= commit->time,
                    "a score understates the age of version {}", version.value());
}

void HistoryChecker::CheckStatusReply(Version floor, const runtime::StatusReply& reply) {
  if (!reply.current) return;
  const Commit* commit = CheckVersion(reply.current->version, floor);
  scheduler_.Expect(commit != nullptr && reply.digest == commit->digest &&
                        reply.applied_rows == commit->applied_rows,
                    "the status at version {} differs from the reference",
                    reply.current->version.value());
}

void HistoryChecker::CheckProducerReply(const std::string& producer_id, Version floor,
                                        const runtime::ProducerReply& reply) {
  const Commit* commit = CheckVersion(reply.version, floor);
  if (commit == nullptr) return;
  std::set<bool> undone_flags;
  uint64_t unmatched_count = 0;
  for (const wire::SequenceRange& range : reply.ranges) {
    unmatched_count += range.last() - range.first() + 1;
  }
  for (auto entry = applied_.lower_bound({producer_id, 0});
       entry != applied_.end() && entry->first.first == producer_id; ++entry) {
    const uint64_t sequence = entry->first.second;
    const auto has_sequence = [sequence](const wire::SequenceRange& range) {
      return range.first() <= sequence && sequence <= range.last();
    };
    const bool is_listed = std::ranges::any_of(reply.ranges, has_sequence);
    scheduler_.Expect(std::ranges::any_of(reply.rolled_back_ranges, has_sequence) ==
                          (is_listed && IsUndone(entry->second, *commit)),
                      "the rolled_back_ranges of {} are wrong for {}", producer_id, sequence);
    unmatched_count -= is_listed ? 1 : 0;
    if (is_listed) undone_flags.insert(IsUndone(entry->second, *commit));
    scheduler_.Expect(is_listed || entry->second > reply.version,
                      "the ranges of {} lack the applied sequence {}", producer_id, sequence);
  }
  scheduler_.Expect(unmatched_count == 0, "the ranges of {} list a sequence that was not applied",
                    producer_id);
  scheduler_.Expect(reply.possibly_rolled_back_ranges.empty(),
                    "the rolled_back_ranges of {} are not exact", producer_id);
  auto expected =
      undone_flags.contains(true) ? wire::ProducerState::ALL : wire::ProducerState::NONE;
  if (undone_flags.size() == 2) expected = wire::ProducerState::SOME;
  scheduler_.Expect(reply.rolled_back == expected, "producer {} has the wrong rolled_back",
                    producer_id);
}

}  // namespace neurocut::simulation
