#pragma once

#include <span>
#include <vector>

#include "training/attempt_runner.h"
#include "training/batch_queue.h"
#include "training/segment_renewer.h"

namespace neurocut::training {

// Owns the batches of the next step that is not empty, from the queue until they are answered or
// returned to it. They outlast failed attempts, empty steps and replays.
class OpenStep {
 public:
  // The arguments must outlive this object.
  OpenStep(runtime::Environment& environment, replication::LogReplica& log, BatchQueue& queue,
           AttemptRunner& attempts)
      : queue_(queue), attempts_(attempts), renewer_(environment, log) {}

  bool empty() const { return batches_.empty(); }
  // Valid until the step is empty again.
  std::span<LoggedBatch> batches() { return batches_; }
  std::span<const LoggedBatch> batches() const { return batches_; }
  // ListSegments(batches()), which a controller needs after every event.
  const std::vector<runtime::SegmentKey>& segments() const { return segments_; }
  // Of the last step, also an empty one. kDistantPast if that was withdrawn.
  TimePoint start_time() const { return start_time_; }
  void set_start_time(TimePoint time) { start_time_ = time; }
  // Full weights, until an attempt shows that the step would exceed runtime::GetDiscountLimit.
  model::LabelWeights label_weights() const { return label_weights_; }
  void set_label_weights(model::LabelWeights weights) { label_weights_ = weights; }
  // Whether the step cannot be split, or would be split without knowing which batch is the large
  // one. One with a rejected batch may take several attempts. Requires an attempt.
  bool IsLarge() const;

  // Requires empty(). `max_size` is in standard rows.
  void TakeBatches(uint64_t max_size);
  // Call it after the passes. A batch that they have rejected ends no run of labels, so later ones
  // may now exceed a limit. If so, it discards the attempt, removes those, and returns true.
  bool HoldExcessBatches();
  // Both end the step. No attempt may be using the batches.
  void AnswerBatches();
  void ReturnBatches();
  // Discards the attempt and returns the batches. The next step does not wait for the interval.
  void Withdraw();
  // Makes the gateways write the batches again once they have been returned.
  void ExpireSegments();

  // Called before the empty step of `next_version`. Withdraws the step if a segment expires there.
  void RenewSegments(Version next_version);
  void HandleSegmentStored(NodeId controller, const wire::SegmentId& id);
  TimePoint AdvanceRenewals() { return renewer_.Advance(batches_); }

 private:
  BatchQueue& queue_;
  AttemptRunner& attempts_;
  SegmentRenewer renewer_;
  std::vector<LoggedBatch> batches_;
  std::vector<runtime::SegmentKey> segments_;
  model::LabelWeights label_weights_ = model::kFullLabelWeights;
  TimePoint start_time_ = kDistantPast;
};

}  // namespace neurocut::training
