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

// The models that a replay trains. `initial_network` must outlive it.
struct ReplayState {
  ReplayState(const model::Network& initial_network, const ReplayOptions& options);

  // Returns both models to their initial parameters and rates.
  void ResetModels();

  const model::Network& network;
  const uint64_t cache_limit_bytes;
  ThreadPool thread_pool;
  std::optional<reference::Reference> reference;  // Always set, like `baseline`.
  std::unique_ptr<model::Network> baseline_network;
  std::optional<reference::Reference> baseline;  // Logistic regression.
  std::map<Version, wire::TrainingRates> rates;  // For the steps after each version.
  Version last_admin_version;                    // Of the last admin action that was applied.
  Version last_rollback_version;
  StepLosses step_losses;               // Of all steps that were applied.
  std::optional<Version> last_version;  // The newest that was checked.
};

// Adds to the checks scores, training_scores and digests, and to the totals. Fails, changing
// nothing, if `timeline` has a step or a version that `state` has already passed. Also fails on
// a change of rates that the model does not allow.
Status ReplayTimeline(const Timeline& timeline, const ReplayOptions& options, ReplayState& state,
                      VerificationReport& report);

}  // namespace neurocut::tools
