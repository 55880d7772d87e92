#pragma once

#include <thread>

#include "base/time.h"

namespace neurocut::roles {

// Polls for a state of other processes. Returns false if `condition` is still false after
// `timeout`.
template <typename Condition>
bool WaitUntil(Duration timeout, Condition condition) {
  const TimePoint deadline = BootClock::now() + timeout;
  while (!condition()) {
    if (BootClock::now() >= deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

}  // namespace neurocut::roles
