#pragma once

#include <cstdint>
#include <map>

#include "protocol/controller/stall_detector.h"
#include "protocol/server_set.h"

namespace neurocut {

// Decides whether a failed attempt is the fault of its suspects or of the step's batches. Removing
// servers cannot help with a batch that fails on all of them. A wrong decision costs only time.
class FailureClassifier {
 public:
  struct Blame {
    bool is_on_suspects = false;
    bool is_on_batches = false;
  };

  // `environment` must outlive this object.
  explicit FailureClassifier(const Environment& environment) : environment_(environment) {}

  // `view` still contains the suspects.
  Blame ClassifyFailure(const StallVerdict& failure, const ServerSet& view);
  void ObservePreparedStep() { failure_count_ = 0; }

 private:
  const Environment& environment_;
  uint32_t failure_count_ = 0;  // In a row. Replayed steps do not count, and do not reset it.
  std::map<NodeId, TimePoint> error_times_;  // Of the servers whose computation has lately failed.
};

}  // namespace neurocut
