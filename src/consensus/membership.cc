#include "consensus/membership.h"

#include <algorithm>

#include "consensus/naming.h"

namespace neurocut::consensus {

bool AddReports(const BootstrapProtocol& gate, const std::vector<std::string>& peer_urls,
                TimePoint now, MembershipView& view) {
  const ReportList reports = gate.ListReports(now);
  view.controller_count = reports.size();
  for (uint32_t index = 0; index < reports.size(); ++index) {
    const gate::Report* report = reports[index];
    if (!report) continue;
    view.live_member_ids.push_back(report->member_id());
    if (!gate.IsCandidate(report)) continue;
    if (gate.FindAdmission(reports, report->token())) return false;
    // This controller's cluster file may still have the address of a replaced machine.
    view.candidates.push_back({index, report->token(),
                               report->peer_url().empty() ? peer_urls[index] : report->peer_url()});
  }
  return true;
}

// A Unix socket that does not exist, so that no member sends a packet or looks up a name for it.
std::string GetRetiredPeerUrl(uint64_t member_id) {
  return fmt::format("unixs://retired-{:x}:1", member_id);
}

MembershipChange PlanMembershipChange(const MembershipView& view) {
  using enum MembershipChange::Kind;
  const auto& members = view.members;
  if (std::ranges::count(members, view.marked_member_id, &EtcdMember::id) > 0) {
    return {kRemove, view.marked_member_id};
  }
  // etcd allows one learner at a time.
  if (const auto learner = std::ranges::find_if(members, &EtcdMember::is_learner);
      learner != members.end()) {
    const bool is_live = std::ranges::count(view.live_member_ids, learner->id) > 0;
    return {is_live ? kPromote : kMarkForRemoval, learner->id};
  }

  // From here on, all members are voters.
  const bool has_vacancy = members.size() < view.controller_count;
  const auto is_retired = [](const EtcdMember& member) {
    return member.peer_url == GetRetiredPeerUrl(member.id);
  };
  if (const auto retired = std::ranges::find_if(members, is_retired);
      retired != members.end() && !has_vacancy) {
    return {kMarkForRemoval, retired->id};
  }
  MembershipChange fallback{view.candidates.empty() ? kNone : kColdStart};
  for (const Candidate& candidate : view.candidates) {
    const auto old_member = std::ranges::find_if(members, [&](const EtcdMember& member) {
      return !is_retired(member) && (member.name == GetMemberName(candidate.controller_index) ||
                                     member.peer_url == candidate.peer_url);
    });
    if (old_member == members.end() && has_vacancy) return {kAddLearner, 0, candidate};
    if (old_member != members.end() && !has_vacancy) return {kMarkForRemoval, old_member->id};
    if (old_member != members.end()) fallback = {kRetire, old_member->id};
  }
  return fallback;
}

}  // namespace neurocut::consensus
