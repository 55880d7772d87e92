// Checks client histories against the promises that clients can observe.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "base/status.h"
#include "tools/verify/replay.h"
#include "tools/verify/report.h"
#include "tools/verify/requests.h"

namespace neurocut::tools {

struct VerifyOptions {
  ReplayOptions replay;
  // The cluster's initial model. If it is null, it is generated from the histories' model text.
  const model::Network* network = nullptr;
  // Runs the learning check even if every run is shorter than 5 minutes.
  bool require_learning = false;
};

// Keeps the reference between calls, so that each run is replayed once. Not thread-safe.
class Verifier {
 public:
  explicit Verifier(VerifyOptions options) : options_(std::move(options)) {}

  // `histories` must include every client that trained the cluster since its creation. They start
  // with those of the previous call, if any, and are otherwise in any order. The report covers all.
  // A broken promise is a failed check in the report. The call itself fails if the histories cannot
  // be interpreted: there are none, one is repeated, their models differ from each other or from
  // the verifier's, a limit is exceeded, or an added one overlaps the steps of the previous call.
  StatusOr<VerificationReport> VerifyHistories(std::span<const NamedHistory> histories);

 private:
  VerifyOptions options_;
  std::unique_ptr<model::Network> generated_network_;
  std::optional<ReplayState> state_;
  size_t replayed_history_count_ = 0;
  VerificationReport replay_report_;  // What ReplayTimeline has added in all calls.
};

}  // namespace neurocut::tools
