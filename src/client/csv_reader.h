#pragma once

#include <memory>

#include "client/line_reader.h"
#include "client/table_reader.h"

namespace neurocut {

// `lines` must be at the file's first line that is not blank.
StatusOr<std::unique_ptr<TableReader>> OpenCsvReader(LineReader lines, TableOptions options);

}  // namespace neurocut
