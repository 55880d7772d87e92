#pragma once

#include <absl/cleanup/cleanup.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "runtime/environment.h"
#include "runtime/node_table.h"

namespace neurocut::dataflow {

// An Environment that forwards every call, and finds the peers and the disk that do not answer.
//
// A peer that was sent a message, other than a stage reply, and has sent none since is pinged, and
// is unreachable if it stays silent. So a link with traffic in both directions needs no ping, and
// an unused link is opened only at a controller's request. Time counts in ticks of Advance, so a
// pause of this process makes no peer unreachable.
//
// A peer that a pass or an attempt waits for is pinged much sooner; see Await.
class FailureDetector final : public runtime::Environment {
 public:
  // `base` must outlive this object.
  explicit FailureDetector(runtime::Environment& base);

  // Until the result is destroyed, GetTime returns the present time. A check of a timeout then has
  // one result throughout an event, even if the process pauses in it. Servers and gateways do not
  // call it, because they time their computation within events.
  [[nodiscard]] auto FixEventTime() {
    const auto outer_time = std::exchange(event_time_, GetTime());
    return absl::Cleanup([this, outer_time] { event_time_ = outer_time; });
  }

  // The node must pass on every message that it receives. Returns whether `message` was only for
  // the detector.
  bool ConsumeMessage(NodeId sender, const wire::Envelope& message);
  TimePoint Advance();

  void HandleLinkFailure(NodeId peer);

  // Pings `peer` once nothing has come from it for `ping_delay` since the first such call, and then
  // repeatedly. Returns when to call it again if the wait goes on.
  TimePoint Await(NodeId peer, Duration ping_delay);
  TimePoint Await(NodeId peer) { return Await(peer, tuning().ping_delay); }
  // Since the first call of Await that no message has followed, or 0.
  Duration GetWaitDuration(NodeId peer) const;
  // Since the first unanswered ping of Await, if there is one. A refused connection counts as more
  // than every timeout.
  std::optional<Duration> GetSilence(NodeId peer) const;
  // The part of GetSilence up to the last ping that any peer has answered, which no stall or queue
  // of this node's own explains. It is negative if that ping was earlier.
  std::optional<Duration> GetConfirmedSilence(NodeId peer) const;
  // Whether the peer has been silent for half of the pause timeout.
  bool IsUnresponsive(NodeId peer) const { return GetSilence(peer) >= tuning().pause_timeout / 2; }

  // Whether the peer has so lately ended a long silence that it may not have answered other nodes
  // yet, nor read their replies.
  bool HasJustResumed(NodeId peer) const { return GetTime() < peers_[peer].resumption_end_time; }

  // Sends a message that has no reply, and causes no ping.
  void MulticastUnwatched(std::span<const NodeId> peers, const wire::Envelope& message) {
    base_.Multicast(peers, message);
  }
  void WatchPeer(NodeId peer);
  // Checks the link to the most recently heard of `peers`, or to all if one is unreachable.
  void WatchOneOf(std::span<const NodeId> peers);
  // Checks the links to those of `peers` that are kept connected, and so opens none.
  void WatchKeptPeers(std::span<const NodeId> peers);
  // Whether any message of `peer` has counted as a reply, so that a link to it has been open.
  bool HasAnswered(NodeId peer) const { return peers_[peer].reply_tick >= 0; }
  bool IsUnreachable(NodeId peer) const;
  bool IsDiskStalled(runtime::JobQueue queue) const;
  wire::FailureReport MakeReport() const;

  void Multicast(std::span<const NodeId> peers, const wire::Envelope& message) override;
  void KeepConnected(std::span<const NodeId> peers) override;
  void RunJob(runtime::JobQueue queue, runtime::Callback job, runtime::Callback on_done) override;

  NodeId self() const override { return base_.self(); }
  const runtime::Topology& topology() const override { return base_.topology(); }
  void AdoptConfiguration(const wire::Configuration& changes) override {
    base_.AdoptConfiguration(changes);
  }
  uint32_t GetClusterVersion() const override { return base_.GetClusterVersion(); }
  void AdoptClusterVersion(uint32_t version) override { base_.AdoptClusterVersion(version); }
  std::optional<uint32_t> FindMaxClusterVersion(NodeId node) const override {
    return base_.FindMaxClusterVersion(node);
  }
  const runtime::Tuning& tuning() const override { return base_.tuning(); }
  TimePoint GetTime() const override { return event_time_ ? *event_time_ : base_.GetTime(); }
  uint64_t DrawRandomBits() override { return base_.DrawRandomBits(); }
  void FlushMessages() override { base_.FlushMessages(); }
  void RequestAdvance() override { base_.RequestAdvance(); }
  int64_t GetUnixTimeMs() const override { return base_.GetUnixTimeMs(); }
  void MulticastBulk(std::span<const NodeId> peers,
                     std::shared_ptr<const wire::Envelope> message) override {
    for (const NodeId peer : peers) WatchPeer(peer);
    base_.MulticastBulk(peers, std::move(message));
  }
  bool IsSending(NodeId peer, const wire::Envelope& message) const override {
    return base_.IsSending(peer, message);
  }
  uint64_t GetSentByteCount() const override { return base_.GetSentByteCount(); }
  void Log(runtime::Severity severity, std::string_view message) override {
    base_.Log(severity, message);
  }
  void Halt(Status error) override { base_.Halt(std::move(error)); }

 private:
  struct Peer {
    std::optional<int64_t> request_tick;  // Of the first message to it since `reply_tick`.
    int64_t reply_tick = -1;
    std::optional<TimePoint> await_time;
    std::optional<TimePoint> first_ping_time;
    TimePoint next_check_time = kDistantPast;
    TimePoint next_ping_time = kDistantPast;
    TimePoint resumption_end_time = kDistantPast;
  };
  struct DiskQueue {
    uint32_t job_count = 0;
    int64_t start_tick = 0;  // Of the running job.
  };

  void ContinueLinkScan();

  runtime::Environment& base_;
  std::optional<TimePoint> event_time_;
  Duration tick_interval_;
  int64_t tick_ = 0;
  TimePoint next_tick_time_ = kDistantPast;
  runtime::NodeTable<Peer> peers_;
  std::array<DiskQueue, 2> disk_queues_;  // For writes and for reads.
  TimePoint answered_ping_time_;          // When the newest ping with an answer was sent.
  std::vector<NodeId> kept_peers_;
  bool is_link_scan_requested_ = false;
  uint32_t link_scan_cursor_;
};

}  // namespace neurocut::dataflow
