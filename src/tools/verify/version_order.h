// The checks that compare versions with each client machine's clock.
#pragma once

#include <span>

#include "tools/verify/report.h"
#include "tools/verify/requests.h"

namespace neurocut::tools {

// Fills in the checks version_order, connection_order and freshness. Times are compared only
// between histories with the same machine_id.
void CheckVersionOrder(std::span<const NamedHistory> histories, VerificationReport& report);

}  // namespace neurocut::tools
