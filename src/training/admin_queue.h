#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/environment.h"

namespace neurocut::training {

// The coordinator's admin requests, from arrival to answer. Like a batch, a request is answered
// only once a commit that began after its arrival is published.
//
// A query may have waited in a buffer for any length of time, so only its seen_version shows that
// its sender still waits: this coordinator must have committed that version within request_timeout.
// The version must also include the last action, so that a delayed request never undoes a later
// one.
class AdminQueue {
 public:
  struct Entry {
    wire::AdminRequest request;
    Version arrival_version;
    std::string pending_reason = "it waits for the cluster to commit";

    // For the queue only.
    struct Waiter {
      NodeId gateway;
      TimePoint arrival_time;
      std::optional<Version> seen_version;
      bool precedes_commit = false;
    };
    std::map<uint64_t, Waiter> waiters;     // By AdminQuery.request_id.
    TimePoint query_time;                   // Of the last query.
    TimePoint renewal_time = kDistantPast;  // Of the last query with a recent version.
    Version seen_version;                   // The newest of those queries.
  };

  // `environment` must outlive this object.
  explicit AdminQueue(runtime::Environment& environment) : environment_(environment) {}

  // In order of arrival. Valid until the next call of another method.
  std::span<Entry> entries() { return entries_; }

  // Whether the sender waits now, which an action needs in order to start and to commit.
  bool IsAwaited(const Entry& entry) const;
  // Until then, an action keeps its progress while its sender resends it.
  bool IsAbandoned(const Entry& entry) const;
  // Whether an action waits that cannot start before a new commit, because no version is recent.
  bool NeedsRecentVersion(Version head_version) const;
  // Requests with one request_id but different contents have separate entries. Returns nullptr if
  // `request` has none.
  Entry* FindEntry(const wire::AdminRequest& request);

  void Submit(NodeId gateway, const wire::AdminQuery& query, Version head_version);
  // Tells long waiters the pending reason, and drops the abandoned requests.
  void ExpireRequests();
  void ObserveCommitStart();
  // `make_reply` returns nothing for a request that is still pending after this commit.
  void ObserveCommitEnd(
      const wire::Record& head,
      absl::FunctionRef<std::optional<wire::AdminReply>(const wire::AdminRequest&)> make_reply);
  void ReleaseAnswers(absl::FunctionRef<bool(Version)> is_published);

 private:
  // The first version that this coordinator has committed within request_timeout.
  Version GetOldestRecentVersion(Version head_version) const;
  // Empty if `version` lets an action start.
  std::string DescribeStaleVersion(std::optional<Version> version, Version head_version) const;

  runtime::Environment& environment_;
  std::vector<Entry> entries_;
  std::deque<std::pair<TimePoint, Version>> recent_commits_;  // Oldest first.
  Version last_action_version_;  // Of the last one that was requested and not refused.
  std::deque<std::pair<NodeId, wire::Envelope>> answers_;  // By ascending version.
};

}  // namespace neurocut::training
