// Decides when, and as what, this controller's etcd member runs. docs/protocol.md has the safety
// argument. A state machine with no I/O and no clock; not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/time.h"
#include "consensus/gate.pb.h"

namespace neurocut::consensus {

// The bootstrap protocol's effects. No method calls back before it returns. At most one StopMember
// or StartMember is in progress.
class GateHost {
 public:
  virtual ~GateHost() = default;

  virtual void SendReport(uint32_t controller_index, const gate::Report& report) = 0;
  // Ends the member process, durably promises at least `ballot` and reads the disk. Answers with
  // HandleStopped or HandleFailure.
  virtual void StopMember(uint64_t ballot) = 0;
  // Replaces the stored member and starts it: as a learner if `admission` is given, else as an
  // initial voter. Stores `member_nonce` with it. Answers with HandleStarted or HandleFailure.
  virtual void StartMember(const gate::Generation& generation,
                           const std::optional<gate::Admission>& admission,
                           uint64_t member_nonce) = 0;
  // One for each controller.
  virtual std::vector<std::string> ListPeerUrls() const = 0;
};

struct GateOptions {
  uint32_t self_index = 0;
  uint32_t controller_count = 1;
  std::string accepted_outage_id;  // See EtcdOptions.
  uint64_t random_seed = 0;        // Must differ between restarts.
};

// What the running member's own etcd has said.
struct MemberStatus {
  bool is_voter = false;
  bool is_serving = false;
  uint64_t term = 0;
  uint64_t leader_id = 0;
  uint64_t leader_term = 0;
  bool is_stalled = false;
  // Set by the reconfiguration leader only.
  std::optional<gate::Admission> admission;
  bool requests_cold_start = false;
};

// One for each controller, including this one. Null unless the controller is reachable both ways.
using ReportList = std::vector<const gate::Report*>;

class BootstrapProtocol {
 public:
  BootstrapProtocol(GateHost& host, GateOptions options);

  void HandleReport(uint32_t controller_index, gate::Report report, TimePoint now);
  void HandleStopped(gate::DiskState disk);
  void HandleStarted();
  // The operation in progress failed, or the running member ended or must be replaced.
  void HandleFailure(TimePoint now);
  void HandleMemberStatus(const MemberStatus& status);
  // Sets these fields of gate::Report.
  void SetElectionFields(bool awaits_transaction, std::optional<Duration> sync_latency);
  // Ends the member for good, and tells one other controller what its disk holds. That controller
  // can later start a generation with this one alone. Call it once, before the process exits.
  void BeginHandover(TimePoint now);
  // True once the handover has arrived, or cannot be made.
  bool IsHandoverFinished(TimePoint now) const;

  // Call it after every event. Returns the time of the next call.
  TimePoint Advance(TimePoint now);

  const gate::Report& report() const { return report_; }
  const gate::Generation& generation() const { return generation_; }
  // The pointers are valid until the next HandleReport.
  ReportList ListReports(TimePoint now) const;
  // As ListReports, but only those that were sent after `start_time`.
  ReportList ListReportsSince(TimePoint start_time) const;
  // Whether any reachable controller reports `awaits_transaction`.
  bool IsTransactionLate(TimePoint now) const;
  // Whether a reachable controller reports that, or looks for the receiver of its handover.
  bool IsSyncLatencyNeeded(TimePoint now) const;
  // True if `report` comes from a voter of the newest generation, which no known ballot supersedes.
  bool IsCurrentVoter(const gate::Report* report) const;
  // Likewise for a voter or a learner.
  bool IsCurrentMember(const gate::Report* report) const;
  // True if `report` comes from a controller that waits to be added as a learner.
  bool IsCandidate(const gate::Report* report) const;
  std::optional<gate::Admission> FindAdmission(const ReportList& reports, uint64_t token) const;
  // True if this controller should change the membership for the controllers that rejoin.
  bool IsReconfigurationLeader(TimePoint now) const;
  // Includes this controller.
  uint32_t CountReachable(TimePoint now) const;
  // True if enough controllers are reachable.
  bool CanColdStart(TimePoint now) const;
  // The highest over the reachable controllers.
  Duration GetRoundTripTime(TimePoint now) const;
  // Empty unless a cold start of the reachable controllers needs the operator's acceptance, and
  // would succeed with it.
  std::string FindOutageId(TimePoint now) const;
  std::string DescribeState(TimePoint now) const;

 private:
  struct Peer {
    std::optional<gate::Report> report;
    TimePoint arrival_time;
    TimePoint echoed_time = kDistantPast;  // `report` was sent after this time.
    Duration round_trip_time = 1h;
    // Never stored. It counts only in the generation of its copy.
    std::optional<gate::DiskState> handover;
  };
  struct OwnHandover {
    TimePoint start_time;
    bool is_possible = false;
    std::optional<gate::DiskState> disk;
    std::optional<uint32_t> receiver_index;  // Never changes, since two receivers could both start.
    TimePoint send_time;
  };

  uint64_t promised_ballot() const { return report_.disk().promised_ballot(); }
  uint32_t majority() const { return options_.controller_count / 2 + 1; }
  bool IsOutageAccepted(const ReportList& reports) const;
  uint32_t GetColdStartQuorum(bool is_accepted) const;
  bool CanSeedGeneration(const ReportList& promises, bool is_accepted) const;
  bool IsFounder(const gate::Report* report) const;
  bool IsWorkingVoter(const gate::Report* report) const;
  bool IsHostHung(TimePoint now) const;
  // The controllers, including this one, that have reported after `start_time`.
  uint32_t CountReportsSince(TimePoint start_time) const;

  // The handover of a controller in `reports` whose disk has not changed since, or nullptr.
  const gate::DiskState* FindMatchingHandover(const ReportList& reports) const;
  // Whether the sender of a handover is storing this controller's ballot, and so reports no copy.
  bool IsHandoverPromisePending(const ReportList& reports) const;
  bool CanSeedByHandover(const ReportList& promises) const;

  void DropHandovers();
  void ChooseHandoverReceiver(TimePoint now);
  void StopMember(uint64_t ballot);
  void StartMemberIfAdmitted(const ReportList& reports);
  void ProposeIfNeeded(const ReportList& reports, TimePoint now);
  void CreateGenerationIfPromised(const ReportList& reports, TimePoint now);
  void SendReports(TimePoint now);

  GateHost& host_;
  GateOptions options_;
  Random random_;
  std::vector<Peer> peers_;
  gate::Report report_;
  gate::Generation generation_;  // The highest known; number 0 if there is none.
  bool is_host_busy_ = false;
  std::optional<OwnHandover> own_handover_;
  std::optional<TimePoint> busy_start_time_;
  Duration last_busy_duration_{};
  std::optional<TimePoint> reconfiguration_start_time_;  // Since when `can_reconfigure` holds.

  // Never stored: a restarted controller must not create a second generation for one ballot.
  uint64_t proposed_ballot_ = 0;
  TimePoint proposal_time_;
  std::optional<TimePoint> outage_start_time_;

  TimePoint reread_time_ = kDistantPast;  // Of a damaged disk.
  TimePoint stop_retry_time_ = kDistantPast;
  TimePoint backoff_end_time_ = kDistantPast;
  Duration backoff_{};
  std::string sent_report_;
  TimePoint next_report_time_ = kDistantPast;
};

}  // namespace neurocut::consensus
