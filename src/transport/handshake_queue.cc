#include "transport/handshake_queue.h"

#include <algorithm>

namespace neurocut::transport {
namespace {

// No further handshake of a run starts after this long. It also bounds the delay after a stall.
constexpr Duration kMaxRunDuration = 5ms;

}  // namespace

void HandshakeQueue::Enqueue(Handshake handshake, TimePoint arrival_time) {
  if (handshakes_.empty()) ScheduleRun();
  handshakes_.push_back({std::move(handshake), arrival_time});
}

void HandshakeQueue::ScheduleRun() {
  const TimePoint now = BootClock::now();
  const TimePoint due_time = std::max(now, next_run_time_);
  timer_.expires_after(due_time - now);
  timer_.async_wait([this, due_time](boost::system::error_code) { RunHandshakes(due_time); });
}

void HandshakeQueue::RunNextHandshake(TimePoint now) {
  const bool is_oldest =
      !was_last_oldest_ || now < handshakes_.front().arrival_time + kLongQueueDelay;
  Handshake handshake = std::move((is_oldest ? handshakes_.front() : handshakes_.back()).handshake);
  is_oldest ? handshakes_.pop_front() : handshakes_.pop_back();
  if (handshake()) was_last_oldest_ = is_oldest;
}

void HandshakeQueue::RunHandshakes(TimePoint due_time) {
  const TimePoint start_time = BootClock::now();
  const Duration budget = std::min(start_time - due_time, kMaxRunDuration);
  TimePoint now = start_time;
  do {
    RunNextHandshake(now);
    now = BootClock::now();
  } while (!handshakes_.empty() && now - start_time < budget);
  next_run_time_ = now + std::min(now - start_time, kMaxRunDuration);
  if (!handshakes_.empty()) ScheduleRun();
}

}  // namespace neurocut::transport
