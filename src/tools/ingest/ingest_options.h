// The options of `neurocut ingest`. docs/ingest.md describes them.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "tools/ingest/metrics_server.h"
#include "tools/ingest/offset_ranges.h"
#include "tools/tables/table_reader.h"
#include "transport/address.h"

namespace neurocut::tools::ingest {

struct TopicPartition {
  std::string topic;
  int32_t index = 0;

  auto operator<=>(const TopicPartition&) const = default;
  std::string ToString() const { return fmt::format("{}:{}", topic, index); }
};

using KafkaProperties = std::vector<std::pair<std::string, std::string>>;

// What to do with the offsets that rollbacks have undone. `version` is that of the last one.
struct RollbackDecision {
  uint64_t version = 0;
  bool is_replay = false;
};

// All times are Unix times in seconds.
struct IngestOptions {
  bool has_label_join() const { return !labels_topic.empty(); }
  OffsetRanges GetSkippedOffsets(const TopicPartition& partition) const;
  // The value of --skip-offsets for this stream, such as "payments:3" or "payments:3:100-199".
  std::string FormatSkipOption(const TopicPartition& partition) const;
  std::string FormatSkipOption(const TopicPartition& partition, OffsetRange range) const;

  std::string brokers;
  KafkaProperties kafka_properties;
  std::string topic;
  std::string stream_name;  // The prefix of the producer ids.
  std::string group;        // If empty, it is derived from stream_name and the cluster id.
  std::string dead_letter_topic;
  TableOptions table;      // Only the label and the number formats are set.
  std::string time_field;  // If empty, the event time is the Kafka timestamp.
  std::string score_field;
  bool omits_weight_field = false;  // Whether a stream that had a weight field may lack one.

  std::string labels_topic;
  std::string id_field;
  int64_t label_delay_seconds = 0;
  bool default_label = false;
  bool has_earlier_labels = false;  // Those of rows from before labels_topic begins.
  // Set if labels_topic replaces the one that the stream began with. It also identifies that topic.
  std::optional<int64_t> labels_complete_time;
  std::string label_directory;

  std::optional<int64_t> start_time;
  bool assumes_new_rows = false;  // Whether a new stream repeats no learned row.
  // The revision of the stream's stored options that this process may create.
  std::optional<uint64_t> options_revision;
  std::multimap<TopicPartition, OffsetRange> skipped_offsets;
  // Those of --skip-offsets that name another stream or an earlier labels topic.
  std::multimap<TopicPartition, OffsetRange> foreign_skipped_offsets;
  std::optional<RollbackDecision> rollback_decision;
  std::optional<uint32_t> step_rows;
  bool are_rows_complete = false;  // See wire::LabelRunSummary.
  bool stops_at_end = false;
  std::optional<transport::Address> metrics_address;
  MetricsCredentials metrics_credentials;

  NoteHandler on_note;
  std::function<bool()> is_stop_requested;
};

// Each parses the value of one option.
Status AddKafkaProperty(std::string_view text, KafkaProperties& properties);
// Requires the topics, stream_name and labels_complete_time.
Status AddSkippedOffsets(const std::string& text, IngestOptions& options);

// Checks the options that depend on each other, and sets a default stream_name.
Status CompleteOptions(IngestOptions& options);

}  // namespace neurocut::tools::ingest
