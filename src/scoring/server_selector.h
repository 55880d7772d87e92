#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "scoring/server_monitor.h"

namespace neurocut::scoring {

// Chooses the server that evaluates a partition in a round, by recent response times.
class ServerSelector {
 public:
  // The arguments must outlive this object.
  ServerSelector(runtime::Environment& environment, ServerMonitor& monitor)
      : environment_(environment),
        monitor_(monitor),
        servers_(environment.topology().server_count()) {}

  // Returns the faster of the monitor's scorers of ranks `offset` and `offset` + 1. The gateway has
  // links to few scorers, so another is chosen only if both are in `excluded`. `holder` has the
  // pipeline's earlier stages, and is kept if `keeps_holder` is set or it is not clearly slower.
  std::optional<NodeId> ChooseServer(PartitionId partition, uint32_t offset,
                                     std::optional<NodeId> holder, bool keeps_holder,
                                     std::span<const NodeId> excluded) const;

  Duration GetMeanDelay(NodeId server) const { return servers_[server.value()].mean_delay; }

  void RecordRequest(NodeId server);
  // Any reply counts, since a server answers only the latest round of a pipeline.
  void RecordReply(NodeId server);
  // Has the monitor probe the servers whose reply is overdue.
  void InvestigateSilentServers();

 private:
  struct Server {
    Duration mean_delay{};
    TimePoint reply_time;
    std::optional<TimePoint> request_time;  // Of the first request since reply_time.
  };

  double EstimateDelay(NodeId server, TimePoint now) const;

  runtime::Environment& environment_;
  ServerMonitor& monitor_;
  std::vector<Server> servers_;
  TimePoint next_check_time_ = kDistantPast;
};

}  // namespace neurocut::scoring
