#pragma once

#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "replication/query_runner.h"
#include "replication/version_reader.h"
#include "runtime/commit_tokens.h"

namespace neurocut::replication {

// Issues and checks a gateway's commit tokens, by the lineage of the versions that it reads, and
// older tokens by the full lineage, which it fetches when one arrives.
// A token is "VERSION:EPOCH_ID:CLUSTER_ID". Only Advance is restricted to the node's thread.
class CommitTokenChecker final : public runtime::CommitTokens {
 public:
  // The reference arguments must outlive this object. Any thread may call the environment's
  // GetTime. `cluster_id` is the public one.
  CommitTokenChecker(runtime::Environment& environment, VersionReader& versions,
                     QueryRunner& queries, std::string cluster_id)
      : environment_(environment),
        versions_(versions),
        queries_(queries),
        cluster_id_(std::move(cluster_id)) {}

  bool HasVersion() const override;
  std::string GetToken() const override;
  runtime::RollbackFreeRange GetRollbackFreeRange() const override;
  std::optional<Status> CheckToken(std::string_view token) const override;
  void AwaitCheck(std::string token, std::move_only_function<void(Status)> on_done) override;

  // Call it after the VersionReader's events. Returns the time of the next call.
  TimePoint Advance();

 private:
  struct Waiter {
    std::string token;
    TimePoint arrival_time;
    std::move_only_function<void(Status)> on_done;
  };

  // The token's commit precedes `arrival_time`. Requires the lock.
  std::optional<Status> CompareWithSnapshot(std::string_view token, TimePoint arrival_time) const;
  void HandleFullLineage(const StatusOr<runtime::ProducerReply>& reply);

  runtime::Environment& environment_;
  VersionReader& versions_;
  QueryRunner& queries_;
  const std::string cluster_id_;

  mutable std::mutex mutex_;
  VersionSnapshot snapshot_;
  std::optional<wire::Record> full_lineage_;  // Has only a version and a lineage.
  mutable bool needs_full_lineage_ = false;   // A token's version is in neither lineage.
  std::string token_;
  runtime::RollbackFreeRange rollback_free_range_;
  std::vector<Waiter> waiters_;
  bool has_new_waiter_ = false;
  mutable std::optional<uint64_t> refused_version_;  // Of a refusal that is not logged yet.

  // Used on the node's thread only.
  uint64_t token_hash_ = 0;
  bool is_fetching_lineage_ = false;
  // Set by the first waiter since the last commit. Later ones share it, so that an outage delays
  // the requests of a connection once, and not each in turn.
  TimePoint wait_deadline_ = kDistantFuture;
  TimePoint next_warning_time_ = kDistantPast;
};

}  // namespace neurocut::replication
