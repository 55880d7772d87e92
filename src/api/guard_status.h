// The guards in GET /v1/status, admin replies and the metrics. See docs/guards.md.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "api/metric_families.h"
#include "wire/status.pb.h"

namespace neurocut::api {

nlohmann::ordered_json DescribeGuards(const wire::GuardReport& report);
// What an operator should check: a run of over half its limit, and lifted guards.
std::vector<std::string> ListGuardWarnings(const wire::GuardReport& report);
void AppendGuardMetrics(const wire::GuardReport& report, Families& families);

}  // namespace neurocut::api
