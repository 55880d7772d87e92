// Builds the records that tests apply to an AppliedBatchTable.
#pragma once

#include <array>
#include <string>
#include <utility>
#include <vector>

#include "replication/applied_batch_table.h"

namespace neurocut::replication {

inline wire::Batch MakeHeader(const std::string& producer_id, uint64_t sequence,
                              uint64_t content_hash = 0) {
  wire::Batch batch;
  batch.set_producer_id(producer_id);
  batch.set_sequence(sequence);
  batch.set_content_hash(content_hash);
  batch.set_row_count(1);
  return batch;
}

inline wire::Batch MakeRangeHeader(const std::string& producer_id, uint64_t first, uint64_t last,
                                   uint64_t content_hash = 0) {
  wire::Batch batch = MakeHeader(producer_id, first, content_hash);
  batch.set_last_sequence(last);
  return batch;
}

inline void CommitBatches(AppliedBatchTable& table, const std::vector<wire::Batch>& batches,
                          uint64_t elapsed_ms = 0) {
  wire::Segment segment;
  segment.mutable_batches()->Assign(batches.begin(), batches.end());
  wire::Record record;
  record.set_version(table.version().GetNext().value());
  record.set_elapsed_ms(elapsed_ms);
  record.add_segments();
  table.ApplyRecord(record, std::array{&std::as_const(segment)});
}

inline wire::AdminAction MakeRollbackAction(uint64_t version, uint64_t restored_version) {
  wire::AdminAction action;
  action.mutable_request()->set_kind(wire::AdminRequest::ROLLBACK);
  action.mutable_request()->set_request_id(std::to_string(version));
  action.set_version(version);
  action.set_snapshot_version(restored_version);
  return action;
}

inline void CommitRollback(AppliedBatchTable& table, uint64_t restored_version) {
  wire::Record record;
  record.set_version(table.version().GetNext().value());
  *record.mutable_admin_state()->add_actions() =
      MakeRollbackAction(record.version(), restored_version);
  table.ApplyRecord(record, {});
}

// Applies enough batches of another producer, and late enough, to expire every present record.
inline void ExpireIdempotencyRecords(AppliedBatchTable& table) {
  std::vector<wire::Batch> batches(65'536);
  for (size_t index = 0; index < batches.size(); ++index) {
    batches[index] = MakeHeader(std::to_string(index), 0);
  }
  CommitBatches(table, batches, /*elapsed_ms=*/302'000);
}

inline AppliedBatchTable ReloadTable(const AppliedBatchTable& table) {
  wire::AppliedBatchTableSnapshot snapshot = table.MakeSnapshot();
  for (const auto& page : table.pages()) snapshot.add_pages()->assign(page->bytes());
  return AppliedBatchTable::FromSnapshot(snapshot).value();
}

}  // namespace neurocut::replication
