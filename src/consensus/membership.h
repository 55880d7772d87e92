// The reconfiguration leader's policy: the next step that brings stopped controllers back into a
// running etcd cluster. No I/O.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "consensus/bootstrap_protocol.h"
#include "consensus/etcd_client.h"

namespace neurocut::consensus {

// A stopped controller that waits for admission.
struct Candidate {
  uint32_t controller_index = 0;
  uint64_t token = 0;
  std::string peer_url;
};

struct MembershipView {
  // The value of the removal key, and the member list that was read after it.
  uint64_t marked_member_id = 0;
  std::vector<EtcdMember> members;
  // Set by AddReports.
  uint32_t controller_count = 0;
  // The members that reachable controllers run.
  std::vector<uint64_t> live_member_ids;
  std::vector<Candidate> candidates;
};

// Completes `view` from the bootstrap protocol's reports. Returns false while an admitted
// controller has not reported its member yet, because that learner would look abandoned.
bool AddReports(const BootstrapProtocol& gate, const std::vector<std::string>& peer_urls,
                TimePoint now, MembershipView& view);

struct MembershipChange {
  enum class Kind { kNone, kMarkForRemoval, kRemove, kRetire, kAddLearner, kPromote, kColdStart };

  Kind kind = Kind::kNone;
  uint64_t member_id = 0;
  Candidate candidate;  // For kAddLearner.
};

// The peer URL of a retired member. That is a voter whose process has ended, and which has given up
// its address, so that its controller can rejoin while no voter may be removed.
std::string GetRetiredPeerUrl(uint64_t member_id);

// Keeps at least controller_count - 1 voters, so that a raft quorum is always a majority of the
// controllers. Only the marked member is ever removed, and the mark moves by compare-and-swap, so
// this also holds with concurrent reconfiguration leaders and delayed requests.
MembershipChange PlanMembershipChange(const MembershipView& view);

}  // namespace neurocut::consensus
