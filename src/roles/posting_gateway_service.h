#pragma once

#include <string>
#include <utility>

#include "runtime/gateway_service.h"
#include "transport/event_loop.h"

namespace neurocut::roles {

// Makes a single-threaded GatewayService thread-safe by posting each call to its event loop.
// Handlers run on the loop's thread, or are destroyed without a call once the loop has stopped.
class PostingGatewayService final : public runtime::GatewayService {
 public:
  // The arguments must outlive this object.
  PostingGatewayService(transport::EventLoop& loop, runtime::GatewayService& service)
      : loop_(loop), service_(service) {}

  void Score(runtime::ScoreRequest request,
             runtime::ReplyHandler<runtime::ScoreReply> on_reply) override {
    PostCall(&runtime::GatewayService::Score, std::move(request), std::move(on_reply));
  }
  void SubmitScores(std::vector<runtime::ScoreCall> calls) override {
    PostCall(&runtime::GatewayService::SubmitScores, std::move(calls));
  }
  void Train(runtime::TrainRequest request,
             runtime::ReplyHandler<runtime::TrainReply> on_reply) override {
    PostCall(&runtime::GatewayService::Train, std::move(request), std::move(on_reply));
  }
  void GetStatus(runtime::ReplyHandler<runtime::StatusReply> on_reply) override {
    PostCall(&runtime::GatewayService::GetStatus, std::move(on_reply));
  }
  void ReadAddedFields(runtime::ReplyHandler<wire::AddedFields> on_reply) override {
    PostCall(&runtime::GatewayService::ReadAddedFields, std::move(on_reply));
  }
  void GetProducer(std::string producer_id,
                   runtime::ReplyHandler<runtime::ProducerReply> on_reply) override {
    PostCall(&runtime::GatewayService::GetProducer, std::move(producer_id), std::move(on_reply));
  }
  void QueryLearnedRows(wire::LearnedRowsQuery query,
                        runtime::ReplyHandler<runtime::ProducerReply> on_reply) override {
    PostCall(&runtime::GatewayService::QueryLearnedRows, std::move(query), std::move(on_reply));
  }
  void Export(wire::ExportRequest request,
              runtime::ReplyHandler<wire::ExportReply> on_reply) override {
    PostCall(&runtime::GatewayService::Export, std::move(request), std::move(on_reply));
  }
  void Administer(runtime::AdminCall call,
                  runtime::ReplyHandler<wire::AdminReply> on_reply) override {
    PostCall(&runtime::GatewayService::Administer, std::move(call), std::move(on_reply));
  }

 private:
  template <typename... Arguments>
  void PostCall(void (runtime::GatewayService::*method)(Arguments...), Arguments... arguments) {
    loop_.Post([&service = service_, method, ... arguments = std::move(arguments)]() mutable {
      (service.*method)(std::move(arguments)...);
    });
  }

  transport::EventLoop& loop_;
  runtime::GatewayService& service_;
};

}  // namespace neurocut::roles
