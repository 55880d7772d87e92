// What the cluster knows of the rows that the model has learned (docs/training-files.md).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/status.h"
#include "replication/applied_batch_table_page.h"
#include "replication/rollback_history.h"
#include "replication/row_group.h"
#include "runtime/row_key.h"
#include "wire/log.pb.h"

namespace neurocut::replication {

// Tests lower these. All controllers of a cluster must have the same.
struct LearnedRowLimits {
  // A page takes whole batches until it has this many keys, or an eighth as many batches.
  size_t keys_per_page = 32'768;
  size_t max_page_count = 256;  // About 170 MB. A query visits every page.
  size_t max_summary_count = 256;
};

// A part of AppliedBatchTable, and so a function of the committed records. Each batch of a file
// has a RowGroup, and a RowKey for each row with an id. Both move from the unpaged arrays to a
// page, and when that expires only a summary of each run remains. Streams have only summaries.
//
// Nothing is removed by a rollback, which a later one may undo. Each reader passes the history.
class LearnedRows {
 public:
  using Page = std::shared_ptr<const AppliedBatchTablePage>;

  explicit LearnedRows(LearnedRowLimits limits = {}) : limits_(limits) {}
  // `pages` are those with row keys, oldest first.
  static StatusOr<LearnedRows> FromSnapshot(const wire::LearnedRowsSnapshot& snapshot,
                                            std::deque<Page> pages, LearnedRowLimits limits);
  wire::LearnedRowsSnapshot MakeSnapshot() const;

  size_t page_count() const { return pages_.size(); }

  // For the batches of a snapshot of format 1 to 4.
  void AddReleaseBatches(uint64_t first_version, uint64_t last_version);
  // For a batch without file_rows. Versions must not decrease.
  void AddStreamBatch(uint64_t version, const RollbackHistory& rollbacks);
  // Returns the page that `batch` has filled, or nullptr.
  Page AddFileBatch(const wire::Batch& batch, uint64_t version, const RollbackHistory& rollbacks);
  // For one of Record::omitted_batches, whose ids then count as absent. Returns its last sequence.
  uint64_t OmitBatch(const wire::Batch& batch);
  // Removes and returns the oldest page if there are too many, and else returns nullptr.
  Page ExpirePage();

  // Sets all but the reply's version.
  wire::LearnedRowsReply AnswerQuery(const wire::LearnedRowsQuery& query,
                                     const RollbackHistory& rollbacks) const;
  // Fails with kAlreadyExists if a change after rows.searched_version() may have made one of the
  // rows a repeat. Streams are no such change: no stream is ever compared with a file.
  Status CheckSearchIsCurrent(const wire::FileRows& rows, const RollbackHistory& rollbacks) const;

 private:
  using RowVisitor = absl::FunctionRef<void(size_t index, runtime::RowKey, const RowGroup&)>;

  // Visits the rows with one of `id_keys`: at least those that were learned after `after_version`.
  void FindRows(std::span<const uint64_t> id_keys, uint64_t after_version, RowVisitor visit) const;
  // Visits each batch that has not expired: at least those after `after_version`.
  void VisitBatches(uint64_t after_version, absl::FunctionRef<void(const RowGroup&)> visit) const;
  wire::LearnedRowsReply::Horizon ComputeHorizon(const wire::LearnedRowsQuery::Horizon& query,
                                                 const RollbackHistory& rollbacks) const;
  const wire::FileDeclaration& GetDeclaration(const RollbackHistory& rollbacks) const;
  // Sets each empty column to the newest declared one. A rollback undoes rows and statements, but
  // the commands that follow it still omit the options.
  void AddUndoneColumns(wire::FileDeclaration& declaration) const;
  void AddDeclaration(const wire::FileRows& rows, uint64_t version,
                      const RollbackHistory& rollbacks);
  uint64_t GetLastFileVersion() const;

  LearnedRowLimits limits_;
  std::vector<RowGroup> stream_groups_;
  std::vector<RowGroup> expired_groups_;
  std::vector<RowGroup> omitted_groups_;  // Copies of single batches.
  std::deque<Page> pages_;
  std::vector<RowGroup> unpaged_groups_;
  std::vector<RowGroup> unpaged_summaries_;  // AddToSummaries of each of unpaged_groups_.
  std::vector<runtime::RowKey> unpaged_keys_;
  std::deque<wire::FileDeclaration> declarations_;  // The newest, by ascending version.
};

// The batches of files that one step has admitted, which have no order among them.
class AdmittedFileRows {
 public:
  // Whether LearnedRows::CheckSearchIsCurrent could fail for `rows` after those batches.
  bool ConflictsWith(const wire::FileRows& rows) const;
  void AddBatch(const wire::Batch& batch);

 private:
  std::vector<RowGroup> summaries_;
  absl::flat_hash_map<uint64_t, uint64_t> runs_;  // By id key.
};

}  // namespace neurocut::replication
