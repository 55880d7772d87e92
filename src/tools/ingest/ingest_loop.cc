#include "tools/ingest/ingest_loop.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <queue>
#include <ranges>
#include <thread>

#include "tools/client/json_response.h"
#include "tools/file_training/batch_plan.h"

namespace neurocut::tools::ingest {
namespace {

constexpr Duration kIdleDelay = 5ms;
constexpr Duration kCommitInterval = 5s;
constexpr Duration kSettingsInterval = 1s;
// A quick query of the labels topic thus delays a step instead of omitting it.
constexpr Duration kMaxLabelQueryWait = 50ms;
// Slow gateways then still leave time for the group and the other partitions.
constexpr Duration kMaxPlanningTime = 5s;

}  // namespace

Status IngestLoop::RunUntilStopped() {
  const IngestOptions& options = parts_.context.options;
  if (parts_.group == nullptr) {
    ASSIGN_OR_RETURN(const int32_t count,
                     parts_.context.brokers.FetchPartitionCount(options.topic));
    for (int32_t index = 0; index < count; ++index) assigned_partitions_.insert(index);
  }
  StatusOr<bool> is_finished = false;
  while (is_finished.ok() && !*is_finished && !options.is_stop_requested()) {
    ASSIGN_OR_RETURN(const bool has_worked, RunIteration());
    parts_.reporter.ReportProgress(feeds_, parts_.join);
    is_finished = IsFinished();
    if (!has_worked) std::this_thread::sleep_for(kIdleDelay);
  }
  RETURN_IF_ERROR(AwaitBatches(in_flight_batches_.size()));
  parts_.reporter.ReportProgress(feeds_, parts_.join, /*is_final=*/true);
  return is_finished.status();
}

StatusOr<bool> IngestLoop::RunIteration() {
  if (BootClock::now() >= settings_time_ + kSettingsInterval) {
    RETURN_IF_ERROR(UpdateFields(BootClock::now()).status());
    // Another process may have changed the options. The feeds report an unavailable cluster.
    if (const Status status = parts_.context.record.CheckOptions(); !IsTransient(status)) {
      RETURN_IF_ERROR(status);
    }
    settings_time_ = BootClock::now();
  }
  parts_.consumer.PollErrorCount();  // A wait for labels must not count as a pause of the process.
  RETURN_IF_ERROR(RecordStream(BootClock::now()));
  ASSIGN_OR_RETURN(const bool has_read_labels, ReadLabels());
  RETURN_IF_ERROR(UpdateFeeds(BootClock::now()));
  const size_t earlier_batch_count = in_flight_batches_.size();
  RETURN_IF_ERROR(SendBatches(BootClock::now()));
  if (!label_task_.is_suspended()) RETURN_IF_ERROR(BuildStep(BootClock::now()));
  RETURN_IF_ERROR(SendBatches(BootClock::now()));
  const bool has_batches = !in_flight_batches_.empty();
  RETURN_IF_ERROR(AwaitBatches(earlier_batch_count));
  return has_read_labels || has_batches;
}

Status IngestLoop::RecordStream(TimePoint now) {
  if (is_stream_recorded_ || now < record_retry_time_) return OkStatus();
  const std::optional<Status> result =
      record_task_.Run([this] { return parts_.context.record.CheckBrokerCluster(); });
  if (!result) return OkStatus();
  is_stream_recorded_ = result->ok();
  if (!IsTransient(*result)) return *result;
  parts_.reporter.NoteTransientError(*result);
  record_retry_time_ = BootClock::now() + kRetryDelay;
  return OkStatus();
}

StatusOr<bool> IngestLoop::ReadLabels() {
  if (parts_.join == nullptr || !is_stream_recorded_) return false;
  const auto read_labels = [this]() -> Status {
    ASSIGN_OR_RETURN(has_read_labels_, parts_.join->ReadLabels(BootClock::now()));
    return OkStatus();
  };
  RETURN_IF_ERROR(label_task_.Run(read_labels, kMaxLabelQueryWait).value_or(OkStatus()));
  return std::exchange(has_read_labels_, false);
}

StatusOr<bool> IngestLoop::UpdateFields(TimePoint now) {
  if (now < field_retry_time_) return false;
  std::map<int32_t, int64_t> end_offsets;
  for (const auto& [index, feed] : feeds_) end_offsets[index] = feed.GetEndOffset();
  const StatusOr<bool> has_added_field = parts_.fields.UpdateFields();
  if (IsTransient(has_added_field.status())) {
    parts_.reporter.NoteTransientError(has_added_field.status());
    field_retry_time_ = BootClock::now() + kRetryDelay;
    return false;
  }
  RETURN_IF_ERROR(has_added_field.status());
  for (auto& [index, feed] : feeds_) {
    feed.set_field_check_offset(end_offsets[index]);
    // The parsed rows lack the field.
    if (*has_added_field) feed.CloseFeed();
  }
  return !*has_added_field;
}

Status IngestLoop::UpdateFeeds(TimePoint now) {
  if (ConsumerGroup* const group = parts_.group) {
    if (const Status status = group->PollAssignment(); !status.ok()) {
      if (!IsTransient(status)) return status;
      parts_.reporter.NoteTransientError(status);
    }
    if (assigned_partitions_ != group->partitions()) {
      assigned_partitions_ = group->partitions();
      parts_.context.options.on_note(fmt::format("Assigned partitions: {}", assigned_partitions_));
    }
    if (now >= commit_time_ + kCommitInterval) {
      commit_time_ = now;
      std::map<int32_t, int64_t> offsets;
      for (const auto& [index, feed] : feeds_) {
        if (feed.applied_end_offset() > 0) offsets[index] = feed.applied_end_offset();
      }
      group->CommitOffsets(offsets);
    }
  }
  const auto is_revoked = [&](const auto& entry) {
    return !assigned_partitions_.contains(entry.first);
  };
  if (std::ranges::any_of(feeds_, is_revoked)) {
    RETURN_IF_ERROR(AwaitBatches(in_flight_batches_.size()));
    std::erase_if(feeds_, is_revoked);
  }
  for (const int32_t index : assigned_partitions_) {
    feeds_.try_emplace(index, parts_.context, parts_.consumer, parts_.join, index);
  }
  if (!is_stream_recorded_) return OkStatus();
  // The feed that has waited longest goes first.
  std::vector<PartitionFeed*> feeds;
  for (auto& [index, feed] : feeds_) feeds.push_back(&feed);
  std::ranges::sort(feeds, {}, &PartitionFeed::retry_time);
  for (PartitionFeed* feed : feeds) {
    if (BootClock::now() > now + kMaxPlanningTime) break;
    RETURN_IF_ERROR(feed->UpdatePlan(now));
  }
  return OkStatus();
}

Status IngestLoop::BuildStep(TimePoint now) {
  using Candidate = std::tuple<int64_t, double, int32_t, PartitionFeed*>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  bool is_awaiting_fetch = false;
  const auto add_candidate = [&](PartitionFeed& feed) -> Status {
    ASSIGN_OR_RETURN(const std::optional<int64_t> time, feed.PeekRowTime());
    const int32_t index = feed.partition().index;
    if (time) candidates.emplace(*time, turns_.GetProgress(index, *time), index, &feed);
    is_awaiting_fetch |= !time && feed.IsAwaitingFetch(now);
    return OkStatus();
  };
  const auto add_all_candidates = [&]() -> Status {
    candidates = {};
    for (auto& [index, feed] : feeds_) RETURN_IF_ERROR(add_candidate(feed));
    return OkStatus();
  };
  RETURN_IF_ERROR(add_all_candidates());
  const uint64_t step_rows = ChooseStepRows();
  for (uint64_t row_count = 0; row_count < step_rows && !candidates.empty(); ++row_count) {
    if (is_awaiting_fetch) break;
    const auto [time, progress, index, feed] = candidates.top();
    candidates.pop();
    const bool has_new_order = turns_.AddRow(feeds_, index, time, row_count, step_rows);
    RETURN_IF_ERROR(feed->TakeRow());
    RETURN_IF_ERROR(has_new_order ? add_all_candidates() : add_candidate(*feed));
  }
  for (auto& [index, feed] : feeds_) feed.FinishBatch();
  return OkStatus();
}

uint64_t IngestLoop::ChooseStepRows() const {
  if (const std::optional<uint32_t> step_rows = parts_.context.options.step_rows) return *step_rows;
  int64_t applied_count = 0;
  uint64_t lag = 0;
  for (const auto& [index, feed] : feeds_) {
    applied_count += feed.CountAppliedOffsets();
    lag += feed.CountLag();
  }
  const IngestCounts& counts = parts_.context.counts;
  const uint64_t earlier_count =
      std::max<int64_t>(applied_count - static_cast<int64_t>(counts.skipped_offsets),
                        static_cast<int64_t>(counts.learned_rows[0] + counts.learned_rows[1]));
  return ChooseStreamStepRows(earlier_count, earlier_count + lag);
}

Status IngestLoop::SendBatches(TimePoint now) {
  const auto needs_check = [now](const PartitionFeed& feed) { return feed.NeedsFieldCheck(now); };
  if (std::ranges::any_of(feeds_ | std::views::values, needs_check)) {
    // The query follows the reads, so it shows each field that was added before a message was sent.
    ASSIGN_OR_RETURN(const bool has_all_fields, UpdateFields(now));
    if (!has_all_fields) return OkStatus();
  }
  std::vector<StreamBatch> batches;
  for (PartitionFeed& feed : feeds_ | std::views::values) {
    while (true) {
      ASSIGN_OR_RETURN(std::optional<StreamBatch> batch, feed.TakeUnsentBatch(now));
      if (!batch) break;
      batches.push_back(*std::move(batch));
    }
  }
  DeclareConcentratedBatches(batches);
  for (StreamBatch& batch : batches) {
    parts_.batch_client.EnqueuePost(
        "/v1/train", batch.MakeRequestBody(parts_.context.record, parts_.context.options));
    in_flight_batches_.push_back(std::move(batch));
  }
  return OkStatus();
}

Status IngestLoop::AwaitBatches(size_t batch_count) {
  for (; batch_count > 0; --batch_count) {
    const StatusOr<bool> is_duplicate = ConvertResponse(
        parts_.batch_client.AwaitResponse(),
        [](const nlohmann::json& json) { return json.at("duplicate").get<bool>(); });
    StreamBatch batch = std::move(in_flight_batches_.front());
    in_flight_batches_.pop_front();
    PartitionFeed& feed = feeds_.at(batch.partition_index);
    RETURN_IF_ERROR(
        feed.HandleOutcome(std::move(batch), is_duplicate.status(), is_duplicate.value_or(false)));
  }
  return OkStatus();
}

StatusOr<bool> IngestLoop::IsFinished() const {
  if (label_task_.is_suspended()) return false;
  const auto feeds = feeds_ | std::views::values;
  if (feeds_.empty() || !std::ranges::all_of(feeds, &PartitionFeed::IsFinished)) return false;
  const bool stops_at_end = parts_.context.options.stops_at_end;
  if (stops_at_end && parts_.join != nullptr && !parts_.join->IsAtEnd()) return false;
  size_t stopped_count = std::ranges::count_if(feeds, &PartitionFeed::is_stopped);
  if (!stops_at_end && stopped_count < feeds_.size()) return false;
  if (parts_.join != nullptr) {
    stopped_count += std::ranges::count_if(parts_.join->readers(), &LabelReader::is_stopped);
  }
  if (stopped_count == 0) return true;
  return MakeError(StatusCode::kInvalidArgument, "{} of the partitions stopped; {}", stopped_count,
                   parts_.reporter.FormatCounts());
}

}  // namespace neurocut::tools::ingest
