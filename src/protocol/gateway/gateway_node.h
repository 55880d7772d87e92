#pragma once

#include <memory>
#include <string>

#include "model/settings.h"
#include "protocol/coordinator_locator.h"
#include "protocol/gateway/batch_forwarder.h"
#include "protocol/gateway/export_relay.h"
#include "protocol/gateway/partition_monitor.h"
#include "protocol/gateway/query_runner.h"
#include "protocol/gateway/score_batcher.h"
#include "protocol/gateway/version_reader.h"
#include "runtime/environment.h"
#include "runtime/gateway_service.h"

namespace neurocut {

// The gateway role behind the public interfaces. Only the node's thread may call it, and Advance
// must follow a GatewayService call. Handlers run on that thread and must not call back into it.
class GatewayNode final : public Node, public GatewayService {
 public:
  // The arguments must outlive this object.
  GatewayNode(Environment& environment, const ModelSettings& settings);

  void HandleMessage(NodeId sender, wire::Envelope& message) override;
  void HandleLinkFailure(NodeId peer) override;
  TimePoint Advance() override;

  void Score(ScoreRequest request, ReplyHandler<ScoreReply> on_reply) override {
    if (!versions_.history_status().ok()) return on_reply(versions_.history_status());
    scores_.Score(std::move(request), std::move(on_reply));
  }
  void Train(TrainRequest request, ReplyHandler<TrainReply> on_reply) override {
    if (!versions_.history_status().ok()) return on_reply(versions_.history_status());
    batches_.Train(std::move(request), std::move(on_reply));
  }
  void GetStatus(ReplyHandler<StatusReply> on_reply) override;
  void GetProducer(std::string producer_id, ReplyHandler<ProducerReply> on_reply) override {
    if (!versions_.history_status().ok()) return on_reply(versions_.history_status());
    queries_.GetProducer(std::move(producer_id), std::move(on_reply));
  }
  void Export(wire::ExportRequest request, ReplyHandler<wire::ExportReply> on_reply) override {
    if (!versions_.history_status().ok()) return on_reply(versions_.history_status());
    exports_.Export(std::move(request), std::move(on_reply));
  }

 private:
  void ObserveHint(const wire::CoordinatorHint& hint);

  FailureDetector environment_;  // Every part must use it, and not the base environment.
  CoordinatorLocator locator_;
  VersionReader versions_;
  PartitionMonitor partitions_;
  std::unique_ptr<ScoreDispatcher> dispatcher_;
  ScoreBatcher scores_;
  BatchForwarder batches_;
  QueryRunner queries_;
  ExportRelay exports_;
  TimePoint next_detection_time_ = kDistantPast;
};

}  // namespace neurocut
