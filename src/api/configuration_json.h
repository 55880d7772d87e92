// The JSON form of changes of the configuration (docs/api.md).
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "base/status.h"
#include "wire/configuration.pb.h"

namespace neurocut::api {

// Fails with kInvalidArgument, naming the key or the node.
StatusOr<wire::ConfigurationChange> ParseConfigurationChange(std::string_view json);
// Fails with kInvalidArgument if `change` adds a node that a cluster without TLS must not reach.
Status CheckLoopbackHosts(const wire::ConfigurationChange& change);

// With the field names of configuration.proto, and with default values.
nlohmann::ordered_json DescribeMessage(const google::protobuf::Message& message);
Status ParseMessage(std::string_view json, google::protobuf::Message& message);

}  // namespace neurocut::api
