// The last check of a score before it is written, independent of the protocol.
#pragma once

#include <algorithm>
#include <optional>

#include "runtime/gateway_service.h"

namespace neurocut::api {

// Keeps the scores of one connection or stream fresh and in version order.
class VersionFloor {
 public:
  // Returns nullopt if a score at `current` may be written at `now`. Otherwise returns the
  // min_version with which to score the request again.
  std::optional<Version> GetRescoreVersion(const runtime::CurrentVersion& current,
                                           TimePoint now) const {
    if (now - current.committed_after >= runtime::kMaxVersionAge) {
      return std::max(floor_, current.version.GetNext());
    }
    if (current.version < floor_) return floor_;
    return std::nullopt;
  }

  // Call it for each version that is written. Returns the newest version so far.
  Version RecordVersion(Version version) { return floor_ = std::max(floor_, version); }

 private:
  Version floor_;
};

}  // namespace neurocut::api
