#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "replication/version_reader.h"
#include "runtime/gateway_service.h"
#include "scoring/admission_controller.h"
#include "scoring/partition_monitor.h"
#include "scoring/scoring_job.h"

namespace neurocut::scoring {

struct PendingScore {
  TimePoint GetDeadline() const { return arrival_time + content.timeout; }

  runtime::ScoreRequest content;
  runtime::ReplyHandler<runtime::ScoreReply> on_reply;  // Empty once it has been answered.
  TimePoint arrival_time;
  AdmissionController::Ticket ticket;
};

// What a gateway's micro-batches of one class share.
struct BatchContext : ScoringContext {
  const replication::VersionReader& versions;
  const PartitionMonitor& partitions;
  AdmissionController admission{environment.tuning(), pass_class == wire::LIVE_SCORING};
};

// Fails unless `current` may still be used for a score at `now`.
Status CheckFreshness(const runtime::CurrentVersion& current, TimePoint now);
Status MakeOverloadError();

// Admitted requests that share one version read and one job. The job starts without waiting for the
// read, on the newest known version, and is repeated in the rare case that the read finds newer
// parameters.
class MicroBatch {
 public:
  // `context` must outlive this object. The read must have begun after the last request arrived.
  MicroBatch(BatchContext& context, std::vector<PendingScore> requests,
             replication::ReadId read_id);

  bool is_finished() const { return unanswered_count_ == 0; }
  const AdmissionController::Ticket& first_ticket() const { return first_ticket_; }
  TimePoint GetNextDeadline() const { return std::min(next_deadline_, GetRefusalTime()); }

  // Returns false if no pass can start now. Router::Advance must follow.
  bool StartPass(uint64_t max_size);
  // Answers the requests that have their results or have expired.
  void Advance(TimePoint now);
  // Refuses requests that are over the admission limit, unless their job has started.
  void ShedRequests();

 private:
  using Outcome = AdmissionController::Outcome;

  TimePoint GetRefusalTime() const;
  void RefuseLateRequests();
  void DropCancelledRequests();
  // Returns whether there is a job.
  bool CreateJob();
  void DiscardJob();
  // The newest version that is known to have the job's parameters. Requires read_result_.
  runtime::CurrentVersion GetReplyVersion() const;
  void AdvanceJob(TimePoint now);
  void AnswerRequests(TimePoint now);
  void ExpireRequests(TimePoint now);
  void Answer(PendingScore& request, TimePoint now, Outcome outcome,
              StatusOr<runtime::ScoreReply> reply);

  BatchContext& context_;
  std::vector<PendingScore> requests_;  // With a job, those whose rows it has.
  size_t unanswered_count_ = requests_.size();
  const AdmissionController::Ticket first_ticket_ = requests_.front().ticket;
  TimePoint next_deadline_ = kDistantFuture;
  bool is_refused_ = false;
  const replication::ReadId read_id_;
  std::optional<runtime::CurrentVersion> read_result_;
  std::unique_ptr<ScoringJob> job_;
  runtime::CurrentVersion job_version_;
  runtime::ScoreStageTimes stage_times_;
  bool is_repeated_ = false;  // An earlier job had too old a version.
  Duration pass_wait_{};      // From the cut until the first job started its last pass.
  AdmissionController::Delays delays_;
};

}  // namespace neurocut::scoring
