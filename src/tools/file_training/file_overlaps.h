// Finds the rows that several files of one command share, where no id column does.
#pragma once

#include <cstdint>
#include <vector>

#include "tools/file_training/row_spool.h"

namespace neurocut::tools {

// Returns the ascending indices of the `new_rows` that repeat a row of an earlier file: both have
// the same label, fields and time, or one file is a prefix of the other. `spool` has no id column.
std::vector<uint64_t> FindOverlappingRows(const RowSpool& spool, const std::vector<bool>& new_rows);

}  // namespace neurocut::tools
