#pragma once

#include <map>
#include <optional>
#include <vector>

#include "dataflow/routed_pass.h"
#include "training/stall_reporter.h"

namespace neurocut::training {

// Runs the training passes that the coordinator gives to this server: it reads their rows from a
// controller's log, routes them forward and backward, and reports the results.
class TrainingRouter {
 public:
  // The arguments must outlive this object.
  TrainingRouter(dataflow::FailureDetector& environment, const plan::StageGraph& graph,
                 const dataflow::RoleAssignment& roles, StallReporter& stalls);

  // Whether it has passes that `attempt` may need: a later attempt can reuse an earlier one's.
  bool HasPasses(const wire::AttemptId& attempt) const;

  void HandleRequest(NodeId coordinator, wire::TrainingRequest& request);
  void HandleRows(NodeId controller, wire::RowReadReply& reply);
  void HandleStageReply(NodeId server, const wire::StageReply& reply) {
    router_.HandleReply(server, reply);
  }
  void HandleLinkFailure(NodeId peer);
  // Cancels the passes of the attempts before `attempt`.
  void ObserveAttempt(const wire::AttemptId& attempt);
  TimePoint Advance();

 private:
  // It has `row_read` until every slice has its rows, and then `pass`.
  struct Job {
    wire::TrainingRequest::Pass plan;
    TimePoint deadline;
    std::vector<wire::RowReadReply::Rows> slices;
    std::optional<dataflow::WaitRecorder> waits;  // Always set.
    std::optional<dataflow::HedgedCall> row_read;
    std::optional<dataflow::RoutedPass> pass;
  };

  Status StartPass(Job& job);
  // Returns a report once the job has ended.
  static std::optional<wire::PassReport> MakeReport(const Job& job);
  void SendReport(Job& job, wire::PassReport report);

  runtime::Environment& environment_;
  const dataflow::RoleAssignment& roles_;
  StallReporter& stalls_;
  dataflow::Router router_;

  // Of the newest attempt.
  wire::AttemptId attempt_;
  NodeId coordinator_;
  wire::Record base_;
  bool is_replay_ = false;
  std::string server_weights_;
  bool pins_replicas_ = false;
  TimePoint last_commit_time_;
  dataflow::Route log_route_;

  uint64_t next_request_id_;
  std::map<uint64_t, Job> jobs_;  // By the id of their row read.
};

}  // namespace neurocut::training
