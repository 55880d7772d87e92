#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "base/status.h"
#include "dataflow/pass.h"

namespace neurocut::dataflow {

inline Status MakeWorkLimitError(const model::ModelSettings& settings, size_t row_index) {
  return MakeError(StatusCode::kOutOfRange,
                   "row {} is over the work limit: it visits more than max_visits_per_row = {} "
                   "connections, or activates more than {:.0f} neurons",
                   row_index, settings.max_visits_per_row,
                   model::kMaxHiddenMass / settings.activation_cap);
}

// The index of the first of `rows` that is over the work limit.
inline std::optional<size_t> FindRowOverWorkLimit(std::span<const RowResult> rows) {
  const auto row = std::ranges::find_if(rows, &RowResult::is_over_work_limit);
  if (row == rows.end()) return std::nullopt;
  return row - rows.begin();
}

}  // namespace neurocut::dataflow
