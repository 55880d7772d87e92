#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "dataflow/lineup.h"
#include "runtime/environment.h"

namespace neurocut::scoring {

// Which servers a gateway may send passes to: those of the view that it does not itself suspect.
// Scoring failover needs no agreement with anyone.
class ServerMonitor {
 public:
  // The argument must outlive this object.
  explicit ServerMonitor(runtime::Environment& environment)
      : environment_(environment), roster_(environment.topology(), {}) {}

  // The lineups to score on.
  const dataflow::LineupSet& lineups() const { return lineups_; }
  // The servers of a partition to score on, by Roster::RankScorers. Requires a lineup.
  std::span<const NodeId> GetRankedScorers(PartitionId partition) const {
    return ranked_scorers_[partition.value()];
  }
  bool IsUsable(NodeId server) const { return usable_.Contains(server); }
  bool IsUsable(const dataflow::Lineup& lineup) const;

  void SetView(const wire::Record& record);
  // Probes the servers of a late pass. Those that stay silent for longer than a whole pass
  // normally takes, `pass_duration`, become suspects.
  void Investigate(const dataflow::Lineup& lineup, Duration pass_duration);
  // A suspect is used again once it answers a probe.
  void Suspect(NodeId server);
  void HandleReply(NodeId server, const wire::ProbeReply& reply);
  TimePoint Advance();

 private:
  void SendProbes(const std::vector<NodeId>& servers, Duration timeout);
  void UpdateUsable();

  runtime::Environment& environment_;
  runtime::ServerSet view_;
  dataflow::Roster roster_;
  std::optional<uint64_t> version_;  // Of the record that the view and the roster are from.
  runtime::ServerSet suspects_;
  runtime::ServerSet usable_;
  dataflow::LineupSet lineups_;
  std::vector<std::vector<NodeId>> ranked_scorers_;  // By partition.
  std::map<NodeId, TimePoint> probe_deadlines_;      // Of the servers under investigation.
  std::map<NodeId, TimePoint> last_probe_times_;
  TimePoint next_check_time_ = kDistantFuture;
};

}  // namespace neurocut::scoring
