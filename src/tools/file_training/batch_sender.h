// Sends the new rows of one file.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "tools/file_training/batch_plan.h"
#include "tools/file_training/send_plan.h"
#include "tools/file_training/statements.h"
#include "tools/file_training/train_file.h"
#include "wire/learned_rows.pb.h"

namespace neurocut::tools {

// Whether `error` means that the plan is out of date, so that another search may succeed.
bool IsSearchConflict(const Status& error);

// Not thread-safe. The constructor's arguments must outlive it.
class BatchSender {
 public:
  // `common_rows` has the members that all batches of the run share.
  BatchSender(BlockingClient& client, RowSpool& spool, const FilePlan& plan,
              const BatchPlan& batches, const wire::FileRows& common_rows,
              const TrainOptions& options, const Statements& statements, TrainSummary& summary);

  // Adds to the summary. If IsSearchConflict(result), no request is outstanding. A batch that
  // exceeds a limit fails this only after all others are sent, so that few rows are missing.
  Status SendRows();

 private:
  std::span<const uint64_t> GetBatchRows(size_t batch_index) const;
  Status EnqueueBatch(size_t batch_index);
  // Returns false for a duplicate.
  StatusOr<bool> AwaitBatch(size_t batch_index);

  BlockingClient& client_;
  RowSpool& spool_;
  const FilePlan& plan_;
  const BatchPlan& batches_;
  const wire::FileRows& common_rows_;
  const TrainOptions& options_;
  const Statements& statements_;
  TrainSummary& summary_;
};

}  // namespace neurocut::tools
