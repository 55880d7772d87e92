// The part of GET /v1/status about labels, scores and fields (docs/api.md).
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "model/settings.h"
#include "runtime/topology.h"
#include "wire/status.pb.h"

namespace neurocut::api {

// Sets the keys active_producers, scores, fields, used_input_share and data_warnings of `status`.
void AddDataStatus(const wire::ClusterReport& report, const model::ModelSettings& settings,
                   const runtime::Topology& topology, nlohmann::ordered_json& status);

}  // namespace neurocut::api
