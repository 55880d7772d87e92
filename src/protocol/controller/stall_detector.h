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
  // Whether one server has long been the only busy one. The rounds must then go on until the
  // attempt ends, also if it is no longer late, so that the server's delays in all phases add up.
  bool has_straggler() const { return has_straggler_; }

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
  std::optional<StallVerdict> JudgeStraggler(NodeId server, Duration round_duration);

  Environment& environment_;
  const std::vector<NodeId> servers_;
  const int timeout_scale_;
  std::optional<Round> round_;
  uint32_t round_count_ = 0;
  TimePoint deadline_ = kDistantPast;  // Of the round, or of the pause after it.
  uint64_t last_event_count_ = 0;
  TimePoint last_event_time_;
  TimePoint last_round_end_time_;
  std::vector<NodeId> last_busy_servers_;
  std::map<NodeId, Duration> straggling_durations_;  // For how long each was the only busy server.
  bool has_straggler_ = false;
};

}  // namespace neurocut
