// The transactions that a run sends. HistoryRows reproduces them from the history.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/status.h"
#include "tools/history/history.pb.h"
#include "tools/tables/table_reader.h"
#include "tools/traffic/traffic_generator.h"

namespace neurocut::tools {

// Immutable, and so thread-safe.
class RowSource {
 public:
  virtual ~RowSource() = default;

  virtual void AppendJson(TrafficStream stream, uint64_t row_index, std::string& json) const = 0;
  // Also returns the row's label.
  virtual bool AppendLabelledJson(TrafficStream stream, uint64_t row_index,
                                  std::string& json) const = 0;
  // Appends the member "weights" of a batch of `row_count` rows, if the rows have weights.
  virtual void AppendWeights(TrafficStream /*stream*/, uint64_t /*first_row*/,
                             uint32_t /*row_count*/, std::string& /*json*/) const {}
};

// Both functions set the `traffic` of `history`.
std::unique_ptr<RowSource> CreateGeneratedRows(const model::FeatureSettings& features,
                                               uint32_t input_count, uint64_t seed,
                                               history::History& history);
// Reads the whole table into memory. Each stream starts at its own row and wraps around.
StatusOr<std::unique_ptr<RowSource>> LoadFileRows(TableReader& table,
                                                  const model::FeatureSettings& features,
                                                  uint32_t input_count, history::History& history);

}  // namespace neurocut::tools
