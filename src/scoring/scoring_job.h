#pragma once

#include <deque>
#include <list>
#include <memory>
#include <vector>

#include "dataflow/routed_pass.h"
#include "dataflow/work_estimator.h"

namespace neurocut::scoring {

// What the scoring jobs of one gateway share.
struct ScoringContext {
  runtime::Environment& environment;
  dataflow::Router& router;
  dataflow::WorkEstimator estimator{environment.tuning()};
  dataflow::QuantileTracker median_live_pass_duration{0.5};
};

// Scores some rows at one version, in passes of bounded work. Destroying it cancels them.
class ScoringJob {
 public:
  // `context` must outlive this object. `record` must be committed.
  ScoringJob(ScoringContext& context, wire::PassClass pass_class,
             std::shared_ptr<const wire::Record> record, std::string_view encoded_rows);

  const wire::Record& record() const { return *record_; }
  // The servers drop its requests after this time, when its version is too old for a reply.
  TimePoint deadline() const { return deadline_; }
  bool is_finished() const { return waiting_.empty() && running_.empty(); }
  // These require is_finished().
  const Status& status() const { return status_; }
  const std::vector<dataflow::RowResult>& results() const { return results_; }

  // Collects the finished passes and starts further ones. Router::Advance must follow.
  void Advance();

 private:
  struct RowRange {
    uint32_t begin = 0;
    uint32_t count = 0;
  };
  struct RunningPass {
    RowRange rows;
    std::unique_ptr<dataflow::RoutedPass> pass;
  };

  void QueueRows(RowRange rows, uint64_t pass_count);
  void FinishPass(const RunningPass& running);

  ScoringContext& context_;
  const wire::PassClass pass_class_;
  const std::shared_ptr<const wire::Record> record_;
  const TimePoint deadline_;
  const size_t byte_count_;
  model::RowBatch rows_;
  std::deque<RowRange> waiting_;
  std::list<RunningPass> running_;
  Status status_;
  std::vector<dataflow::RowResult> results_;
};

}  // namespace neurocut::scoring
