#include "transport/replacements.h"

#include <algorithm>

namespace neurocut::transport {
namespace {

constexpr char kReplacedPayloadKey[] = "neurocut/replaced";

Status MakeFinalError(const std::string& message) {
  Status error(StatusCode::kPermissionDenied, message);
  error.SetPayload(kReplacedPayloadKey, {});
  return error;
}

}  // namespace

bool MergeReplacementCounts(const ReplacementCounts& other, ReplacementCounts& counts) {
  bool has_risen = false;
  for (size_t index = 0; index < std::min(other.size(), counts.size()); ++index) {
    has_risen |= other[index] > counts[index];
    counts[index] = std::max(counts[index], other[index]);
  }
  return has_risen;
}

std::string GetCertificateName(std::string_view node_name, uint32_t replacement_count) {
  if (replacement_count == 0) return std::string(node_name);
  return fmt::format("{}#{}", node_name, replacement_count);
}

Status MakeReplacedError(std::string_view node_name, uint32_t replacement_count) {
  return MakeFinalError(fmt::format(
      "{} was replaced, and only the files of its replacement {} can run it. On the old machine, "
      "disable the node. On the new one, copy its directory under hosts/ again",
      node_name, replacement_count));
}

Status MakeRemovedError(std::string_view node_name) {
  return MakeFinalError(fmt::format(
      "{} was removed from the cluster. Disable the node, and delete its data directory",
      node_name));
}

Status MakeDrainedError(std::string_view gateway_name) {
  return MakeFinalError(
      fmt::format("{0} was drained. Disable the node once `neurocut cluster remove {0}` has run",
                  gateway_name));
}

bool IsReplacedError(const Status& status) {
  return status.GetPayload(kReplacedPayloadKey).has_value();
}

}  // namespace neurocut::transport
