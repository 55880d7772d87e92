#pragma once

#include <cstdint>
#include <optional>

#include "wire/log.pb.h"

namespace neurocut::runtime {

// The version that `action` returned to, if it is a rollback that succeeded.
inline std::optional<uint64_t> FindRestoredVersion(const wire::AdminAction& action) {
  if (action.request().kind() != wire::AdminRequest::ROLLBACK || action.error_code() != 0) {
    return std::nullopt;
  }
  return action.snapshot_version();
}

inline std::optional<uint64_t> FindRestoredVersion(const wire::Record& record) {
  if (record.admin_state().actions().empty()) return std::nullopt;
  return FindRestoredVersion(*record.admin_state().actions().rbegin());
}

}  // namespace neurocut::runtime
