#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <cstdio>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/status.h"
#include "base/time.h"
#include "runtime/environment.h"

namespace neurocut::simulation {

// True time, the only source of randomness, and the verdict of one simulation. Not thread-safe.
class Scheduler {
 public:
  // `trace_file` may be null.
  Scheduler(uint64_t seed, std::FILE* trace_file) : random_(seed), trace_file_(trace_file) {}

  TimePoint now() const { return now_; }
  Random& random() { return random_; }
  uint64_t event_count() const { return event_count_; }
  // Covers the time of every event and the state of the generator, so equal runs have equal hashes.
  uint64_t GetRunHash() const { return CombineHashes(time_hash_, Random(random_).DrawBits()); }

  // Each doubling of the range is about equally likely. Requires 0 < minimum <= maximum.
  Duration DrawDuration(Duration minimum, Duration maximum);
  template <typename Range>
  auto DrawElement(const Range& range) {
    return range[random_.DrawBelow(range.size())];
  }

  // Events of equal time run in the order in which they were scheduled.
  void ScheduleAt(TimePoint time, runtime::Callback callback);
  void Schedule(Duration delay, runtime::Callback callback) {
    ScheduleAt(now_ + delay, std::move(callback));
  }

  // Both return early after a failure. RunUntil returns whether `condition` became true.
  void RunFor(Duration duration);
  bool RunUntil(absl::FunctionRef<bool()> condition, Duration timeout);

  bool is_tracing() const { return trace_file_ != nullptr; }
  template <typename... Arguments>
  void Trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (is_tracing()) WriteTrace(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // The first failure, or an empty string.
  const std::string& failure() const { return failure_; }
  // Records a failure unless `condition` holds, and returns `condition`.
  template <typename... Arguments>
  bool Expect(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!condition) Fail(fmt::format(format, std::forward<Arguments>(arguments)...));
    return condition;
  }

 private:
  struct Event {
    TimePoint time;
    uint64_t sequence = 0;
    uint32_t callback_index = 0;

    auto operator<=>(const Event&) const = default;
  };

  void WriteTrace(std::string_view line);
  void Fail(std::string_view message);

  Random random_;
  std::FILE* trace_file_;
  TimePoint now_;
  std::vector<Event> events_;  // A min-heap.
  std::vector<runtime::Callback> callbacks_;
  std::vector<uint32_t> free_callback_indices_;
  uint64_t event_count_ = 0;
  uint64_t time_hash_ = 0;
  std::string failure_;
};

}  // namespace neurocut::simulation
