// The last check of a score before it is written, independent of the protocol.
#pragma once

#include <algorithm>
#include <optional>

#include "runtime/gateway_service.h"
#include "runtime/identifiers.h"

namespace neurocut::api {

// Keeps the scores of one connection or stream fresh and in version order.
class VersionFloor {
 public:
  // Gives `score` the version of the last written score, if that is newer and has the same state.
  void AdoptLastVersion(runtime::ScoreReply& score) const {
    if (score.current.version < last_score_version_.version && score.state &&
        score.state == last_score_state_) {
      score.current = last_score_version_;
    }
  }

  // Returns nullopt if a score at `current` may be written at `now`. Otherwise returns the
  // min_version with which to score the request again.
  std::optional<Version> GetRescoreVersion(const runtime::CurrentVersion& current,
                                           TimePoint now) const {
    if (now - current.committed_after >= runtime::kMaxVersionAge) {
      return std::max(floor_, current.version.GetNext());
    }
    if (current.version < floor_) return floor_;
    return std::nullopt;
  }

  Version floor() const { return floor_; }

  // Call it for each version that is written. Returns the newest version so far.
  Version RecordVersion(Version version) { return floor_ = std::max(floor_, version); }
  void RecordScore(const runtime::ScoreReply& score) {
    RecordVersion(score.current.version);
    last_score_version_ = score.current;
    last_score_state_ = score.state;
  }

 private:
  Version floor_;
  runtime::CurrentVersion last_score_version_;
  std::optional<wire::StateId> last_score_state_;
};

}  // namespace neurocut::api
