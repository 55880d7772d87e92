#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/topology.h"
#include "wire/messages.pb.h"

namespace neurocut::replication {

// The accepted losses that other nodes have reported to one controller since it started.
//
// Each acceptance starts a history with a cluster id of its own. Histories number their acceptances
// independently, so two restores of one backup get the same epoch. In every method, `own_loss` is
// the latest acceptance in the controller's own history.
class ReportedAcceptances {
 public:
  // `topology` must outlive this object.
  explicit ReportedAcceptances(const runtime::Topology& topology) : topology_(topology) {}

  // `node` has seen `version` in the history of `loss`. It is absent for evidence from the disk.
  void ObserveReport(std::optional<NodeId> node, const wire::AcceptedLoss& loss, uint64_t version);

  // The one with the highest epoch. `own_loss` wins a tie.
  const wire::AcceptedLoss& GetLatest(const wire::AcceptedLoss& own_loss) const;
  // Whether a reported acceptance has `cluster_id`, and none has a higher epoch.
  bool IsLatest(const std::string& cluster_id, const wire::AcceptedLoss& own_loss) const;

  // The next acceptance, which replaces `own_loss` and every reported one. Its epoch, id and first
  // version are not set.
  wire::AcceptedLoss MakeSuccessor(const wire::AcceptedLoss& own_loss) const;

  // An acceptance conflicts with `own_loss` if it is another one, which `own_loss` does not
  // replace.
  bool HasConflict(const wire::AcceptedLoss& own_loss) const;
  bool IsConflicting(const std::string& cluster_id, const wire::AcceptedLoss& own_loss) const;
  // One sentence for each conflicting history, each with a leading space.
  std::string DescribeConflicts(const wire::AcceptedLoss& own_loss) const;

 private:
  struct History {
    wire::AcceptedLoss loss;
    uint64_t max_version = 0;
    std::optional<NodeId> controller;  // One whose log has this history.
  };

  const runtime::Topology& topology_;
  std::map<std::string, History> histories_;  // By cluster id.
};

}  // namespace neurocut::replication
