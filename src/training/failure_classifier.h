#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "dataflow/failure_detector.h"
#include "training/attempt.h"

namespace neurocut::training {

// Decides whether a failed attempt is the fault of its suspects or of the step's batches. Removing
// servers cannot help with a batch that fails on all of them.
//
// A batch that hangs or crashes its servers causes no error message. So a stall counts against the
// batches, but only if no other server could do better: every server answers, or every replica of a
// partition has failed. Failures that leave one replica of each partition never count.
class FailureClassifier {
 public:
  struct Diagnosis {
    bool are_suspects_faulty = false;
    bool are_batches_faulty = false;
  };

  // `environment` must outlive this object.
  explicit FailureClassifier(const dataflow::FailureDetector& environment)
      : environment_(environment) {}

  // `view` may still contain the suspects.
  Diagnosis ClassifyFailure(const AttemptFailure& failure, const runtime::ServerSet& view);
  void ObservePreparedStep() {
    stalls_.reset();
    has_seen_error_ = false;
  }
  // The stalls so far say nothing about the other batches.
  void ObserveRefusedBatch() { stalls_.reset(); }

 private:
  // Of consecutive attempts, which all include the first batch of the queue.
  struct Stalls {
    TimePoint start_time;
    uint32_t count = 0;
    uint32_t unattributed_count = 0;    // Without a suspect, while every server answered.
    runtime::ServerSet failed_servers;  // Since their group last failed as a whole.
    std::map<PartitionId, uint32_t> group_failure_counts;
  };

  // Returns whether the stalls now show that the batches are faulty.
  bool CountStall(const AttemptFailure& failure, const runtime::ServerSet& view);

  const dataflow::FailureDetector& environment_;
  // Since the last prepared step. Replayed steps do not count.
  std::optional<Stalls> stalls_;
  bool has_seen_error_ = false;
};

}  // namespace neurocut::training
