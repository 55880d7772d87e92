// The only clock that neurocut's decisions use. Time points are never compared across processes.
#pragma once

#include <chrono>
#include <ctime>

namespace neurocut {

using Duration = std::chrono::nanoseconds;
using namespace std::chrono_literals;

// CLOCK_BOOTTIME: monotonic, and it keeps counting while the machine is suspended.
struct BootClock {
  using duration = Duration;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;

  static time_point now() {
    timespec value{};
    clock_gettime(CLOCK_BOOTTIME, &value);
    return time_point(std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec));
  }
};

using TimePoint = BootClock::time_point;

// Sentinels that stay in range when a timeout is added or a time point is subtracted.
inline constexpr TimePoint kDistantPast(-Duration::max() / 4);
inline constexpr TimePoint kDistantFuture(Duration::max() / 4);

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
inline double ToMilliseconds(Duration duration) { return ToSeconds(duration) * 1e3; }

}  // namespace neurocut
