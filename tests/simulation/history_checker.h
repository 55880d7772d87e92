#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/thread_pool.h"
#include "reference/reference.h"
#include "runtime/gateway_service.h"
#include "runtime/identifiers.h"
#include "tests/simulation/observer.h"
#include "tests/simulation/scheduler.h"

namespace neurocut::simulation {

// Checks the promises to clients as they happen: it replays each record that lands in the register
// on the reference, and compares each reply with the result and with true time.
class HistoryChecker final : public Observer {
 public:
  // The reference arguments must outlive this object. Clients score only rows of `score_rows`.
  HistoryChecker(Scheduler& scheduler, const model::Network& model, model::RowBatch score_rows,
                 uint64_t max_batch_visit_count);

  const model::RowBatch& score_rows() const { return score_rows_; }
  // The newest version in any reply so far. A request that is sent now must get it or a later one.
  Version seen_version() const { return seen_version_; }
  TimePoint last_commit_time() const {
    return commits_.empty() ? TimePoint() : commits_.back().time;
  }
  // The longest time without a commit since the last call.
  Duration TakeMaxCommitGap();
  // Unless a test calls this, every batch can be computed, so none may be refused as failing.
  void AllowFailingBatches() { allows_failing_batches_ = true; }
  // For a test that lowers the budgets of work or memory, which the reference cannot compute.
  void AllowAnyRejection() { allows_any_rejection_ = true; }

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override;
  void OnDecision(const wire::Decision& decision, bool is_late) override;

  // Call it for each sending of a batch.
  void ObserveTrainRequest(const runtime::TrainRequest& request);
  // In these, `floor` is seen_version() at the time of the request, and `clock_offset` that of the
  // gateway.
  void CheckTrainReply(const runtime::TrainRequest& request, Version floor,
                       const StatusOr<runtime::TrainReply>& reply);
  void CheckScoreReply(const std::vector<uint32_t>& row_indices, Version floor,
                       Duration clock_offset, const StatusOr<runtime::ScoreReply>& reply);
  void CheckReplyVersion(Version version, Version floor) { CheckVersion(version, floor); }
  void CheckStatusReply(Version floor, const runtime::StatusReply& reply);
  void CheckProducerReply(const std::string& producer_id, Version floor,
                          const runtime::ProducerReply& reply);

 private:
  using BatchId = std::pair<std::string, uint64_t>;
  // With the last sequence, the rows and the labels.
  using ContentKey = std::tuple<BatchId, uint64_t, std::string, std::string>;
  struct Content {
    uint32_t unrefused_request_count = 0;
    bool was_rejected = false;
    bool was_reported_as_new = false;
    std::optional<Version> applied_version;
    std::vector<float> logits;
  };
  struct Commit {
    TimePoint time;
    model::Digest digest = 0;
    uint64_t applied_rows = 0;
    std::vector<reference::ReferenceRowResult> scores;  // Of score_rows_.
    std::optional<size_t> step_index;  // The last of steps_ that its parameters result from.
  };
  struct Step {
    std::optional<size_t> previous_index;
    std::vector<model::LabelledRows> rows;
    wire::TrainingRates rates;
  };

  Content& GetContent(const wire::Batch& batch);
  Content& GetContent(const runtime::TrainRequest& request);
  bool IsOverBudget(const std::vector<reference::ReferenceRowResult>& rows) const;
  void ApplyRecord(const wire::Record& record);
  void ApplyAdminAction(const wire::AdminAction& action);
  // Trains a new reference on the steps that led to `commit`.
  void RestoreCommit(const Commit& commit);
  void ApplyBatch(const wire::Batch& batch, const reference::ReferenceBatchResult& result,
                  bool is_rejected);
  // Whether the parameters of `commit` lack the step of `version`, which must have batches.
  bool IsUndone(Version version, const Commit& commit) const;
  // Whether IsUndone gives `is_undone` for some commit from version `floor` on.
  bool MayBeUndone(Version version, Version floor, bool is_undone) const;
  // Returns nullptr, after recording a failure, if `version` was not committed.
  const Commit* CheckVersion(Version version, Version floor);

  Scheduler& scheduler_;
  const model::Network& network_;
  const model::ModelSettings& settings_;
  ThreadPool threads_{1};
  std::optional<reference::Reference> reference_;  // Always set.
  const model::RowBatch score_rows_;
  const uint64_t max_batch_visit_count_;

  std::map<runtime::SegmentKey, wire::Segment> proposed_segments_;
  std::map<ContentKey, Content> contents_;
  std::map<BatchId, Version> applied_;  // Has each sequence of a range.
  uint64_t applied_row_count_ = 0;
  std::vector<Commit> commits_;  // From the initial version on.
  std::vector<Step> steps_;
  std::optional<size_t> step_index_;           // Of reference_, as in Commit.
  wire::TrainingRates rates_;                  // Empty for those of the model.
  std::set<std::string> paused_producer_ids_;  // The empty id stands for all.
  wire::Decision decision_;
  Version seen_version_;
  Duration max_commit_gap_{};
  bool allows_failing_batches_ = false;
  bool allows_any_rejection_ = false;
};

}  // namespace neurocut::simulation
