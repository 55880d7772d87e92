// A range of one partition's offsets with its rows: the unit that the cluster applies once.
#pragma once

#include <cstdint>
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
  std::string MakeRequestBody(const std::string& producer_id, const IngestOptions& options) const;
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
  bool is_resent = false;
  bool is_complete = false;  // See DeclareConcentratedBatches.
};

// In a topic that is keyed by terminal, a small attack is most of one partition's rows. The cluster
// judges each batch alone, so this sets is_complete on a batch whose share of positive rows is that
// of a backlog, unless the share of all `batches`, which are concurrent, is that too.
void DeclareConcentratedBatches(std::span<StreamBatch> batches);

}  // namespace neurocut::tools::ingest
