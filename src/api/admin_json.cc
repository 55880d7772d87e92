#include "api/admin_json.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <nlohmann/json.hpp>
#include <vector>

#include "api/configuration_json.h"
#include "api/guard_status.h"
#include "api/http/json_reader.h"
#include "api/json_replies.h"
#include "api/request_builder.h"
#include "base/bytes.h"
#include "model/added_fields.h"

namespace neurocut::api {
namespace {

using Json = nlohmann::ordered_json;
using Request = wire::AdminRequest;

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
constexpr size_t kMaxBodyBytes = 4096;
constexpr size_t kMaxChangeBodyBytes = 256 << 10;
constexpr size_t kMaxRequestIdBytes = 128;
constexpr size_t kMaxFieldNameBytes = 128;  // Retained actions must fit the consensus register.
constexpr uint64_t kMaxRetentionMegabytes = 1'000'000'000;

std::string GetActionName(Request::Kind kind) {
  return absl::AsciiStrToLower(Request::Kind_Name(kind));
}

// Empty for an action without a version.
std::string_view GetVersionKey(Request::Kind kind) {
  if (kind == Request::ROLLBACK) return "to_version";
  return kind == Request::DELETE_SNAPSHOT ? "snapshot_version" : "";
}

bool IsLimitKey(std::string_view key) {
  return key == "max_negative_run" || key == "max_positive_run" || key == "feed_burst_rows" ||
         key == "feed_interval_rows";
}

bool AcceptsKey(Request::Kind kind, std::string_view key) {
  if (key == "action" || key == "request_id" || key == "seen_version") return true;
  if (key == "change") return kind == Request::CHANGE_NODES;
  if (key == "retain_mb") return kind == Request::SET_RETENTION;
  if (IsLimitKey(key)) return kind == Request::SET_RUN_LIMITS;
  if (key == "type") return kind == Request::ADD_FIELD;
  if (key == "field") {
    return kind == Request::ADD_FIELD || kind == Request::SUSPEND_REQUIRED_FIELDS ||
           kind == Request::RESTORE_REQUIRED_FIELDS;
  }
  if (key == "final") return kind == Request::PAUSE;
  if (key == "producer_id") return kind == Request::PAUSE || kind == Request::RESUME;
  if (key == "to_version" || key == "allow_downtime") return kind == Request::ROLLBACK;
  return kind == (key == "snapshot_version" ? Request::DELETE_SNAPSHOT : Request::SET_RATES);
}

Status ReadString(JsonValue& value, std::string_view name, std::string& text) {
  std::string_view view;
  if (value.get_string().get(view)) return MakeError(kInvalid, "{} must be a string", name);
  text = view;
  return OkStatus();
}

Status ReadKind(JsonValue& value, Request& request) {
  std::string name;
  RETURN_IF_ERROR(ReadString(value, "action", name));
  for (int number = Request::PAUSE; number <= Request::Kind_MAX; ++number) {
    request.set_kind(static_cast<Request::Kind>(number));
    if (GetActionName(request.kind()) == name) return OkStatus();
  }
  return MakeError(kInvalid,
                   "action is {}; it must be pause, resume, create_snapshot, delete_snapshot, "
                   "rollback, set_rates, set_retention, set_run_limits, suspend_required_fields, "
                   "restore_required_fields, add_field, change_nodes or finalize_upgrade",
                   QuoteExcerpt(name));
}

Status ReadRateMember(std::string_view key, JsonValue& value, wire::RateChange& change) {
  if (key == "layer") {
    uint64_t layer = 0;
    RETURN_IF_ERROR(ReadInteger(value, key, layer));
    if (layer > UINT32_MAX) return MakeError(kInvalid, "no model has layer {}", layer);
    change.set_layer(layer);
    return OkStatus();
  }
  const auto* field = wire::RateChange::descriptor()->FindFieldByName(std::string(key));
  if (field == nullptr) return MakeUnknownKeyError(key);
  if (!IsJsonNumber(GetToken(value))) return MakeError(kInvalid, "{} must be a number", key);
  const StatusOr<float> rate = ParseFloat32(GetToken(value));
  if (!rate.ok()) return AddContext(rate.status(), key);
  wire::RateChange::GetReflection()->SetFloat(&change, field, *rate);
  return OkStatus();
}

Status ReadChange(JsonValue& value, Request& request) {
  simdjson::ondemand::object object;
  std::string_view text;
  if (value.get_object().get(object) || object.raw_json().get(text)) {
    return MakeError(kInvalid, "change must be an object");
  }
  ASSIGN_OR_RETURN(*request.mutable_change(), ParseConfigurationChange(text));
  request.set_change_hash(HashBytes(request.change().SerializeAsString()));
  return OkStatus();
}

Status ReadMember(std::string_view key, JsonValue& value, runtime::AdminCall& call) {
  Request& request = call.request;
  if (key == "action") return ReadKind(value, request);
  if (key == "request_id") return ReadString(value, key, *request.mutable_request_id());
  if (key == "change") return ReadChange(value, request);
  if (key == "producer_id") {
    RETURN_IF_ERROR(ReadString(value, key, *request.mutable_producer_id()));
    return ValidateProducerId(request.producer_id());
  }
  if (key == "to_version" || key == "snapshot_version" || key == "seen_version") {
    uint64_t version = 0;
    RETURN_IF_ERROR(ReadInteger(value, key, version));
    if (key == "seen_version") {
      call.seen_version = Version(version);
    } else {
      request.set_version(version);
    }
    return OkStatus();
  }
  if (key == "field") {
    RETURN_IF_ERROR(ReadString(value, key, *request.mutable_field()));
    if (!request.field().empty() && request.field().size() <= kMaxFieldNameBytes) return OkStatus();
    return MakeError(
        kInvalid,
        "field must have 1 to {} bytes, or {} for add_field; omit it to select all required fields",
        kMaxFieldNameBytes, model::kMaxAddedFieldNameBytes);
  }
  if (key == "type") {
    std::string type;
    RETURN_IF_ERROR(ReadString(value, key, type));
    request.set_is_field_numeric(type == "numeric");
    if (type == GetFieldTypeName(request.is_field_numeric())) return OkStatus();
    return MakeError(kInvalid, "type is {}; it must be categorical or numeric", QuoteExcerpt(type));
  }
  if (IsLimitKey(key)) {
    uint64_t limit = 0;
    RETURN_IF_ERROR(ReadInteger(value, key, limit));
    if (key == "max_negative_run") request.set_max_negative_run(limit);
    if (key == "max_positive_run") request.set_max_positive_run(limit);
    if (key == "feed_burst_rows") request.set_feed_burst_rows(limit);
    if (key == "feed_interval_rows") request.set_feed_interval_rows(limit);
    return OkStatus();
  }
  if (key == "retain_mb") {
    uint64_t megabytes = 0;
    RETURN_IF_ERROR(ReadInteger(value, key, megabytes));
    request.set_retention_megabytes(megabytes);
    if (megabytes <= kMaxRetentionMegabytes) return OkStatus();
    return MakeError(kInvalid, "retain_mb is {}; the limit is {}", megabytes,
                     kMaxRetentionMegabytes);
  }
  if (key != "allow_downtime" && key != "final") {
    return ReadRateMember(key, value, *request.mutable_rates());
  }
  bool is_set = false;
  RETURN_IF_ERROR(ReadBoolean(value, key, is_set));
  key == "final" ? request.set_is_final(is_set) : request.set_allows_downtime(is_set);
  return OkStatus();
}

Json DescribeFloat(float value) {
  std::string text;
  AppendFloat(value, text);
  return Json::parse(text);
}

std::string FormatTime(int64_t unix_time_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(unix_time_ms),
                          absl::UTCTimeZone());
}

Json DescribeRequest(const Request& request) {
  Json json = {{"action", GetActionName(request.kind())}};
  if (!request.request_id().empty()) json["request_id"] = request.request_id();
  if (!request.producer_id().empty()) json["producer_id"] = request.producer_id();
  if (const std::string key(GetVersionKey(request.kind())); !key.empty())
    json[key] = request.version();
  if (request.kind() == Request::SET_RETENTION) json["retain_mb"] = request.retention_megabytes();
  if (request.has_max_negative_run()) json["max_negative_run"] = request.max_negative_run();
  if (request.has_max_positive_run()) json["max_positive_run"] = request.max_positive_run();
  if (request.has_feed_burst_rows()) json["feed_burst_rows"] = request.feed_burst_rows();
  if (request.has_feed_interval_rows()) json["feed_interval_rows"] = request.feed_interval_rows();
  if (!request.field().empty()) json["field"] = request.field();
  if (request.kind() == Request::ADD_FIELD)
    json["type"] = GetFieldTypeName(request.is_field_numeric());
  if (request.is_final()) json["final"] = true;
  if (request.allows_downtime()) json["allow_downtime"] = true;
  const auto& reflection = *wire::RateChange::GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(request.rates(), &fields);
  for (const auto* field : fields) {
    json[field->name()] = field->name() == "layer"
                              ? Json(request.rates().layer())
                              : DescribeFloat(reflection.GetFloat(request.rates(), field));
  }
  return json;
}

Json DescribeAction(const wire::AdminAction& action) {
  Json json = {{"version", action.version()},
               {"time", FormatTime(action.unix_time_ms())},
               {"request", DescribeRequest(action.request())}};
  if (action.has_snapshot_version()) json["snapshot_version"] = action.snapshot_version();
  if (!action.changed_nodes().empty()) json["changed_nodes"] = action.changed_nodes();
  if (action.error_code() != 0) json["error"] = action.error();
  return json;
}

Json DescribeSnapshot(const wire::Snapshot& snapshot, const wire::SnapshotReport& report) {
  const wire::Record& record = snapshot.record();
  return {{"version", record.version()},
          {"first_version", record.state().version()},
          {"time", FormatTime(snapshot.unix_time_ms())},
          {"automatic", snapshot.is_automatic()},
          {"digest", fmt::format("{:016x}", record.digest())},
          {"applied_rows", record.applied_rows()},
          {"bytes", report.byte_count()},
          {"health", absl::AsciiStrToLower(wire::SnapshotReport::Health_Name(report.health()))}};
}

Json DescribeRates(const wire::TrainingRates& rates) {
  Json layers = Json::array();
  for (const wire::TrainingRates::Layer& layer : rates.layers()) {
    Json& json = layers.emplace_back(Json{{"output_rate", DescribeFloat(layer.output_rate())}});
    if (layers.size() == 1) continue;
    json["connection_rate"] = DescribeFloat(layer.connection_rate());
    json["bias_rate"] = DescribeFloat(layer.bias_rate());
    json["clip"] = DescribeFloat(layer.clip());
  }
  return {{"output_bias_rate", DescribeFloat(rates.output_bias_rate())},
          {"layers", std::move(layers)}};
}

}  // namespace

StatusOr<runtime::AdminCall> ParseAdminRequest(std::string& body) {
  if (const size_t limit = body.contains("\"change_nodes\"") ? kMaxChangeBodyBytes : kMaxBodyBytes;
      body.size() > limit) {
    return MakeError(StatusCode::kOutOfRange, "the body has {} bytes; the limit is {}", body.size(),
                     limit);
  }
  runtime::AdminCall call;
  const Request& request = call.request;
  std::vector<std::string_view> keys;
  simdjson::ondemand::parser parser;
  RETURN_IF_ERROR(
      ReadDocument(parser, body, RequireDistinctKeys([&](std::string_view key, JsonValue& value) {
                     keys.push_back(key);
                     return ReadMember(key, value, call);
                   })));
  if (request.kind() == Request::READ_STATE) return MakeError(kInvalid, "action is missing");
  if (request.request_id().empty() || request.request_id().size() > kMaxRequestIdBytes) {
    return MakeError(kInvalid, "request_id must have 1 to {} bytes, and be new for each action",
                     kMaxRequestIdBytes);
  }
  for (const std::string_view key : keys) {
    if (AcceptsKey(request.kind(), key)) continue;
    return MakeError(kInvalid, "the action {} takes no {}", GetActionName(request.kind()), key);
  }
  if (const std::string_view key = GetVersionKey(request.kind());
      !key.empty() && std::ranges::count(keys, key) == 0) {
    return MakeError(kInvalid, "{} is missing", key);
  }
  if (request.kind() == Request::SET_RETENTION && std::ranges::count(keys, "retain_mb") == 0) {
    return MakeError(kInvalid, "retain_mb is missing");
  }
  if (request.kind() == Request::ADD_FIELD &&
      (request.field().empty() || std::ranges::count(keys, "type") == 0)) {
    return MakeError(kInvalid, "add_field needs a field, and the type categorical or numeric");
  }
  if (request.kind() == Request::CHANGE_NODES && !request.has_change()) {
    return MakeError(kInvalid, "change is missing");
  }
  if (request.is_final() && !request.producer_id().empty()) {
    return MakeError(kInvalid, "a final pause takes no producer_id");
  }
  if (std::ranges::count(keys, "seen_version") == 0) {
    return MakeError(kInvalid,
                     "seen_version is missing; set it to the version of GET /v1/status, read just "
                     "before each send, so that a delayed request cannot take effect");
  }
  return call;
}

void AppendAdminReply(const wire::AdminReply& reply, std::string& output) {
  const wire::AdminState& state = reply.state();
  Json json = {{"version", reply.version()}};
  if (reply.has_action()) json["action"] = DescribeAction(reply.action());
  json["paused"] = state.is_paused() || state.has_final_pause();
  json["final_pause"] = state.has_final_pause();
  json["paused_producers"] =
      std::vector(state.paused_producer_ids().begin(), state.paused_producer_ids().end());
  json["rates"] = DescribeRates(reply.rates());
  json["cluster_version"] = reply.cluster_version();
  json["guards"] = DescribeGuards(reply.guards());
  json["retain_mb"] = state.has_retention_megabytes() ? Json(state.retention_megabytes()) : Json();
  json["snapshot_budget_bytes"] = reply.snapshot_budget_bytes();
  json["configuration"] = DescribeMessage(state.configuration());
  json["snapshots"] = Json::array();
  for (int index = 0; index < state.snapshots_size(); ++index) {
    json["snapshots"].push_back(DescribeSnapshot(state.snapshots(index), reply.snapshots(index)));
  }
  if (!reply.has_action()) {
    json["actions"] = Json::array();
    for (const wire::AdminAction& action : state.actions()) {
      json["actions"].push_back(DescribeAction(action));
    }
  }
  output += json.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace neurocut::api
