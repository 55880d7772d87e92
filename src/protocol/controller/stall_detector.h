#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "runtime/environment.h"

namespace neurocut {

struct StallVerdict {
  std::vector<NodeId> suspects;  // Empty if a message was lost and every server is healthy.
  std::string reason;
  // The error of the only suspect's computation, if any. The batches may be its cause.
  std::string computation_error;
};

// Finds out why an attempt is late. A stalled exchange makes all its servers look slow, so this
// probes each of them directly, in rounds, until the attempt ends or there is a verdict.
class StallDetector {
 public:
  // `timeout_scale` multiplies every timeout.
  StallDetector(Environment& environment, std::vector<NodeId> servers, int timeout_scale);

  void HandleReply(NodeId server, const wire::ProbeReply& reply);
  // A link failure during a round counts as that server's silence, without waiting.
  void HandleLinkFailure(NodeId server);
  std::optional<StallVerdict> Advance();
  TimePoint deadline() const { return deadline_; }

 private:
  struct Round {
    uint64_t probe_id = 0;
    TimePoint start_time;
    std::map<NodeId, bool> awaited;  // The value says whether the server's link has failed.
    std::vector<NodeId> busy_servers;
    std::vector<std::pair<NodeId, NodeId>> broken_links;
    uint64_t event_count = 0;
    size_t link_failure_count = 0;
  };

  void StartRound();
  bool IsWholePartitionSilent() const;
  std::optional<StallVerdict> JudgeRound(const Round& round);

  Environment& environment_;
  const std::vector<NodeId> servers_;
  const int timeout_scale_;
  std::optional<Round> round_;
  uint32_t round_count_ = 0;
  TimePoint deadline_ = kDistantPast;  // Of the round, or of the pause after it.
  uint64_t last_event_count_ = 0;
  TimePoint last_event_time_;
  std::vector<NodeId> stragglers_;  // The few servers that have been the only busy ones since:
  TimePoint straggling_start_time_;
};

}  // namespace neurocut
