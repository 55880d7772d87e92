#pragma once

#include <cstdint>
#include <vector>

#include "base/status.h"
#include "tools/file_training/row_spool.h"

namespace neurocut::tools {

// Returns the earliest Unix time that each row may have, in ascending order. Fails with
// kInvalidArgument, naming the lines, if a row is earlier than the one before it. `spool` must
// have a time column.
StatusOr<std::vector<int64_t>> ListSortedTimes(const RowSpool& spool);

}  // namespace neurocut::tools
