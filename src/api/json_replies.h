// The JSON bodies of responses. Each function appends one line to `output`.
#pragma once

#include <string>
#include <string_view>

#include "api/field_registry.h"
#include "runtime/gateway_service.h"

namespace neurocut::api {

// An upper bound.
int64_t GetAgeMs(const runtime::CurrentVersion& current, TimePoint now);

void AppendScoreReply(const runtime::ScoreReply& reply, TimePoint now, std::string& output);
void AppendTrainReply(const runtime::TrainReply& reply, std::string& output);
void AppendProducerReply(const runtime::ProducerReply& reply, std::string& output);
void AppendModelReply(const FieldRegistry::Snapshot& fields, bool are_fields_current,
                      std::string_view model_text, uint64_t fingerprint, std::string& output);
void AppendErrorReply(const Status& error, std::string& output);

inline std::string_view GetFieldTypeName(bool is_numeric) {
  return is_numeric ? "numeric" : "categorical";
}

}  // namespace neurocut::api
