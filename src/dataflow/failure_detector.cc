#include "dataflow/failure_detector.h"

#include <algorithm>

#include "runtime/server_set.h"

namespace neurocut::dataflow {
namespace {

// The least count that includes one whole tick interval.
constexpr int64_t kTicksBeforePing = 2;
// Limits the handshakes of a link scan, which would otherwise stall a server of a large cluster.
constexpr uint32_t kScannedLinksPerTick = 16;
// In a larger cluster, a scan opens no further links. A new path can take seconds to open there, so
// it would seem broken, and both of its ends would start scans of their own.
constexpr uint32_t kMaxFullScanNodeCount = 8 * kScannedLinksPerTick;
// If this node's own network is congested, every server seems silent. Repeated pings must not keep
// it congested (journal/slow-hosts-in-steps.md).
constexpr Duration kPingIntervalPerServer = 1ms;

}  // namespace

FailureDetector::FailureDetector(runtime::Environment& base)
    : base_(base),
      tick_interval_(base.tuning().GetStatusInterval(base.topology())),
      answered_ping_time_(base.GetTime()),
      link_scan_cursor_(base.self().value()) {}

bool FailureDetector::ConsumeMessage(NodeId sender, const wire::Envelope& message) {
  // A ping is no reply: its sender may be pinging because it does not hear this node.
  if (message.has_ping()) {
    wire::Envelope reply;
    reply.mutable_ping_reply();
    base_.Send(sender, reply);
    return true;
  }
  // Nor is a commit notice, which the coordinator sends to every gateway.
  if (message.has_commit_notice()) return false;
  // A server also sends its status unprompted, so that cannot answer a ping.
  if (message.has_server_status() && GetSilence(sender)) {
    Await(sender);
    return false;
  }
  if (message.has_ping_reply()) {
    answered_ping_time_ =
        std::max(answered_ping_time_, peers_[sender].first_ping_time.value_or(kDistantPast));
  }
  const Duration silence = GetSilence(sender).value_or(Duration());
  peers_[sender] = {
      .reply_tick = tick_,
      .resumption_end_time = silence >= tuning().pause_timeout
                                 ? GetTime() + std::min(silence, tuning().link_timeout)
                                 : peers_[sender].resumption_end_time};
  is_link_scan_requested_ |= message.has_link_scan_request();
  return message.has_ping_reply() || message.has_link_scan_request();
}

void FailureDetector::Multicast(std::span<const NodeId> peers, const wire::Envelope& message) {
  // A reply is the last message of each pass, and its router already watches the link.
  if (!message.has_stage_reply()) {
    for (const NodeId peer : peers) WatchPeer(peer);
  }
  base_.Multicast(peers, message);
}

void FailureDetector::KeepConnected(std::span<const NodeId> peers) {
  kept_peers_.assign(peers.begin(), peers.end());
  base_.KeepConnected(peers);
}

void FailureDetector::RunJob(runtime::JobQueue queue, runtime::Callback job,
                             runtime::Callback on_done) {
  if (queue == runtime::JobQueue::kCompute)
    return base_.RunJob(queue, std::move(job), std::move(on_done));
  DiskQueue& disk_queue = disk_queues_.at(std::to_underlying(queue));
  if (disk_queue.job_count++ == 0) disk_queue.start_tick = tick_;
  base_.RunJob(queue, std::move(job), [this, &disk_queue, on_done = std::move(on_done)]() mutable {
    disk_queue = {disk_queue.job_count - 1, tick_};
    on_done();
  });
}

void FailureDetector::WatchPeer(NodeId peer) {
  std::optional<int64_t>& request_tick = peers_[peer].request_tick;
  if (!request_tick && peer != self()) request_tick = tick_;
}

void FailureDetector::HandleLinkFailure(NodeId peer) {
  Peer& entry = peers_[peer];
  WatchPeer(peer);
  entry.await_time = kDistantPast;
  if (entry.first_ping_time) entry.first_ping_time = kDistantPast;
}

TimePoint FailureDetector::Await(NodeId peer, Duration ping_delay) {
  if (peer == self()) return kDistantFuture;
  const TimePoint now = GetTime();
  Peer& entry = peers_[peer];
  WatchPeer(peer);
  if (!entry.await_time) entry.await_time = now;
  if (!entry.first_ping_time) {
    if (now < *entry.await_time + ping_delay) return *entry.await_time + ping_delay;
    entry.first_ping_time = now;
  }
  if (now < entry.next_check_time) return entry.next_check_time;
  entry.next_check_time = now + tuning().pause_timeout / 2;
  if (now >= entry.next_ping_time) {
    entry.next_ping_time = now + topology().server_count() * kPingIntervalPerServer;
    wire::Envelope message;
    message.mutable_ping();
    base_.Send(peer, message);
  }
  return entry.next_check_time;
}

Duration FailureDetector::GetWaitDuration(NodeId peer) const {
  const std::optional<TimePoint>& await_time = peers_[peer].await_time;
  return await_time ? GetTime() - *await_time : Duration();
}

std::optional<Duration> FailureDetector::GetSilence(NodeId peer) const {
  const std::optional<TimePoint>& ping_time = peers_[peer].first_ping_time;
  if (!ping_time) return std::nullopt;
  return GetTime() - *ping_time;
}

std::optional<Duration> FailureDetector::GetConfirmedSilence(NodeId peer) const {
  const std::optional<TimePoint>& ping_time = peers_[peer].first_ping_time;
  if (!ping_time) return std::nullopt;
  return answered_ping_time_ - *ping_time;
}

void FailureDetector::WatchOneOf(std::span<const NodeId> peers) {
  if (std::ranges::any_of(peers, [this](NodeId peer) { return IsUnreachable(peer); })) {
    for (const NodeId peer : peers) WatchPeer(peer);
  } else if (!peers.empty()) {
    WatchPeer(std::ranges::max(peers, {}, [this](NodeId peer) { return peers_[peer].reply_tick; }));
  }
}

void FailureDetector::WatchKeptPeers(std::span<const NodeId> peers) {
  for (const NodeId peer : peers) {
    if (std::ranges::count(kept_peers_, peer) != 0) WatchPeer(peer);
  }
}

bool FailureDetector::IsUnreachable(NodeId peer) const {
  const int64_t silent_tick_count = tick_ - peers_[peer].request_tick.value_or(tick_);
  return (silent_tick_count - kTicksBeforePing) * tick_interval_ >= tuning().ping_timeout;
}

bool FailureDetector::IsDiskStalled(runtime::JobQueue queue) const {
  const auto [job_count, start_tick] = disk_queues_.at(std::to_underlying(queue));
  return job_count != 0 &&
         (tick_ - start_tick) * tick_interval_ >= tuning().GetStatusTimeout(topology());
}

wire::FailureReport FailureDetector::MakeReport() const {
  runtime::ServerSet unreachable_nodes;
  for (const NodeId peer : topology().ListNodes()) {
    if (IsUnreachable(peer)) unreachable_nodes.Insert(peer);
  }
  wire::FailureReport report;
  report.set_unreachable_nodes(unreachable_nodes.bytes());
  report.set_is_disk_stalled(IsDiskStalled(runtime::JobQueue::kDiskWrite) ||
                             IsDiskStalled(runtime::JobQueue::kDiskRead));
  return report;
}

void FailureDetector::ContinueLinkScan() {
  const bool is_full_scan = topology().node_count() <= kMaxFullScanNodeCount;
  const size_t peer_count = is_full_scan ? topology().node_count() : kept_peers_.size();
  for (uint32_t count = 0; count < kScannedLinksPerTick && peer_count != 0; ++count) {
    link_scan_cursor_ = (link_scan_cursor_ + 1) % peer_count;
    WatchPeer(is_full_scan ? NodeId(link_scan_cursor_) : kept_peers_[link_scan_cursor_]);
  }
}

TimePoint FailureDetector::Advance() {
  const TimePoint now = GetTime();
  if (now < next_tick_time_) return next_tick_time_;
  tick_interval_ = tuning().GetStatusInterval(topology());
  next_tick_time_ = now + tick_interval_;
  if (std::exchange(is_link_scan_requested_, false)) ContinueLinkScan();
  ++tick_;
  std::vector<NodeId> silent_peers;
  for (const NodeId peer : topology().ListNodes()) {
    if (tick_ - peers_[peer].request_tick.value_or(tick_) >= kTicksBeforePing) {
      silent_peers.push_back(peer);
    }
  }
  if (!silent_peers.empty()) {
    wire::Envelope message;
    message.mutable_ping();
    base_.Multicast(silent_peers, message);
  }
  return next_tick_time_;
}

}  // namespace neurocut::dataflow
