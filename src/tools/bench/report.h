// The report on a run, computed from its histories alone. docs/benchmark.md defines the figures.
#pragma once

#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "base/status.h"
#include "tools/history/history.pb.h"

namespace neurocut::tools {

using Report = nlohmann::ordered_json;

// `histories` must be from distinct processes of one run; otherwise it fails with
// kInvalidArgument. The report covers the given processes only.
StatusOr<Report> BuildReport(std::span<const history::History> histories);

// The text form of a result of BuildReport, without the timeline.
std::string FormatReport(const Report& report);

}  // namespace neurocut::tools
