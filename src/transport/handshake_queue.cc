#include "transport/handshake_queue.h"

#include <algorithm>

namespace neurocut::transport {
namespace {

// No further handshake of a run starts after this long. It also bounds the delay after a stall.
constexpr Duration kMaxRunDuration = 5ms;

}  // namespace

void HandshakeQueue::Enqueue(std::move_only_function<void()> handshake) {
  if (handshakes_.empty()) ScheduleRun();
  handshakes_.push_back(std::move(handshake));
}

void HandshakeQueue::ScheduleRun() {
  const TimePoint now = BootClock::now();
  const TimePoint due_time = std::max(now, next_run_time_);
  timer_.expires_after(due_time - now);
  timer_.async_wait([this, due_time](boost::system::error_code) { RunHandshakes(due_time); });
}

void HandshakeQueue::RunHandshakes(TimePoint due_time) {
  const TimePoint start_time = BootClock::now();
  const Duration budget = std::min(start_time - due_time, kMaxRunDuration);
  TimePoint now;
  do {
    handshakes_.front()();
    handshakes_.pop_front();
    now = BootClock::now();
  } while (!handshakes_.empty() && now - start_time < budget);
  next_run_time_ = now + std::min(now - start_time, kMaxRunDuration);
  if (!handshakes_.empty()) ScheduleRun();
}

}  // namespace neurocut::transport
