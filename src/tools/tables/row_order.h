#pragma once

#include <memory>

#include "tools/tables/table_reader.h"

namespace neurocut::tools {

// Returns a reader that checks the order of the rows of `table`, if `order` requires it. TrainFile
// does the shuffling, because it recognizes applied rows by their order in the file.
std::unique_ptr<TableReader> ApplyRowOrder(std::unique_ptr<TableReader> table, RowOrder order);

}  // namespace neurocut::tools
