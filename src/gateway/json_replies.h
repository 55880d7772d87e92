// The JSON bodies of responses. Each function appends one line to `output`.
#pragma once

#include <string>
#include <string_view>

#include "model/settings.h"
#include "runtime/gateway_service.h"

namespace neurocut {

// An upper bound.
int64_t GetAgeMs(const CurrentVersion& current, TimePoint now);

void AppendScoreReply(const ScoreReply& reply, TimePoint now, std::string& output);
void AppendTrainReply(const TrainReply& reply, std::string& output);
void AppendProducerReply(const ProducerReply& reply, std::string& output);
void AppendModelReply(const ModelSettings& settings, std::string_view model_text,
                      uint64_t fingerprint, std::string& output);
void AppendErrorReply(const Status& error, std::string& output);

}  // namespace neurocut
