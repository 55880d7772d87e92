// The syntax of Matrix Market coordinate files, which is stricter than that of an edge list. It
// follows SciPy's mmread.
#pragma once

#include <string_view>

#include "base/status.h"

namespace neurocut::tools {

enum class MatrixField { kReal, kInteger, kPattern };

// Also true for a misspelled banner. If that were a comment, the size line would be a connection.
bool ResemblesMatrixBanner(std::string_view line);

StatusOr<MatrixField> ParseMatrixBanner(std::string_view line);

// Checks the size line (with kInteger) or an entry: blanks between cells, indices of digits only,
// and no quotes, plus sign or comment. The caller checks the cell count and the values' ranges.
Status CheckMatrixLine(std::string_view line, MatrixField field);

}  // namespace neurocut::tools
