#pragma once

#include <absl/functional/function_ref.h>
#include <gtest/gtest.h>

#include <cstdint>

namespace neurocut::simulation {

// An expected failure: passes if a limit is violated with one of `seed_count` seeds, from
// `first_seed` on. That seed showed the violation, and the others allow for changes in the
// simulation's timing.
inline void ExpectKnownViolation(uint64_t first_seed,
                                 absl::FunctionRef<bool(uint64_t seed)> is_violated,
                                 uint64_t seed_count = 100) {
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    if (is_violated(seed)) return testing::Test::RecordProperty("seed", static_cast<int>(seed));
  }
  ADD_FAILURE() << "the known issue is gone; make this a regular test, and update "
                   "docs/known-issues.md";
}

}  // namespace neurocut::simulation
