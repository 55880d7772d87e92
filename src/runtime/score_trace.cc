#include "runtime/score_trace.h"

#include <algorithm>

namespace neurocut::runtime {

void HopDurations::AddReply(size_t stage_index, size_t rank, size_t reply_count,
                            Duration send_delay, Duration latency, Duration residence,
                            Duration queue_delay) {
  // A server's clock may run faster than this one.
  residence = std::min(residence, latency - send_delay);
  queue_delay = std::min(queue_delay, residence);
  const std::array<Duration, kReplyPartNames.size()> parts = {
      send_delay, queue_delay, residence - queue_delay, latency - send_delay - residence};
  for (size_t quantile_index = 0; quantile_index < kQuantiles.size(); ++quantile_index) {
    if (kQuantiles[quantile_index].GetRank(reply_count) != rank) continue;
    ReplyParts& sums = replies[std::min(stage_index, kTracedStageCount - 1)][quantile_index];
    for (size_t index = 0; index < parts.size(); ++index) {
      sums[index] += static_cast<uint32_t>(parts[index] / 1us);
    }
  }
}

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
