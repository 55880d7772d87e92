// Two event loops on loopback return every message to its sender, with a fixed number in flight.
#include "tests/transport/test_node.h"

namespace neurocut {
namespace {

constexpr Duration kRunDuration = 500ms;

class EchoNode final : public Node {
 public:
  explicit EchoNode(EventLoop& loop) : loop_(loop) {}

  void HandleMessage(NodeId sender, wire::Envelope& message) override {
    loop_.Send(sender, message);
  }
  void HandleLinkFailure(NodeId) override {}
  TimePoint Advance() override {
    if (loop_.GetTime() >= deadline_) loop_.Stop();
    return deadline_;
  }

 private:
  EventLoop& loop_;
  TimePoint deadline_ = BootClock::now() + kRunDuration;
};

void MeasureEcho(bool uses_tls, size_t payload_bytes, size_t in_flight_count) {
  ScratchDirectory directory;
  const Credential authority = CreateCertificateAuthority("authority").value();
  const auto create_loop = [&](uint32_t index, const Address& peer_address) {
    EventLoopOptions options = MakeLoopOptions(index);
    options.addresses[1] = peer_address;
    if (uses_tls) {
      options.tls = directory.WriteTlsFiles(authority, authority, options.topology.names[index]);
    }
    return EventLoop::Create(options).value();
  };
  const auto server = create_loop(1, {});
  const auto client = create_loop(0, server->listen_address());
  for (size_t index = 0; index < in_flight_count; ++index) {
    client->Send(NodeId(1), MakeEnvelope(std::string(payload_bytes, 'x')));
  }
  const auto run_loop = [](EventLoop& loop) {
    EchoNode node(loop);
    NEUROCUT_CHECK(loop.Run(node).ok());
  };
  const std::jthread server_thread(run_loop, std::ref(*server));
  run_loop(*client);

  const TransportCounters counters = client->GetCounters();
  const double frame_count = counters.received_frames;
  fmt::print(
      "tls={} bytes={} in_flight={}: {:.0f} round trips/s, {:.3f} sends, {:.3f} recvs each\n",
      uses_tls, payload_bytes, in_flight_count, frame_count / ToSeconds(kRunDuration),
      counters.send_calls / frame_count, counters.receive_calls / frame_count);
}

}  // namespace
}  // namespace neurocut

int main() {
  for (const bool uses_tls : {false, true}) {
    neurocut::MeasureEcho(uses_tls, 100, 1);
    neurocut::MeasureEcho(uses_tls, 100, 1000);
    neurocut::MeasureEcho(uses_tls, 64 << 10, 64);
  }
}
