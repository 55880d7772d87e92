#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "replication/log_replica.h"
#include "training/attempt_driver.h"
#include "training/batch_queue.h"

namespace neurocut::training {

// What the rows of a step showed, for reports.
struct StepSummary {
  model::StepTotals totals;
  uint64_t visit_count = 0;
  double log_loss_sum = 0;
};

// The record of the initial network, which is also its own checkpoint.
wire::Record MakeFirstRecord(const model::ModelSettings& settings,
                             model::Digest partition_digest_sum);

// Fills in the segments, parameters, digest and row count of `record`, which follows `base`.
// Fails if the servers' digests do not add up to that of `base`.
StatusOr<StepSummary> FillRecord(const model::ModelSettings& settings, const wire::Record& base,
                                 std::span<const wire::Segment> segments,
                                 const AttemptResult& result, wire::Record& record);

// The batches proposed for the next version. It writes them to the controllers' logs while attempts
// compute them, and stays the same across attempts.
class Step {
 public:
  // Splits `batches` into about `segment_count` segments, with keys counting up from `next_key`.
  // They are sent at even intervals over `write_duration`.
  Step(runtime::Environment& environment, replication::LogReplica& log, Version version,
       std::vector<wire::Batch> batches, size_t segment_count, Duration write_duration,
       runtime::SegmentKey& next_key);

  const std::vector<wire::Segment>& segments() const { return segments_; }
  uint64_t row_count() const { return row_count_; }
  size_t batch_count() const { return batch_count_; }
  uint64_t last_batch_row_count() const {
    return segments_.back().batches().rbegin()->labels().size();
  }
  // Whether a majority of controllers has synced each segment.
  bool is_durable() const { return durable_segment_count_ == segments_.size(); }

  void HandleSegmentStored(NodeId controller, const wire::SegmentId& id);
  // Sends the segments, and later again those that may have been lost.
  TimePoint Advance();

  // Each of these ends the step.
  void ReturnBatches(BatchQueue& queue);
  void AnswerBatches(const model::ModelSettings& settings, const AttemptResult& result,
                     BatchQueue& queue);

 private:
  void SendSegment(size_t index);

  runtime::Environment& environment_;
  replication::LogReplica& log_;
  std::vector<wire::Segment> segments_;
  std::vector<std::vector<NodeId>> lacking_controllers_;  // For each segment.
  size_t durable_segment_count_ = 0;
  uint64_t row_count_ = 0;
  size_t batch_count_;
  Duration resend_delay_ = 250ms;
  Duration send_interval_;
  TimePoint send_time_;  // Of segment send_index_.
  size_t send_index_ = 0;
};

}  // namespace neurocut::training
