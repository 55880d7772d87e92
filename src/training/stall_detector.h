#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "dataflow/failure_detector.h"
#include "training/attempt.h"

namespace neurocut::training {

// Finds out why an attempt does not advance. Every wait in an attempt is for a known peer. The
// coordinator waits for routers and leaders, and those report the peers that they wait for.
//
// One observer cannot tell a paused server from a stalled link, and so must wait for the longer
// link timeout. A server that is silent for two observers has failed after the pause timeout.
//
// The fault may also be the coordinator's. So a silence counts only as far as other servers have
// answered later pings, and many silences are a failure only if other observers confirm some.
class StallDetector {
 public:
  // The arguments must outlive this object.
  StallDetector(dataflow::FailureDetector& detector, const AttemptPlan& plan,
                const runtime::ServerSet& participants)
      : detector_(detector), plan_(plan), participants_(participants) {}

  // When Diagnose is due.
  TimePoint check_time() const { return check_time_; }

  void HandleReport(NodeId reporter, const wire::StallReport& report);
  void HandleLinkFailure(NodeId peer);
  // `server` has sent a result.
  void ObserveProgress(NodeId server);
  // Some server is still computing its part.
  void ObserveComputation();
  // `awaited_servers` owe the coordinator a result.
  std::optional<AttemptFailure> Diagnose(std::span<const NodeId> awaited_servers);

 private:
  using Link = std::pair<NodeId, NodeId>;  // The reporter, and its peer.

  struct Report {
    wire::StallReport::Kind kind;
    TimePoint time;
  };
  // The coordinator's own wait for a result.
  struct Wait {
    TimePoint query_time;
    bool is_queried = false;
    std::optional<TimePoint> idle_time;  // When the server said that it owes nothing.
  };
  // The times for which one server has been unresponsive, in close succession.
  struct Silences {
    Duration current{};
    Duration past_sum{};
    TimePoint unresponsive_time;  // The last time at which it was.
  };

  // Whether `server` is lagging, no node waits for it, and its silence may still be a stall.
  bool MayCatchUp(NodeId server, std::span<const NodeId> awaited_servers) const;
  // Returns the participants that are unresponsive, except those that may catch up.
  std::vector<NodeId> PingServers(std::span<const NodeId> awaited_servers);
  void PingAllIfManyAreSilent(std::span<const NodeId> participants,
                              std::span<const NodeId> unresponsive_servers);
  // Its answer advances FailureDetector::GetConfirmedSilence.
  void PingOneStandby(std::span<const NodeId> unresponsive_servers);
  runtime::ServerSet ListReportedServers() const;
  // 0 if no ping is unanswered.
  Duration GetSilence(NodeId server) const;
  void RequestSecondObservers(std::span<const NodeId> unresponsive_servers);
  bool HasResponsiveStandby(NodeId server) const;
  std::optional<AttemptFailure> FindSilentServers(std::vector<NodeId> unresponsive_servers);
  std::optional<AttemptFailure> FindReportedServer();
  // Returns whether `silences` now show a straggler.
  bool AddSilence(NodeId server, bool is_late, Silences& silences) const;
  std::optional<AttemptFailure> FindSlowServer();
  std::optional<AttemptFailure> CheckLastAwaitedServer(NodeId server);
  std::optional<AttemptFailure> CheckOwnWaits(std::span<const NodeId> awaited_servers);

  dataflow::FailureDetector& detector_;
  const AttemptPlan& plan_;
  const runtime::ServerSet& participants_;
  TimePoint check_time_ = kDistantPast;

  std::map<Link, Report> reports_;  // Those that their senders keep repeating.
  std::map<NodeId, Wait> waits_;
  std::map<NodeId, Silences> silences_;
  std::map<NodeId, Silences> short_silences_;  // See CheckLastAwaitedServer.
  TimePoint progress_time_ = kDistantPast;
  TimePoint computation_end_time_ = kDistantPast;  // No server is overdue until then.
  runtime::ServerSet queried_servers_;
  runtime::ServerSet confirmed_servers_;      // Those that have been silent for two observers.
  std::optional<NodeId> next_pinged_server_;  // From the decision to ping all participants on.
  size_t unresponsive_count_ = 0;
  TimePoint unresponsive_decrease_time_ = kDistantPast;
};

}  // namespace neurocut::training
