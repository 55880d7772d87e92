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

}  // namespace

void AdminQueue::Submit(NodeId gateway, const wire::AdminQuery& query, Version head_version) {
  auto entry = std::ranges::find_if(entries_, [&](const Entry& other) {
    return other.request.request_id() == query.request().request_id();
  });
  if (entry == entries_.end()) {
    if (entries_.size() >= kMaxEntryCount) return;
    entry = entries_.insert(entry, {query.request(), head_version});
  }
  entry->query_time = environment_.GetTime();
  if (entry->waiters.size() >= kMaxWaitersPerEntry) return;
  entry->waiters.try_emplace(query.request_id(), Entry::Waiter{gateway, entry->query_time});
}

void AdminQueue::ExpireRequests() {
  const TimePoint now = environment_.GetTime();
  const Duration timeout = environment_.tuning().request_timeout;
  for (Entry& entry : entries_) {
    std::erase_if(entry.waiters, [&](const auto& waiter) {
      if (now < waiter.second.arrival_time + timeout / 2) return false;
      wire::AdminReply reply;
      reply.set_pending_reason(entry.pending_reason);
      environment_.Send(waiter.second.gateway, MakeAnswer(waiter.first, reply));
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
    absl::FunctionRef<std::optional<wire::AdminReply>(const wire::AdminRequest&)> make_reply) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const std::optional<wire::AdminReply> reply = make_reply(entry->request);
    std::erase_if(entry->waiters, [&](const auto& waiter) {
      if (!reply || !waiter.second.precedes_commit) return false;
      answers_.emplace_back(waiter.second.gateway, MakeAnswer(waiter.first, *reply));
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
