#pragma once

#include <memory>

#include "tools/tables/line_reader.h"
#include "tools/tables/table_reader.h"

namespace neurocut::tools {

// `lines` must be at the file's first line that is not blank.
StatusOr<std::unique_ptr<TableReader>> OpenCsvReader(LineReader lines, TableOptions options);

}  // namespace neurocut::tools
