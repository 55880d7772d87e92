// Replay of a timeline on the reference.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/random.h"
#include "base/thread_pool.h"
#include "model/network.h"
#include "reference/reference.h"
#include "tools/verify/learning.h"
#include "tools/verify/report.h"
#include "tools/verify/timeline.h"

namespace neurocut::tools {

// Selects the versions whose scoring requests are replayed.
struct ScoreSample {
  bool Includes(Version version) const {
    return Random(CombineHashes(seed, version.value())).DrawBool(version_fraction);
  }

  // A fraction near 0 saves about 30% of the time at the benchmark's mix of rows, but can miss
  // a wrong score. Lower it for exploratory runs only; see journal/verification.md.
  double version_fraction = 1;
  uint64_t seed = 1;
};

struct ReplayOptions {
  ScoreSample score_sample;
  size_t thread_count = CountAvailableCores();
  uint64_t cache_limit_bytes = reference::Reference::kDefaultCacheLimitBytes;
  // If set, it is called at the start and after each version, with the rows so far and in all.
  std::function<void(uint64_t replayed_row_count, uint64_t total_row_count)> report_progress;
};

// The models that a replay trains. `network` must outlive it.
struct ReplayState {
  ReplayState(const model::Network& network, const ReplayOptions& options);

  ThreadPool thread_pool;
  reference::Reference reference;
  std::unique_ptr<model::Network> baseline_network;
  reference::Reference baseline;        // Logistic regression.
  StepLosses step_losses;               // Of all steps that were applied.
  std::optional<Version> last_version;  // The newest that was checked.
};

// Adds to the checks scores, training_scores and digests, and to the totals. Fails, changing
// nothing, if `timeline` has a step or a version that `state` has already passed.
Status ReplayTimeline(const Timeline& timeline, const ReplayOptions& options, ReplayState& state,
                      VerificationReport& report);

}  // namespace neurocut::tools
