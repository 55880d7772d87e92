#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "training/probe_round.h"

namespace neurocut::training {

struct StallVerdict {
  std::vector<NodeId> suspects;  // Empty if a message was lost and every server is healthy.
  std::string reason;
  // The error of the only suspect's computation, if any. The batches may be its cause.
  std::string computation_error;
  std::vector<std::pair<NodeId, NodeId>> broken_links;  // Each has a suspect at one end.
};

enum class ProbeScope {
  // Some of the servers that the attempt waits for. The round finds only silent servers.
  kPartial,
  // All of them. Successive rounds also find a straggler, a broken link and a lost message.
  kComplete,
};

// Finds out why an attempt is late. A stalled exchange makes all its servers look slow, so this
// probes each of them, in rounds, until the attempt ends or there is a verdict.
class StallDetector {
 public:
  // The reference arguments must outlive this object. `timeout_scale` multiplies every timeout.
  StallDetector(runtime::Environment& environment, const Participants& participants,
                int timeout_scale)
      : environment_(environment), participants_(participants), timeout_scale_(timeout_scale) {}

  bool is_probing() const { return round_.has_value(); }
  // When to call Advance again during a round, and otherwise the earliest start of the next one.
  TimePoint deadline() const { return deadline_; }
  // Whether one server has long been the only busy one. The rounds must then go on until the
  // attempt ends, also if it is no longer late, so that the server's delays in all phases add up.
  bool has_straggler() const { return history_.has_straggler; }
  // A large batch can exceed the step row limit, and healthy servers then finish far apart.
  void ObserveBatch(size_t row_count) { max_batch_rows_ = std::max(max_batch_rows_, row_count); }

  // Requires that is_probing() is false.
  void StartRound(std::vector<NodeId> servers, ProbeScope scope);
  void HandleReply(NodeId server, const wire::ProbeReply& reply);
  // Probes the participant `server` at once.
  void HandleLinkFailure(NodeId server);
  std::optional<StallVerdict> Advance();
  // Discards what the complete rounds so far have shown.
  void ResetHistory() { history_ = {}; }

 private:
  struct Round {
    ProbeRound probes;
    ProbeScope scope = ProbeScope::kPartial;
    std::vector<NodeId> busy_servers;
    std::vector<std::pair<NodeId, NodeId>> broken_links;
    uint64_t event_count = 0;
  };
  struct History {
    std::optional<uint64_t> last_event_count;
    TimePoint last_event_time;
    uint32_t idle_round_count = 0;  // Since last_event_time.
    TimePoint last_round_end_time = kDistantPast;
    std::vector<NodeId> last_busy_servers;
    std::map<NodeId, Duration> straggling_durations;  // For how long each was the only busy server.
    bool has_straggler = false;
  };

  std::optional<StallVerdict> JudgeProgress(const Round& round);
  std::optional<StallVerdict> JudgeStraggler(NodeId server, Duration round_duration);

  runtime::Environment& environment_;
  const Participants& participants_;
  const int timeout_scale_;
  size_t max_batch_rows_ = 0;
  std::optional<Round> round_;
  Duration round_interval_{};  // From the end of the present round to the start of the next.
  TimePoint deadline_ = kDistantPast;
  History history_;
};

}  // namespace neurocut::training
