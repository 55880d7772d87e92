#include "api/configuration_json.h"

#include <google/protobuf/util/json_util.h>

#include <nlohmann/json.hpp>

#include "runtime/topology.h"
#include "transport/address.h"

namespace neurocut::api {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
// The coordinator compares each added server with all others, between two steps.
constexpr int kMaxAddedNodeCount = 512;
constexpr size_t kMaxZoneBytes = 128;

Status ValidateAddedNode(const wire::ConfiguredNode& node) {
  RETURN_IF_ERROR(transport::ValidateHost(node.host()));
  if (node.id() != 0 || node.state() != 0 || node.change_number() != 0 || node.partition() != 0) {
    return MakeError(kInvalid, "the cluster chooses id, state, change_number and partition");
  }
  if (node.port() == 0 || std::max(node.port(), node.http_port()) > UINT16_MAX) {
    return MakeError(kInvalid, "every port must be from 1 to 65535");
  }
  if (node.is_gateway() != (node.http_port() != 0)) {
    return MakeError(kInvalid, "gateways, and no other nodes, must have an http_port");
  }
  if (node.zone().size() > kMaxZoneBytes || node.thread_count() > runtime::kMaxThreadCount) {
    return MakeError(kInvalid, "zone may have {} bytes, and thread_count may be {}, at most",
                     kMaxZoneBytes, runtime::kMaxThreadCount);
  }
  return OkStatus();
}

}  // namespace

StatusOr<wire::ConfigurationChange> ParseConfigurationChange(std::string_view json) {
  wire::ConfigurationChange change;
  RETURN_IF_ERROR(AddContext(ParseMessage(json, change), "change"));
  if (change.added_nodes_size() > kMaxAddedNodeCount) {
    return MakeError(StatusCode::kOutOfRange, "one change can add {} nodes, not {}",
                     kMaxAddedNodeCount, change.added_nodes_size());
  }
  for (const wire::ConfiguredNode& node : change.added_nodes()) {
    RETURN_IF_ERROR(runtime::ValidateName("name", node.name()));
    RETURN_IF_ERROR(AddContext(ValidateAddedNode(node), "node " + node.name()));
  }
  for (const auto* names :
       {&change.drained_names(), &change.removed_names(), &change.restored_names()}) {
    for (const std::string& name : *names) RETURN_IF_ERROR(runtime::ValidateName("name", name));
  }
  return change;
}

Status CheckLoopbackHosts(const wire::ConfigurationChange& change) {
  for (const wire::ConfiguredNode& node : change.added_nodes()) {
    if (transport::Address{node.host()}.IsLoopback()) continue;
    return MakeError(kInvalid, "host '{}' is not loopback, and this cluster has no credentials",
                     node.host());
  }
  return OkStatus();
}

nlohmann::ordered_json DescribeMessage(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string text;
  NEUROCUT_CHECK(google::protobuf::util::MessageToJsonString(message, &text, options).ok());
  return nlohmann::ordered_json::parse(text);
}

Status ParseMessage(std::string_view json, google::protobuf::Message& message) {
  const auto status = google::protobuf::util::JsonStringToMessage(std::string(json), &message);
  return status.ok() ? OkStatus() : MakeError(kInvalid, "{:.200}", std::string(status.message()));
}

}  // namespace neurocut::api
