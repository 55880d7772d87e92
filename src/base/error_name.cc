#include "base/error_name.h"

#include <absl/strings/cord.h>

namespace neurocut {
namespace {

constexpr const char* kPayloadType = "neurocut/error_name";

}  // namespace

Status AttachErrorName(Status error, std::string_view name) {
  // Clang cannot link with the constructor from a std::string of an Abseil that GCC has built.
  error.SetPayload(kPayloadType, absl::Cord(absl::string_view(name.data(), name.size())));
  return error;
}

std::string GetErrorName(const Status& error, std::string_view default_name) {
  const auto name = error.GetPayload(kPayloadType);
  return name ? std::string(*name) : std::string(default_name);
}

}  // namespace neurocut
