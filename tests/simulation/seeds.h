#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <cstdlib>
#include <string>

namespace neurocut::simulation {

inline uint64_t GetEnvironmentNumber(const char* name, uint64_t default_value) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

inline uint64_t GetFirstSeed() { return GetEnvironmentNumber("SCENARIO_FIRST_SEED", 1); }

// The seed that SCENARIO_TRACE_SEED names, or 0.
inline uint64_t GetTraceSeed() { return GetEnvironmentNumber("SCENARIO_TRACE_SEED", 0); }

// Seeds from 1 on. SCENARIO_FIRST_SEED and SCENARIO_SEED_COUNT, or SCENARIO_TRACE_SEED alone,
// select others.
inline auto ListSeeds(uint64_t default_seed_count) {
  if (GetTraceSeed() != 0) return testing::Range(GetTraceSeed(), GetTraceSeed() + 1);
  const uint64_t first_seed = GetFirstSeed();
  return testing::Range(
      first_seed, first_seed + GetEnvironmentNumber("SCENARIO_SEED_COUNT", default_seed_count));
}

}  // namespace neurocut::simulation
