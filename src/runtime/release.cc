#include "runtime/release.h"

#include "model/arithmetic.h"

namespace neurocut::runtime {

VersionRange GetSupportedClusterVersions() { return {.min = 4, .max = 5}; }

void AdaptRecordToRelease(wire::Record& record) {
  // A newer coordinator's fields described its own records, and this one cannot update them.
  record.DiscardUnknownFields();
  record.set_arithmetic_version(model::kArithmeticVersion);
}

}  // namespace neurocut::runtime
