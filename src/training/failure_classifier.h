#pragma once

#include <cstdint>
#include <map>

#include "runtime/server_set.h"
#include "training/stall_detector.h"

namespace neurocut::training {

// Decides whether a failed attempt is the fault of its suspects or of the step's batches. Removing
// servers cannot help with a batch that fails on all of them. A wrong decision costs only time.
class FailureClassifier {
 public:
  struct Blame {
    bool is_on_suspects = false;
    bool is_on_batches = false;
  };

  // `environment` must outlive this object.
  explicit FailureClassifier(const runtime::Environment& environment) : environment_(environment) {}

  // `view` still contains the suspects.
  Blame ClassifyFailure(const StallVerdict& failure, const runtime::ServerSet& view);
  void ObservePreparedStep() { failure_count_ = 0; }

 private:
  const runtime::Environment& environment_;
  uint32_t failure_count_ = 0;  // In a row. Replayed steps do not count, and do not reset it.
  std::map<NodeId, TimePoint> error_times_;  // Of the servers whose computation has lately failed.
};

}  // namespace neurocut::training
