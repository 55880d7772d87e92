#include "training/commit_quorum.h"

#include <algorithm>
#include <set>

namespace neurocut::training {

bool HasCommitQuorum(const runtime::Topology& topology, std::span<const NodeId> members,
                     const runtime::ServerSet& prepared_servers,
                     const runtime::ServerSet& scorers) {
  std::set<uint32_t> domains;
  std::set<uint32_t> prepared_domains;
  size_t prepared_count = 0;
  size_t scorer_count = 0;
  size_t prepared_scorer_count = 0;
  for (const NodeId member : members) {
    const uint32_t domain = topology.failure_domains[member.value()];
    domains.insert(domain);
    if (scorers.Contains(member)) ++scorer_count;
    if (!prepared_servers.Contains(member)) continue;
    prepared_domains.insert(domain);
    ++prepared_count;
    if (scorers.Contains(member)) ++prepared_scorer_count;
  }
  return prepared_count >= std::min(kCommitQuorumSize, members.size()) &&
         prepared_domains.size() >= std::min(kCommitQuorumSize, domains.size()) &&
         2 * prepared_scorer_count >= scorer_count;
}

}  // namespace neurocut::training
