// Where the time of one score goes (docs/performance.md).
#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"
#include "runtime/quantiles.h"

namespace neurocut::runtime {

// The time from a hop's start to one reply: until its first request was sent, on the server, and
// the rest. `transit` includes the time in socket buffers, and the wait before a hedge.
inline constexpr std::array kReplyPartNames = {"send", "server_queue", "server_compute", "transit"};
// In microseconds, since every score has a copy.
using ReplyParts = std::array<uint32_t, kReplyPartNames.size()>;
// Later stages are added to the last of these.
inline constexpr size_t kTracedStageCount = 3;

// Sums over the hops of one pass. Each hop's duration is divided at its first and median replies.
struct HopDurations {
  Duration first_reply{};
  Duration median_reply{};
  Duration last_reply{};    // Of the hops whose last reply answered the first request.
  Duration hedged_reply{};  // Of the hops whose last reply answered a hedge.
  // For each stage, the reply at each of kQuantiles.
  std::array<std::array<ReplyParts, kQuantiles.size()>, kTracedStageCount> replies{};

  // Adds the reply that came as number `rank`, from 1, of its hop's `reply_count`. `send_delay` and
  // `latency` count from the hop's start. The last two arguments are from the wire::StageReply.
  void AddReply(size_t stage_index, size_t rank, size_t reply_count, Duration send_delay,
                Duration latency, Duration residence, Duration queue_delay);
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
