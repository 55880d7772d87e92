#pragma once

#include <cstdint>

#include "runtime/environment.h"
#include "training/attempt.h"

namespace neurocut::training {

// Decides whether a failed attempt is the fault of its suspects or of the step's batches. Removing
// servers cannot help with a batch that fails on all of them. A wrong decision costs only time.
class FailureClassifier {
 public:
  struct Diagnosis {
    bool are_suspects_faulty = false;
    bool are_batches_faulty = false;
  };

  // `environment` must outlive this object.
  explicit FailureClassifier(const runtime::Environment& environment) : environment_(environment) {}

  // `view` still contains the suspects.
  Diagnosis ClassifyFailure(const AttemptFailure& failure, const runtime::ServerSet& view);
  void ObservePreparedStep() {
    failure_count_ = 0;
    has_seen_error_ = false;
  }

 private:
  const runtime::Environment& environment_;
  // Since the last prepared step. Replayed steps do not count.
  uint32_t failure_count_ = 0;
  bool has_seen_error_ = false;
};

}  // namespace neurocut::training
