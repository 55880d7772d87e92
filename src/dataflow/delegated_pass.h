// Experiment: a server routes a gateway's scoring pass (journal/many-machines.md).
#pragma once

#include <list>
#include <memory>

#include "base/knob.h"
#include "dataflow/routed_pass.h"
#include "runtime/record_parameters.h"

namespace neurocut::dataflow {

class DelegatedPassRunner {
 public:
  DelegatedPassRunner(FailureDetector& detector, const plan::StageGraph& graph,
                      const RoleAssignment& roles)
      : detector_(detector), roles_(roles), router_(detector, graph, roles, /*is_scoring=*/true) {}

  Router& router() { return router_; }

  void HandleRequest(NodeId gateway, const wire::ScoringRequest& request) {
    runtime::ServerSet view(request.record().view());
    if (Knob("dlg", 0) == 1)
      for (const NodeId server : roles_.ListScoringRouters(true)) view.Erase(server);
    router_.SetView(view);
    PassInput input{.parameters = runtime::GetGlobalParameters(request.record()),
                    .work_budget = request.work_budget()};
    if (!input.rows.AppendEncoded(request.rows(), router_.graph().settings().input_count()).ok())
      return;
    const TimePoint deadline = detector_.GetTime() + request.timeout_ms() * 1ms;
    jobs_.push_back(
        {gateway, request.pass_id(), deadline,
         std::make_unique<RoutedPass>(
             router_, PassOptions{wire::LIVE_SCORING, request.record().state(), deadline},
             std::move(input))});
  }

  TimePoint Advance() {
    const TimePoint next_time = router_.Advance();
    std::erase_if(jobs_, [this](const Job& job) {
      if (!job.pass->is_finished())
        return job.pass->failure() || detector_.GetTime() > job.deadline;
      wire::Envelope message;
      wire::ScoringReply& reply = *message.mutable_scoring_reply();
      const PassResult& result = job.pass->result();
      reply.set_pass_id(job.pass_id);
      reply.set_work(result.work);
      reply.set_is_over_budget(result.is_over_budget);
      for (const RowResult& row : result.rows) {
        reply.add_logits(row.logit);
        reply.add_is_over_work_limit(row.is_over_work_limit);
      }
      detector_.Send(job.gateway, message);
      return true;
    });
    return next_time;
  }

 private:
  struct Job {
    NodeId gateway;
    uint64_t pass_id;
    TimePoint deadline;
    std::unique_ptr<RoutedPass> pass;
  };

  FailureDetector& detector_;
  const RoleAssignment& roles_;
  Router router_;
  std::list<Job> jobs_;
};

}  // namespace neurocut::dataflow
