#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "model/sample_weights.h"
#include "runtime/row_key.h"
#include "tools/file_training/event_time.h"
#include "tools/file_training/rounded_ids.h"
#include "tools/file_training/row_identity.h"
#include "tools/tables/request_rows.h"

namespace neurocut::tools {

// One input of a RowSpool. Its rows have the indices from `begin` to before `end`.
struct SpooledFile {
  uint64_t row_count() const { return end - begin; }
  bool HasRow(uint64_t row_index) const { return begin <= row_index && row_index < end; }
  auto row_indices() const { return std::views::iota(begin, end); }

  std::string path;
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t positive_count = 0;
  int64_t max_time = INT64_MIN;
  bool may_be_truncated = false;           // That of its last TableRow.
  std::string_view compressor_name;        // Likewise.
  Status spelling_error;                   // See SpellingCounter.
  std::optional<uint64_t> rounded_id_row;  // See FindRoundedRun.
  std::optional<uint64_t> float32_id_row;  // See Float32IdFinder.
  std::vector<Float32Id> doubtful_ids;     // Likewise.
};

// A validated copy of all rows of a command's inputs, in an unnamed temporary file. It lets a pipe
// be validated and hashed before any row is sent, and it cannot change between the two passes.
// Not thread-safe.
class RowSpool {
 public:
  // Either column may be empty, and they must differ. Times after `now`, in Unix seconds, are
  // errors.
  static StatusOr<RowSpool> Create(std::string id_column, std::string time_column, int64_t now,
                                   bool has_several_inputs);

  // Reads the input to its end, and reports its summary. One without rows is an error, or is left
  // out of files() with options.accepts_empty_input.
  Status AddFile(const std::string& path, ModelDescription model, TableOptions options,
                 const NoteHandler& on_note);

  // Orders files() by their latest times, and leaves the row indices as they are.
  void SortFilesByTime();

  const std::string& id_column() const { return id_column_; }
  const std::string& time_column() const { return time_column_; }
  std::string_view request_key() const { return request_key_; }
  std::span<const SpooledFile> files() const { return files_; }
  uint64_t row_count() const { return labels_.size(); }
  size_t max_json_size() const { return max_json_size_; }
  // By row index. Each is empty without its column.
  std::span<const runtime::RowKey> keys() const { return keys_; }
  std::span<const EventTime> times() const { return times_; }

  // By index in `file`. Empty without a time column.
  std::span<const EventTime> GetTimes(const SpooledFile& file) const {
    return times_.empty() ? times() : times().subspan(file.begin, file.row_count());
  }

  // One key for each reading of the row's numbers. The first is that in keys().
  KeyList ListKeys(uint64_t row_index) const;
  // Those, and the keys that the row has if it was learned before some of its fields were added.
  KeyList ListPossibleKeys(uint64_t row_index) const;
  // The keys that the row has if it was learned with the other label.
  KeyList ListOppositeLabelKeys(uint64_t row_index) const;
  // The key that the row's id has if it was learned as positive, whatever its other values.
  // It compares as kRespelledId with that of another spelling.
  runtime::RowKey MakePositiveLabelKey(uint64_t row_index) const;
  // The keys that the cluster stores with the row. Empty without an id column.
  KeyList ListStoredKeys(uint64_t row_index) const;
  // LongId::AppendRoundingKeys for each reading. For a doubtful id, ListFloat32Keys and
  // kFloat32MarkerKey.
  KeyList ListRoundingKeys(uint64_t row_index) const;
  // MakeFloat32Key for each reading. Empty unless the id is an integer over 2^24.
  KeyList ListFloat32Keys(uint64_t row_index) const;
  bool HasDoubtfulId(uint64_t row_index) const { return doubtful_rows_.contains(row_index); }
  // RowKeyHasher::HashValues. Empty unless there are several inputs, and no ids.
  std::span<const uint64_t> ListValueHashes(uint64_t row_index) const {
    return value_hashes_.empty() ? std::span<const uint64_t>() : value_hashes_[row_index];
  }
  bool GetLabel(uint64_t row_index) const { return labels_[row_index]; }
  bool has_weights() const { return !weights_.empty(); }
  float GetWeight(uint64_t row_index) const { return model::GetSampleWeight(weights_, row_index); }
  uint64_t GetLineNumber(uint64_t row_index) const { return line_numbers_[row_index]; }
  // Of the text, labels and weights of the first `row_count` rows of `file`, which has that many.
  uint64_t GetPrefixHash(const SpooledFile& file, uint64_t row_count) const {
    return prefix_hashes_[file.begin + row_count - 1];
  }
  size_t GetJsonSize(uint64_t row_index) const {
    return json_offsets_[row_index + 1] - json_offsets_[row_index];
  }
  // Appends the RequestRow::json. Fastest for consecutive indices.
  Status AppendJson(uint64_t row_index, std::string& output);

  // Returns a text such as "lines 2 to 40, 77", with the paths if there are several files.
  // `row_indices` must not be empty. The text names only the first `max_range_count` ranges.
  std::string FormatLines(std::vector<uint64_t> row_indices, size_t max_range_count = 20) const;

 private:
  struct FileCloser {
    void operator()(std::FILE* file) const { std::fclose(file); }
  };

  RowSpool() = default;
  Status ReadRows(RequestRowReader& reader, std::span<const std::string> added_names,
                  SpooledFile& file);
  // RowIdentity::value_hashes.
  std::span<const ValueHashes> GetIdentityHashes(uint64_t row_index) const;
  // The distinct readings without added fields, which a row has whenever it was learned.
  std::span<const uint32_t> GetOriginalReadings(uint64_t row_index) const;

  std::string id_column_;
  std::string time_column_;
  int64_t now_ = 0;
  bool has_several_inputs_ = false;
  std::shared_ptr<std::string> inferred_negative_value_ = std::make_shared<std::string>();
  std::string_view request_key_;
  std::vector<SpooledFile> files_;
  std::unique_ptr<std::FILE, FileCloser> json_file_;
  uint64_t next_row_index_ = UINT64_MAX;  // At the position of json_file_, after a read.
  std::vector<uint64_t> json_offsets_ = {0};
  size_t max_json_size_ = 0;
  std::vector<bool> labels_;
  std::vector<float> weights_;  // It ends with the last weight other than 1.
  std::vector<uint64_t> line_numbers_;
  std::vector<uint64_t> prefix_hashes_;
  std::vector<runtime::RowKey> keys_;
  std::vector<ValueHashes> identity_hashes_;
  std::vector<uint64_t> identity_hash_offsets_ = {0};  // By row index.
  std::vector<float> float32_ids_;  // Float32IdFinder::AddId. It ends with the last that is not 0.
  absl::flat_hash_set<uint64_t> doubtful_rows_;  // Those of SpooledFile::doubtful_ids.
  std::vector<LongId> long_ids_;                 // It ends with the last id that is long.
  std::vector<std::array<uint64_t, 2>> value_hashes_;
  std::vector<EventTime> times_;
};

}  // namespace neurocut::tools
