// Reading, writing and interpreting histories; history.proto defines their content.
#pragma once

#include <bit>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/status.h"
#include "model/rows.h"
#include "model/settings.h"
#include "tools/history/history.pb.h"
#include "tools/traffic/traffic_generator.h"

namespace neurocut::tools {

// The file is "NCUTHIST", a 32-bit format version, and one checksummed zstd frame that holds the
// History message, in which the numbers of each batch are differences from the previous batch.
// Replaces `path` only once the new content is completely written.
Status WriteHistory(const std::filesystem::path& path, history::History history);

// Fails with kDataLoss if the file is damaged. In the result, every stream_index and producer_index
// is in range, every drift_period is above 0, and every row_ranges has an even size.
StatusOr<history::History> ReadHistory(const std::filesystem::path& path);

// Replaces each directory in `paths` with the *.history files in it and its subdirectories, sorted
// by path. Fails with kNotFound if a directory cannot be read or has no such file.
StatusOr<std::vector<std::string>> ListHistoryFiles(std::span<const std::string> paths);

// One term of ScoredVersion.checksum.
inline uint64_t HashScore(uint64_t row_index, float logit, float score) {
  return CombineHashes(
      row_index, uint64_t{std::bit_cast<uint32_t>(logit)} << 32 | std::bit_cast<uint32_t>(score));
}

// One term of TrainingAttempt.score_checksum. `row_index` is the position in the stream.
inline uint64_t HashTrainingScore(uint64_t row_index, float score) {
  return HashScore(row_index, 0, score);
}

struct RowRange {
  uint64_t first_row = 0;
  uint64_t row_count = 0;

  bool operator==(const RowRange&) const = default;
};

// `ranges` must be disjoint, and may be in any order. Adjacent ranges are merged.
void EncodeRowRanges(std::vector<RowRange> ranges, history::ScoredVersion& scored);
// Returns disjoint ranges in ascending order.
std::vector<RowRange> DecodeRowRanges(const history::ScoredVersion& scored);

// The index in a file of `file_row_count` > 0 rows of the row `row_index` of a stream.
inline uint64_t GetFileRowIndex(uint64_t stream_id, uint64_t row_index, uint64_t file_row_count) {
  return (MixBits(stream_id) % file_row_count + row_index) % file_row_count;
}

// Reproduces the rows that a history refers to. Immutable, and so thread-safe.
class HistoryRows {
 public:
  // `settings` are those of history.model_toml(). The result refers to neither argument.
  static StatusOr<HistoryRows> Create(const history::History& history,
                                      const model::ModelSettings& settings);

  // `stream_index` must be below history.streams_size().
  void AppendRows(uint32_t stream_index, RowRange range, model::RowBatch& rows) const;
  void AppendLabelledRows(uint32_t stream_index, RowRange range, model::LabelledRows& rows) const;

 private:
  HistoryRows() = default;

  uint32_t input_count_ = 0;
  std::vector<TrafficStream> streams_;
  std::optional<TrafficGenerator> generator_;
  model::LabelledRows file_rows_;  // Used if generator_ is absent.
};

}  // namespace neurocut::tools
