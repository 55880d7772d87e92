#include "tools/archive/retention_limit.h"

#include <algorithm>

#include "storage/retained_log.h"
#include "tools/client/admin_action.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

constexpr Duration kActionRetryTimeout = 10s;

// Returns no value if none has been committed.
StatusOr<std::optional<uint64_t>> FetchCommittedLimit(const std::vector<Endpoint>& endpoints) {
  const auto read_limit = [](const nlohmann::json& state) -> std::optional<uint64_t> {
    if (state.at("retain_mb").is_null()) return std::nullopt;
    return state.at("retain_mb").get<uint64_t>();
  };
  return ConvertResponse(BlockingClient(endpoints).Get(kAdminStatePath), read_limit);
}

// A minority that does not answer is omitted, like the controllers that are down.
StatusOr<uint64_t> FetchStoredLimit(std::span<const uint32_t> controller_indices,
                                    const LogCopier::LogReader& read_log) {
  uint64_t byte_count = 0;
  size_t error_count = 0;
  for (const uint32_t index : controller_indices) {
    wire::LogRead read;
    read.set_controller_index(index);
    const StatusOr<wire::LogReadReply> reply = read_log(read);
    if (reply.ok()) {
      byte_count = std::max(byte_count, reply->retention_bytes());
    } else if (!IsRetryable(reply.status()) || 2 * ++error_count >= controller_indices.size()) {
      return reply.status();
    }
  }
  return (byte_count + storage::kBytesPerMegabyte - 1) / storage::kBytesPerMegabyte;
}

}  // namespace

Status SetRetentionLimit(const std::vector<Endpoint>& endpoints, uint64_t megabytes) {
  nlohmann::json request = {{"action", "set_retention"}, {"retain_mb", megabytes}};
  return SendAdminAction(endpoints, request, kActionRetryTimeout).status();
}

StatusOr<uint64_t> FetchRetentionLimit(const std::vector<Endpoint>& endpoints,
                                       std::span<const uint32_t> controller_indices,
                                       const LogCopier::LogReader& read_log) {
  ASSIGN_OR_RETURN(const std::optional<uint64_t> committed_limit, FetchCommittedLimit(endpoints));
  return committed_limit ? *committed_limit : FetchStoredLimit(controller_indices, read_log);
}

StatusOr<uint64_t> RaiseRetentionLimit(const std::vector<Endpoint>& endpoints,
                                       std::optional<uint64_t> megabytes,
                                       std::span<const uint32_t> controller_indices,
                                       const LogCopier::LogReader& read_log) {
  const StatusOr<std::optional<uint64_t>> committed_limit = FetchCommittedLimit(endpoints);
  const bool is_committed = committed_limit.ok() && committed_limit->has_value();
  ASSIGN_OR_RETURN(const uint64_t old_limit, is_committed
                                                 ? **committed_limit
                                                 : FetchStoredLimit(controller_indices, read_log));
  const uint64_t limit =
      std::max(old_limit, megabytes.value_or(old_limit == 0 ? kDefaultRetentionMegabytes : 0));
  // Reading the admin state needs a commit. Without one, the controllers' own limit must suffice.
  if (!committed_limit.ok() && limit != old_limit) return committed_limit.status();
  if (committed_limit.ok() && limit != committed_limit->value_or(0))
    RETURN_IF_ERROR(SetRetentionLimit(endpoints, limit));
  return limit;
}

}  // namespace neurocut::tools
