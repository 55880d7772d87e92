#include "tests/simulation/scheduler.h"

#include <algorithm>
#include <bit>

namespace neurocut::simulation {

Duration Scheduler::DrawDuration(Duration minimum, Duration maximum) {
  const auto doubling_count = std::bit_width(static_cast<uint64_t>((maximum - 1ns) / minimum));
  const Duration low = minimum * (int64_t{1} << random_.DrawBelow(doubling_count));
  return low + Duration(random_.DrawBelow((std::min(2 * low, maximum) - low).count() + 1));
}

void Scheduler::ScheduleAt(TimePoint time, runtime::Callback callback) {
  if (free_callback_indices_.empty()) {
    free_callback_indices_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const uint32_t index = free_callback_indices_.back();
  free_callback_indices_.pop_back();
  callbacks_[index] = std::move(callback);
  events_.push_back({std::max(time, now_), event_count_++, index});
  std::ranges::push_heap(events_, std::greater());
}

void Scheduler::RunFor(Duration duration) {
  const TimePoint end_time = now_ + duration;
  while (failure_.empty() && !events_.empty() && events_.front().time <= end_time) {
    std::ranges::pop_heap(events_, std::greater());
    const Event event = events_.back();
    events_.pop_back();
    now_ = event.time;
    time_hash_ = MixBits(time_hash_ + now_.time_since_epoch().count());
    free_callback_indices_.push_back(event.callback_index);
    std::exchange(callbacks_[event.callback_index], nullptr)();
  }
  if (failure_.empty()) now_ = end_time;
}

bool Scheduler::RunUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  constexpr Duration kPollInterval = 5ms;
  const TimePoint deadline = now_ + timeout;
  while (!condition()) {
    if (!failure_.empty() || now_ >= deadline) return false;
    RunFor(kPollInterval);
  }
  return true;
}

void Scheduler::WriteTrace(std::string_view line) {
  fmt::print(trace_file_, "{:11.6f} {}\n", ToSeconds(now_.time_since_epoch()), line);
}

void Scheduler::Fail(std::string_view message) {
  if (!failure_.empty()) return;
  failure_ = fmt::format("at {:.6f} s: {}", ToSeconds(now_.time_since_epoch()), message);
  Trace("FAILURE: {}", message);
}

}  // namespace neurocut::simulation
