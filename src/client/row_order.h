#pragma once

#include <memory>

#include "client/table_reader.h"

namespace neurocut {

// Returns a reader that yields the rows of `table` as `order` requires. kShuffled reads all rows
// into a temporary file first, takes 16 bytes of memory for each, and drops ids and other cells.
StatusOr<std::unique_ptr<TableReader>> ApplyRowOrder(std::unique_ptr<TableReader> table,
                                                     RowOrder order);

}  // namespace neurocut
