// The metrics about labels, scores and fields.
#pragma once

#include <string>

#include "api/metric_families.h"
#include "model/settings.h"
#include "wire/status.pb.h"

namespace neurocut::api {

std::string GetProducerKindName(wire::ProducerReport::Kind kind);
// By field index. Empty for a model without features.
std::vector<std::string> ListFieldNames(const model::ModelSettings& settings);
// In the order of wire::FieldCounts.
std::vector<std::string> ListCountedFields(const model::ModelSettings& settings);

// Of the whole cluster.
void AppendProducerMetrics(const wire::ClusterReport& report, Families& families);
// Of one gateway, because a sum over gateways would fall whenever one of them restarts.
void AppendTrafficMetrics(const wire::TrafficCounts& counts, const model::ModelSettings& settings,
                          Families& families);

}  // namespace neurocut::api
