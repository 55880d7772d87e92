// The batches of a step, what an attempt computes from them, and the record that commits that.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "model/feed_discount.h"
#include "model/global_parameters.h"
#include "runtime/identifiers.h"
#include "wire/submissions.pb.h"

namespace neurocut::training {

// What the coordinator knows of a batch. It never sees the rows.
struct LoggedBatch {
  wire::Batch header;
  runtime::SegmentKey segment;
  uint32_t position = 0;
  Version last_version;              // The segment's.
  uint64_t size = 0;                 // Estimated, in standard rows.
  uint32_t max_step_rows = 0;        // See wire::Submission.
  wire::LabelRunSummary label_runs;  // Empty in a replay.

  // Set by attempts. Later attempts at the same step skip a batch with a `rejection`.
  std::string rejection;
  std::vector<float> logits;
  std::optional<TimePoint> first_hold_time;  // See BatchQueue::UpdateLabelRuns.

  // For BatchQueue only.
  uint64_t connection_id = 0;
  TimePoint arrival_time;
};

using LabelCountsByProducer = std::map<std::string, wire::LabelCounts>;

// What the applied rows of a step showed.
struct StepSummary {
  model::StepTotals totals;
  // For reports.
  uint64_t visit_count = 0;
  double log_loss_sum = 0;
  LabelCountsByProducer producers;

  model::StepLabels SumLabels() const;
};

struct AttemptResult {
  StepSummary summary;
  // Sums over the partitions, without the global parameters.
  model::Digest base_digest = 0;
  model::Digest digest = 0;
};

uint64_t SumSizes(std::span<const LoggedBatch> batches);
// Ascending, and without repeats.
std::vector<runtime::SegmentKey> ListSegments(std::span<const LoggedBatch> batches);

// The record of the initial network, which is also its own checkpoint.
wire::Record MakeFirstRecord(const model::ModelSettings& settings,
                             model::Digest partition_digest_sum);

// Fills in the segments, parameters, digest, row count and guards' state of `record`, which follows
// `base` and has the step's label_weights. Fails if the servers' digests do not
// add up to that of `base`.
Status FillRecord(const model::ModelSettings& settings, const wire::Record& base,
                  std::span<const LoggedBatch> batches, const AttemptResult& result,
                  wire::Record& record);

}  // namespace neurocut::training
