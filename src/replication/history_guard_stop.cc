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
  const std::string present_id = GetPresentClusterId();
  const std::string own_id = GetPublicClusterId(options_.cluster_id, accepted_loss_);
  std::string cause;
  if (lost_commit_) {
    cause = fmt::format("the controllers have lost commits: {}. ", lost_commit_->error());
  } else if (incomparable_version_) {
    cause = fmt::format(
        "the controllers have lost commits: etcd has version {}, which is too many elections ahead "
        "of their logs to compare. ",
        *incomparable_version_);
  } else if (options_.accepted_cluster_id.empty()) {
    return DescribeCopiedDirectories(present_id);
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
  if (options_.accepted_cluster_id.empty()) return AreMostDirectoriesCopied(origins_);
  return !replaced_loss_epoch_ || accepted_loss_.epoch() == *replaced_loss_epoch_;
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
