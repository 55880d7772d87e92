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
// only once a commit that began after its arrival is published. One that no gateway repeats any
// more is dropped, so an abandoned request cannot take effect much later.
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
      bool precedes_commit = false;
    };
    std::map<uint64_t, Waiter> waiters;  // By AdminQuery.request_id.
    TimePoint query_time;                // Of the last query.
  };

  // `environment` must outlive this object.
  explicit AdminQueue(runtime::Environment& environment) : environment_(environment) {}

  // In order of arrival. Valid until the next call of another method.
  std::span<Entry> entries() { return entries_; }

  void Submit(NodeId gateway, const wire::AdminQuery& query, Version head_version);
  // Tells long waiters the pending reason, and drops the abandoned requests.
  void ExpireRequests();
  void ObserveCommitStart();
  // `make_reply` returns nothing for a request that is still pending after this commit.
  void ObserveCommitEnd(
      absl::FunctionRef<std::optional<wire::AdminReply>(const wire::AdminRequest&)> make_reply);
  void ReleaseAnswers(absl::FunctionRef<bool(Version)> is_published);

 private:
  runtime::Environment& environment_;
  std::vector<Entry> entries_;
  std::deque<std::pair<NodeId, wire::Envelope>> answers_;  // By ascending version.
};

}  // namespace neurocut::training
