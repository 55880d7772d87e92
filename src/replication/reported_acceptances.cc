#include "replication/reported_acceptances.h"

#include <fmt/format.h>

#include <algorithm>

#include "replication/lineage.h"

namespace neurocut::replication {

void ReportedAcceptances::ObserveReport(std::optional<NodeId> node, const wire::AcceptedLoss& loss,
                                        uint64_t version) {
  if (loss.epoch() == 0) return;
  const auto [entry, is_new] = histories_.try_emplace(loss.cluster_id());
  History& history = entry->second;
  if (is_new) history.loss = loss;
  history.max_version = std::max(history.max_version, version);
  if (node && topology_.GetRole(*node) == runtime::Role::kController) history.controller = node;
}

const wire::AcceptedLoss& ReportedAcceptances::GetLatest(const wire::AcceptedLoss& own_loss) const {
  const wire::AcceptedLoss* latest = &own_loss;
  for (const auto& [cluster_id, history] : histories_) {
    if (history.loss.epoch() > latest->epoch()) latest = &history.loss;
  }
  return *latest;
}

bool ReportedAcceptances::IsLatest(const std::string& cluster_id,
                                   const wire::AcceptedLoss& own_loss) const {
  const auto found = histories_.find(cluster_id);
  return found != histories_.end() && found->second.loss.epoch() == GetLatest(own_loss).epoch();
}

wire::AcceptedLoss ReportedAcceptances::MakeSuccessor(const wire::AcceptedLoss& own_loss) const {
  wire::AcceptedLoss loss;
  AddReplacedAcceptance(own_loss, loss);
  for (const auto& [cluster_id, history] : histories_) AddReplacedAcceptance(history.loss, loss);
  return loss;
}

bool ReportedAcceptances::HasConflict(const wire::AcceptedLoss& own_loss) const {
  return std::ranges::any_of(
      histories_, [&](const auto& entry) { return IsConflicting(entry.first, own_loss); });
}

bool ReportedAcceptances::IsConflicting(const std::string& cluster_id,
                                        const wire::AcceptedLoss& own_loss) const {
  const auto found = histories_.find(cluster_id);
  return found != histories_.end() && cluster_id != own_loss.cluster_id() &&
         !ReplacesAcceptance(own_loss, found->second.loss);
}

std::string ReportedAcceptances::DescribeConflicts(const wire::AcceptedLoss& own_loss) const {
  std::string text;
  for (const auto& [cluster_id, history] : histories_) {
    if (!IsConflicting(cluster_id, own_loss)) continue;
    text += fmt::format(" History {} began with an accepted loss, has reached version {}, and {}.",
                        cluster_id, std::max(history.max_version, history.loss.first_version()),
                        history.controller
                            ? "is in the log of " + topology_.GetName(*history.controller)
                            : "is in the log of no running controller");
  }
  return text;
}

}  // namespace neurocut::replication
