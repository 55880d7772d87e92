// The bootstrap protocol's driver: it connects the state machine to the disk, the process and the
// network.
#include "consensus/etcd_consensus.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <limits>

#include "consensus/bootstrap_protocol.h"
#include "consensus/election_trigger.h"
#include "consensus/member_monitor.h"
#include "consensus/member_process.h"
#include "consensus/member_storage.h"
#include "consensus/naming.h"
#include "consensus/register_client.h"
#include "consensus/socket_reset.h"
#include "runtime/cluster_version.h"

namespace neurocut::consensus {
namespace {

// etcd's own, while ElectionTrigger starts the elections. It allows for fsyncs of over 500 ms. It
// is no longer, because etcd's timeouts for connections and lost proposals grow with it.
constexpr Duration kMinFallbackElectionTimeout = 2s;
constexpr Duration kLateTransactionDelay = 80ms;
constexpr Duration kLateCheckInterval = 10ms;
constexpr Duration kSyncSampleInterval = 500ms;
// A stalled member no longer counts toward the majority whose absence starts a cold start.
constexpr Duration kMinStallTimeout = 2s;
constexpr Duration kMinReplacementTimeout = 10s;
constexpr Duration kProcessCheckInterval = 50ms;

Status ValidateAddresses(const EtcdOptions& options,
                         const std::vector<transport::Address>& addresses,
                         uint32_t controller_count) {
  if (addresses.size() != controller_count) {
    return MakeError(StatusCode::kInvalidArgument, "got {} etcd addresses for {} controllers",
                     addresses.size(), controller_count);
  }
  for (const transport::Address& address : addresses) {
    RETURN_IF_ERROR(transport::ValidateHost(address.host));
    const auto overlaps = [&](const transport::Address& other) {
      return other.host == address.host && std::abs(other.port - address.port) < kEtcdPortCount;
    };
    if (address.port == 0 || address.port + kEtcdPortCount - 1 > UINT16_MAX ||
        std::ranges::count_if(addresses, overlaps) > 1) {
      return MakeError(StatusCode::kInvalidArgument,
                       "etcd address {} must start a range of {} ports that no other member uses",
                       address.ToString(), kEtcdPortCount);
    }
    if (!options.tls && !address.IsLoopback()) {
      return MakeError(StatusCode::kInvalidArgument,
                       "etcd address {} is not loopback and needs TLS", address.ToString());
    }
  }
  return OkStatus();
}

Status ValidateOptions(const EtcdOptions& options, uint32_t controller_count) {
  if (controller_count != 1 && controller_count != 3 && controller_count != 5) {
    return MakeError(StatusCode::kInvalidArgument, "controller_count is {}; expected 1, 3 or 5",
                     controller_count);
  }
  if (options.listen_host != "localhost" && !transport::IsIpAddress(options.listen_host)) {
    return MakeError(StatusCode::kInvalidArgument, "etcd listen host {} is not an IP address",
                     options.listen_host);
  }
  if (!options.tls && !transport::Address{options.listen_host}.IsLoopback()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "etcd listen host {} is not loopback and needs TLS", options.listen_host);
  }
  return ValidateAddresses(options, options.addresses, controller_count);
}

class GatedEtcd final : public EtcdConsensus, private GateHost {
 public:
  GatedEtcd(transport::EventLoop& loop, EtcdOptions options,
            std::optional<transport::TlsContext> tls, transport::TlsContext peer_tls,
            std::unique_ptr<MemberStorage> storage)
      : loop_(loop),
        options_(std::move(options)),
        tls_(std::move(tls)),
        peer_tls_(std::move(peer_tls)),
        self_index_(loop.topology().GetControllerIndex(loop.self())),
        storage_(std::move(storage)),
        gate_(*this, {.self_index = self_index_,
                      .controller_count = loop.topology().controller_count,
                      .accepted_outage_id = options_.accepted_outage_id,
                      .random_seed = loop.DrawRandomBits()}),
        register_(loop.io_context(), tls_) {
    loop.KeepConnected(loop.topology().ListControllers());
  }

  void CompareAndSwap(int64_t expected_revision, std::string bytes, Handler on_done) override {
    register_.CompareAndSwap(expected_revision, std::move(bytes), std::move(on_done));
    // The caller may be an Advance that runs after ours, which has then missed the new timeout.
    loop_.Post([] {});
  }

  void HandleMessage(NodeId sender, wire::Envelope& message) override {
    gate::Report report;
    if (loop_.topology().GetRole(sender) == runtime::Role::kController &&
        message.has_bootstrap_protocol() && report.ParseFromString(message.bootstrap_protocol())) {
      gate_.HandleReport(loop_.topology().GetControllerIndex(sender), std::move(report),
                         loop_.GetTime());
      is_gate_due_ = true;
    }
  }

  // Reports are periodic, so a lost one needs no handling.
  void HandleLinkFailure(NodeId) override {}

  TimePoint Advance() override {
    const TimePoint now = loop_.GetTime();
    const bool has_new_reply = monitor_ && monitor_->has_new_reply();
    if (std::exchange(is_gate_due_, false) || has_new_reply || now >= gate_time_ ||
        IsOwnTransactionLate(now) != late_start_time_.has_value()) {
      AdvanceGate(now);
    }
    return std::min(gate_time_, register_.Advance(now));
  }

  void UpdateAddresses(std::vector<transport::Address> addresses) override {
    if (const Status status = ValidateAddresses(options_, addresses, options_.addresses.size());
        !status.ok()) {
      return Warn(AddContext(status, "the new addresses are ignored"));
    }
    const bool has_moved = addresses[self_index_] != options_.addresses[self_index_];
    options_.addresses = std::move(addresses);
    if (has_moved && process_) Fail(absl::UnavailableError("this member's address changed"));
  }

  void HandOver(runtime::Callback on_done) override {
    if (loop_.GetClusterVersion() < runtime::kClusterVersion5)
      return loop_.Post(std::move(on_done));
    on_handover_ = std::move(on_done);
    gate_.BeginHandover(loop_.GetTime());
    is_gate_due_ = true;
    loop_.RequestAdvance();
  }

  bool IsMemberVoting() const override {
    return gate_.report().is_serving() && !gate_.report().is_stalled();
  }

  std::string DescribeState() const override {
    std::string state = gate_.DescribeState(loop_.GetTime());
    if (last_error_.ok()) return state;
    return fmt::format("{}; last error: {}", state, GetMessage(last_error_));
  }

 private:
  void AdvanceGate(TimePoint now) {
    if (monitor_) {
      MemberStatus member_status = monitor_->status();
      const Status status = CheckMember(now, member_status);
      gate_.HandleMemberStatus(member_status);
      if (!status.ok()) Fail(status);
    }
    ResetSocketsIfLinkReturned(now);
    UpdateElectionFields(now);
    gate_time_ = std::min(gate_.Advance(now),
                          now + (late_start_time_ ? kLateCheckInterval : kProcessCheckInterval));
    if (late_start_time_) StartElectionIfDue(now);
    register_.set_min_latency(late_start_time_ ? trigger_.sync_latency() : Duration());
    if (monitor_) gate_time_ = std::min(gate_time_, monitor_->Advance(now));

    std::vector<ServingMember> members;
    const ReportList reports = gate_.ListReports(now);
    for (uint32_t index = 0; index < reports.size(); ++index) {
      const gate::Report* report = reports[index];
      if (!gate_.IsCurrentVoter(report) || !report->is_serving()) continue;
      members.push_back({options_.addresses[index], report->member_id(), report->leader_term()});
    }
    register_.SetMembers(gate_.generation(), members);

    if (gate_.report().is_serving()) last_error_ = OkStatus();
    if (std::string state = gate_.DescribeState(now); state != logged_state_) {
      logged_state_ = std::move(state);
      loop_.Log(runtime::Severity::kInfo, "etcd: " + logged_state_);
    }
    if (on_handover_ && gate_.IsHandoverFinished(now)) std::exchange(on_handover_, nullptr)();
  }

  // Unlike the nodes' links, etcd's connections stay in TCP backoff for seconds after a long cut.
  void ResetSocketsIfLinkReturned(TimePoint now) {
    const uint32_t previous_count = std::exchange(reachable_count_, gate_.CountReachable(now));
    if (reachable_count_ <= previous_count || !process_) return;
    const StatusOr<int> reset_count = ResetStalledSockets(process_->pid());
    if (reset_count.value_or(0) > 0) {
      loop_.Log(
          runtime::Severity::kInfo,
          fmt::format("reset {} of etcd's connections that were in TCP backoff", *reset_count));
    } else if (!reset_count.ok() && !std::exchange(has_reset_failed_, true)) {
      loop_.Log(runtime::Severity::kWarning,
                fmt::format("etcd's connections may return late after a cut: {}",
                            GetMessage(reset_count.status())));
    }
  }

  bool IsOwnTransactionLate(TimePoint now) const {
    return register_.GetWaitStartTime(now) <= now - kLateTransactionDelay;
  }

  void UpdateElectionFields(TimePoint now) {
    // A pause of this process is no time of waiting.
    const bool was_paused = now - std::exchange(advance_time_, now) > kMaxEchoAge / 2;
    if (!IsOwnTransactionLate(now)) {
      late_start_time_.reset();
    } else if (!late_start_time_ || was_paused) {
      late_start_time_ = now;
    }
    // The disk may have hung since the previous sample.
    if (sync_latency_ && next_sample_time_ == kDistantFuture &&
        now - sample_start_time_ > kLateTransactionDelay + 4 * *sync_latency_) {
      sync_latency_.reset();
    }
    // If most members lack CPU time, an election would only prolong the wait.
    const Duration response_time = monitor_ ? monitor_->GetResponseTime(now) : Duration();
    gate_.SetElectionFields(
        late_start_time_.has_value(),
        sync_latency_.transform([=](Duration latency) { return latency + response_time; }));
    if (!monitor_ || !gate_.IsSyncLatencyNeeded(now)) {
      if (now >= next_sample_time_) sync_latency_.reset();
    } else if (now >= next_sample_time_) {
      MeasureSyncLatency();
    }
  }

  void MeasureSyncLatency() {
    sample_start_time_ = loop_.GetTime();
    next_sample_time_ = kDistantFuture;
    runtime::RunJobWithResult(
        loop_, runtime::JobQueue::kDiskRead,
        [this] { return storage_->MeasureSyncLatency(/*sample_count=*/1); },
        [this](const StatusOr<Duration>& latency) {
          // The member has preallocated its WAL, and so may work on a full disk.
          sync_latency_ = latency.value_or(Duration());
          next_sample_time_ = loop_.GetTime() + kSyncSampleInterval + *sync_latency_;
          election_timeout_ =
              ComputeElectionTimeout(*sync_latency_, gate_.GetRoundTripTime(loop_.GetTime()));
          is_gate_due_ = true;
        });
  }

  void StartElectionIfDue(TimePoint now) {
    const Duration round_trip_time = gate_.GetRoundTripTime(now);
    const TimePoint min_echo_time =
        now - ComputeSilenceTimeout(sync_latency_.value_or(Duration())) - round_trip_time;
    const MemberStatus status = monitor_ ? monitor_->status() : MemberStatus();
    ElectionTrigger::Input input{
        .wait_start_time = std::max(*late_start_time_ - kLateTransactionDelay, member_start_time_),
        .voters = gate_.ListReportsSince(std::max(*late_start_time_, min_echo_time)),
        .controller_index = self_index_,
        .own_term = status.term,
        .leader_id = status.leader_id,
        .is_leader_silent = status.leader_id != 0 &&
                            std::ranges::none_of(gate_.ListReportsSince(min_echo_time),
                                                 [&](const gate::Report* report) {
                                                   return report &&
                                                          report->member_id() == status.leader_id;
                                                 }),
        .round_trip_time = round_trip_time};
    // A learner may have been promoted seconds before its controller can know that.
    std::ranges::replace_if(
        input.voters, [this](auto* report) { return !gate_.IsCurrentMember(report); }, nullptr);
    const auto campaign = trigger_.Advance(input, now);
    if (!campaign) return;
    const uint64_t member_id = input.voters[campaign->controller_index]->member_id();
    transport::Address address = options_.addresses[campaign->controller_index];
    ++address.port;
    // A kept connection could be in TCP backoff. The next campaign repeats one that fails.
    campaign_client_.emplace(loop_.io_context(), address, peer_tls_, member_id);
    campaign_client_->Send(EtcdRequest::EncodeCampaign(
                               GetEtcdClusterId(options_.cluster_id, gate_.generation().number()),
                               member_id, campaign->term),
                           kDistantFuture, [](const StatusOr<EtcdReply>&) {});
    if (!gate_.report().is_serving()) return;
    loop_.Log(runtime::Severity::kInfo,
              fmt::format("no reply from etcd for {:.2f} s; the member of {} starts an election",
                          ToSeconds(now - input.wait_start_time),
                          GetMemberName(campaign->controller_index)));
  }

  // Sets the fields of `status` that the monitor cannot know. Fails if the member must be replaced.
  Status CheckMember(TimePoint now, MemberStatus& status) {
    RETURN_IF_ERROR(process_->CheckRunning());
    // Time during which this process was paused or cut off does not count.
    const uint32_t reachable_count = gate_.CountReachable(now);
    if (reachable_count < loop_.topology().majority() || now - check_time_ > 1s) {
      stall_start_time_ = now;
    }
    check_time_ = now;
    const Duration stall = now - std::max(stall_start_time_, monitor_->progress_time());
    // A new member repeats a lost first proposal after 5 s and two of etcd's election timeouts.
    const Duration replacement_timeout =
        kMinReplacementTimeout + 20 * election_timeout_ +
        (has_long_timeout_ && !status.is_serving ? 4 * kMinFallbackElectionTimeout : 0s);
    // A member that has a leader may only be slow, and a cold start would be slower.
    const TimePoint leaderless_deadline = now - kMinStallTimeout - 5 * election_timeout_;
    status.is_stalled =
        stall > replacement_timeout ||
        (status.is_serving &&
         std::max(stall_start_time_, monitor_->leader_loss_time()) < leaderless_deadline);

    // A member cannot simply be started again. A voter that only a broken link keeps from the raft
    // leader may yet be needed, and its successor could not catch up.
    if (status.is_voter ? reachable_count < loop_.topology().controller_count
                        : !gate_.CanColdStart(now)) {
      replaceable_start_time_ = now;
    }
    if (std::min(stall, now - replaceable_start_time_) >= replacement_timeout) {
      return MakeError(StatusCode::kUnavailable, "no transaction completed for {:.0f} s: {}",
                       ToSeconds(stall), GetMessage(monitor_->last_error()));
    }
    return OkStatus();
  }

  void SendReport(uint32_t controller_index, const gate::Report& report) override {
    wire::Envelope message;
    report.SerializeToString(message.mutable_bootstrap_protocol());
    loop_.Send(loop_.topology().GetController(controller_index), message);
  }

  void StopMember(uint64_t ballot) override {
    monitor_.reset();
    if (process_) process_->Kill();
    runtime::RunJobWithResult(
        loop_, runtime::JobQueue::kDiskRead,
        [this, ballot, process = std::move(process_)]() mutable {
          process.reset();
          return storage_->Promise(ballot);
        },
        [this](StatusOr<gate::DiskState> disk) {
          if (!disk.ok()) return Fail(disk.status());
          if (disk->is_damaged()) Warn(storage_->damage());
          gate_.HandleStopped(*std::move(disk));
          is_gate_due_ = true;
        });
  }

  void StartMember(const gate::Generation& generation,
                   const std::optional<gate::Admission>& admission,
                   uint64_t member_nonce) override {
    runtime::RunJobWithResult(
        loop_, runtime::JobQueue::kDiskRead,
        [this, generation, member_nonce,
         learner_id = admission.transform(&gate::Admission::member_id)] {
          return storage_->ReplaceMember(generation, self_index_, learner_id, member_nonce);
        },
        [this](StatusOr<MemberStorage::PreparedMember> member) {
          const Status status = member.ok() ? StartProcess(*member) : member.status();
          if (!status.ok()) return Fail(status);
          gate_.HandleStarted();
          is_gate_due_ = true;
        });
  }

  // Runs on the node's thread, because the child is killed when the thread that forked it ends.
  Status StartProcess(const MemberStorage::PreparedMember& member) {
    const TimePoint now = loop_.GetTime();
    member_start_time_ = now;
    election_timeout_ = ComputeElectionTimeout(member.sync_latency, gate_.GetRoundTripTime(now));
    // A controller of an earlier release starts no election. A first start has no version yet.
    has_long_timeout_ =
        loop_.GetClusterVersion() >= runtime::kClusterVersion5 ||
        (gate_.report().phase() == gate::VOTER && gate_.generation().seed().revision() == 0);
    const MemberLaunch launch{
        .controller_index = self_index_,
        .directory = member.directory,
        .election_timeout = has_long_timeout_ && options_.addresses.size() > 1
                                ? std::max(election_timeout_, kMinFallbackElectionTimeout)
                                : election_timeout_,
        .inherited_descriptor = storage_->lock_descriptor()};
    ASSIGN_OR_RETURN(process_, MemberProcess::Start(options_, launch));
    monitor_.emplace(
        std::make_unique<EtcdClient>(loop_.io_context(), options_.addresses[self_index_], tls_,
                                     gate_.report().member_id()),
        gate_, static_cast<const GateHost&>(*this), now);
    return OkStatus();
  }

  std::vector<std::string> ListPeerUrls() const override {
    std::vector<std::string> urls(options_.addresses.size());
    for (uint32_t index = 0; index < urls.size(); ++index)
      urls[index] = GetPeerUrl(options_, index);
    return urls;
  }

  void Fail(const Status& error) {
    Warn(error);
    gate_.HandleFailure(loop_.GetTime());
    is_gate_due_ = true;
  }

  void Warn(const Status& error) {
    if (error != last_error_) {
      loop_.Log(runtime::Severity::kWarning, fmt::format("etcd: {}", GetMessage(error)));
    }
    last_error_ = error;
  }

  transport::EventLoop& loop_;
  EtcdOptions options_;
  const std::optional<transport::TlsContext> tls_;
  const transport::TlsContext peer_tls_;
  const uint32_t self_index_;
  const std::unique_ptr<MemberStorage> storage_;  // While a job runs, only that job uses it.
  BootstrapProtocol gate_;
  RegisterClient register_;
  runtime::Callback on_handover_;

  // Both are set, or neither.
  std::unique_ptr<MemberProcess> process_;
  std::optional<MemberMonitor> monitor_;
  Duration election_timeout_{};  // For the last measured fsync. etcd's own may be longer.
  bool has_long_timeout_ = false;
  TimePoint member_start_time_ = kDistantPast;
  TimePoint check_time_ = kDistantPast;
  TimePoint stall_start_time_ = kDistantPast;
  TimePoint replaceable_start_time_ = kDistantPast;

  uint32_t reachable_count_ = 0;
  bool has_reset_failed_ = false;

  ElectionTrigger trigger_;
  std::optional<EtcdClient> campaign_client_;
  std::optional<TimePoint> late_start_time_;  // Since when the reports have `awaits_transaction`.
  TimePoint advance_time_ = kDistantPast;
  std::optional<Duration> sync_latency_;
  TimePoint sample_start_time_ = kDistantPast;
  TimePoint next_sample_time_ = kDistantPast;  // kDistantFuture during a sample.

  // Advance runs after every event of the process, and skips the bootstrap protocol unless it is
  // due.
  bool is_gate_due_ = true;
  TimePoint gate_time_ = kDistantPast;
  std::string logged_state_;
  Status last_error_;
};

}  // namespace

StatusOr<std::unique_ptr<EtcdConsensus>> EtcdConsensus::Create(transport::EventLoop& loop,
                                                               EtcdOptions options) {
  NEUROCUT_CHECK(loop.topology().GetRole(loop.self()) == runtime::Role::kController);
  RETURN_IF_ERROR(ValidateOptions(options, loop.topology().controller_count));
  ASSIGN_OR_RETURN(options.etcd_binary, FindEtcdBinary(options.etcd_binary));
  std::optional<transport::TlsContext> tls;
  if (options.tls) {
    std::vector<std::string> names;
    for (const NodeId id : loop.topology().ListControllers()) {
      names.push_back(loop.topology().GetName(id));
    }
    ASSIGN_OR_RETURN(tls, transport::TlsContext::CreateMutual(*options.tls, std::move(names)));
    // etcd 3.4.23 has no TLS 1.3.
    SSL_CTX_set_min_proto_version(tls->native_handle(), TLS1_2_VERSION);
  }
  ASSIGN_OR_RETURN(auto storage, MemberStorage::Open(options.data_directory, options.cluster_id));
  std::optional<transport::TlsContext> peer_tls = tls;
  if (!peer_tls) {
    // The peer port is then on loopback, and has a self-signed certificate.
    ASSIGN_OR_RETURN(peer_tls, transport::TlsContext::CreateClient({}));
    SSL_CTX_set_verify(peer_tls->native_handle(), SSL_VERIFY_NONE, nullptr);
  }
  return std::make_unique<GatedEtcd>(loop, std::move(options), std::move(tls), *std::move(peer_tls),
                                     std::move(storage));
}

}  // namespace neurocut::consensus
