// The options that decide a row's label, weight and time. All processes of a stream must agree on
// them, so the cluster stores their hashes.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "tools/ingest/ingest_options.h"

namespace neurocut::tools::ingest {

inline constexpr std::string_view kWeightOptionName = "--weight-field";

// Stored, so it must never change.
struct StreamOptions {
  static constexpr size_t kOptionCount = 9;

  static StreamOptions Create(const IngestOptions& options);
  // Returns the names of the options whose hashes differ.
  std::vector<std::string_view> ListDifferences(const StreamOptions& other) const;

  int64_t start_time = INT64_MIN;  // Of the last run that gave one. ListDifferences ignores it.
  std::array<uint32_t, kOptionCount> hashes{};
  uint32_t revision = 0;  // Counts the changes of `hashes`.
};

}  // namespace neurocut::tools::ingest
