#include "scoring/partition_monitor.h"

#include <algorithm>

#include "runtime/server_set.h"

namespace neurocut::scoring {

std::vector<NodeId> PartitionMonitor::ListViewMembers(PartitionId partition) const {
  const auto& record = versions_.snapshot().record;
  if (!record) return {};
  return runtime::ServerSet(record->view()).ListGroupMembers(detector_.topology(), partition);
}

std::optional<PartitionId> PartitionMonitor::FindUnreachablePartition() const {
  for (uint32_t index = 0; index < detector_.topology().partition_count; ++index) {
    if (std::ranges::all_of(ListViewMembers(PartitionId(index)), [this](NodeId server) {
          return detector_.IsUnreachable(server) ||
                 selector_.GetRefusalTime(server) > versions_.snapshot().current.committed_after;
        })) {
      return PartitionId(index);
    }
  }
  return std::nullopt;
}

void PartitionMonitor::WatchView() {
  for (uint32_t index = 0; index < detector_.topology().partition_count; ++index) {
    const std::vector<NodeId> members = ListViewMembers(PartitionId(index));
    detector_.WatchOneOf(members);
    if (is_link_check_requested_) detector_.WatchKeptPeers(members);
  }
  is_link_check_requested_ = false;
}

}  // namespace neurocut::scoring
