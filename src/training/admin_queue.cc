#include "training/admin_queue.h"

#include <algorithm>
#include <ranges>

namespace neurocut::training {
namespace {

// A query above these limits is ignored, and its gateway repeats it.
constexpr size_t kMaxEntryCount = 64;
constexpr size_t kMaxWaitersPerEntry = 64;

wire::Envelope MakeAnswer(uint64_t request_id, const wire::AdminReply& reply) {
  wire::Envelope message;
  message.mutable_query_reply()->set_request_id(request_id);
  *message.mutable_query_reply()->mutable_admin() = reply;
  return message;
}

wire::Envelope MakePendingAnswer(uint64_t request_id, const std::string& reason) {
  wire::AdminReply reply;
  reply.set_pending_reason(reason);
  return MakeAnswer(request_id, reply);
}

}  // namespace

bool AdminQueue::IsAwaited(const Entry& entry) const {
  return environment_.GetTime() < entry.renewal_time + environment_.tuning().GetReplyTimeout() &&
         entry.seen_version >= last_action_version_;
}

bool AdminQueue::IsAbandoned(const Entry& entry) const {
  return environment_.GetTime() > entry.renewal_time + environment_.tuning().request_timeout;
}

AdminQueue::Entry* AdminQueue::FindEntry(const wire::AdminRequest& request) {
  const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.request.request_id() == request.request_id() &&
           entry.request.SerializeAsString() == request.SerializeAsString();
  });
  return found == entries_.end() ? nullptr : &*found;
}

Version AdminQueue::GetOldestRecentVersion(Version head_version) const {
  const auto oldest = std::ranges::lower_bound(
      recent_commits_, environment_.GetTime() - environment_.tuning().request_timeout, {},
      &std::pair<TimePoint, Version>::first);
  return oldest == recent_commits_.end() ? head_version.GetNext() : oldest->second;
}

bool AdminQueue::NeedsRecentVersion(Version head_version) const {
  return GetOldestRecentVersion(head_version) > head_version &&
         std::ranges::any_of(entries_, [](const Entry& entry) {
           return entry.request.kind() != wire::AdminRequest::READ_STATE;
         });
}

std::string AdminQueue::DescribeStaleVersion(std::optional<Version> version,
                                             Version head_version) const {
  if (!version || *version < GetOldestRecentVersion(head_version) || *version > head_version) {
    return "its seen_version is not a recent version of this coordinator";
  }
  return *version < last_action_version_ ? "another action came after its seen_version" : "";
}

void AdminQueue::Submit(NodeId gateway, const wire::AdminQuery& query, Version head_version) {
  const TimePoint now = environment_.GetTime();
  Entry* entry = FindEntry(query.request());
  if (entry == nullptr) {
    if (entries_.size() >= kMaxEntryCount) return;
    entry = &entries_.emplace_back(query.request(), head_version);
  }
  entry->query_time = now;
  std::optional<Version> version;
  if (query.has_seen_version()) version = Version(query.seen_version());
  // No version commits while all servers restore a snapshot. So an action that has started goes on
  // with any version that has recently been the newest.
  if (version && *version <= head_version &&
      (IsAbandoned(*entry) ? *version : version->GetNext()) >=
          GetOldestRecentVersion(head_version) &&
      *version >= entry->seen_version) {
    entry->renewal_time = now;
    entry->seen_version = *version;
  }
  if (entry->waiters.size() >= kMaxWaitersPerEntry) return;
  entry->waiters.try_emplace(query.request_id(), Entry::Waiter{gateway, now})
      .first->second.seen_version = version;
}

void AdminQueue::ExpireRequests() {
  const TimePoint now = environment_.GetTime();
  const Duration timeout = environment_.tuning().request_timeout;
  for (Entry& entry : entries_) {
    std::erase_if(entry.waiters, [&](const auto& waiter) {
      if (now < waiter.second.arrival_time + timeout / 2) return false;
      environment_.Send(waiter.second.gateway,
                        MakePendingAnswer(waiter.first, entry.pending_reason));
      return true;
    });
  }
  std::erase_if(entries_, [&](const Entry& entry) { return now > entry.query_time + timeout; });
}

void AdminQueue::ObserveCommitStart() {
  for (Entry& entry : entries_) {
    for (Entry::Waiter& waiter : std::views::values(entry.waiters)) waiter.precedes_commit = true;
  }
}

void AdminQueue::ObserveCommitEnd(
    const wire::Record& head,
    absl::FunctionRef<std::optional<wire::AdminReply>(const wire::AdminRequest&)> make_reply) {
  const Version head_version(head.version());
  recent_commits_.emplace_back(environment_.GetTime(), head_version);
  while (recent_commits_.front().second < GetOldestRecentVersion(head_version)) {
    recent_commits_.pop_front();
  }
  if (head.has_admin_state()) {
    const wire::AdminAction& action = *head.admin_state().actions().rbegin();
    if (!action.request().request_id().empty() && action.error_code() == 0) {
      last_action_version_ = head_version;
    }
  }
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const std::optional<wire::AdminReply> reply = make_reply(entry->request);
    std::erase_if(entry->waiters, [&](const auto& waiter) {
      if (!waiter.second.precedes_commit) return false;
      if (reply) {
        answers_.emplace_back(waiter.second.gateway, MakeAnswer(waiter.first, *reply));
        return true;
      }
      if (entry->request.kind() == wire::AdminRequest::READ_STATE) return false;
      const std::string reason = DescribeStaleVersion(waiter.second.seen_version, head_version);
      if (reason.empty()) return false;
      environment_.Send(waiter.second.gateway, MakePendingAnswer(waiter.first, reason));
      return true;
    });
    entry = reply && entry->waiters.empty() ? entries_.erase(entry) : entry + 1;
  }
}

void AdminQueue::ReleaseAnswers(absl::FunctionRef<bool(Version)> is_published) {
  for (; !answers_.empty(); answers_.pop_front()) {
    const auto& [gateway, message] = answers_.front();
    if (!is_published(Version(message.query_reply().admin().version()))) return;
    environment_.Send(gateway, message);
  }
}

}  // namespace neurocut::training
