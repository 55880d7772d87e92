#pragma once
// Experiment only.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <unordered_map>

#include "base/knobs.h"
#include "base/time.h"

namespace neurocut {
struct TraceStat {
  double count = 0, sum = 0, max = 0;
};
inline thread_local std::unordered_map<const char*, TraceStat> trace_stats;
inline thread_local bool trace_has_scored = false;
inline void Trace(const char* name, double value = 0) {
  TraceStat& stat = trace_stats[name];
  ++stat.count;
  stat.sum += value;
  stat.max = std::max(stat.max, value);
}
inline void Trace(const char* name, Duration value) { Trace(name, ToSeconds(value) * 1e3); }
// Names that start with '+' are printed as sum/max, if the sum is at least 3.
struct TraceTimer {
  const char* name;
  TimePoint start = BootClock::now();
  ~TraceTimer() { Trace(name, BootClock::now() - start); }
};
inline std::string TakeTrace() {
  std::map<std::string, TraceStat> merged;
  for (auto& [name, stat] : trace_stats) {
    TraceStat& total = merged[name];
    total = {total.count + stat.count, total.sum + stat.sum, std::max(total.max, stat.max)};
    stat = {};
  }
  std::string text;
  for (const auto& [name, stat] : merged) {
    if (stat.count == 0) continue;
    if (name[0] == '+') {
      if (stat.sum >= 3) text += fmt::format(" {}={:.0f}/{:.1f}", name, stat.sum, stat.max);
    } else if (stat.sum == 0) {
      text += fmt::format(" {}={:.0f}", name, stat.count);
    } else {
      text += fmt::format(" {}={:.0f}/{:.1f}/{:.0f}", name, stat.count, stat.sum / stat.count, stat.max);
    }
  }
  return text;
}
}  // namespace neurocut
