// Pairs of event loops on loopback return every message to its sender, with a fixed number in
// flight.
#include <CLI/CLI.hpp>
#include <ctime>
#include <future>

#include "tests/transport/test_node.h"

namespace neurocut {
namespace {

constexpr Duration kRunDuration = 1s;

class EchoNode final : public runtime::Node {
 public:
  explicit EchoNode(transport::EventLoop& loop) : loop_(loop) {}

  void HandleMessage(NodeId sender, wire::Envelope& message) override {
    loop_.Send(sender, message);
  }
  void HandleLinkFailure(NodeId) override {}
  TimePoint Advance() override {
    if (loop_.GetTime() >= deadline_) loop_.Stop();
    return deadline_;
  }

 private:
  transport::EventLoop& loop_;
  TimePoint deadline_ = BootClock::now() + kRunDuration;
};

// Returns the counters of the client.
transport::TransportCounters RunEcho(bool uses_tls, size_t payload_bytes, size_t in_flight_count) {
  transport::ScratchDirectory directory;
  const transport::Credential authority =
      transport::CreateCertificateAuthority("authority").value();
  const auto create_loop = [&](uint32_t index, const transport::Address& peer_address) {
    transport::EventLoopOptions options = transport::MakeLoopOptions(index);
    options.addresses[1] = peer_address;
    if (uses_tls) {
      options.tls = directory.WriteTlsFiles(authority, authority, options.topology.names[index]);
    }
    return transport::EventLoop::Create(options).value();
  };
  const auto server = create_loop(1, {});
  const auto client = create_loop(0, server->listen_address());
  for (size_t index = 0; index < in_flight_count; ++index) {
    client->Send(NodeId(1), transport::MakeEnvelope(std::string(payload_bytes, 'x')));
  }
  const auto run_loop = [](transport::EventLoop& loop) {
    EchoNode node(loop);
    NEUROCUT_CHECK(loop.Run(node).ok());
  };
  const std::jthread server_thread(run_loop, std::ref(*server));
  run_loop(*client);
  return client->GetCounters();
}

void MeasureEcho(uint32_t link_count, bool uses_tls, size_t payload_bytes, size_t in_flight_count) {
  const std::clock_t start = std::clock();
  std::vector<std::future<transport::TransportCounters>> links(link_count);
  for (auto& link : links) {
    link = std::async(std::launch::async, RunEcho, uses_tls, payload_bytes, in_flight_count);
  }
  double round_trip_count = 0;
  double send_count = 0;
  double receive_count = 0;
  for (auto& link : links) {
    const transport::TransportCounters counters = link.get();
    round_trip_count += counters.received_frames;
    send_count += counters.send_calls;
    receive_count += counters.receive_calls;
  }
  const double cpu_microseconds = (std::clock() - start) * 1e6 / CLOCKS_PER_SEC;
  fmt::print(
      "links={} tls={} bytes={} in_flight={}: {:.0f} round trips/s, {:.3f} sends, {:.3f} recvs "
      "each; {:.2f} us of CPU to send and receive a message\n",
      link_count, uses_tls, payload_bytes, in_flight_count,
      round_trip_count / ToSeconds(kRunDuration), send_count / round_trip_count,
      receive_count / round_trip_count, cpu_microseconds / (2 * round_trip_count));
}

}  // namespace
}  // namespace neurocut

int main(int argc, char** argv) try {
  uint32_t link_count = 1;
  CLI::App app("Times messages between event loops on loopback.");
  app.add_option("--links", link_count, "Concurrent links, with two threads each")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  for (const bool uses_tls : {false, true}) {
    neurocut::MeasureEcho(link_count, uses_tls, 100, 1);
    neurocut::MeasureEcho(link_count, uses_tls, 100, 1000);
    neurocut::MeasureEcho(link_count, uses_tls, 64 << 10, 64);
  }
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
