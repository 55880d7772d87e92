#include "api/routes.h"

#include <algorithm>
#include <charconv>

#include "api/request_builder.h"

namespace neurocut::api {
namespace {

std::string_view GetPath(std::string_view target) { return target.substr(0, target.find('?')); }

}  // namespace

Operation FindOperation(std::string_view target) {
  if (const std::optional<ModelPath> model = ParseModelPath(target)) return model->operation;
  const std::string_view path = GetPath(target);
  if (path.empty()) return Operation::kNone;
  for (const HttpRoute& route : kRoutes) {
    const bool has_parameter = route.path.size() > 1 && route.path.ends_with('/');
    if (has_parameter ? path.starts_with(route.path) : path == route.path) {
      return route.operation;
    }
  }
  return Operation::kNone;
}

std::optional<ModelPath> ParseModelPath(std::string_view target) {
  constexpr std::string_view kPrefix = "/v2/models/";
  if (!target.starts_with(kPrefix)) return std::nullopt;
  std::string_view path = GetPath(target).substr(kPrefix.size());
  const auto take_segment = [&path] {
    const std::string_view segment = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(segment.size() + 1, path.size()));
    return segment;
  };
  ModelPath model{.name = take_segment()};
  if (path.starts_with("versions/")) {
    take_segment();
    model.version = take_segment();
  }
  if (path == "infer") {
    model.operation = Operation::kInfer;
  } else if (path == "ready") {
    model.operation = Operation::kModelReady;
  } else if (!path.empty()) {
    return std::nullopt;
  }
  return model;
}

StatusOr<std::string> ParseProducerId(std::string_view target) {
  std::string_view encoded = GetPath(target).substr(GetRoute(Operation::kProducer).path.size());
  std::string producer_id;
  while (!encoded.empty()) {
    auto byte = static_cast<unsigned char>(encoded.front());
    encoded.remove_prefix(1);
    if (byte == '%') {
      if (encoded.size() < 2 ||
          std::from_chars(encoded.begin(), encoded.begin() + 2, byte, 16).ptr !=
              encoded.begin() + 2) {
        return MakeError(StatusCode::kInvalidArgument,
                         "'%' in the producer_id must be followed by two hexadecimal digits");
      }
      encoded.remove_prefix(2);
    }
    producer_id.push_back(static_cast<char>(byte));
  }
  RETURN_IF_ERROR(ValidateProducerId(producer_id));
  return producer_id;
}

}  // namespace neurocut::api
