#pragma once

#include <string>
#include <utility>

#include "runtime/gateway_service.h"
#include "transport/event_loop.h"

namespace neurocut {

// Makes a single-threaded GatewayService thread-safe by posting each call to its event loop.
// Handlers run on the loop's thread, or are destroyed without a call once the loop has stopped.
class PostingGatewayService final : public GatewayService {
 public:
  // The arguments must outlive this object.
  PostingGatewayService(EventLoop& loop, GatewayService& service)
      : loop_(loop), service_(service) {}

  void Score(ScoreRequest request, ReplyHandler<ScoreReply> on_reply) override {
    PostCall(&GatewayService::Score, std::move(request), std::move(on_reply));
  }
  void SubmitScores(std::vector<ScoreCall> calls) override {
    PostCall(&GatewayService::SubmitScores, std::move(calls));
  }
  void Train(TrainRequest request, ReplyHandler<TrainReply> on_reply) override {
    PostCall(&GatewayService::Train, std::move(request), std::move(on_reply));
  }
  void GetStatus(ReplyHandler<StatusReply> on_reply) override {
    PostCall(&GatewayService::GetStatus, std::move(on_reply));
  }
  void GetProducer(std::string producer_id, ReplyHandler<ProducerReply> on_reply) override {
    PostCall(&GatewayService::GetProducer, std::move(producer_id), std::move(on_reply));
  }
  void Export(wire::ExportRequest request, ReplyHandler<wire::ExportReply> on_reply) override {
    PostCall(&GatewayService::Export, std::move(request), std::move(on_reply));
  }

 private:
  template <typename... Arguments>
  void PostCall(void (GatewayService::*method)(Arguments...), Arguments... arguments) {
    loop_.Post([&service = service_, method, ... arguments = std::move(arguments)]() mutable {
      (service.*method)(std::move(arguments)...);
    });
  }

  EventLoop& loop_;
  GatewayService& service_;
};

}  // namespace neurocut
