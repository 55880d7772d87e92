#include "transport/event_loop.h"

#include <array>
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>
#include <mutex>
#include <random>

#include "base/files.h"
#include "runtime/cluster_version.h"
#include "transport/frame.h"
#include "transport/link_table.h"

namespace neurocut::transport {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// The longest that ready events are handled before Node::Advance and the flush.
constexpr Duration kMaxPollDuration = 1ms;
constexpr Duration kHealthCheckInterval = 250ms;
constexpr Duration kShutdownTimeout = 3s;
constexpr size_t kMaxClusterIdBytes = 128;

uint64_t DrawSystemRandomBits() {
  std::random_device device;
  return (uint64_t{device()} << 32) | device();
}

// A moved server keeps the address and the certificate that it had under its previous id.
void AddNewNodes(const runtime::Topology& topology, std::vector<Address>& addresses,
                 ReplacementCounts& counts) {
  for (NodeId node(addresses.size()); node.value() < topology.node_count(); node = node.GetNext()) {
    addresses.push_back({topology.GetMember(node).host, topology.GetMember(node).port});
    counts.push_back(0);
    for (uint32_t previous = 0; previous < node.value(); ++previous) {
      if (topology.names[previous] != topology.GetName(node)) continue;
      addresses.back() = addresses[previous];
      counts.back() = counts[previous];
    }
  }
}

class AsioEventLoop final : public EventLoop {
 public:
  AsioEventLoop(EventLoopOptions options, std::optional<TlsContext> tls)
      : context_(io_context_, std::move(options), std::move(tls), DrawSystemRandomBits()) {
    context_.on_message = [this](NodeId sender, wire::Envelope& message) {
      if (!is_halted_) node_->HandleMessage(sender, message);
    };
    context_.on_replacement_counts = std::bind_front(&AsioEventLoop::HandleReplacementCounts, this);
    context_.on_cluster_version = std::bind_front(&AsioEventLoop::AdoptClusterVersion, this);
    context_.on_configuration = std::bind_front(&AsioEventLoop::HandleConfiguration, this);
  }

  ~AsioEventLoop() override { Shutdown(); }

  Status Listen() {
    ASSIGN_OR_RETURN(auto listener,
                     Listener::Open(io_context_, context_.options.listen_address, context_.tls));
    context_.options.listen_address = listener->address();
    links_.emplace(context_, std::move(listener));
    return OkStatus();
  }

  Status Run(runtime::Node& node) override {
    NEUROCUT_CHECK(links_.has_value());
    node_ = &node;
    asio::signal_set signals(io_context_);
    if (context_.options.stop_on_signals) {
      signals.add(SIGTERM);
      signals.add(SIGINT);
      signals.async_wait([this](error_code error, int) {
        if (error) return;
        if (context_.options.on_stop_signal) context_.options.on_stop_signal();
        FlushMessages();
        Stop();
      });
    }
    ScheduleHealthCheck();
    for (TimePoint deadline = kDistantPast; !is_stopping_;) {
      HandleIoEvents(deadline);
      HandleLocalEvents();
      if (is_stopping_) break;
      links_->FlushLinks();  // A reply must not wait for the slice that Advance computes.
      deadline = node.Advance();
      if (!is_halted_) links_->FlushLinks();
    }
    Shutdown();
    return result_;
  }

  void Stop() override {
    is_stopping_ = true;
    Post([] {});
  }

  void Post(runtime::Callback callback) override {
    std::unique_lock lock(mutex_);
    if (is_shut_down_) return;
    posted_.push_back(std::move(callback));
    if (!std::exchange(is_sleeping_, false)) return;
    lock.unlock();
    asio::post(io_context_, [] {});
  }

  void UpdateAddresses(std::vector<Address> addresses) override {
    Post([this, addresses = std::move(addresses)] { links_->UpdateAddresses(addresses); });
  }

  void AddReplacementCounts(ReplacementCounts counts) override {
    Post([this, counts = std::move(counts)] { HandleReplacementCounts(counts); });
  }

  void SetPollingDuration(Duration duration) override { polling_duration_ = duration; }

  asio::io_context& io_context() override { return io_context_; }
  const Address& listen_address() const override { return context_.options.listen_address; }

  TransportCounters GetCounters() const override {
    const std::lock_guard lock(mutex_);
    return published_counters_;
  }

  int64_t GetUnixTimeMs() const override {
    return std::chrono::system_clock::now().time_since_epoch() / 1ms;
  }
  uint64_t GetSentByteCount() const override { return context_.counters.sent_bytes; }

  NodeId self() const override { return context_.options.self; }
  const runtime::Topology& topology() const override { return context_.options.topology; }
  void AdoptConfiguration(const wire::Configuration& changes) override {
    if (Status status = HandleConfiguration(changes); !status.ok()) Halt(std::move(status));
  }

  uint32_t GetClusterVersion() const override {
    return std::max(context_.cluster_version, context_.options.cluster_versions.min);
  }

  // A version below the range is that of a stopped cluster's log. The next commit raises it.
  void AdoptClusterVersion(uint32_t version) override {
    const runtime::VersionRange range = context_.options.cluster_versions;
    if (version <= context_.cluster_version || version < range.min) return;
    if (Status status = runtime::CheckClusterVersion(range, version, topology().GetName(self()));
        !status.ok()) {
      return Halt(std::move(status));
    }
    context_.cluster_version = version;
    if (links_) links_->ApplyClusterVersion();
  }

  std::optional<uint32_t> FindMaxClusterVersion(NodeId node) const override {
    if (node == self()) return context_.options.cluster_versions.max;
    return links_ ? links_->FindMaxClusterVersion(node) : std::nullopt;
  }

  const runtime::Tuning& tuning() const override { return context_.options.tuning; }
  TimePoint GetTime() const override { return BootClock::now(); }
  uint64_t DrawRandomBits() override { return context_.random.DrawBits(); }

  void Multicast(std::span<const NodeId> peers, const wire::Envelope& message) override {
    if (is_halted_ || !links_) return;
    std::shared_ptr<const std::string> frame;
    for (const NodeId peer : peers) {
      if (peer == self()) {
        local_messages_.push_back(message);
        continue;
      }
      if (!topology().IsMember(peer)) continue;
      if (!frame) {
        frame = std::make_shared<const std::string>(
            EncodeMessageFrames(message, context_.has_checksums()));
      }
      links_->GetLink(peer).Enqueue(frame);
    }
  }

  void MulticastBulk(std::span<const NodeId> peers,
                     std::shared_ptr<const wire::Envelope> message) override {
    if (is_halted_ || !links_) return;
    const auto bulk_message =
        std::make_shared<const BulkMessage>(message, context_.has_checksums());
    for (const NodeId peer : peers) {
      if (peer == self()) {
        local_messages_.push_back(*message);
      } else if (topology().IsMember(peer)) {
        links_->GetLink(peer).EnqueueBulk(bulk_message);
      }
    }
  }

  bool IsSending(NodeId peer, const wire::Envelope& message) const override {
    return links_ && links_->IsSending(peer, message);
  }

  void FlushMessages() override {
    if (!is_halted_ && links_) links_->FlushLinks();
  }

  void KeepConnected(std::span<const NodeId> peers) override {
    if (links_) links_->KeepConnected(peers);
  }

  void RunJob(runtime::JobQueue queue, runtime::Callback job, runtime::Callback on_done) override {
    if (!links_) return;
    std::optional<asio::thread_pool>& thread = job_threads_.at(static_cast<size_t>(queue));
    if (!thread) thread.emplace(1);
    asio::post(*thread, [this, job = std::move(job), on_done = std::move(on_done)]() mutable {
      std::exchange(job, nullptr)();
      Post(std::move(on_done));
    });
  }

  void RequestAdvance() override { Post(nullptr); }

  void Log(runtime::Severity severity, std::string_view message) override {
    context_.logger.log(
        severity == runtime::Severity::kInfo ? spdlog::level::info : spdlog::level::warn, message);
  }

  void Halt(Status error) override {
    if (!std::exchange(is_halted_, true)) result_ = std::move(error);
    is_stopping_ = true;
  }

 private:
  void HandleReplacementCounts(const ReplacementCounts& reported_counts) {
    ReplacementCounts& counts = context_.options.replacement_counts;
    if (!MergeReplacementCounts(reported_counts, counts)) return;
    if (context_.options.on_replacement) context_.options.on_replacement(counts);
    if (context_.is_replaced()) {
      return Halt(MakeReplacedError(topology().GetName(self()), counts[self().value()]));
    }
    links_->ApplyReplacementCounts();
  }

  Status HandleConfiguration(const wire::Configuration& changes) {
    EventLoopOptions& options = context_.options;
    const uint64_t old_number = topology().configuration_number;
    RETURN_IF_ERROR(runtime::ApplyConfiguration(changes, options.topology));
    if (topology().configuration_number == old_number) return OkStatus();
    AddNewNodes(topology(), options.addresses, options.replacement_counts);
    if (options.on_replacement) options.on_replacement(options.replacement_counts);
    if (options.on_configuration) options.on_configuration(topology());
    if (!topology().IsMember(self())) {
      Halt(MakeRemovedError(topology().GetName(self())));
    } else if (links_) {
      links_->ApplyConfiguration(old_number);
    }
    return OkStatus();
  }

  // Waits until `deadline` at most, and not at all if there is local work.
  void HandleIoEvents(TimePoint deadline) {
    const Duration timeout = deadline - GetTime();
    const bool may_sleep = timeout > 0ns && local_messages_.empty() &&
                           context_.failed_peers.empty() && context_.unflushed_peers.empty();
    std::unique_lock lock(mutex_);
    published_counters_ = context_.counters;
    const bool sleeps = is_sleeping_ = may_sleep && posted_.empty() && !is_stopping_;
    lock.unlock();
    if (sleeps) {
      // A timer that expires too early costs one Advance, which is cheaper than moving it.
      if (deadline < timer_deadline_) ArmTimer(deadline, timeout);
      HandleNextEvent();
      lock.lock();
      is_sleeping_ = false;
      lock.unlock();
    }
    const TimePoint poll_deadline = GetTime() + kMaxPollDuration;
    while (!is_stopping_ && io_context_.poll_one() > 0 && GetTime() < poll_deadline) {
    }
  }

  void HandleNextEvent() {
    const TimePoint polling_end_time = GetTime() + polling_duration_;
    while (is_polling_ && GetTime() < polling_end_time) {
      if (io_context_.poll_one() > 0) return;
    }
    io_context_.run_one();
    is_polling_ = GetTime() < polling_end_time;
  }

  void ArmTimer(TimePoint deadline, Duration timeout) {
    timer_deadline_ = deadline;
    timer_.expires_after(timeout);
    timer_.async_wait([this](error_code error) {
      if (!error) timer_deadline_ = kDistantFuture;
    });
  }

  void HandleLocalEvents() {
    std::unique_lock lock(mutex_);
    std::vector<runtime::Callback> callbacks = std::exchange(posted_, {});
    lock.unlock();
    for (runtime::Callback& callback : callbacks) {
      if (!is_halted_ && callback) callback();
    }
    for (const NodeId peer : std::exchange(context_.failed_peers, {})) {
      if (!is_halted_) node_->HandleLinkFailure(peer);
    }
    for (wire::Envelope& message : std::exchange(local_messages_, {})) {
      if (!is_halted_) node_->HandleMessage(self(), message);
    }
  }

  void ScheduleHealthCheck() {
    health_timer_.expires_after(kHealthCheckInterval);
    health_timer_.async_wait([this](error_code error) {
      if (error || !links_) return;
      links_->CheckHealth(GetTime());
      ScheduleHealthCheck();
    });
  }

  // Discards the jobs that have not started.
  void JoinJobThreads() {
    const std::future<void> joined = std::async(std::launch::async, [this] {
      for (std::optional<asio::thread_pool>& thread : job_threads_) thread.reset();
    });
    if (joined.wait_for(kShutdownTimeout) == std::future_status::timeout &&
        context_.options.on_shutdown_timeout) {
      context_.options.on_shutdown_timeout(result_);
    }
    joined.wait();
  }

  void Shutdown() {
    links_.reset();
    JoinJobThreads();
    std::vector<runtime::Callback>
        discarded;  // Destroyed after the unlock: a destructor may call Post.
    const std::lock_guard lock(mutex_);
    is_shut_down_ = true;
    discarded.swap(posted_);
    published_counters_ = context_.counters;
  }

  asio::io_context io_context_{1};
  LinkContext context_;
  std::optional<LinkTable> links_;  // Empty after Shutdown.
  runtime::Node* node_ = nullptr;
  Duration polling_duration_{};
  bool is_polling_ = false;  // The last wait for an event was shorter than polling_duration_.
  std::vector<wire::Envelope> local_messages_;
  asio::steady_timer timer_{io_context_};
  TimePoint timer_deadline_ = kDistantFuture;
  asio::steady_timer health_timer_{io_context_};
  std::array<std::optional<asio::thread_pool>, 3> job_threads_;  // By JobQueue.
  bool is_halted_ = false;
  Status result_;

  std::atomic<bool> is_stopping_ = false;
  mutable std::mutex mutex_;  // Guards the members below.
  std::vector<runtime::Callback> posted_;
  bool is_sleeping_ = false;
  bool is_shut_down_ = false;
  TransportCounters published_counters_;
};

}  // namespace

StatusOr<std::unique_ptr<EventLoop>> EventLoop::Create(EventLoopOptions options) {
  const size_t node_count = options.topology.node_count();
  if (options.addresses.size() != node_count || options.topology.names.size() != node_count ||
      options.self.value() >= node_count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} addresses, {} names and node id {} do not fit a topology of {} nodes",
                     options.addresses.size(), options.topology.names.size(), options.self.value(),
                     node_count);
  }
  if (options.cluster_id.size() > kMaxClusterIdBytes) {
    return MakeError(StatusCode::kInvalidArgument, "cluster_id exceeds {} bytes",
                     kMaxClusterIdBytes);
  }
  options.replacement_counts.resize(node_count);
  std::optional<TlsContext> tls;
  if (options.tls) {
    ASSIGN_OR_RETURN(tls, TlsContext::CreateMutual(*options.tls));
  }
  RaiseOpenFileLimit();
  auto loop = std::make_unique<AsioEventLoop>(std::move(options), std::move(tls));
  RETURN_IF_ERROR(loop->Listen());
  return loop;
}

}  // namespace neurocut::transport
