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

bool IsSingleLargeBatch(std::span<const LoggedBatch> batches, const runtime::Tuning& tuning) {
  const auto is_computed = [](const LoggedBatch& batch) {
    return batch.rejection.empty() && batch.header.row_count() != 0;
  };
  return std::ranges::count_if(batches, is_computed) == 1 &&
         std::ranges::find_if(batches, is_computed)->size > tuning.steps.max_training_pass_size;
}

}  // namespace neurocut::training
