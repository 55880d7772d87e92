// The part of HistoryGuard that deals with the operator: the options, and the message of a stop.
#include "replication/directory_origins.h"
#include "replication/history_guard.h"
#include "replication/lineage.h"

namespace neurocut::replication {

std::string DescribeWrongAcceptedId(std::string_view accepted_id, std::string_view present_id) {
  return fmt::format(
      "{} {}, but the cluster has the id {}; pass that id if its data "
      "directories were put back, and otherwise omit the option",
      kWrongAcceptedIdPrefix, accepted_id, present_id);
}

std::string HistoryGuard::DescribeStop() const {
  if (const std::optional<NodeId> peer = FindRefusedPeer(); peer && !lost_commit_) {
    return DescribeIncomparablePeer(*peer);
  }
  const std::string present_id = GetPresentClusterId();
  const std::string own_id = GetPublicClusterId(options_.cluster_id, accepted_loss_);
  std::string cause;
  if (lost_commit_) {
    cause = fmt::format("the controllers have lost commits: {}. ", lost_commit_->error());
  } else if (incomparable_version_) {
    cause = fmt::format(
        "the controllers have lost commits: etcd has version {}, which is too many elections away "
        "from their logs to compare. ",
        *incomparable_version_);
  } else if (options_.accepted_cluster_id != present_id) {
    if (const std::optional<NodeId> controller = FindFirstStartVeto()) {
      return fmt::format(
          "the controllers' data directories have no commit, but {} forbids a first start: {}. To "
          "start from the initial model under a new cluster id instead, pass --accept-lost-commits "
          "{}; see \"Empty data directories\" in docs/operations.md",
          environment_.topology().GetName(*controller), first_start_errors_.at(*controller),
          present_id);
    }
    if (options_.accepted_cluster_id.empty()) return DescribeCopiedDirectories(present_id);
  }
  if (HasConflictingHistory()) {
    return fmt::format(
        "{}The cluster has stopped, because its nodes have histories that cannot be merged. "
        "History "
        "{} is in the log of {}, and ends at version {} with {} applied rows.{} Choose one with "
        "--accept-lost-commits {} --keep-history ID; see \"Lost commits\" in docs/operations.md",
        cause, own_id, environment_.topology().GetName(environment_.self()), log_.head()->version(),
        log_.head()->applied_rows(), acceptances_.DescribeConflicts(accepted_loss_), present_id);
  }
  if (!cause.empty()) {
    return fmt::format(
        "{}The cluster has stopped, because continuing would fork the history. Restore the "
        "controllers' newest data directories, or give those commits up with "
        "--accept-lost-commits {}; see \"Lost commits\" in docs/operations.md",
        cause, present_id);
  }
  if (options_.accepted_cluster_id != present_id) {
    return DescribeWrongAcceptedId(options_.accepted_cluster_id, present_id);
  }
  return fmt::format("{} {}, but the only reported history is {}; omit the option",
                     kWrongKeptIdPrefix, options_.kept_cluster_id, own_id);
}

std::string HistoryGuard::DescribeIncomparablePeer(NodeId controller) const {
  const runtime::Topology& topology = environment_.topology();
  return fmt::format(
      "the log of {} ends at version {} and that of {} at version {}, and release 69dee94 stored "
      "nothing that shows them to be one history. The cluster has stopped. Find the controller "
      "that was down when that release last ran, move its data directory away, and start it with "
      "an empty one; see \"Lost commits\" in docs/operations.md",
      topology.GetName(environment_.self()), log_.head()->version(), topology.GetName(controller),
      incomparable_peers_.at(controller).head_version);
}

void HistoryGuard::ObserveRelation(NodeId controller, const wire::Heartbeat& heartbeat,
                                   HistoryRelation relation) {
  if (relation != HistoryRelation::kUnknown) {
    incomparable_peers_.erase(controller);
    return;
  }
  const TimePoint now = environment_.GetTime();
  IncomparablePeer& peer = incomparable_peers_.try_emplace(controller, now).first->second;
  peer.head_version = heartbeat.head().version();
  peer.is_upgrading = PredatesLineages(heartbeat.head()) && !IsSenderConfirmed(heartbeat);
  const bool is_refused = FindRefusedPeer() == controller;
  if (!is_refused && now - peer.start_time < environment_.tuning().stability_window) return;
  if (std::exchange(peer.has_warned, true)) return;
  environment_.Log(
      runtime::Severity::kWarning,
      is_refused
          ? DescribeIncomparablePeer(controller)
          : fmt::format("ignoring {}: no full lineage shows yet that its log and this one have the "
                        "same history. A controller that has missed {} elections, {} under release "
                        "d6211c7, or one under 69dee94, needs an empty data directory",
                        environment_.topology().GetName(controller), kMaxFullLineageSize,
                        kMaxLineageSize));
}

// An empty controller copies the first head that it gets, so a majority does not show which history
// is the present one. Once the cluster runs, an old disk must not stop it, and is only ignored.
std::optional<NodeId> HistoryGuard::FindBlockingPeer(Duration min_duration) const {
  if (is_confirmed_ || has_confirmed_peer_) return std::nullopt;
  for (const auto& [controller, peer] : incomparable_peers_) {
    if (peer.is_upgrading && PredatesLineages(*log_.head()) && IsReporting(controller) &&
        environment_.GetTime() - peer.start_time >= min_duration) {
      return controller;
    }
  }
  return std::nullopt;
}

std::optional<NodeId> HistoryGuard::FindRefusedPeer() const {
  return FindBlockingPeer(environment_.tuning().GetStatusTimeout(environment_.topology()));
}

std::string HistoryGuard::GetPresentClusterId() const {
  return GetPublicClusterId(options_.cluster_id, acceptances_.GetLatest(accepted_loss_));
}

bool HistoryGuard::HasConflictingHistory() const {
  return log_.head() != nullptr && acceptances_.HasConflict(accepted_loss_);
}

// An empty controller copies the first head that it gets, and may so complete a majority for a
// history that was given up. The logs therefore do not show which history is the present one.
void HistoryGuard::RequestAcceptanceIfValid() {
  const std::string& accepted_id = options_.accepted_cluster_id;
  const std::string& kept_id = options_.kept_cluster_id;
  if (accepted_id.empty() || is_acceptance_requested()) return;
  if (accepted_id != GetPresentClusterId() && !acceptances_.IsLatest(accepted_id, accepted_loss_)) {
    return;
  }
  if (kept_id.empty() ? !HasConflictingHistory()
                      : kept_id == GetPublicClusterId(options_.cluster_id, accepted_loss_)) {
    replaced_loss_epoch_ = accepted_loss_.epoch();
  } else if (log_.head() != nullptr && acceptances_.IsConflicting(kept_id, accepted_loss_)) {
    environment_.Halt(MakeLostLogError(*log_.head()));
  }
}

bool HistoryGuard::NeedsOperator() const {
  if (is_confirmed_ || has_confirmed_peer_) return false;
  if (options_.accepted_cluster_id.empty()) {
    return AreMostDirectoriesCopied(origins_) || FindFirstStartVeto();
  }
  return !replaced_loss_epoch_ || accepted_loss_.epoch() == *replaced_loss_epoch_;
}

// Reading the register adds its record to the log, so one empty disk does not get here. After an
// acceptance, the cluster has another id.
std::optional<NodeId> HistoryGuard::FindFirstStartVeto() const {
  if (!IsHistoryEmpty()) return std::nullopt;
  for (const auto& [controller, error] : first_start_errors_) {
    if (!error.empty()) return controller;
  }
  return std::nullopt;
}

void HistoryGuard::SetStartRefused(bool is_refused) {
  if (!std::exchange(is_start_refused_, is_refused) && is_refused) {
    environment_.Log(runtime::Severity::kWarning, DescribeStop());
  }
}

// The logs may only be old, so restoring the register from them needs a new cluster id.
void HistoryGuard::ObserveIncomparableRegister(const wire::Decision* decision) {
  if (decision == nullptr) {
    if (std::exchange(incomparable_version_, std::nullopt)) is_start_refused_ = false;
    return;
  }
  incomparable_version_ = decision->record().version();
  acceptances_.ObserveReport(std::nullopt, decision->accepted_loss(), *incomparable_version_);
  RequestAcceptanceIfValid();
  SetStartRefused(!is_acceptance_requested());
}

}  // namespace neurocut::replication
