// Checks client histories against the promises that clients can observe.
#pragma once

#include <span>

#include "base/status.h"
#include "verify/replay.h"
#include "verify/report.h"
#include "verify/requests.h"

namespace neurocut {

struct VerifyOptions {
  ReplayOptions replay;
  // The cluster's initial model. If it is null, it is generated from the histories' model text.
  const Network* network = nullptr;
  // Runs the learning check even if every run is shorter than 5 minutes.
  bool require_learning = false;
};

// `histories` must include every client that trained the cluster since its creation, in any order.
// A broken promise is a failed check in the report. The call itself fails if the histories cannot
// be interpreted: there are none, one is repeated, their models differ from each other or from
// the verifier's, or a limit is exceeded.
StatusOr<VerificationReport> VerifyHistories(std::span<const NamedHistory> histories,
                                             const VerifyOptions& options);

}  // namespace neurocut
