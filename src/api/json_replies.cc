#include "api/json_replies.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>

#include "api/http/error_codes.h"
#include "api/http/json_text.h"
#include "model/arithmetic.h"
#include "model/feature_settings.h"

namespace neurocut::api {
namespace {

using Json = nlohmann::ordered_json;

void AppendJson(const Json& json, std::string& output) {
  output += json.dump(-1, ' ', false, Json::error_handler_t::replace);
  output += '\n';
}

void AppendScores(std::span<const float> logits, std::string& output) {
  output += R"(,"scores":[)";
  for (const float logit : logits) {
    AppendFloat(model::ComputeScore(logit), output);
    output += ',';
  }
  output.back() = ']';
  output += R"(,"logits":[)";
  for (const float logit : logits) {
    AppendFloat(logit, output);
    output += ',';
  }
  output.back() = ']';
}

void AppendReasons(const model::Reasons& reasons, std::string& output) {
  output += R"(,"reasons":[)";
  for (const std::vector<model::Reason>& row : reasons.rows) {
    output += '[';
    for (const model::Reason& reason : row) {
      if (&reason != row.data()) output += ',';
      AppendJsonString(reason.field, output += R"({"field":)");
      AppendFloat(reason.contribution, output += R"(,"contribution":)");
      output += '}';
    }
    output += "],";
  }
  output.back() = ']';
}

}  // namespace

int64_t GetAgeMs(const runtime::CurrentVersion& current, TimePoint now) {
  return std::chrono::ceil<std::chrono::milliseconds>(
             std::max(now - current.committed_after, Duration::zero()))
      .count();
}

void AppendScoreReply(const runtime::ScoreReply& reply, TimePoint now, std::string& output) {
  output += R"({"version":)";
  output += fmt::format_int(reply.current.version.value()).c_str();
  output += R"(,"version_age_ms":)";
  output += fmt::format_int(GetAgeMs(reply.current, now)).c_str();
  AppendScores(reply.logits, output);
  if (!reply.reasons.rows.empty()) AppendReasons(reply.reasons, output);
  output += "}\n";
}

void AppendTrainReply(const runtime::TrainReply& reply, std::string& output) {
  fmt::format_to(std::back_inserter(output),
                 R"({{"version":{},"applied_version":{},"duplicate":{})", reply.version.value(),
                 reply.applied_version.value(), reply.is_duplicate);
  if (!reply.logits.empty()) AppendScores(reply.logits, output);
  output += "}\n";
}

void AppendProducerReply(const runtime::ProducerReply& reply, std::string& output) {
  // A JSON value for each of 4,096 ranges would block the HTTP thread for milliseconds.
  const auto append_integer = [&output](std::string_view prefix, uint64_t value) {
    const fmt::format_int digits(value);
    output.append(prefix).append(digits.data(), digits.size());
  };
  const auto append_ranges = [&](std::string_view key,
                                 std::span<const wire::SequenceRange> ranges) {
    output.append(",\"").append(key).append("\":[");
    for (const wire::SequenceRange& range : ranges) {
      if (output.back() == '}') output += ',';
      append_integer(R"({"first":)", range.first());
      append_integer(R"(,"last":)", range.last());
      output += '}';
    }
    output += ']';
  };
  append_integer(R"({"version":)", reply.version.value());
  append_ranges("ranges", reply.ranges);
  append_ranges("rolled_back_ranges", reply.rolled_back_ranges);
  append_ranges("possibly_rolled_back_ranges", reply.possibly_rolled_back_ranges);
  output += R"(,"rolled_back":)";
  AppendJsonString(absl::AsciiStrToLower(wire::ProducerState::RolledBack_Name(reply.rolled_back)),
                   output);
  if (!reply.metadata.empty()) {
    output += R"(,"metadata":)";
    AppendJsonString(absl::BytesToHexString(reply.metadata), output);
  }
  output += "}\n";
}

void AppendModelReply(const FieldRegistry::Snapshot& fields, bool are_fields_current,
                      std::string_view model_text, uint64_t fingerprint, std::string& output) {
  const model::ModelSettings& settings = fields.settings;
  Json added_fields = Json::array();
  for (const wire::AddedFields::Field& field : fields.added.fields()) {
    added_fields.push_back({{"name", field.name()},
                            {"type", GetFieldTypeName(field.is_numeric())},
                            {"version", field.version()}});
  }
  Json features;
  if (settings.features) {
    features = {{"categorical", settings.features->categorical},
                {"numeric", settings.features->numeric}};
    if (!settings.features->verbatim.empty()) features["verbatim"] = settings.features->verbatim;
    for (const std::string& name : settings.features->categorical) {
      if (model::GetCategoryRules(*settings.features, name).keeps_trailing_zeros) {
        features["versions"].push_back(name);
      }
    }
  }
  AppendJson(
      {{"features", std::move(features)},
       {"canonical_categories", settings.features && settings.features->has_canonical_categories},
       {"added_fields", std::move(added_fields)},
       {"fields_current", are_fields_current},
       {"input_count", settings.input_count()},
       {"neuron_count", settings.neuron_count()},
       {"fingerprint", fmt::format("{:016x}", fingerprint)},
       {"toml", model_text}},
      output);
}

// An overloaded gateway sends more errors than scores, so this builds no JSON value.
void AppendErrorReply(const Status& error, std::string& output) {
  const std::string name = GetPublicErrorName(error);
  // A client that does not know of pauses must still retry the batch.
  const bool is_paused = error.code() == kTrainingPaused;
  output.append(R"({"error":{"code":")").append(is_paused ? "unavailable" : name);
  output += R"(","message":)";
  AppendJsonString(GetMessage(error), output);
  if (is_paused) output.append(R"(,"reason":")").append(name).append(1, '"');
  output += "}}\n";
}

}  // namespace neurocut::api
