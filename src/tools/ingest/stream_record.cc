#include "tools/ingest/stream_record.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "base/error_name.h"
#include "base/hash128.h"
#include "tools/file_training/event_time.h"

namespace neurocut::tools::ingest {
namespace {

constexpr std::string_view kNewStreamAdvice =
    "Another --stream-name reads every partition from its oldest message. Give it alone only if "
    "all messages of all partitions are new, and otherwise with a --start-time after the learned "
    "ones";
constexpr const char* kAnyStreamProducerId = "kafka::any";
constexpr Duration kConditionRetryInterval = 10s;

OffsetRanges ConvertRanges(const std::vector<ProducerDescription::Range>& sequences) {
  OffsetRanges ranges;
  for (const auto [first, last] : sequences) {
    ranges.push_back({static_cast<int64_t>(first),
                      static_cast<int64_t>(std::min<uint64_t>(last + 1, kUnboundedOffset - 1))});
  }
  return ranges;
}

bool HasUndoneRanges(const ProducerDescription& producer) {
  return !producer.undone_ranges.empty() || !producer.possibly_undone_ranges.empty();
}

}  // namespace

bool IsTransient(const Status& error) {
  return IsRetryable(error) || error.code() == kTrainingPaused;
}

PartitionPlan PlanPartition(int64_t start_offset,
                            const std::vector<ProducerDescription>& generations,
                            const OffsetRanges& skipped_offsets) {
  NEUROCUT_CHECK(!HasUndoneRanges(generations.back()));
  PartitionPlan plan{.version = generations.front().version};
  OffsetRanges lacking = {{start_offset, kUnboundedOffset}};
  for (uint32_t generation = 0; generation < generations.size(); ++generation) {
    const ProducerDescription& producer = generations[generation];
    const OffsetRanges unclaimed = SubtractRanges(lacking, ConvertRanges(producer.ranges));
    for (const OffsetRange range : SubtractRanges(unclaimed, skipped_offsets)) {
      plan.segments.push_back({range, generation});
    }
    // A recorded skip holds, although its process has ended before it claimed the offsets.
    for (const OffsetRange range : IntersectRanges(unclaimed, skipped_offsets)) {
      plan.segments.push_back({range, generation, /*is_skipped=*/true});
    }
    OffsetRanges undone = ConvertRanges(producer.undone_ranges);
    for (const OffsetRange range : ConvertRanges(producer.possibly_undone_ranges)) {
      undone.push_back(range);
      plan.uncertain_offsets.push_back(range);
    }
    lacking = SubtractRanges(IntersectRanges(lacking, undone), skipped_offsets);
  }
  std::ranges::sort(plan.segments, {}, &Segment::GetOrder);
  return plan;
}

Status StreamRecord::CheckOptions() {
  const std::string producer_id = fmt::format("kafka:{}:options", options_.stream_name);
  StreamOptions own = StreamOptions::Create(options_);
  ASSIGN_OR_RETURN(ProducerDescription producer, FetchProducer(producer_id));
  if (producer.ranges.empty()) {
    // A stream that release 622ba7d2 or an earlier one began has no stored options.
    ASSIGN_OR_RETURN(const auto stream, FetchProducer("kafka:" + options_.stream_name));
    if (stream.ranges.empty()) {
      RETURN_IF_ERROR(CheckRowsAreNew());
      RETURN_IF_ERROR(CreateProducer(GetUnusedProducerId(), 0, ""));
    } else {
      RETURN_IF_ERROR(CreateProducer(kAnyStreamProducerId, 0, ""));
    }
    RETURN_IF_ERROR(CreateProducer(producer_id, 0, ViewBytes(std::array{own})));
    ASSIGN_OR_RETURN(producer, FetchProducer(producer_id));
  }
  if (producer.ranges.empty()) return absl::UnavailableError("the stream's options are not stored");
  auto stored = ByteReader(producer.metadata).ReadValue<StreamOptions>();
  const std::vector<std::string_view> changes = own.ListDifferences(stored);
  const bool may_change =
      options_.options_revision == stored.revision + 1 ||
      (options_.omits_weight_field && changes == std::vector{kWeightOptionName});
  own.start_time = options_.start_time.value_or(stored.start_time);
  own.revision = stored.revision + (changes.empty() ? 0 : 1);
  if (!stored_options_ && (changes.empty() ? own.start_time != stored.start_time : may_change)) {
    const int64_t sequence = ConvertRanges(producer.ranges).back().end;
    RETURN_IF_ERROR(ClaimSequences(producer_id, sequence, sequence, ViewBytes(std::array{own})));
    ASSIGN_OR_RETURN(producer, FetchProducer(producer_id));
    stored = ByteReader(producer.metadata).ReadValue<StreamOptions>();
  }
  if (const std::vector<std::string_view> names = own.ListDifferences(stored); !names.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the stream {} is learned with other values of {}. Give the same values. To "
                     "change them for all of its processes, give --change-options {}",
                     options_.stream_name, fmt::join(names, ", "), stored.revision + 1);
  }
  stored_options_ = stored;
  has_changed_options_ = producer.ranges.back().last > 0;
  return OkStatus();
}

Status StreamRecord::CheckRowsAreNew() {
  if (options_.start_time || options_.assumes_new_rows) return OkStatus();
  ASSIGN_OR_RETURN(wire::LearnedRowsReply reply, QueryLearnedRows(client_));
  const std::string time_column = reply.declaration().time_column();
  wire::LearnedRowsQuery query;
  query.mutable_horizon()->set_time_column(time_column);
  query.mutable_horizon()->set_ignores_learned_until(true);
  ASSIGN_OR_RETURN(reply, QueryLearnedRows(client_, query));
  const wire::LearnedRowsReply::Horizon& horizon = reply.horizon();
  // Other streams' rows do not count: they come from another topic, or the new name is a statement.
  ASSIGN_OR_RETURN(const ProducerDescription any_stream, FetchProducer(kAnyStreamProducerId));
  const bool has_untimed_rows = horizon.has_untimed_file_rows() ||
                                horizon.has_untimed_expired_rows() ||
                                (horizon.has_untimed_stream_rows() && any_stream.ranges.empty());
  if (!has_untimed_rows && !horizon.has_time()) return OkStatus();
  const std::string advice = has_untimed_rows ? "a --start-time after them"
                                              : fmt::format("--time-field {} --start-time {}",
                                                            api::QuoteExcerpt(time_column),
                                                            FormatEventTime(horizon.time() + 1));
  return MakeError(StatusCode::kInvalidArgument,
                   "the stream {} is new, but the model has learned rows that the topic {} may "
                   "repeat. To skip them, give {}. If it repeats none, give --assume new",
                   options_.stream_name, options_.topic, advice);
}

StatusOr<bool> StreamRecord::FetchHasUndecidedRollback() {
  ASSIGN_OR_RETURN(const wire::LearnedRowsReply reply, QueryLearnedRows(client_));
  const uint64_t version = reply.last_rollback_version();
  const std::optional<RollbackDecision>& decision = options_.rollback_decision;
  if (version == checked_rollback_version_ || (decision && version == decision->version)) {
    return false;
  }
  ASSIGN_OR_RETURN(const int32_t partition_count, brokers_.FetchPartitionCount(options_.topic));
  // All feeds wait for the brokers at once, so another one may have checked meanwhile.
  if (version == checked_rollback_version_) return false;
  for (int32_t index = 0; index < partition_count; ++index) {
    ASSIGN_OR_RETURN(const PartitionPlan plan, FetchPlan(index));
    if (plan.HasUndoneOffsets()) return true;
  }
  checked_rollback_version_ = version;
  return false;
}

Status StreamRecord::CheckBrokerCluster() {
  RETURN_IF_ERROR(CheckOptions());
  ASSIGN_OR_RETURN(const int32_t partition_count, brokers_.FetchPartitionCount(options_.topic));
  const std::string cluster_id = brokers_.GetClusterId();
  const std::string metadata(ViewBytes(std::array{HashBytes128(cluster_id)}));
  const std::string producer_id = "kafka:" + options_.stream_name;
  ASSIGN_OR_RETURN(ProducerDescription stream, FetchProducer(producer_id));
  if (stream.ranges.empty()) {
    // Once the stream exists, every deleted offset that it lacks is a loss.
    for (int32_t index = 0; index < partition_count; ++index) {
      ASSIGN_OR_RETURN(const OffsetRange retained,
                       brokers_.FetchRetainedOffsets({options_.topic, index}));
      if (retained.begin == 0) continue;
      RETURN_IF_ERROR(CreateProducer(GetProducerId(index, 0) + ":start", retained.begin - 1, ""));
    }
    RETURN_IF_ERROR(CreateProducer(producer_id, partition_count - 1, metadata));
    ASSIGN_OR_RETURN(stream, FetchProducer(producer_id));
  }
  if (stream.metadata != metadata) {
    return MakeError(StatusCode::kDataLoss,
                     "the stream {} began on another broker cluster than {}, so its offsets do not "
                     "apply to this topic. {}",
                     options_.stream_name, api::QuoteExcerpt(cluster_id), kNewStreamAdvice);
  }
  if (const uint64_t last_index = stream.ranges.front().last;
      last_index >= static_cast<uint64_t>(partition_count)) {
    return MakeRecreatedError({options_.topic, partition_count}, "no longer exists");
  }
  return OkStatus();
}

Status StreamRecord::CheckWeightField() {
  if (!options_.table.weight_column.empty() || options_.omits_weight_field) return OkStatus();
  ASSIGN_OR_RETURN(const int32_t partition_count, brokers_.FetchPartitionCount(options_.topic));
  for (int32_t index = 0; index < partition_count; ++index) {
    ASSIGN_OR_RETURN(const ProducerDescription producer, FetchProducer(GetProducerId(index, 0)));
    if (producer.metadata.size() <= sizeof(ReadMark)) continue;
    const std::string weight_field = producer.metadata.substr(sizeof(ReadMark));
    return MakeError(StatusCode::kInvalidArgument,
                     "partition {} of the stream {} was last learned with --weight-field {}{}. "
                     "Give that option again, or --no-weight-field to learn with the weight 1",
                     index, options_.stream_name, api::QuoteExcerpt(weight_field),
                     weight_field.size() == kMaxStoredWeightFieldBytes ? "..." : "");
  }
  return OkStatus();
}

Status StreamRecord::CheckUnusedStream() {
  ASSIGN_OR_RETURN(const ProducerDescription stored,
                   FetchProducer(fmt::format("kafka:{}:options", options_.stream_name)));
  if (stored.ranges.empty() || ByteReader(stored.metadata).ReadValue<StreamOptions>().start_time !=
                                   StreamOptions().start_time) {
    return OkStatus();
  }
  ASSIGN_OR_RETURN(const int32_t partition_count, brokers_.FetchPartitionCount(options_.topic));
  for (int32_t index = 0; index < partition_count; ++index) {
    ASSIGN_OR_RETURN(const ProducerDescription producer, FetchProducer(GetProducerId(index, 0)));
    if (!producer.ranges.empty() || HasUndoneRanges(producer)) return OkStatus();
  }
  return CheckRowsAreNew();
}

Status StreamRecord::CheckFirstRows() {
  if (has_checked_first_rows_) return OkStatus();
  ASSIGN_OR_RETURN(const ProducerDescription producer, FetchProducer(GetUnusedProducerId()));
  if (!producer.ranges.empty() && producer.ranges.back().last == 0) {
    if (GetStartTime() == StreamOptions().start_time) RETURN_IF_ERROR(CheckRowsAreNew());
    RETURN_IF_ERROR(CreateProducer(kAnyStreamProducerId, 0, ""));
    RETURN_IF_ERROR(ClaimSequences(GetUnusedProducerId(), 1, 1, ""));
  }
  has_checked_first_rows_ = true;
  return OkStatus();
}

StatusOr<bool> StreamRecord::CheckPartitionIdentity(const TopicPartition& partition) {
  std::string topic_prefix;
  if (partition.topic != options_.topic) {
    const std::optional<int64_t>& time = options_.labels_complete_time;
    topic_prefix = time ? fmt::format("labels:{}:", *time) : "labels:";
  }
  const std::string producer_id =
      fmt::format("kafka:{}:{}{}:first", options_.stream_name, topic_prefix, partition.index);
  ASSIGN_OR_RETURN(ProducerDescription producer, FetchProducer(producer_id));
  if (producer.ranges.empty()) {
    ASSIGN_OR_RETURN(const OffsetRange retained, brokers_.FetchRetainedOffsets(partition));
    if (retained.begin >= retained.end) return false;
    ASSIGN_OR_RETURN(const auto messages, brokers_.FetchMessages(partition, retained.begin, 1));
    if (messages.empty()) return false;
    const std::array fingerprint = {MessageFingerprint::Compute(messages.front())};
    RETURN_IF_ERROR(CreateProducer(producer_id, 0, ViewBytes(fingerprint)));
    ASSIGN_OR_RETURN(producer, FetchProducer(producer_id));
    if (producer.metadata == ViewBytes(fingerprint)) return true;
  }
  const auto expected = ByteReader(producer.metadata).ReadValue<MessageFingerprint>();
  ASSIGN_OR_RETURN(const OffsetRange retained, brokers_.FetchRetainedOffsets(partition));
  if (expected.offset >= retained.end) {
    return MakeRecreatedError(partition, fmt::format("ends before offset {}", expected.offset));
  }
  // Retention or compaction may have removed the message.
  if (expected.offset < retained.begin) return true;
  ASSIGN_OR_RETURN(const auto messages, brokers_.FetchMessages(partition, expected.offset, 1));
  if (messages.empty() || messages.front().offset() > expected.offset ||
      MessageFingerprint::Compute(messages.front()) == expected) {
    return true;
  }
  return MakeRecreatedError(partition,
                            fmt::format("has another message at offset {}", expected.offset));
}

Status StreamRecord::CheckLearnedMessages(int32_t partition_index) {
  ASSIGN_OR_RETURN(const ProducerDescription producer,
                   FetchProducer(GetProducerId(partition_index, 0)));
  if (producer.metadata.size() < sizeof(ReadMark)) return OkStatus();
  return CheckReadMark({options_.topic, partition_index},
                       ByteReader(producer.metadata).ReadValue<ReadMark>(),
                       ConvertRanges(producer.ranges).back().end);
}

Status StreamRecord::CheckReadMark(const TopicPartition& partition, const ReadMark& mark,
                                   int64_t end_offset) {
  ASSIGN_OR_RETURN(const auto conflict, FindMarkConflict(brokers_, partition, mark, end_offset));
  return conflict ? MakeRecreatedError(partition, *conflict) : OkStatus();
}

StatusOr<PartitionPlan> StreamRecord::FetchPlan(int32_t partition_index) {
  ASSIGN_OR_RETURN(const ProducerDescription start,
                   FetchProducer(GetProducerId(partition_index, 0) + ":start"));
  std::vector<ProducerDescription> generations;
  do {
    const std::string producer_id = GetProducerId(partition_index, generations.size());
    ASSIGN_OR_RETURN(generations.emplace_back(), FetchProducer(producer_id));
  } while (HasUndoneRanges(generations.back()));
  ASSIGN_OR_RETURN(const ProducerDescription skipped,
                   FetchProducer(GetSkipProducerId(partition_index)));
  return PlanPartition(start.ranges.empty() ? 0 : ConvertRanges(start.ranges).front().end,
                       generations, ConvertRanges(skipped.ranges));
}

Status StreamRecord::RecordSkippedOffsets(int32_t partition_index, const Segment& segment,
                                          uint64_t no_rollback_after) {
  const OffsetRange offsets = segment.offsets;
  const std::string producer_id = GetSkipProducerId(partition_index);
  std::string conditions = fmt::format(R"(,"no_rollback_after":{})", no_rollback_after);
  const bool uses_conditions = UsesConditions(BootClock::now());
  if (uses_conditions) {
    conditions += fmt::format(R"(,"unless_claimed_by":"{}")",
                              GetProducerId(partition_index, segment.generation));
  }
  ASSIGN_OR_RETURN(ProducerDescription producer, FetchProducer(producer_id));
  for (const OffsetRange range : SubtractRanges({offsets}, ConvertRanges(producer.ranges))) {
    const Status status = ClaimSequences(producer_id, range.begin, range.end - 1, "", conditions);
    if (uses_conditions && HandleUnsupportedConditions(status)) {
      return RecordSkippedOffsets(partition_index, segment, no_rollback_after);
    }
    RETURN_IF_ERROR(status);
  }
  ASSIGN_OR_RETURN(producer, FetchProducer(producer_id));
  if (SubtractRanges({offsets}, ConvertRanges(producer.ranges)).empty()) return OkStatus();
  return absl::UnavailableError("a rollback or another process has changed the skipped offsets");
}

bool StreamRecord::HandleUnsupportedConditions(const Status& error) {
  const std::string_view message = GetMessage(error);
  if (!absl::IsInvalidArgument(error) ||
      !(message.contains(R"("previous_metadata")") || message.contains(R"("unless_claimed_by")"))) {
    return false;
  }
  condition_retry_time_ = BootClock::now() + kConditionRetryInterval;
  return true;
}

std::string StreamRecord::GetProducerId(int32_t partition_index, uint32_t generation) const {
  return fmt::format("kafka:{}:{}{}", options_.stream_name, partition_index,
                     generation == 0 ? "" : fmt::format(":{}", generation));
}

Status StreamRecord::MakeRecreatedError(const TopicPartition& partition,
                                        std::string_view evidence) const {
  const std::string cause = fmt::format(
      "the topic {} was recreated or truncated, or is not the one that the stream {} began with: "
      "its partition {} {}",
      partition.topic, options_.stream_name, partition.index, evidence);
  // A new stream name would also repeat the transactions topic.
  if (partition.topic != options_.topic) {
    return AttachErrorName(absl::DataLossError(cause), kLabelsTopicReplaced);
  }
  return MakeError(StatusCode::kDataLoss, "{}. {}", cause, kNewStreamAdvice);
}

StatusOr<ProducerDescription> StreamRecord::FetchProducer(const std::string& producer_id) {
  ASSIGN_OR_RETURN(auto producers, FetchProducers(client_, std::span(&producer_id, 1)));
  return std::move(producers.front());
}

Status StreamRecord::ClaimSequences(const std::string& producer_id, int64_t first_sequence,
                                    int64_t last_sequence, std::string_view metadata,
                                    std::string_view conditions) {
  std::string body = fmt::format(R"({{"producer_id":"{}","sequence":{},"last_sequence":{})",
                                 producer_id, first_sequence, last_sequence);
  body += conditions;
  if (!metadata.empty()) {
    body += fmt::format(R"(,"producer_metadata":"{}")",
                        absl::BytesToHexString({metadata.data(), metadata.size()}));
  }
  const Status status = client_.Post("/v1/train", body + "}").status();
  return absl::IsAlreadyExists(status) ? OkStatus() : status;
}

}  // namespace neurocut::tools::ingest
