// A range of one partition's offsets with its rows: the unit that the cluster applies once.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tools/ingest/ingest_context.h"

namespace neurocut::tools::ingest {

struct StreamRow {
  KafkaMessage message;  // Kept in case the cluster refuses the row.
  Transaction transaction;
};

struct StreamBatch {
  // Empty without a read mark.
  std::string MakeMetadata(const IngestOptions& options) const;
  std::string MakeRequestBody(const StreamRecord& record, const IngestOptions& options) const;
  // Requires at least two rows. Keeps the first half of the rows, and returns the second.
  StreamBatch SplitOffSecondHalf();
  void AddToCounts(IngestCounts& counts) const;

  int32_t partition_index = 0;
  Segment segment;
  uint64_t no_rollback_after = 0;
  ReadMark read_mark;  // It covers every message of the batch. Empty if there is none.
  std::vector<StreamRow> rows;
  // They must be durable before the batch is sent.
  std::vector<DeadLetter> dead_letters;
  uint64_t empty_message_count = 0;
  uint64_t skipped_offset_count = 0;
  // These describe its last request. Without conditions, previous_metadata is absent.
  bool has_conditions = false;
  std::optional<std::string> previous_metadata;
  bool is_pipelined = false;  // It was sent before an earlier batch's outcome was known.
  bool is_resent = false;
  bool is_complete = false;  // See DeclareConcentratedBatches.
};

// A topic's key can give one partition most frauds, or none. The cluster judges each batch alone,
// so this sets is_complete on those of the concurrent `batches` that are grouped by label although
// all of them together are well mixed.
void DeclareConcentratedBatches(std::span<StreamBatch> batches);

}  // namespace neurocut::tools::ingest
