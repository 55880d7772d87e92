// Sends the batches of a file's parts.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tools/file_training/file_anchors.h"
#include "tools/file_training/row_keys.h"
#include "tools/file_training/train_file.h"

namespace neurocut::tools {

// Not thread-safe. The constructor's arguments must outlive it.
class PartSender {
 public:
  PartSender(BlockingClient& client, RowSpool& spool, const FileRowKeys& row_keys,
             const TrainFileOptions& options, std::string_view request_key, TrainSummary& summary);

  // The caller then searches for the rows of other files. A batch fails if one of them arrives
  // after `version`, because that search may miss it.
  void set_searched_version(uint64_t version) { searched_version_ = version; }

  // For a new part.
  uint32_t ChooseBatchRows(const FilePart& part) const;

  // Sends all batches of `part`, whose producer was unused, and updates part.producer. Of
  // concurrent runs, the cluster lets one start the part and store `anchors`. The others get false,
  // and have sent no other batch.
  StatusOr<bool> SendNewPart(FilePart& part, std::span<const Anchor> anchors);
  // Sends the batches that part.producer lacks.
  Status SendKnownPart(const FilePart& part);

  // Fails if a batch has exceeded a limit. The batches after it were still sent, because the rows
  // that are missing must be few enough to list. The error ends with `producer_id_advice`.
  Status CheckRefusedBatches(std::string_view producer_id_advice);

 private:
  struct Batch {
    RowInterval offsets;  // In the part's order of sending.
    std::vector<bool> labels;
    uint64_t first_line_number = 0;
    uint64_t last_line_number = 0;
  };

  uint64_t GetStepRows(const FilePart& part) const;
  // From the row at `offset` in the order of sending on.
  Status SendBatches(const FilePart& part, const SendOrder& order, uint64_t offset);
  // `extra_members` is JSON text that ends with a comma. Only the first batch has any.
  StatusOr<Batch> EnqueueBatch(const FilePart& part, const SendOrder& order, uint32_t batch_rows,
                               uint64_t offset, std::string_view extra_members = {});
  // Returns false for a duplicate.
  StatusOr<bool> AwaitBatch(const FilePart& part, const Batch& batch);
  Status AwaitLaterBatch(const FilePart& part, const SendOrder& order, const Batch& batch);
  // `batches` are those that were enqueued after the one that failed with `conflict`.
  Status StopAfterConflict(const FilePart& part, const std::deque<Batch>& batches,
                           const Status& conflict);

  BlockingClient& client_;
  RowSpool& spool_;
  const FileRowKeys& row_keys_;
  const TrainFileOptions& options_;
  std::string_view request_key_;
  TrainSummary& summary_;
  TransactionWriter writer_;
  TableRow row_;
  std::optional<uint64_t> searched_version_;
  Status first_refusal_;
  std::vector<RowInterval> refused_rows_;
};

}  // namespace neurocut::tools
