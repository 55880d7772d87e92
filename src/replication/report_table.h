#pragma once

#include <optional>
#include <vector>

#include "replication/view_policy.h"
#include "runtime/environment.h"

namespace neurocut::replication {

// What each server and gateway last told this controller about its links, its disk and its data.
// Every controller has one, so each can tell how well it would coordinate.
class ReportTable {
 public:
  // `environment` must outlive this object.
  explicit ReportTable(runtime::Environment& environment);

  void ObserveServerStatus(NodeId server, const wire::ServerStatus& status);
  void ObserveVersionRead(NodeId gateway, const wire::VersionRead& read);
  void ObserveFetchNotice(NodeId server) { entries_[server].fetch_time = environment_.GetTime(); }

  const LinkGraph& links() const { return links_; }
  // Since the node's last report, or else since this table was created.
  Duration GetSilenceDuration(NodeId node) const;
  // kDistantPast if the node has never reported to this process.
  TimePoint GetLastReportTime(NodeId node) const {
    return entries_[node].timestamp.incarnation() == 0 ? kDistantPast : entries_[node].report_time;
  }
  // When the node's reports last resumed after a gap, or else when this table was created.
  TimePoint GetGapEndTime(NodeId node) const { return entries_[node].gap_end_time; }
  // By the server's last report, no step up to this state has read corrupt memory there.
  uint64_t GetClearedVersion(NodeId server) const { return entries_[server].cleared_version; }
  bool IsReporting(NodeId node) const;
  // When the server last said that it fetches its partition's files, or kDistantPast. It sends no
  // report until it has them.
  TimePoint GetFetchTime(NodeId server) const { return entries_[server].fetch_time; }
  // Whether the node has reported without a recent gap. Only then does its silence toward a peer
  // show a broken link, and not a pause or a restart.
  bool IsReportingSteadily(NodeId node) const;
  // Whether a gateway has no link to `server`, although it has one to another member of its group.
  bool IsCutOffFromGateway(NodeId server) const;
  // A partition that has members in `servers`, none of which `gateway` has a link to.
  std::optional<PartitionId> FindUnreachablePartition(NodeId gateway,
                                                      const runtime::ServerSet& servers) const;
  // Whether the network has lost the status before the server's last one.
  bool IsPreviousStatusLost(NodeId server) const {
    return entries_[server].is_previous_status_lost;
  }
  // Whether the network keeps losing the statuses of most servers. The fault is then near this
  // controller.
  bool HasLossyLinks() const;
  // The servers whose statuses the network keeps losing, or none if most servers have a recent
  // loss, since the others are then no better for the gateways.
  runtime::ServerSet GetLossyServers() const;
  // Whether the server is reporting and holds `state`. One in the view may still report its base.
  bool HoldsState(NodeId server, const wire::StateId& state, const runtime::ServerSet& view) const;
  // For each partition, the reporting servers that can read its checkpoint of `state`.
  std::vector<std::vector<NodeId>> ListCheckpointReplicas(const wire::StateId& state) const;
  // Over the gateways that are reporting.
  wire::TrafficReport SumTraffic() const;

 private:
  struct Entry {
    wire::Timestamp timestamp;
    TimePoint report_time;
    TimePoint gap_end_time;
    TimePoint fetch_time = kDistantPast;
    uint64_t status_count = 0;
    bool is_previous_status_lost = false;
    uint32_t loss_count = 0;  // Gaps in the sequence of its statuses, in close succession.
    TimePoint loss_time = kDistantPast;
    bool is_disk_stalled = false;
    std::optional<wire::StateId> state;
    bool has_missing_state = false;
    uint64_t cleared_version = 0;
    google::protobuf::RepeatedPtrField<wire::HeldCheckpoint> checkpoints;
    wire::TrafficReport traffic;
  };

  // Returns false, with no effect, if a later report has arrived.
  bool ObserveReport(NodeId node, const wire::Timestamp& timestamp,
                     const wire::FailureReport& report);
  // A node must be silent for at least this long before a peer finds it unreachable.
  Duration GetMinGap() const;
  // In a large cluster, the reports of a server's silence outlast it by seconds. They are then
  // ignored, or the view policy would drop all of their senders to keep a group that has returned.
  bool HasSlowReports() const;
  Duration GetLossWindow() const;
  runtime::ServerSet SelectServersWithLosses(uint32_t min_loss_count) const;
  bool IsMajority(const runtime::ServerSet& servers) const;

  runtime::Environment& environment_;
  runtime::NodeTable<Entry> entries_;
  LinkGraph links_;
};

}  // namespace neurocut::replication
