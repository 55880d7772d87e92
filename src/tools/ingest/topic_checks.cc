#include "tools/ingest/topic_checks.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ctime>
#include <thread>

namespace neurocut::tools::ingest {
namespace {

constexpr int64_t kSampleSize = 500;
constexpr size_t kMinMalformedCount = 10;

// Such an option is left from an earlier incident, or lacks the stream's name.
Status CheckForeignSkippedOffsets(IngestContext& context) {
  const IngestOptions& options = context.options;
  for (const auto& [partition, range] : options.foreign_skipped_offsets) {
    if (partition.topic == options.topic) {
      ASSIGN_OR_RETURN(const PartitionPlan plan, context.record.FetchPlan(partition.index));
      const auto overlaps_range = [&](const Segment& segment) {
        return segment.offsets.begin < range.end && range.begin < segment.offsets.end;
      };
      if (std::ranges::none_of(plan.segments, overlaps_range)) continue;
    }
    return MakeError(StatusCode::kInvalidArgument,
                     "--skip-offsets names {} for another stream than {}, or for an earlier labels "
                     "topic. Remove it if it is left from an earlier incident. To skip these "
                     "offsets here too, give --skip-offsets {}",
                     FormatOffsets(partition.topic, partition.index, range), options.stream_name,
                     options.FormatSkipOption(partition, range));
  }
  return OkStatus();
}

Status CheckSkippedOffsets(IngestContext& context) {
  for (const auto& [partition, range] : context.options.skipped_offsets) {
    ASSIGN_OR_RETURN(const int32_t count, context.brokers.FetchPartitionCount(partition.topic));
    StatusOr<OffsetRange> retained = OffsetRange();
    if (partition.index < count) retained = context.brokers.FetchRetainedOffsets(partition);
    RETURN_IF_ERROR(retained.status());
    if (range.end <= retained->end) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "--skip-offsets {} includes offsets that do not exist yet",
                     context.options.FormatSkipOption(partition, range));
  }
  return OkStatus();
}

Status CheckRetention(IngestContext& context, const std::string& topic) {
  const IngestOptions& options = context.options;
  const StatusOr<std::optional<int64_t>> seconds = context.brokers.FetchRetentionSeconds(topic);
  if (!seconds.ok()) {
    // The right to read a topic does not include its settings. A loss is still found when it
    // occurs.
    options.on_note(fmt::format("Warning: {}. Check that it exceeds --label-delay",
                                GetMessage(seconds.status())));
    return OkStatus();
  }
  if (seconds->value_or(INT64_MAX) > options.label_delay_seconds) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "the topic {} retains messages for {} s, which does not exceed the "
                   "--label-delay of {} s; raise its retention.ms",
                   topic, **seconds, options.label_delay_seconds);
}

// Returns whether `message` is a row or a label, or else why it is malformed.
StatusOr<bool> ParseSampledMessage(IngestContext& context, const KafkaMessage& message,
                                   int64_t start_time) {
  const TopicPartition partition = message.GetPartition();
  const OffsetRanges offsets = {{message.offset(), message.offset() + 1}};
  if (IsEmptyMessage(message.value()) ||
      SubtractRanges(offsets, context.options.GetSkippedOffsets(partition)).empty()) {
    return false;
  }
  MessageParser& parser = context.parsers.parser();
  const int64_t now = std::time(nullptr);
  if (partition.topic == context.options.topic) {
    Status status = parser.ParseTransaction(message.value(), message.timestamp_ms(), now).status();
    if (status.ok()) return true;
    if (parser.PrecedesTime(message.value(), message.timestamp_ms(), now, start_time)) return false;
    return status;
  }
  ASSIGN_OR_RETURN(const LabelEvent event,
                   parser.ParseLabelEvent(message.value(), message.timestamp_ms(), now));
  return event.id.has_value();
}

struct Sample {
  int64_t start_time = INT64_MIN;  // Earlier transactions are not malformed, but skipped.
  bool has_valid_message = false;
  size_t malformed_count = 0;
  Status first_error;
};

// Reads the oldest messages, and then the newest unless one is valid.
Status SamplePartition(IngestContext& context, const TopicPartition& partition, Sample& sample) {
  ASSIGN_OR_RETURN(const OffsetRange retained, context.brokers.FetchRetainedOffsets(partition));
  for (int64_t offset = retained.begin; offset < retained.end && !sample.has_valid_message;
       offset = std::max(offset + kSampleSize, retained.end - kSampleSize)) {
    ASSIGN_OR_RETURN(const auto messages,
                     context.brokers.FetchMessages(partition, offset, kSampleSize));
    for (const KafkaMessage& message : messages) {
      const StatusOr<bool> is_valid = ParseSampledMessage(context, message, sample.start_time);
      sample.has_valid_message |= is_valid.value_or(false);
      sample.malformed_count += is_valid.ok() ? 0 : 1;
      sample.first_error.Update(is_valid.status());
    }
  }
  return OkStatus();
}

// A misspelled option must not move a whole topic to the dead-letter topic.
Status CheckSample(IngestContext& context, const std::string& topic) {
  ASSIGN_OR_RETURN(const int32_t partition_count, context.brokers.FetchPartitionCount(topic));
  Sample sample;
  // Without a dead-letter topic, the first malformed message after that time stops its partition.
  if (context.dead_letters == nullptr && context.options.start_time) {
    sample.start_time = *context.options.start_time;
  }
  Status fetch_error;  // It matters only if no other partition has a valid message.
  for (TopicPartition partition{topic}; partition.index < partition_count; ++partition.index) {
    fetch_error.Update(SamplePartition(context, partition, sample));
    if (!fetch_error.ok() && context.options.is_stop_requested()) break;
    if (!sample.has_valid_message) continue;
    const std::vector<std::string> fields = context.parsers.parser().ListMissingFields();
    if (topic == context.options.topic && !fields.empty()) {
      context.options.on_note(fmt::format("Warning: no sampled message has the model's fields {}",
                                          fmt::join(fields, ", ")));
    }
    return OkStatus();
  }
  RETURN_IF_ERROR(fetch_error);
  if (sample.malformed_count < kMinMalformedCount) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "all {} sampled messages of the topic {} are malformed; the first: {}. Correct "
                   "the options, or name those messages with --skip-offsets",
                   sample.malformed_count, topic, GetMessage(sample.first_error));
}

Status CheckContents(IngestContext& context) {
  const IngestOptions& options = context.options;
  RETURN_IF_ERROR(CheckForeignSkippedOffsets(context));
  RETURN_IF_ERROR(CheckSample(context, options.topic));
  if (options.has_label_join()) {
    RETURN_IF_ERROR(CheckSample(context, options.labels_topic));
    RETURN_IF_ERROR(CheckRetention(context, options.topic));
    RETURN_IF_ERROR(CheckRetention(context, options.labels_topic));
  }
  return CheckSkippedOffsets(context);
}

}  // namespace

Status CheckTopics(IngestContext& context) {
  const IngestOptions& options = context.options;
  for (const std::string& topic :
       {options.topic, options.labels_topic, options.dead_letter_topic}) {
    if (!topic.empty()) RETURN_IF_ERROR(context.brokers.FetchPartitionCount(topic).status());
  }
  // The options name reachable topics, so a failure of one broker is awaited.
  while (true) {
    Status status = CheckContents(context);
    if (!IsTransient(status) || options.is_stop_requested()) return status;
    options.on_note(fmt::format("Retrying: {}", GetMessage(status)));
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace neurocut::tools::ingest
