#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "tests/simulation/simulated_cluster.h"

namespace neurocut::simulation {

struct ClientPathOptions {
  uint32_t max_gateway_count = 1000;    // Clients use the first gateways only.
  uint32_t one_core_gateway_count = 0;  // The first gateways. They have no HTTP thread.
  bool has_http_thread = true;          // Of the other gateways.
};

// Carries requests and replies between the clients and a gateway's event loop: over the network,
// and through the host's thread, the network thread and the HTTP thread, whose time it charges.
class ClientPath {
 public:
  // The reference arguments must outlive this object, and it must outlive every run of `scheduler`.
  // The one-core gateways must be up, and are told their core count.
  ClientPath(Scheduler& scheduler, SimulatedCluster& cluster, const ClientPathOptions& options);

  NodeId DrawGateway();
  // The counts are of real packets and rows. Runs `call` as SimulatedCluster::CallGateway does.
  void SendRequest(NodeId gateway, double packet_count, uint32_t row_count,
                   const std::function<void(runtime::GatewayService&)>& call);
  // Call it on the gateway's event loop.
  void SendReply(NodeId gateway, double packet_count, runtime::Callback on_arrival);

 private:
  SimulatedCpu& GetCpu(NodeId gateway) { return *cluster_.GetMachine(gateway).cpu; }
  bool HasHttpThread(NodeId gateway) const;
  // Returns when the gateway's HTTP thread has done work that it gets now.
  TimePoint ChargeHttpThread(NodeId gateway, Duration cost);

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  const ClientPathOptions options_;
  std::map<NodeId, TimePoint> http_idle_times_;
};

}  // namespace neurocut::simulation
