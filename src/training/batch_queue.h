#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "dataflow/work_estimator.h"
#include "replication/applied_batch_table.h"
#include "runtime/environment.h"
#include "training/label_runs.h"
#include "training/step.h"

namespace neurocut::training {

// The coordinator's batches, from submission to answer. Each sequence of a producer is in at most
// one batch of one step at a time, and never in a step once it is applied, which makes batches
// exactly-once.
//
// An answer that carries a version is released only with a later commit, once that is published. A
// deposed coordinator therefore never answers with a version that clients have already passed.
class BatchQueue {
 public:
  struct Pauses {
    std::string reason_for_all;  // Unless it is empty, every producer is paused.
    absl::flat_hash_set<std::string> producer_ids;
  };

  // The arguments must outlive this object.
  BatchQueue(runtime::Environment& environment,
             const replication::AppliedBatchTable& applied_batch_table,
             const dataflow::WorkEstimator& estimator)
      : environment_(environment),
        applied_batch_table_(applied_batch_table),
        estimator_(estimator) {}

  uint64_t waiting_row_count() const { return waiting_row_count_; }
  bool has_waiting_batches() const { return !waiting_.empty(); }
  bool has_unassigned_answers() const { return !unassigned_answers_.empty(); }
  // Refuses the batches of paused producers, unless they are applied or in a step.
  void set_pauses(Pauses pauses) { pauses_ = std::move(pauses); }
  // Call it with the run and the limits of each new head. A batch that would exceed a limit is held
  // back for up to kMaxLabelRunDelay, so that a concurrent feed of the other label can end the run.
  // It is refused only for its own rows and committed ones, never for those of a running step.
  void UpdateLabelRuns(LabelRunAdmission label_runs);
  // Returns the ascending indices of the taken `batches` that exceed a limit without the rejected
  // ones. HoldBatch takes each of them back.
  std::vector<size_t> FindExcessBatches(std::span<const LoggedBatch> batches) const {
    return label_runs_.FindExcessBatches(batches);
  }
  void HoldBatch(LoggedBatch batch);

  // While `max_waiting_size` or more standard rows are waiting, or too many batches, it refuses the
  // batches that would give their producer or their connection more than an equal share. For 2 s
  // after the queue was empty or that limit has grown, it is at least 20,000. An applied batch
  // table that is behind `head_version` may lack a rollback, so a resent batch then waits for
  // TakeBatches.
  void Submit(NodeId gateway, wire::Submissions& submissions, uint64_t max_waiting_size,
              Version head_version = {});

  // Removes the next batches that fit in `max_size`, or one that does not. The applied batch
  // table must be at the newest version. Each must later be passed to ReturnBatches or AnswerBatch.
  // After a bisection has refused a batch, this returns nothing until AssignAnswers: the refusal
  // gets an empty step, so commits go on even if every batch fails. It refuses remaining batches
  // that are about to time out.
  std::vector<LoggedBatch> TakeBatches(uint64_t max_size);
  void ReturnBatches(std::vector<LoggedBatch> batches);
  // Call after ReturnBatches of a step that the servers cannot compute, with its batch count. The
  // next steps bisect those batches. A single batch is refused, and its producer is quarantined.
  void BisectFailedBatches(size_t batch_count, std::string_view error);
  // Call after ReturnBatches of a single batch. The refusal gets an empty step.
  void RefuseReturnedBatch(wire::Outcome::Kind kind, std::string_view reason);
  // Ties the answers so far to `version`, whose commit must begin after this call.
  void AssignAnswers(Version version);
  // Call it once the batch's step, the last version passed to AssignAnswers, has committed.
  void AnswerBatch(const LoggedBatch& logged_batch);
  // Sends the answers of the versions for which `is_published` holds.
  void ReleaseAnswers(absl::FunctionRef<bool(Version)> is_published);

 private:
  using BatchKey = std::pair<std::string, uint64_t>;
  // What decides a batch's outcome besides its id and content.
  struct Conditions {
    explicit Conditions(const wire::Batch& batch);
    bool operator==(const Conditions&) const = default;

    bool only_if_first;
    uint64_t file_run;
    std::optional<uint64_t> last_sequence;
    std::optional<uint64_t> no_rollback_after;
    std::optional<std::string> previous_metadata;
    std::string unless_claimed_by;
  };
  struct Waiter {
    NodeId gateway;
    uint64_t request_id = 0;
    uint64_t content_hash = 0;
    uint64_t encoded_content_hash = 0;
    bool returns_logits = false;
    Conditions conditions;
    bool is_complete = false;  // As in wire::LabelRuns.
    uint32_t repeat_count = 0;
  };
  // All batches of the producer are refused, because each bisection costs several attempts.
  struct Quarantine {
    TimePoint end_time;
    std::string reason;
  };
  struct Backlog {
    int64_t batch_count = 0;
    uint64_t size = 0;
    uint64_t virtual_finish_time = 0;
  };
  using Answers = std::map<NodeId, wire::Envelope>;

  static wire::Outcome& AddOutcome(Answers& answers, const Waiter& waiter,
                                   wire::Outcome::Kind kind);
  // A waiter with another content or condition than `batch` gets OVERLOADED instead of `kind`.
  static void AddRefusal(Answers& answers, const Waiter& waiter, const wire::Batch& batch,
                         wire::Outcome::Kind kind, std::string_view reason);
  // Returns the limit that applies now.
  uint64_t UpdateBurstLimit(uint64_t max_waiting_size);
  Status CheckCapacity(const std::string& producer_id, uint64_t connection_id, uint64_t size,
                       uint64_t max_waiting_size) const;
  void RefuseOverdueBatches();
  // Answers the batch if the applied batch table settles it, and returns whether it did.
  bool AnswerFromAppliedBatchTable(const wire::Batch& batch, std::span<const Waiter> waiters);
  void Reject(Answers& answers, const wire::Batch& batch, wire::Outcome::Kind kind,
              std::string_view reason);
  // The label limits depend on is_complete, so a waiter with the other value gets OVERLOADED.
  void RejectHeldBatch(const LoggedBatch& batch, std::string_view reason);
  // Empty unless the producer is paused.
  std::string_view GetPauseReason(const std::string& producer_id) const;
  bool IsThrottled(const std::string& producer_id) const;
  void CountWaiting(const LoggedBatch& batch, int64_t sign);

  runtime::Environment& environment_;
  const replication::AppliedBatchTable& applied_batch_table_;
  const dataflow::WorkEstimator& estimator_;
  // By virtual finish time, so that all producers, and all connections, get the same rate. Returned
  // batches have 0.
  std::multimap<uint64_t, LoggedBatch> waiting_;
  uint64_t virtual_time_ = 0;  // Every batch that is submitted from now on finishes later.
  TimePoint backlog_start_time_ = kDistantPast;  // When a submission last found waiting_ empty.
  TimePoint growth_time_ = kDistantPast;         // When max_waiting_size last grew by half.
  uint64_t growth_base_size_ = UINT64_MAX;       // The lowest max_waiting_size since then.
  uint64_t waiting_row_count_ = 0;
  uint64_t waiting_size_ = 0;
  absl::flat_hash_map<std::string, Backlog> backlogs_;  // Of the producers with waiting batches.
  absl::flat_hash_map<uint64_t, Backlog> connection_backlogs_;  // Likewise.
  // For each batch that is waiting or in a step.
  absl::flat_hash_map<BatchKey, std::vector<Waiter>> waiters_;
  // A row over the work limit costs as much as a thousand others, so the producers that have lately
  // sent one get a single batch in each step, until this time.
  std::map<std::string, TimePoint> throttle_end_times_;
  std::map<std::string, Quarantine> quarantines_;  // By producer.
  Pauses pauses_;
  LabelRunAdmission label_runs_;
  std::vector<LoggedBatch> held_batches_;  // By label_runs_. They have waiters, and no backlog.
  size_t failed_batch_count_ = 0;          // One of this many first batches makes steps fail.
  bool has_unassigned_failure_ = false;

  Answers unassigned_answers_;
  uint64_t unassigned_answer_count_ = 0;
  std::deque<std::pair<Version, Answers>> assigned_answers_;
};

}  // namespace neurocut::training
