// Scores need a recent commit, also while the log is full and cannot be trimmed. Consecutive empty
// steps of a full log therefore form an idle run. All its records have the same state, so the
// newest one supersedes the others, and controllers delete those.
#pragma once

#include <cstdint>

#include "wire/log.pb.h"

namespace neurocut::runtime {

// `record` covers the versions from this one to its own.
inline uint64_t GetFirstCoveredVersion(const wire::Record& record) {
  return record.first_idle_version() != 0 ? record.first_idle_version() : record.version();
}

}  // namespace neurocut::runtime
