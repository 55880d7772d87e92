#include "bench/simulation/client_path.h"

#include <algorithm>

#include "roles/gateway_node.h"

namespace neurocut::simulation {
namespace {

// From journal/http-server.md.
constexpr Duration kParseCostPerRow = 5us;
constexpr double kRequestBytesPerRow = 700;

Duration GetPacketCost(const MessageCost& cost, double packet_count, uint32_t row_count) {
  return std::chrono::round<Duration>(cost.per_message * packet_count + cost.nanoseconds_per_byte *
                                                                            kRequestBytesPerRow *
                                                                            row_count * 1ns);
}

}  // namespace

ClientPath::ClientPath(Scheduler& scheduler, SimulatedCluster& cluster,
                       const ClientPathOptions& options)
    : scheduler_(scheduler), cluster_(cluster), options_(options) {
  for (uint32_t index = 0; index < options.one_core_gateway_count; ++index) {
    static_cast<roles::GatewayNode&>(cluster.GetNode(cluster.topology().GetGateway(index)))
        .set_has_one_core(true);
  }
}

NodeId ClientPath::DrawGateway() {
  const runtime::Topology& topology = cluster_.topology();
  return topology.GetGateway(
      scheduler_.random().DrawBelow(std::min(topology.gateway_count, options_.max_gateway_count)));
}

bool ClientPath::HasHttpThread(NodeId gateway) const {
  return options_.has_http_thread &&
         cluster_.topology().GetGatewayIndex(gateway) >= options_.one_core_gateway_count;
}

TimePoint ClientPath::ChargeHttpThread(NodeId gateway, Duration cost) {
  TimePoint& idle_time = http_idle_times_[gateway];
  return idle_time = GetCpu(gateway).DrawStartTime(scheduler_.now(), idle_time) + cost;
}

void ClientPath::SendRequest(NodeId gateway, double packet_count, uint32_t row_count,
                             const std::function<void(runtime::GatewayService&)>& call) {
  const Duration http_cost =
      GetPacketCost(CostModel().event_loop, packet_count, row_count) + row_count * kParseCostPerRow;
  const auto parse_request = [=, this] {
    if (HasHttpThread(gateway)) {
      return scheduler_.ScheduleAt(ChargeHttpThread(gateway, http_cost),
                                   [=, this] { cluster_.CallGateway(gateway, call); });
    }
    cluster_.CallGateway(gateway, [=, this](runtime::GatewayService& service) {
      GetCpu(gateway).ChargeTime(Thread::kEventLoop, http_cost);
      call(service);
    });
  };
  const auto receive_packets = [=, this] {
    const Duration cost = GetPacketCost(CostModel().network, packet_count, row_count);
    scheduler_.ScheduleAt(GetCpu(gateway).ChargeTime(Thread::kNetwork, cost), parse_request);
  };
  scheduler_.Schedule(cluster_.network().DrawDelay(), [=, this] {
    scheduler_.ScheduleAt(GetCpu(gateway).DrawHostExitTime(Direction::kIn, scheduler_.now()),
                          receive_packets);
  });
}

void ClientPath::SendReply(NodeId gateway, double packet_count, runtime::Callback on_arrival) {
  const Duration http_cost = GetPacketCost(CostModel().event_loop, packet_count, 0);
  auto send_packets = [=, this, on_arrival = std::move(on_arrival)]() mutable {
    SimulatedCpu& cpu = GetCpu(gateway);
    const TimePoint send_time =
        cpu.ChargeTime(Thread::kNetwork, GetPacketCost(CostModel().network, packet_count, 0));
    scheduler_.ScheduleAt(
        cpu.DrawHostExitTime(Direction::kOut, send_time) + cluster_.network().DrawDelay(),
        std::move(on_arrival));
  };
  if (!HasHttpThread(gateway)) {
    return scheduler_.ScheduleAt(GetCpu(gateway).ChargeTime(Thread::kEventLoop, http_cost),
                                 std::move(send_packets));
  }
  scheduler_.ScheduleAt(
      GetCpu(gateway).GetEventLoopTime({}), [=, this, send = std::move(send_packets)]() mutable {
        scheduler_.ScheduleAt(ChargeHttpThread(gateway, http_cost), std::move(send));
      });
}

}  // namespace neurocut::simulation
