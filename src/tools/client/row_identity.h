// Decides which rows of two files are the same. Producer ids and their metadata depend on this, so
// after any change a file that was applied before it is applied again.
#pragma once

#include <cstddef>

#include "base/hash128.h"
#include "tools/client/table_reader.h"

namespace neurocut::tools {

// Returns the hash of the rows up to `row`, given that of the rows before it. It is the same for
// the spellings that CSV and JSON Lines writers give to one value. The first `categorical_count`
// values of `row` are categories.
Hash128 ExtendPrefixHash(Hash128 prefix_hash, const TableRow& row, size_t categorical_count);

}  // namespace neurocut::tools
