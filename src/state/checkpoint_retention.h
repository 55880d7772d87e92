#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "wire/messages.pb.h"

namespace neurocut::state {

// The checkpoints that the coordinator still needs. Their number is bounded also while no
// checkpoint completes.
struct CheckpointRetention {
  explicit CheckpointRetention(const wire::RetentionPlan& plan)
      : first_version(std::max(plan.newest_complete_version(), plan.abandoned_before_version())),
        earlier_versions{
            Version(plan.oldest_needed_version()), Version(plan.fallback_candidate_version()),
            Version(plan.newest_complete_version()), Version(plan.committing_version())} {
    for (const uint64_t version : plan.snapshot_versions()) {
      earlier_versions.emplace_back(version);
    }
  }

  bool Contains(Version version) const {
    return version >= first_version || std::ranges::count(earlier_versions, version) != 0;
  }

  Version first_version;  // All checkpoints from this one on are needed.
  std::vector<Version> earlier_versions;
};

}  // namespace neurocut::state
