#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <vector>

#include "replication/version_reader.h"
#include "runtime/gateway_service.h"
#include "scoring/admission_controller.h"
#include "scoring/partition_monitor.h"
#include "scoring/scoring_job.h"

namespace neurocut::scoring {

// Collects scoring requests into micro-batches. Each micro-batch gets one version read, which
// begins after its last request has arrived. Its pass starts at the same time, on the newest known
// version, and is repeated in the rare case that the read finds newer parameters.
class ScoreBatcher {
 public:
  // The arguments must outlive this object.
  ScoreBatcher(runtime::Environment& environment, replication::VersionReader& versions,
               const PartitionMonitor& partitions, dataflow::Router& router);

  void Score(runtime::ScoreRequest request, runtime::ReplyHandler<runtime::ScoreReply> on_reply);
  TimePoint Advance();

 private:
  struct Request {
    runtime::ScoreRequest content;
    runtime::ReplyHandler<runtime::ScoreReply> on_reply;  // Empty once it has been answered.
    TimePoint arrival_time;
    bool is_admitted = false;  // False while it waits for its min_version.

    TimePoint GetDeadline() const { return arrival_time + content.timeout; }
  };
  struct MicroBatch {
    std::vector<Request> requests;
    uint32_t row_count = 0;
    bool has_small_requests = false;
    replication::ReadId read_id;
    TimePoint next_deadline = kDistantFuture;
    std::optional<runtime::CurrentVersion> read_result;
    std::unique_ptr<ScoringJob> job;
    runtime::CurrentVersion job_version;
    runtime::ScoreStageTimes stage_times;
  };

  // Returns false if it has refused the request.
  bool Admit(Request& request);
  void DropCancelledRequests();
  TimePoint GetNextCutTime() const;
  void CutMicroBatches();
  bool CanStartBeforeRead(const MicroBatch& batch) const;
  // Each of these returns whether the micro-batch is finished.
  bool AdvanceMicroBatch(MicroBatch& batch);
  bool StartJob(MicroBatch& batch);
  bool ExpireRequests(MicroBatch& batch);
  void AnswerRequests(MicroBatch& batch);
  void Answer(Request& request, StatusOr<runtime::ScoreReply> reply);
  Status CheckFreshness(const runtime::CurrentVersion& current) const;

  runtime::Environment& environment_;
  const model::ModelSettings& settings_;
  replication::VersionReader& versions_;
  const PartitionMonitor& partitions_;
  ScoringContext context_;
  AdmissionController admission_;
  std::vector<Request> waiting_;
  TimePoint cut_time_ = kDistantPast;
  std::list<MicroBatch> batches_;
};

}  // namespace neurocut::scoring
