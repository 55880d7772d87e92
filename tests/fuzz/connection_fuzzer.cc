// All that a client can send to a gateway's port: HTTP/1.x and gRPC. The first byte of the input is
// the size of each read.
#include "api/client_connection.h"
#include "api/request_pipeline.h"
#include "base/bytes.h"
#include "tests/fuzz/fuzzer.h"

namespace neurocut {
namespace {

class ImmediateService final : public runtime::GatewayService {
 public:
  void Score(runtime::ScoreRequest request,
             runtime::ReplyHandler<runtime::ScoreReply> on_reply) override {
    on_reply(
        runtime::ScoreReply{{Version(1), BootClock::now()}, std::vector<float>(request.row_count)});
  }
  void Train(runtime::TrainRequest, runtime::ReplyHandler<runtime::TrainReply> on_reply) override {
    on_reply(runtime::TrainReply{});
  }
  void GetStatus(runtime::ReplyHandler<runtime::StatusReply> on_reply) override {
    on_reply(runtime::StatusReply{});
  }
  void GetProducer(std::string, runtime::ReplyHandler<runtime::ProducerReply> on_reply) override {
    on_reply(runtime::ProducerReply{});
  }
};

// Discards output.
struct MemoryStream final : transport::Stream {
  void Start(transport::StreamHandlers stream_handlers, transport::StreamCounters*) override {
    handlers = std::move(stream_handlers);
  }
  void Append(std::string_view) override {}
  void Flush() override {}
  void AcknowledgeInput() override {}
  size_t GetQueuedByteCount() const override { return 0; }
  void LimitUnsentBytes(int /*byte_count*/) override {}
  void PauseReading() override { is_paused = true; }
  void ResumeReading() override { is_paused = false; }
  void CloseAfterFlush() override { is_closing = true; }
  std::string GetPeerName() const override { return ""; }
  Status CheckPeerUser() override { return OkStatus(); }
  const transport::Address& peer_address() const override { return address; }
  transport::TransmitState GetTransmitState() override { return {}; }
  transport::PeerState GetPeerState() override { return transport::PeerState::kOpen; }

  transport::StreamHandlers handlers;
  transport::Address address;
  bool is_paused = false;
  bool is_closing = false;
};

void RunConnection(api::ThreadContext& thread, std::string_view input, size_t read_size) {
  auto owned_stream = std::make_unique<MemoryStream>();
  MemoryStream& stream = *owned_stream;
  const api::ClientConnection connection(thread, std::move(owned_stream), OkStatus(), [] {});
  std::string buffer;
  while (!stream.is_closing) {
    NEUROCUT_CHECK(!stream.is_paused);
    const bool is_at_end = input.empty();
    buffer += input.substr(0, read_size);
    input.remove_prefix(std::min(read_size, input.size()));
    const size_t consumed_size = stream.handlers.on_data(buffer);
    buffer.erase(0, consumed_size);
    if (is_at_end && consumed_size == 0 && !stream.is_paused) stream.handlers.on_input_end();
    while (!thread.recipients.empty()) api::DeliverReplies(thread);
  }
}

}  // namespace

void TestInput(std::string_view input) {
  ByteReader reader(input);
  const size_t read_size = 1 + reader.ReadValue<uint8_t>();
  ImmediateService service;
  // Small limits, so that short inputs reach them.
  api::ServerContext server{
      {.settings = {.features = model::FeatureSettings{{"customer"}, {"amount"}},
                    .layers = {{.end = 1000}}},
       .topology = {.names = {"server-0", "controller-0", "gateway-0"}},
       .model_name = "fraud",
       .limits = {.max_header_bytes = 512,
                  .max_body_bytes = 512,
                  .max_inline_body_bytes = 64,
                  .max_connections = 2,
                  .max_buffered_bytes = 16 << 10,
                  .max_pipelined_requests = 2}},
      service};
  api::ThreadContext thread{server, std::make_shared<api::ReplyInbox>([] {})};
  thread.run_in_background = [&thread](api::ParseJob job) {
    NEUROCUT_CHECK(job(thread.parser, api::ParseBudget::kUnlimitedWork));
  };
  RunConnection(thread, reader.remaining(), read_size);
  NEUROCUT_CHECK(server.buffered_bytes == 0 && thread.recipients.empty());
}

}  // namespace neurocut
