#include "consensus/member_monitor.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "runtime/consensus_register.h"

namespace neurocut::consensus {
namespace {

constexpr std::string_view kRemovalKey = "removal";
constexpr Duration kBusyPollInterval = 25ms;
constexpr Duration kIdlePollInterval = 250ms;
constexpr Duration kPollPeakLifetime = 500ms;
// With this response time, ElectionTrigger waits about as long as etcd itself.
constexpr Duration kMaxResponseTime = 200ms;
constexpr Duration kProgressCheckInterval = 2s;
constexpr Duration kTransferDelay = 2s;
// A request is lost if the leader changes, so the timeout starts low, and grows for slow disks.
constexpr Duration kMinRequestTimeout = 1s;
constexpr int kMaxTimeoutFactor = 8;

}  // namespace

MemberMonitor::MemberMonitor(std::unique_ptr<EtcdClient> client, const BootstrapProtocol& gate,
                             const GateHost& host, TimePoint now)
    : client_(std::move(client)), gate_(gate), host_(host), progress_time_(now) {}

TimePoint MemberMonitor::Advance(TimePoint now) {
  client_->ExpireRequests(now);
  has_new_reply_ = false;
  const bool has_reconfiguration_work = gate_.IsReconfigurationLeader(now);
  if (!has_reconfiguration_work) status_.requests_cold_start = false;
  if (has_open_request_) return request_deadline_;
  const bool is_busy = !status_.is_serving || gate_.IsTransactionLate(now) ||
                       (has_reconfiguration_work && !status_.requests_cold_start);
  const TimePoint poll_time = reply_time_ + (is_busy ? kBusyPollInterval : kIdlePollInterval);
  if (now < poll_time) return poll_time;
  poll_start_time_ = std::min(poll_start_time_, now);
  Send(EtcdRequest::EncodeStatus(), [this](const EtcdReply& reply) {
    std::ranges::rotate(polls_, polls_.end() - 1);
    polls_.front() = {reply_time_, reply_time_ - std::exchange(poll_start_time_, kDistantFuture)};
    HandleStatus(reply);
  });
  return request_deadline_;
}

Duration MemberMonitor::GetResponseTime(TimePoint now) const {
  if (!status_.is_serving) return {};
  std::array polls = polls_;
  std::ranges::sort(polls, {}, &Poll::duration);
  const bool is_peak_recent = now - polls.back().reply_time < kPollPeakLifetime;
  const Duration duration = (is_peak_recent ? polls.back() : polls[polls.size() / 2]).duration;
  return std::min(std::max(duration, now - std::min(poll_start_time_, now)), kMaxResponseTime);
}

void MemberMonitor::Send(const EtcdRequest& request, Continuation on_success) {
  has_open_request_ = true;
  request_deadline_ = BootClock::now() + kMinRequestTimeout * (1 + timeout_count_);
  client_->Send(request, request_deadline_,
                [this, on_success = std::move(on_success)](StatusOr<EtcdReply> reply) mutable {
                  has_open_request_ = false;
                  has_new_reply_ = true;
                  reply_time_ = BootClock::now();
                  if (reply.ok()) return on_success(*std::move(reply));
                  last_error_ = reply.status();
                  if (reply_time_ >= request_deadline_) {
                    timeout_count_ = std::min(timeout_count_ + 1, kMaxTimeoutFactor - 1);
                  }
                });
}

void MemberMonitor::HandleStatus(const EtcdReply& reply) {
  status_.is_voter = !reply.is_learner;
  status_.term = reply.term;
  status_.leader_id = reply.leader_id;
  status_.leader_term = reply.leader_id == client_->member_id() ? reply.term : 0;
  leader_loss_time_ =
      reply.leader_id == 0 ? std::min(leader_loss_time_, reply_time_) : kDistantFuture;
  if (reply.is_learner || reply.leader_id == 0 || TransferLeadershipIfNeeded()) return;
  if (status_.is_serving && reply_time_ - progress_time_ < kProgressCheckInterval &&
      !gate_.IsReconfigurationLeader(reply_time_)) {
    return;
  }
  // The member list is a local read. After this transaction it is at least as new as the mark.
  Send(EtcdRequest::EncodeSwap(kRemovalKey, runtime::ConsensusRegister::kImpossibleRevision, ""),
       [this, send_time = reply_time_](EtcdReply mark) {
         status_.is_serving = true;
         progress_time_ = reply_time_;
         if (reply_time_ - send_time < kMinRequestTimeout / 4) timeout_count_ = 0;
         if (!gate_.IsReconfigurationLeader(reply_time_)) return;
         Send(EtcdRequest::EncodeListMembers(), [this, mark = std::move(mark)](EtcdReply list) {
           ApplyChange(mark, std::move(list.members));
         });
       });
}

// A learner gets the log only from the raft leader, so it cannot catch up across a broken link.
bool MemberMonitor::TransferLeadershipIfNeeded() {
  const ReportList reports = gate_.ListReports(reply_time_);
  const auto successor = std::ranges::find_if(reports, [&](const gate::Report* report) {
    return gate_.IsCurrentVoter(report) && report->can_reconfigure();
  });
  if (status_.leader_term == 0 || gate_.report().can_reconfigure() || successor == reports.end()) {
    blocking_start_time_.reset();
    return false;
  }
  if (!blocking_start_time_) blocking_start_time_ = reply_time_;
  if (reply_time_ - *blocking_start_time_ < kTransferDelay) return false;
  blocking_start_time_.reset();
  Send(EtcdRequest::EncodeTransferLeadership((*successor)->member_id()), [](const EtcdReply&) {});
  return true;
}

void MemberMonitor::ApplyChange(const EtcdReply& mark, std::vector<EtcdMember> members) {
  MembershipView view{.members = std::move(members)};
  std::from_chars(mark.value.data(), mark.value.data() + mark.value.size(), view.marked_member_id);
  if (!AddReports(gate_, host_.ListPeerUrls(), reply_time_, view)) return;

  using enum MembershipChange::Kind;
  const MembershipChange change = PlanMembershipChange(view);
  const auto continue_at_once = [this](const EtcdReply&) { reply_time_ = kDistantPast; };
  status_.requests_cold_start = change.kind == kColdStart;
  switch (change.kind) {
    case kMarkForRemoval:
      return Send(
          EtcdRequest::EncodeSwap(kRemovalKey, mark.version, std::to_string(change.member_id)),
          continue_at_once);
    case kRemove:
      return Send(EtcdRequest::EncodeRemove(change.member_id), continue_at_once);
    case kRetire:
      return Send(EtcdRequest::EncodeUpdate(change.member_id, GetRetiredPeerUrl(change.member_id)),
                  continue_at_once);
    case kAddLearner:
      return AddLearner(change.candidate);
    case kPromote:  // etcd refuses until the learner has caught up.
      return Send(EtcdRequest::EncodePromote(change.member_id), continue_at_once);
    case kColdStart:
    case kNone:
      return;
  }
}

void MemberMonitor::AddLearner(const Candidate& candidate) {
  Send(EtcdRequest::EncodeAddLearner(candidate.peer_url),
       [this, candidate](const EtcdReply& reply) {
         gate::Admission& admission = status_.admission.emplace();
         admission.set_token(candidate.token);
         admission.set_member_id(reply.added_member_id);
       });
}

}  // namespace neurocut::consensus
