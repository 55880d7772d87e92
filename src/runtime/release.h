// What differs between releases that can share a cluster. The upgrade test links a second binary
// with other definitions (tests/next_release), so release.cc must define nothing else.
#pragma once

#include <cstdint>

#include "wire/log.pb.h"

namespace neurocut::runtime {

struct VersionRange {
  uint32_t min = 0;
  uint32_t max = 0;
};

// See runtime/cluster_version.h.
VersionRange GetSupportedClusterVersions();

// Makes `record`, which began as a copy of its predecessor, one that this release may commit.
void AdaptRecordToRelease(wire::Record& record);

}  // namespace neurocut::runtime
