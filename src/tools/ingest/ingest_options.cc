#include "tools/ingest/ingest_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "api/http/json_text.h"
#include "tools/tables/label_parser.h"

namespace neurocut::tools::ingest {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
// Leaves room for the suffixes of the producer ids.
constexpr size_t kMaxStreamNameBytes = 96;
constexpr size_t kMaxTopicBytes = 249;

// Other values could lose or repeat rows, or have an option of their own.
constexpr auto kReservedProperties = std::to_array<std::string_view>(
    {"acks", "auto.commit.enable", "auto.offset.reset", "bootstrap.servers",
     "delivery.report.only.error", "enable.auto.commit", "enable.auto.offset.store",
     "enable.partition.eof", "group.id", "isolation.level", "log.connection.close",
     "metadata.broker.list", "partition.assignment.strategy", "request.required.acks",
     "transactional.id"});

Status CheckName(std::string_view option, std::string_view name, size_t max_size) {
  const auto is_valid = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '.' || byte == '_' || byte == '-';
  };
  if (!name.empty() && name.size() <= max_size && std::ranges::all_of(name, is_valid)) {
    return OkStatus();
  }
  return MakeError(kInvalid, "{} must be 1 to {} letters, digits, '.', '_' or '-', but is {}",
                   option, max_size, api::QuoteExcerpt(name));
}

// Offsets are valid for one stream, and in a labels topic only until that is replaced.
std::string GetOffsetScope(const IngestOptions& options, const std::string& topic) {
  const std::string& name = options.stream_name.empty() ? options.topic : options.stream_name;
  if (topic == options.topic || !options.labels_complete_time) return name;
  return fmt::format("{}@{}", name, *options.labels_complete_time);
}

}  // namespace

std::string IngestOptions::FormatSkipOption(const TopicPartition& partition) const {
  const std::string scope = GetOffsetScope(*this, partition.topic);
  return (scope == topic ? "" : scope + "/") + partition.ToString();
}

std::string IngestOptions::FormatSkipOption(const TopicPartition& partition,
                                            OffsetRange range) const {
  return fmt::format("{}:{}-{}", FormatSkipOption(partition), range.begin, range.end - 1);
}

OffsetRanges IngestOptions::GetSkippedOffsets(const TopicPartition& partition) const {
  OffsetRanges ranges;
  for (auto [entry, end] = skipped_offsets.equal_range(partition); entry != end; ++entry) {
    ranges.push_back(entry->second);
  }
  return ranges;
}

Status AddKafkaProperty(std::string_view text, KafkaProperties& properties) {
  const size_t separator_offset = text.find('=');
  // The text may be a password, so the error omits it.
  if (separator_offset == std::string_view::npos) return {kInvalid, "expected KEY=VALUE"};
  std::string key(text.substr(0, separator_offset));
  std::string value(text.substr(separator_offset + 1));
  absl::StripAsciiWhitespace(&key);
  absl::StripAsciiWhitespace(&value);
  // librdkafka also accepts a topic's property with this prefix.
  const std::string_view name = std::string_view(key).substr(key.starts_with("topic.") ? 6 : 0);
  if (std::ranges::count(kReservedProperties, name) > 0) {
    return MakeError(kInvalid, "ingest sets the Kafka property {} itself", key);
  }
  properties.emplace_back(std::move(key), std::move(value));
  return OkStatus();
}

Status AddSkippedOffsets(const std::string& text, IngestOptions& options) {
  const size_t topic_offset = text.find('/') + 1;  // 0 without a stream.
  const std::string scope = topic_offset == 0 ? options.topic : text.substr(0, topic_offset - 1);
  const std::vector<std::string> parts = absl::StrSplit(text.substr(topic_offset), ':');
  const std::vector<std::string> bounds = absl::StrSplit(parts.back(), '-');
  int32_t index = 0;
  int64_t first = 0;
  int64_t last = 0;
  if (parts.size() != 3 || bounds.size() > 2 || !absl::SimpleAtoi(parts[1], &index) ||
      !absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
      index < 0 || last < first || last == kUnboundedOffset) {
    return MakeError(kInvalid,
                     "--skip-offsets must be [STREAM/]TOPIC:PARTITION:FIRST-LAST, but is {}",
                     api::QuoteExcerpt(text));
  }
  if (parts[0].empty() || (parts[0] != options.topic && parts[0] != options.labels_topic)) {
    return MakeError(kInvalid, "--skip-offsets {} names neither --topic nor --labels-topic",
                     api::QuoteExcerpt(text));
  }
  auto& ranges = scope == GetOffsetScope(options, parts[0]) ? options.skipped_offsets
                                                            : options.foreign_skipped_offsets;
  ranges.emplace(TopicPartition{parts[0], index}, OffsetRange{first, last + 1});
  return OkStatus();
}

Status CompleteOptions(IngestOptions& options) {
  RETURN_IF_ERROR(CheckName("--topic", options.topic, kMaxTopicBytes));
  if (options.stream_name.empty()) options.stream_name = options.topic;
  RETURN_IF_ERROR(
      CheckName("--stream-name, by default the topic,", options.stream_name, kMaxStreamNameBytes));
  if (options.labels_topic == options.topic || options.dead_letter_topic == options.topic ||
      (options.has_label_join() && options.dead_letter_topic == options.labels_topic)) {
    return {kInvalid, "--topic, --labels-topic and --dead-letter-topic must differ"};
  }
  const TableOptions& table = options.table;
  if (table.label_column.empty()) return {kInvalid, "--label must not be empty"};
  if (table.positive_value && table.negative_values.empty()) {
    return {kInvalid, "--positive requires --negative, so that no damaged label is taken as 0"};
  }
  return LabelParser(table.positive_value, table.negative_values).CheckLabelsDiffer();
}

}  // namespace neurocut::tools::ingest
