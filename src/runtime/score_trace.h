// Where the time of one score goes (docs/performance.md).
#pragma once

#include <array>

#include "base/time.h"

namespace neurocut::runtime {

// Sums over the hops of one pass. Each hop's duration is divided at its first and median replies.
struct HopDurations {
  Duration first_reply{};
  Duration median_reply{};
  Duration last_reply{};    // Of the hops whose last reply answered the first request.
  Duration hedged_reply{};  // Of the hops whose last reply answered a hedge.
};

// When a request reached each stage. The version read and the pass both start at `cut_time`.
struct ScoreStageTimes {
  TimePoint arrival_time;
  TimePoint cut_time;
  TimePoint read_end_time;
  TimePoint pass_end_time;
  // These two describe the pass that finished last.
  TimePoint pass_start_time = cut_time;
  HopDurations hops;
  // A peer gateway scored the request, from `cut_time` until `pass_end_time`.
  bool is_forwarded = false;
};

inline constexpr std::array kScorePartNames = {"batching",     "pass_wait",  "first_reply",
                                               "median_reply", "last_reply", "hedged_reply",
                                               "merge",        "peer",       "version_read"};
using ScoreParts = std::array<Duration, kScorePartNames.size()>;

// Divides the time from the arrival until the end of both the pass and the version read.
ScoreParts SplitScoreLatency(const ScoreStageTimes& times);

}  // namespace neurocut::runtime
