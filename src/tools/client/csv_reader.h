#pragma once

#include <memory>

#include "tools/client/line_reader.h"
#include "tools/client/table_reader.h"

namespace neurocut::tools {

// `lines` must be at the file's first line that is not blank.
StatusOr<std::unique_ptr<TableReader>> OpenCsvReader(LineReader lines, TableOptions options);

}  // namespace neurocut::tools
