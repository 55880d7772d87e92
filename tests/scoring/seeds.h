#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <cstdlib>
#include <string>

namespace neurocut::scoring {

inline uint64_t GetEnvironmentNumber(const char* name, uint64_t default_value) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

// Seeds from 1 on, as test parameters. SCENARIO_FIRST_SEED and SCENARIO_SEED_COUNT select others.
inline auto ListSeeds(uint64_t default_seed_count) {
  const uint64_t first_seed = GetEnvironmentNumber("SCENARIO_FIRST_SEED", 1);
  return testing::Range(
      first_seed, first_seed + GetEnvironmentNumber("SCENARIO_SEED_COUNT", default_seed_count));
}

}  // namespace neurocut::scoring
