#include "runtime/score_trace.h"

#include <algorithm>

namespace neurocut::runtime {

ScoreParts SplitScoreLatency(const ScoreStageTimes& times) {
  const HopDurations& hops = times.hops;
  const Duration remainder = times.pass_end_time - times.pass_start_time - hops.first_reply -
                             hops.median_reply - hops.last_reply - hops.hedged_reply;
  return {times.cut_time - times.arrival_time,
          times.pass_start_time - times.cut_time,
          hops.first_reply,
          hops.median_reply,
          hops.last_reply,
          hops.hedged_reply,
          times.is_forwarded ? Duration() : remainder,
          times.is_forwarded ? remainder : Duration(),
          std::max(times.read_end_time - times.pass_end_time, Duration())};
}

}  // namespace neurocut::runtime
