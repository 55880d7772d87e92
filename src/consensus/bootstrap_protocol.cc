#include "consensus/bootstrap_protocol.h"

#include <algorithm>
#include <ranges>

#include "base/status.h"
#include "consensus/copy_order.h"
#include "consensus/naming.h"

namespace neurocut::consensus {
namespace {

// These times affect progress only, never safety.
constexpr Duration kReportInterval = 100ms;
constexpr Duration kReportLifetime = 2s;
constexpr Duration kMinBackoff = 100ms;
constexpr Duration kMaxBackoff = 10s;
// How long an outage must last before a cold start: when all controllers confirm it, when some are
// unreachable or a voter asks for it, and when only a bare majority is reachable.
constexpr Duration kConfirmedOutageDelay = 100ms;
constexpr Duration kSuspectedOutageDelay = 1s;
constexpr Duration kBareMajorityDelay = 5s;
// How long a proposer waits for reachable controllers beyond the quorum.
constexpr Duration kPromiseTimeout = 1s;
// A controller whose disk operation takes longer leaves the proposal to the next one.
constexpr Duration kMinHostTimeout = 2s;
// How long a voter waits for one with a lower index to notice the same rejoining controller.
constexpr Duration kReconfigurationDelay = 1s;
// While a cold start waits, a damaged disk is read again, because a read error may be transient.
constexpr Duration kRereadInterval = 2 * kBareMajorityDelay;  // A read restarts that delay.
// How long an exiting controller waits for its disk and for the receiver of its handover.
constexpr Duration kHandoverTimeout = 3s;

// With five, a majority needs two controllers that stayed up, and only one has the handover.
constexpr uint32_t kHandoverControllerCount = 3;

bool IsPresent(const gate::Report* report) { return report != nullptr; }

bool HasData(const gate::Report* report) {
  return report && (report->member_id() != 0 || report->disk().has_copy());
}

bool IsDamaged(const gate::Report* report) { return report && report->disk().is_damaged(); }

// A disk may stay unusable, and its controller then gives no promise.
ReportList OmitUnreadDisks(ReportList reports) {
  std::ranges::replace_if(
      reports,
      [](const gate::Report* report) { return report && report->phase() == gate::STOPPING; },
      nullptr);
  return reports;
}

// Identifies which controllers are present, and what their disks hold. A restart keeps it, and the
// start of any of their members changes it.
std::string ComputeOutageId(const ReportList& reports) {
  uint64_t hash = 0;
  for (const gate::Report* report : OmitUnreadDisks(reports)) {
    hash = CombineHashes(hash, IsPresent(report) + 2 * HasData(report) + 4 * IsDamaged(report));
    hash = CombineHashes(hash, report ? report->disk().member_nonce() : 0);
  }
  return fmt::format("{:016x}", hash);
}

}  // namespace

BootstrapProtocol::BootstrapProtocol(GateHost& host, GateOptions options)
    : host_(host),
      options_(std::move(options)),
      random_(options_.random_seed),
      peers_(options_.controller_count) {}

void BootstrapProtocol::HandleReport(uint32_t controller_index, gate::Report report,
                                     TimePoint now) {
  const int controller_count = static_cast<int>(options_.controller_count);
  if (const gate::Generation& generation = report.generation();
      generation.number() > generation_.number() &&
      generation.founder_tokens_size() == controller_count &&
      generation.peer_urls_size() == controller_count) {
    generation_ = generation;
  }
  Peer& peer = peers_[controller_index];
  const bool was_reachable = now - peer.echoed_time < kReportLifetime;
  const TimePoint echoed_time{Duration(report.echoed_timestamp())};
  const bool has_echo = report.has_echoed_timestamp() && echoed_time <= now;
  peer.echoed_time = has_echo ? echoed_time : kDistantPast;
  if (has_echo) {
    // Follows lower samples at once and higher ones slowly, so that a pause does not count.
    peer.round_trip_time = std::min(now - echoed_time - Duration(report.echo_delay()),
                                    peer.round_trip_time * 9 / 8 + 1ms);
  }
  // Answers a new peer at once, which completes the round trip sooner.
  if (!peer.report || (!was_reachable && now - peer.echoed_time < kReportLifetime) ||
      (report.awaits_transaction() && !peer.report->awaits_transaction()) ||
      (report.is_exiting() && !own_handover_)) {
    next_report_time_ = now;
  }
  if (report.has_handover() && IsCurrentVoter(&report_)) peer.handover = report.handover();
  peer.report = std::move(report);
  peer.arrival_time = now;
}

void BootstrapProtocol::HandleStopped(gate::DiskState disk) {
  is_host_busy_ = false;
  if (own_handover_) {
    own_handover_->is_possible &= disk.has_copy();
    disk.mutable_copy()->mutable_value()->clear_content();
    own_handover_->disk = std::move(disk);
    return;
  }
  report_.set_phase(gate::STOPPED);
  report_.set_token(random_.DrawBits() | 1);
  *report_.mutable_disk() = std::move(disk);
}

void BootstrapProtocol::HandleStarted() { is_host_busy_ = false; }

void BootstrapProtocol::HandleFailure(TimePoint now) {
  if (own_handover_) {
    own_handover_->is_possible = false;
    return;
  }
  // The disk may change while no member runs on it.
  DropHandovers();
  backoff_ =
      report_.is_serving() ? Duration(0) : std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
  backoff_end_time_ = now + backoff_;
  is_host_busy_ = false;
  if (report_.phase() == gate::STOPPING) {
    stop_retry_time_ = backoff_end_time_;
    proposed_ballot_ = 0;
  } else {
    StopMember(promised_ballot());
  }
}

void BootstrapProtocol::HandleMemberStatus(const MemberStatus& status) {
  if (report_.member_id() == 0) return;
  if (status.is_voter) report_.set_phase(gate::VOTER);
  report_.set_is_serving(status.is_serving);
  report_.set_leader_term(status.leader_term);
  report_.set_is_stalled(status.is_stalled);
  report_.set_requests_cold_start(status.requests_cold_start);
  report_.clear_admission();
  if (status.admission) *report_.mutable_admission() = *status.admission;
}

void BootstrapProtocol::SetElectionFields(bool awaits_transaction,
                                          std::optional<Duration> sync_latency) {
  report_.set_awaits_transaction(awaits_transaction);
  report_.clear_sync_latency();
  if (sync_latency) report_.set_sync_latency(sync_latency->count());
}

void BootstrapProtocol::BeginHandover(TimePoint now) {
  NEUROCUT_CHECK(!own_handover_);
  own_handover_ = OwnHandover();
  own_handover_->start_time = now;
  // Only the disk of a member that has run until now is known to be current.
  if (options_.controller_count != kHandoverControllerCount || is_host_busy_ ||
      !IsCurrentVoter(&report_)) {
    return;
  }
  own_handover_->is_possible = true;
  StopMember(promised_ballot());
  report_.set_is_exiting(true);
}

bool BootstrapProtocol::IsHandoverFinished(TimePoint now) const {
  if (!own_handover_) return false;
  if (!own_handover_->is_possible || now - own_handover_->start_time >= kHandoverTimeout) {
    return true;
  }
  const ReportList reports = ListReports(now);
  if (const std::optional<uint32_t> index = own_handover_->receiver_index) {
    return peers_[*index].echoed_time >= own_handover_->send_time ||
           !IsCurrentVoter(reports[*index]);
  }
  return std::ranges::none_of(reports, [this](auto* report) { return IsCurrentVoter(report); });
}

// A failed controller counts as reachable for kReportLifetime, so the receiver must have answered.
// Its disk must have done so too, or it could store no promise.
void BootstrapProtocol::ChooseHandoverReceiver(TimePoint now) {
  OwnHandover& handover = *own_handover_;
  if (!handover.is_possible || !handover.disk || handover.receiver_index) return;
  const ReportList reports = ListReports(now);
  TimePoint latest_echo_time = handover.start_time;
  for (uint32_t index = 0; index < reports.size(); ++index) {
    if (!IsCurrentVoter(reports[index]) || !reports[index]->has_sync_latency() ||
        peers_[index].echoed_time < latest_echo_time) {
      continue;
    }
    latest_echo_time = peers_[index].echoed_time;
    handover.receiver_index = index;
    handover.send_time = next_report_time_ = now;
  }
}

const gate::DiskState* BootstrapProtocol::FindMatchingHandover(const ReportList& reports) const {
  for (uint32_t index = 0; index < reports.size(); ++index) {
    const std::optional<gate::DiskState>& handover = peers_[index].handover;
    if (!handover || handover->copy().generation() != generation_.number() || !reports[index]) {
      continue;
    }
    const gate::DiskState& disk = reports[index]->disk();
    if (disk.has_copy() && disk.member_nonce() == handover->member_nonce() &&
        !IsNewerCopy(disk.copy(), handover->copy()) &&
        !IsNewerCopy(handover->copy(), disk.copy())) {
      return &*handover;
    }
  }
  return nullptr;
}

// A successor of the member that handed over could have committed without this controller. It would
// have been added by an entry after that member's commit index, which this log would have.
bool BootstrapProtocol::CanSeedByHandover(const ReportList& promises) const {
  const gate::DiskState* handover = FindMatchingHandover(promises);
  const gate::Copy& own_copy = report_.disk().copy();
  return handover != nullptr && own_copy.generation() == generation_.number() &&
         own_copy.membership_index() <= handover->copy().commit_index();
}

bool BootstrapProtocol::IsHandoverPromisePending(const ReportList& reports) const {
  return proposed_ballot_ > generation_.number() &&
         std::ranges::any_of(std::views::iota(size_t{0}, reports.size()), [&](size_t index) {
           return peers_[index].handover && reports[index] &&
                  reports[index]->phase() == gate::STOPPING;
         });
}

void BootstrapProtocol::DropHandovers() {
  for (Peer& peer : peers_) peer.handover.reset();
}

TimePoint BootstrapProtocol::Advance(TimePoint now) {
  if (own_handover_) {
    ChooseHandoverReceiver(now);
    SendReports(now);
    return next_report_time_;
  }
  const ReportList reports = ListReports(now);
  report_.set_is_backing_off(now < backoff_end_time_);
  if (!is_host_busy_ && busy_start_time_) {
    last_busy_duration_ = now - *std::exchange(busy_start_time_, std::nullopt);
    reread_time_ = now + kRereadInterval;
  }
  // A handover that this disk refutes must not keep the others from proposing.
  if (report_.phase() == gate::STOPPED && FindMatchingHandover(reports) != nullptr &&
      !CanSeedByHandover(reports)) {
    DropHandovers();
  }
  report_.set_holds_handover(FindMatchingHandover(reports) != nullptr ||
                             IsHandoverPromisePending(reports));
  report_.set_can_propose((CanColdStart(now) || report_.holds_handover()) &&
                          !report_.is_backing_off() && !IsHostHung(now));
  report_.set_can_reconfigure(
      IsWorkingVoter(&report_) && std::ranges::any_of(reports, [&](const gate::Report* report) {
        return IsCandidate(report) || (report && report->phase() == gate::LEARNER);
      }));
  if (!report_.can_reconfigure()) {
    reconfiguration_start_time_.reset();
  } else if (!reconfiguration_start_time_) {
    reconfiguration_start_time_ = now;
  }

  uint64_t highest_ballot = std::max(promised_ballot(), generation_.number());
  for (const gate::Report* report : reports) {
    if (report) highest_ballot = std::max(highest_ballot, report->disk().promised_ballot());
  }
  const bool is_reread_due = report_.disk().is_damaged() &&
                             promised_ballot() > generation_.number() && now >= reread_time_;
  if (is_host_busy_ || now < stop_retry_time_) {
    outage_start_time_.reset();
  } else if (report_.phase() == gate::STOPPING || highest_ballot > promised_ballot() ||
             is_reread_due) {
    // Another controller's ballot may create a generation that this one never hears of.
    DropHandovers();
    StopMember(highest_ballot);
  } else if (proposed_ballot_ == promised_ballot() && proposed_ballot_ > generation_.number()) {
    CreateGenerationIfPromised(reports, now);
  } else {
    ProposeIfNeeded(reports, now);
  }
  if (!is_host_busy_ && report_.phase() == gate::STOPPED) StartMemberIfAdmitted(reports);
  if (is_host_busy_ && !busy_start_time_) busy_start_time_ = now;
  SendReports(now);
  return next_report_time_;
}

ReportList BootstrapProtocol::ListReports(TimePoint now) const {
  return ListReportsSince(now - kReportLifetime + Duration(1));
}

ReportList BootstrapProtocol::ListReportsSince(TimePoint start_time) const {
  ReportList reports;
  for (const Peer& peer : peers_) {
    reports.push_back(peer.report && peer.echoed_time >= start_time ? &*peer.report : nullptr);
  }
  reports[options_.self_index] = &report_;
  return reports;
}

bool BootstrapProtocol::IsSyncLatencyNeeded(TimePoint now) const {
  return std::ranges::any_of(ListReports(now), [](const gate::Report* report) {
    return report && (report->awaits_transaction() || report->is_exiting());
  });
}

bool BootstrapProtocol::IsTransactionLate(TimePoint now) const {
  return std::ranges::any_of(ListReports(now), [](const gate::Report* report) {
    return report && report->awaits_transaction();
  });
}

bool BootstrapProtocol::IsCurrentVoter(const gate::Report* report) const {
  return IsCurrentMember(report) && report->phase() == gate::VOTER;
}

bool BootstrapProtocol::IsCurrentMember(const gate::Report* report) const {
  return report && (report->phase() == gate::VOTER || report->phase() == gate::LEARNER) &&
         report->disk().promised_ballot() == generation_.number() &&
         promised_ballot() <= generation_.number();
}

bool BootstrapProtocol::IsCandidate(const gate::Report* report) const {
  return report && report->phase() == gate::STOPPED && !report->is_backing_off() &&
         report->disk().promised_ballot() == generation_.number() && !IsFounder(report);
}

bool BootstrapProtocol::IsFounder(const gate::Report* report) const {
  return report && report->phase() == gate::STOPPED &&
         report->disk().promised_ballot() == generation_.number() &&
         std::ranges::count(generation_.founder_tokens(), report->token()) > 0;
}

bool BootstrapProtocol::IsWorkingVoter(const gate::Report* report) const {
  return IsCurrentVoter(report) && report->is_serving() && !report->is_stalled();
}

// The timeout follows the last operation, so that proposers with slow disks do not preempt each
// other for ever.
bool BootstrapProtocol::IsHostHung(TimePoint now) const {
  return busy_start_time_ &&
         now - *busy_start_time_ > std::max(kMinHostTimeout, 3 * last_busy_duration_);
}

bool BootstrapProtocol::IsReconfigurationLeader(TimePoint now) const {
  if (!report_.can_reconfigure()) return false;
  const ReportList reports = ListReports(now);
  return std::ranges::none_of(reports | std::views::take(options_.self_index), [&](auto* report) {
    return IsWorkingVoter(report) && (report->can_reconfigure() ||
                                      now - *reconfiguration_start_time_ < kReconfigurationDelay);
  });
}

std::optional<gate::Admission> BootstrapProtocol::FindAdmission(const ReportList& reports,
                                                                uint64_t token) const {
  for (const gate::Report* report : reports) {
    if (IsCurrentVoter(report) && report->admission().token() == token) return report->admission();
  }
  return std::nullopt;
}

bool BootstrapProtocol::IsOutageAccepted(const ReportList& reports) const {
  return !options_.accepted_outage_id.empty() &&
         options_.accepted_outage_id == ComputeOutageId(reports);
}

// A write is on a majority of disks. Any majority + 1 disks include two of those, so one is intact.
uint32_t BootstrapProtocol::GetColdStartQuorum(bool is_accepted) const {
  return std::min(majority() + (is_accepted ? 0 : 1), options_.controller_count);
}

bool BootstrapProtocol::CanSeedGeneration(const ReportList& promises, bool is_accepted) const {
  const uint32_t copy_count = std::ranges::count_if(promises, HasData);
  const uint32_t damaged_count = std::ranges::count_if(promises, IsDamaged);
  // One damaged disk is the bad disk that the quorum allows for. With the operator's consent all of
  // them count as empty, and the controllers restore the value from their training logs.
  const uint32_t tolerated_count = is_accepted ? damaged_count : std::min(copy_count, 1U);
  const uint32_t promise_count = std::ranges::count_if(promises, IsPresent) - damaged_count +
                                 std::min(damaged_count, tolerated_count);
  // A lost disk may have held any write, so only a majority of copies is sure to include the
  // newest.
  if (promise_count >= GetColdStartQuorum(is_accepted) &&
      copy_count >= (is_accepted ? 1 : majority())) {
    return true;
  }
  // An interrupted first start leaves some copies, but no write.
  return promise_count == options_.controller_count &&
         std::ranges::all_of(promises, [](const gate::Report* report) {
           return report->member_id() == 0 && report->disk().copy().value().revision() == 0;
         });
}

std::string BootstrapProtocol::FindOutageId(TimePoint now) const {
  const ReportList reports = OmitUnreadDisks(ListReports(now));
  return !CanSeedGeneration(reports, /*is_accepted=*/false) &&
                 CanSeedGeneration(reports, /*is_accepted=*/true)
             ? ComputeOutageId(reports)
             : "";
}

uint32_t BootstrapProtocol::CountReachable(TimePoint now) const {
  return std::ranges::count_if(ListReports(now), IsPresent);
}

uint32_t BootstrapProtocol::CountReportsSince(TimePoint start_time) const {
  return 1 + std::ranges::count_if(
                 peers_, [&](const Peer& peer) { return peer.echoed_time >= start_time; });
}

bool BootstrapProtocol::CanColdStart(TimePoint now) const {
  const ReportList reports = ListReports(now);
  // An exiting controller gives no promise, and its handover needs a running member.
  return std::ranges::count_if(reports, [](const gate::Report* report) {
           return report && !report->is_exiting();
         }) >= GetColdStartQuorum(IsOutageAccepted(reports));
}

Duration BootstrapProtocol::GetRoundTripTime(TimePoint now) const {
  Duration highest{};
  for (const Peer& peer : peers_) {
    if (now - peer.echoed_time < kReportLifetime) highest = std::max(highest, peer.round_trip_time);
  }
  return highest;
}

void BootstrapProtocol::StopMember(uint64_t ballot) {
  const uint64_t durable_ballot = promised_ballot();
  report_.Clear();
  report_.mutable_disk()->set_promised_ballot(durable_ballot);
  outage_start_time_.reset();
  is_host_busy_ = true;
  host_.StopMember(ballot);
}

void BootstrapProtocol::StartMemberIfAdmitted(const ReportList& reports) {
  if (promised_ballot() != generation_.number()) return;
  const std::optional<gate::Admission> admission = FindAdmission(reports, report_.token());
  if (!admission && !IsFounder(&report_)) return;

  report_.set_phase(admission ? gate::LEARNER : gate::VOTER);
  report_.set_member_id(admission ? admission->member_id()
                                  : GetFounderId(generation_.number(), options_.self_index));
  report_.clear_token();
  report_.mutable_disk()->clear_copy();
  report_.mutable_disk()->clear_is_damaged();
  report_.mutable_disk()->set_member_nonce(random_.DrawBits());
  is_host_busy_ = true;
  host_.StartMember(generation_, admission, report_.disk().member_nonce());
}

void BootstrapProtocol::ProposeIfNeeded(const ReportList& reports, TimePoint now) {
  const bool has_quorum =
      std::ranges::count_if(reports, [&](const gate::Report* report) {
        return (IsCurrentVoter(report) && !report->is_stalled()) || IsFounder(report);
      }) >= majority();
  const bool is_requested = std::ranges::any_of(reports, [&](const gate::Report* report) {
    return IsCurrentVoter(report) && report->requests_cold_start();
  });
  // Another's ballot would end a handover, and a reachable third controller may never promise.
  const gate::Report* proposer = std::ranges::max(reports, {}, [](const gate::Report* report) {
    return report && report->can_propose() ? 1 + report->holds_handover() : 0;
  });
  if ((has_quorum && !is_requested) || !report_.can_propose() || proposer != &report_) {
    outage_start_time_.reset();
    return;
  }

  const uint32_t present_count = std::ranges::count_if(reports, IsPresent);
  Duration delay = present_count > majority() || report_.holds_handover() ? kSuspectedOutageDelay
                                                                          : kBareMajorityDelay;
  if (present_count == options_.controller_count && !has_quorum) delay = kConfirmedOutageDelay;
  if (!outage_start_time_) outage_start_time_ = now;
  const TimePoint decision_time = *outage_start_time_ + delay;
  if (now < decision_time) return;
  // A voter may hold this controller's handover, and says so once it has seen this disk.
  const ReportList recent_reports = ListReportsSince(*outage_start_time_);
  for (uint32_t index = 0; index < reports.size(); ++index) {
    if (IsCurrentVoter(reports[index]) && !recent_reports[index]) return;
  }
  // A failed controller counts as reachable for kReportLifetime. A working majority stops only for
  // a cold start whose quorum has reported after the decision.
  if (has_quorum &&
      CountReportsSince(decision_time) < GetColdStartQuorum(IsOutageAccepted(reports))) {
    return;
  }

  const uint64_t round = promised_ballot() / options_.controller_count + 1;
  proposed_ballot_ = round * options_.controller_count + options_.self_index;
  proposal_time_ = now;
  const bool holds_handover = report_.holds_handover();
  StopMember(proposed_ballot_);
  // The next report must not invite another proposal.
  report_.set_can_propose(true);
  report_.set_holds_handover(holds_handover);
}

void BootstrapProtocol::CreateGenerationIfPromised(const ReportList& reports, TimePoint now) {
  gate::Generation generation;
  const gate::Copy* freshest = nullptr;
  ReportList promises;
  for (const gate::Report* report : reports) {
    const bool has_promised = report && report->phase() == gate::STOPPED &&
                              report->disk().promised_ballot() == proposed_ballot_;
    if (report && !has_promised && now - proposal_time_ < kPromiseTimeout) return;
    generation.add_founder_tokens(has_promised ? report->token() : 0);
    promises.push_back(has_promised ? report : nullptr);
    if (!has_promised || !report->disk().has_copy()) continue;
    const gate::DiskState& disk = report->disk();
    // The ballot was chosen while that disk was unreadable. The next proposal has a higher one.
    if (disk.copy().generation() >= proposed_ballot_) {
      proposed_ballot_ = 0;
      return;
    }
    if (!freshest || IsNewerCopy(disk.copy(), *freshest)) freshest = &disk.copy();
  }
  if (!CanSeedGeneration(promises, IsOutageAccepted(promises)) && !CanSeedByHandover(promises)) {
    return;
  }
  generation.set_number(proposed_ballot_);
  if (freshest) *generation.mutable_seed() = freshest->value();
  for (std::string& url : host_.ListPeerUrls()) generation.add_peer_urls(std::move(url));
  generation_ = std::move(generation);
}

void BootstrapProtocol::SendReports(TimePoint now) {
  report_.set_generation_number(generation_.number());
  report_.set_peer_url(report_.phase() == gate::STOPPED ? host_.ListPeerUrls()[options_.self_index]
                                                        : "");
  std::string serialized = report_.SerializeAsString();
  if (now < next_report_time_ && serialized == sent_report_) return;
  sent_report_ = std::move(serialized);
  next_report_time_ = now + kReportInterval;
  for (uint32_t index = 0; index < options_.controller_count; ++index) {
    if (index == options_.self_index) continue;
    gate::Report report = report_;
    report.set_timestamp(now.time_since_epoch().count());
    if (const Peer& peer = peers_[index]; peer.report) {
      report.set_echoed_timestamp(peer.report->timestamp());
      report.set_echo_delay((now - peer.arrival_time).count());
      if (peer.report->generation_number() < generation_.number()) {
        *report.mutable_generation() = generation_;
      }
    }
    if (own_handover_ && own_handover_->receiver_index == index) {
      *report.mutable_handover() = *own_handover_->disk;
    }
    host_.SendReport(index, report);
  }
}

std::string BootstrapProtocol::DescribeState(TimePoint now) const {
  if (report_.is_exiting()) return "handing over";
  if (report_.phase() == gate::STOPPING) return "reading the disk";
  if (report_.phase() != gate::STOPPED) {
    return fmt::format("{} in generation {}",
                       report_.is_stalled()             ? "stalled"
                       : report_.is_serving()           ? "voting"
                       : report_.phase() == gate::VOTER ? "starting"
                                                        : "catching up",
                       promised_ballot());
  }
  const ReportList reports = ListReports(now);
  if (std::ranges::count_if(reports, [&](auto* each) { return IsCurrentVoter(each); }) >=
      majority()) {
    return fmt::format("waiting for admission to generation {}", generation_.number());
  }
  const auto copy_count = std::ranges::count_if(reports, HasData);
  const bool has_data = copy_count > 0;
  const bool is_accepted = IsOutageAccepted(reports);
  std::string state = fmt::format(
      "waiting for a {} start, which needs {} of {} controllers ({} reachable, {} damaged)",
      has_data ? "cold" : "first",
      has_data ? GetColdStartQuorum(is_accepted) : options_.controller_count,
      options_.controller_count, std::ranges::count_if(reports, IsPresent),
      std::ranges::count_if(reports, IsDamaged));
  if (has_data) {
    state +=
        fmt::format("; {} must have a copy, and {} do", is_accepted ? 1 : majority(), copy_count);
  }
  if (const std::string outage_id = FindOutageId(now); !outage_id.empty() && !is_accepted) {
    state += fmt::format(
        "; if the other disks cannot be brought back, restart the remaining controllers with "
        "--accept-bare-majority {}, which may lose commits",
        outage_id);
  }
  return state;
}

}  // namespace neurocut::consensus
