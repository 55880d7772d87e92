// Sends the new rows of a command.
#pragma once

#include <cstdint>
#include <span>

#include "tools/file_training/batch_schedule.h"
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
  BatchSender(BlockingClient& client, RowSpool& spool, const wire::FileRows& common_rows,
              const TrainOptions& options, const Statements& statements, TrainSummary& summary);

  // Adds to the summary. If IsSearchConflict(result), no request is outstanding. A batch that
  // exceeds a limit fails this only after the started files are sent, so that few rows are missing.
  // The first batches also carry the keys of the statement of `plan`.
  Status SendBatches(const SendPlan& plan, std::span<const ScheduledBatch> batches);

 private:
  // `batches` are consecutive ones of one file.
  Status SendFileBatches(std::span<const ScheduledBatch> batches);
  Status EnqueueBatch(const ScheduledBatch& batch);
  // Returns false for a duplicate.
  StatusOr<bool> AwaitBatch(const ScheduledBatch& batch);

  BlockingClient& client_;
  RowSpool& spool_;
  const wire::FileRows& common_rows_;
  const TrainOptions& options_;
  const Statements& statements_;
  TrainSummary& summary_;
  std::vector<runtime::RowKey> stated_keys_;  // Those that are not sent yet. The last is next.
  Status limit_error_;
  std::vector<uint64_t> omitted_rows_;  // Of started files, because of limit_error_.
};

}  // namespace neurocut::tools
