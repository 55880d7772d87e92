// Finds the rows that several files of one command share, where no id column does.
#pragma once

#include <cstdint>
#include <vector>

#include "tools/file_training/row_spool.h"

namespace neurocut::tools {

// Returns the `new_rows` that have the label, fields and time, if any, of a row of an earlier file.
// `spool` has no id column.
std::vector<uint64_t> FindOverlappingRows(const RowSpool& spool, const std::vector<bool>& new_rows);

}  // namespace neurocut::tools
