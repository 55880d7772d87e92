#pragma once

#include <deque>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "dataflow/routed_pass.h"
#include "dataflow/work_estimator.h"

namespace neurocut::scoring {

// What a gateway's scoring jobs of one class share. Sizes are in standard rows.
struct ScoringContext {
  runtime::Environment& environment;
  dataflow::Router& router;
  const wire::PassClass pass_class;
  dataflow::WorkEstimator estimator{environment.tuning()};
  dataflow::QuantileTracker median_pass_duration{0.5};
  Duration mean_pass_duration{};
  // Of the passes in flight. A row that is larger than a full pass counts as a full pass.
  uint64_t running_size = 0;
};

// Scores some rows at one version, in passes of bounded work. Destroying it cancels them.
class ScoringJob {
 public:
  // `context` must outlive this object. `record` must be committed. The servers drop the job's
  // requests after `deadline`.
  ScoringJob(ScoringContext& context, std::shared_ptr<const wire::Record> record,
             std::string encoded_rows, uint32_t row_count, TimePoint deadline);
  ScoringJob(const ScoringJob&) = delete;
  ScoringJob& operator=(const ScoringJob&) = delete;
  ~ScoringJob() { CancelPasses(); }

  const wire::Record& record() const { return *record_; }
  bool has_waiting_rows() const { return !waiting_.empty(); }
  bool is_finished() const { return waiting_.empty() && running_.empty(); }
  // These require is_finished().
  const Status& status() const { return status_; }
  const std::vector<dataflow::RowResult>& results() const { return results_; }
  // Of the pass that finished last.
  TimePoint pass_start_time() const { return pass_start_time_; }
  const runtime::HopDurations& hop_durations() const { return hop_durations_; }
  const dataflow::PassDelays& delays() const { return delays_; }

  // Requires has_waiting_rows(). Router::Advance must follow.
  void StartPass(uint64_t max_size);
  void CollectPasses();

 private:
  struct RowRange {
    uint32_t begin = 0;
    uint32_t count = 0;
  };
  struct RunningPass {
    RowRange rows;
    uint64_t size = 0;
    std::unique_ptr<dataflow::RoutedPass> pass;
  };

  uint64_t EstimateByteCount(uint32_t row_count) const;
  uint64_t EstimateSize(uint32_t row_count) const;
  // Rows are decoded as passes need them, so that a large request does not block the event loop.
  Status DecodeRows(uint32_t row_end);
  void FinishPass(const RunningPass& running);
  void CancelPasses();

  ScoringContext& context_;
  const std::shared_ptr<const wire::Record> record_;
  const TimePoint deadline_;
  const std::string encoded_rows_;
  std::string_view undecoded_rows_ = encoded_rows_;
  model::RowBatch rows_;
  std::deque<RowRange> waiting_;
  std::list<RunningPass> running_;
  Status status_;
  std::vector<dataflow::RowResult> results_;
  TimePoint pass_start_time_;
  runtime::HopDurations hop_durations_;
  dataflow::PassDelays delays_;
};

}  // namespace neurocut::scoring
