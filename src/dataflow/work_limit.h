#pragma once

#include <algorithm>
#include <span>

#include "base/status.h"
#include "engine/pass_result.h"

namespace neurocut::dataflow {

// Fails with kOutOfRange, naming the first of a request's `rows` that is over the work limit.
inline Status CheckWorkLimit(const model::ModelSettings& settings,
                             std::span<const engine::RowResult> rows) {
  const auto row = std::ranges::find_if(rows, &engine::RowResult::is_over_work_limit);
  if (row == rows.end()) return OkStatus();
  return MakeError(StatusCode::kOutOfRange,
                   "row {} is over the work limit: it visits more than max_visits_per_row = {} "
                   "connections, or activates more than {:.0f} neurons",
                   row - rows.begin(), settings.max_visits_per_row,
                   model::kMaxHiddenMass / settings.activation_cap);
}

}  // namespace neurocut::dataflow
