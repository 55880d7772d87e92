#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "engine/pass_result.h"
#include "replication/version_reader.h"

namespace neurocut::scoring {

// Rows to score. Whoever holds the shared pointer keeps the work alive.
struct ScoringWork {
  std::string rows;
  uint32_t row_count = 0;
  bool has_small_requests = false;  // If so, it must not wait for work without them.
  bool has_fixed_version = false;   // If so, `version` is given, and only one pass is tried.

  // Set by the first pass that completes.
  replication::VersionSnapshot version;
  std::optional<StatusOr<std::vector<engine::RowResult>>> results;
};

// Runs scoring work on the servers, and hides those that are slow or have failed. It receives the
// gateway's messages from servers.
class ScoreDispatcher : public runtime::Node {
 public:
  // Keeps trying until `work` has results or its other owners have dropped it. Each pass reads
  // VersionReader::GetPassVersion at the time when it starts.
  virtual void Submit(const std::shared_ptr<ScoringWork>& work) = 0;
  // A pass costs messages however few rows it has, so requests collect until this time.
  // `pending_count` micro-batches of small requests are unanswered.
  virtual TimePoint GetNextSubmitTime(TimePoint last_submit_time, size_t pending_count) const = 0;
  virtual bool CanReachEveryPartition() const = 0;
};

}  // namespace neurocut::scoring
