// Finds rows that were trained with other fields (journal/bug-changed-fields-train-twice.md).
//
// Every key of row_keys.h depends on all fields. So a sample of the rows has up to two more: of the
// texts of all columns but the label, and of the id columns and timestamps. Each covers a window of
// rows, because single rows can be equal by chance.
#pragma once

#include <cstdint>
#include <vector>

#include "tools/client/blocking_client.h"
#include "tools/file_training/row_spool.h"

namespace neurocut::tools {

std::vector<uint64_t> ListSampledKeys(const RowSpool& spool, uint64_t row_index);

// Fails with kAlreadyExists if the cluster has sampled keys of `rows`, but not those rows' fields.
Status CheckSampledRows(BlockingClient& client, RowSpool& spool, RowInterval rows);

}  // namespace neurocut::tools
