#include "tools/ingest/fetch_monitor.h"

#include <utility>

namespace neurocut::tools::ingest {
namespace {

constexpr Duration kQueryInterval = 5s;

}  // namespace

void FetchMonitor::RecordEmptyRead(int64_t position, TimePoint now) {
  if (starved_time_ == kDistantFuture) {
    starved_time_ = now;
    query_time_ = now + kQueryInterval;
  }
  if (now < query_time_) return;
  if (const auto result = task_.Run([this, position] { return QueryEndOffset(position); })) {
    status_ = *result;
    query_time_ = BootClock::now() + kQueryInterval;
  }
}

void FetchMonitor::Reset() {
  if (starved_time_ == kDistantFuture) return;
  task_.Cancel();
  starved_time_ = kDistantFuture;
  awaited_offset_ = 0;
  status_ = OkStatus();
}

Status FetchMonitor::QueryEndOffset(int64_t position) {
  ASSIGN_OR_RETURN(end_offset_, brokers_.FetchEndOffset(partition_));
  if (position >= std::exchange(awaited_offset_, end_offset_)) return OkStatus();
  return MakeError(StatusCode::kUnavailable,
                   "the leader of {} has offset {}, but has not sent it for over {:g} s",
                   partition_.ToString(), position, ToSeconds(kQueryInterval));
}

}  // namespace neurocut::tools::ingest
