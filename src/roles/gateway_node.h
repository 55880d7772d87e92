#pragma once

#include <memory>
#include <string>

#include "model/settings.h"
#include "replication/admin_relay.h"
#include "replication/coordinator_locator.h"
#include "replication/query_runner.h"
#include "replication/version_reader.h"
#include "runtime/environment.h"
#include "runtime/gateway_service.h"
#include "runtime/traffic_counters.h"
#include "runtime/windowed_counts.h"
#include "scoring/batcher.h"
#include "scoring/overload_exchange.h"
#include "scoring/partition_monitor.h"
#include "scoring/score_forwarder.h"
#include "state/export_relay.h"
#include "training/batch_forwarder.h"

namespace neurocut::roles {

// The gateway role behind the public interfaces. Only the node's thread may call it, and Advance
// must follow a GatewayService call. Handlers run on that thread and must not call back into it.
class GatewayNode final : public runtime::Node, public runtime::GatewayService {
 public:
  // The reference arguments must outlive this object. `seen_record` is from before a restart.
  GatewayNode(runtime::Environment& environment, const model::ModelSettings& settings,
              wire::RecordId seen_record = {});

  // Such a gateway leaves its passes to peers that have more cores.
  void set_has_one_core(bool has_one_core) { forwarder_.set_has_one_core(has_one_core); }

  void HandleMessage(NodeId sender, wire::Envelope& message) override;
  void HandleLinkFailure(NodeId peer) override;
  TimePoint Advance() override;

  // The public interfaces add to them, from any thread, and the node reports them.
  const std::shared_ptr<runtime::TrafficCounters>& traffic() const { return traffic_; }
  replication::VersionReader& versions() { return versions_; }
  replication::QueryRunner& queries() { return queries_; }

  void Score(runtime::ScoreRequest request,
             runtime::ReplyHandler<runtime::ScoreReply> on_reply) override;
  void Train(runtime::TrainRequest request,
             runtime::ReplyHandler<runtime::TrainReply> on_reply) override {
    if (!versions_.history_status().ok()) return on_reply(versions_.history_status());
    batches_.Train(std::move(request), std::move(on_reply));
  }
  void GetStatus(runtime::ReplyHandler<runtime::StatusReply> on_reply) override;
  void ReadAddedFields(runtime::ReplyHandler<wire::AddedFields> on_reply) override {
    if (!versions_.history_status().ok()) return on_reply(versions_.history_status());
    queries_.ReadAddedFields(std::move(on_reply));
  }
  void GetProducer(std::string producer_id,
                   runtime::ReplyHandler<runtime::ProducerReply> on_reply) override {
    if (!versions_.history_status().ok()) return on_reply(versions_.history_status());
    queries_.GetProducer(std::move(producer_id), std::move(on_reply));
  }
  void QueryLearnedRows(wire::LearnedRowsQuery query,
                        runtime::ReplyHandler<runtime::ProducerReply> on_reply) override {
    if (!versions_.history_status().ok()) return on_reply(versions_.history_status());
    queries_.QueryLearnedRows(std::move(query), std::move(on_reply));
  }
  void Export(wire::ExportRequest request,
              runtime::ReplyHandler<wire::ExportReply> on_reply) override {
    if (!versions_.history_status().ok()) return on_reply(versions_.history_status());
    exports_.Export(std::move(request), std::move(on_reply));
  }
  void Administer(runtime::AdminCall call,
                  runtime::ReplyHandler<wire::AdminReply> on_reply) override {
    if (!versions_.history_status().ok()) return on_reply(versions_.history_status());
    admin_.Administer(std::move(call), std::move(on_reply));
  }

 private:
  void ObserveHint(const wire::CoordinatorHint& hint);
  void UpdateRelay();
  void ReportTrafficIfDue();

  dataflow::FailureDetector environment_;  // Every part must use it, and not the base environment.
  const model::ModelSettings& settings_;
  replication::CoordinatorLocator locator_;
  replication::VersionReader versions_;
  const plan::StageGraph graph_;
  dataflow::RoleAssignment roles_;
  dataflow::Router router_;
  scoring::PartitionMonitor partitions_;
  scoring::Batcher scores_;
  scoring::ScoreForwarder forwarder_{environment_, scores_};
  scoring::OverloadExchange overloads_{environment_, scores_.live_admission()};
  training::BatchForwarder batches_;
  replication::QueryRunner queries_;
  replication::AdminRelay admin_{environment_, versions_};
  state::ExportRelay exports_;
  std::shared_ptr<const wire::Record> routed_record_;           // The router has its view.
  std::shared_ptr<const runtime::Topology> reported_topology_;  // See StatusReply.
  TimePoint next_detection_time_ = kDistantPast;
  size_t relay_index_ = 0;
  const std::shared_ptr<runtime::TrafficCounters> traffic_;
  runtime::WindowedCounts<wire::TrafficCounts> reported_traffic_{environment_.GetTime()};
  TimePoint next_traffic_report_time_ = kDistantPast;
};

}  // namespace neurocut::roles
