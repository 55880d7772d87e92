// The checks of a file's new rows that precede its first batch, so that a refusal applies nothing.
#pragma once

#include <cstdint>
#include <span>

#include "tools/client/blocking_client.h"
#include "tools/client/model_description.h"
#include "tools/file_training/batch_schedule.h"
#include "tools/file_training/row_spool.h"
#include "tools/file_training/send_plan.h"

namespace neurocut::tools {

// Fails if several files have new rows, and their concatenation is grouped by label. A group of the
// more common label passes if the order of `batches` divides it. No batch mixes files, so a file of
// the rarer label always leaves groups.
Status CheckFileOrder(const RowSpool& spool, const SendPlan& plan,
                      std::span<const ScheduledBatch> batches);

// Fails if `file`, in the order in which `plan` sends it, is grouped by label.
Status CheckRowOrder(const RowSpool& spool, const SpooledFile& file, const FilePlan& plan);

// In all of these, `rows` are indices in `spool`, in the order of sending.

// Fails if `rows`, which are the new ones of `file`, are grouped by label even after a shuffle.
Status CheckShuffledRows(const RowSpool& spool, const SpooledFile& file,
                         std::span<const uint64_t> rows);

// Scores `rows`, and fails if one exceeds the work limit. Succeeds if the token cannot score.
Status CheckWorkLimit(BlockingClient& client, const ModelDescription& model, RowSpool& spool,
                      std::span<const uint64_t> rows);

}  // namespace neurocut::tools
