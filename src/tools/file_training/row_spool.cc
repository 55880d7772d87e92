#include "tools/file_training/row_spool.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>
#include <cstring>

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "base/files.h"

namespace neurocut::tools {
namespace {

struct RowHeader {
  uint64_t byte_count;  // Of EncodeValues.
  uint64_t line_number;
  uint64_t label;
};

Status MakeFileError() {
  return MakeError(StatusCode::kInternal,
                   "cannot use a temporary file for the rows: {}; TMPDIR selects its directory",
                   std::strerror(errno));
}

std::FILE* OpenTemporaryFile() {
  std::string path = GetTemporaryDirectory() / "neurocut-XXXXXX";
  const int descriptor = mkstemp(path.data());
  if (descriptor < 0) return nullptr;
  unlink(path.c_str());
  return fdopen(descriptor, "w+");
}

void EncodeValues(const TableRow& row, std::string& bytes) {
  bytes.clear();
  for (const std::string& value : row.values) {
    AppendVarint(bytes, value.size());
    bytes += value;
  }
  for (const size_t slot : row.decimal_comma_slots) AppendVarint(bytes, slot);
}

uint64_t ExtendHash(uint64_t prefix_hash, uint64_t row_hash) {
  return HashBytes(ViewBytes(std::array{prefix_hash, row_hash}));
}

uint64_t ComputeRowKey(uint64_t field_hash, uint64_t other_hash) {
  return other_hash == 0 ? field_hash : ExtendHash(field_hash, other_hash);
}

size_t CountDistinctKeys(std::span<const RowSpool::RowKeys> row_keys,
                         uint64_t RowSpool::RowKeys::* key) {
  std::vector<uint64_t> hashes(row_keys.size());
  std::ranges::transform(row_keys, hashes.begin(), key);
  return CountDistinctHashes(std::move(hashes));
}

// Implements RowSpool::has_row_ids for the columns that `key` covers.
bool HasRowIds(std::span<const RowSpool::RowKeys> row_keys, uint64_t RowSpool::RowKeys::* key,
               size_t time_count, size_t id_count) {
  if (2 * time_count > row_keys.size()) return true;
  return 2 * id_count > row_keys.size() &&
         DistinguishesRows(id_count, CountDistinctKeys(row_keys, key));
}

// Whether the rows without a value in an id column have ids in their other columns, such as a
// terminal and a receipt number. A few rows are no evidence.
bool HasCompositeIds(std::span<const RowSpool::RowKeys> row_keys,
                     std::span<const uint64_t> other_hashes) {
  constexpr size_t kMinDistinctCount = 8;
  std::vector<uint64_t> value_hashes;
  std::vector<uint64_t> row_hashes;
  for (size_t index = 0; index < row_keys.size(); ++index) {
    if (row_keys[index].id_columns != row_keys[index].fields) continue;
    value_hashes.push_back(other_hashes[index]);
    row_hashes.push_back(row_keys[index].columns);
  }
  const size_t distinct_count = CountDistinctHashes(std::move(value_hashes));
  return distinct_count >= kMinDistinctCount &&
         DistinguishesRows(distinct_count, CountDistinctHashes(std::move(row_hashes)));
}

// All are 0 for a row without a timestamp.
struct TimestampHashes {
  uint64_t texts = 0;
  uint64_t milliseconds = 0;
  int64_t millisecond_sum = 0;
};

TimestampHashes HashTimestamps(const TableRow& row, const model::FeatureSettings& features) {
  TimestampHashes hashes;
  for (const std::string& text :
       std::span(row.values).first(features.categorical.size()).last(features.timestamp_count)) {
    if (text.empty()) continue;
    hashes.texts = HashBytes(text, hashes.texts);
    // ParseUnixMilliseconds drops the fraction of a Unix time in seconds.
    const int64_t milliseconds =
        ParseUnixMilliseconds(text).value_or(0) +
        std::llround(1000 * std::fmod(api::ParseFiniteNumber(text).value_or(0), 1));
    hashes.milliseconds = ExtendHash(hashes.milliseconds, milliseconds);
    hashes.millisecond_sum += milliseconds;
  }
  return hashes;
}

}  // namespace

StatusOr<RowSpool> RowSpool::Create(RequestRowReader& reader, uint64_t max_row_count) {
  RowSpool spool;
  spool.options_ = reader.options();
  spool.row_file_.reset(OpenTemporaryFile());
  spool.prefix_file_.reset(OpenTemporaryFile());
  std::FILE* file = spool.row_file_.get();
  if (file == nullptr || spool.prefix_file_ == nullptr) return MakeFileError();
  Prefix prefix;
  OtherColumnHasher other_columns;
  std::vector<uint64_t> other_value_hashes;
  std::vector<uint64_t> time_hashes;
  std::vector<uint64_t> id_hashes;
  std::vector<uint64_t> top_level_id_hashes;
  std::string bytes;
  for (RequestRow row; spool.row_count() < max_row_count;) {
    ASSIGN_OR_RETURN(const bool has_row, reader.ReadRow(row));
    if (!has_row) break;
    EncodeValues(reader.table_row(), bytes);
    const RowHeader header = {bytes.size(), row.line_number, row.label};
    const RowHashes hashes = HashRow(reader.table_row(), spool.options_);
    const auto other_hashes = other_columns.AddRow(reader.table_row(), spool.options_);
    const uint64_t row_hash = HashRowAsFloat16(reader.table_row(), spool.options_);
    const uint64_t field_hash =
        row.label ? HashFields(reader.table_row(), spool.options_) : row_hash;
    spool.id_column_finder_.AddRow(other_columns.cells());
    const auto [time_hash, millisecond_hash, millisecond_sum] =
        HashTimestamps(reader.table_row(), spool.options_.features);
    spool.row_keys_.push_back({field_hash, ComputeRowKey(field_hash, other_hashes.all),
                               ComputeRowKey(field_hash, other_hashes.top_level),
                               millisecond_hash});
    spool.row_keys_.back().millisecond_sum = millisecond_sum;
    spool.row_keys_.back().texts = HashRowTexts(reader.table_row(), spool.options_);
    for (const size_t slot : reader.table_row().case_folded_slots)
      spool.case_folded_slots_.insert(slot);
    other_value_hashes.push_back(other_hashes.all);
    if (time_hash != 0) time_hashes.push_back(time_hash);
    if (other_hashes.all != 0) id_hashes.push_back(time_hash + other_hashes.all);
    if (other_hashes.top_level != 0)
      top_level_id_hashes.push_back(time_hash + other_hashes.top_level);
    prefix = {prefix.byte_count + sizeof(header) + bytes.size(),
              {ExtendHash(prefix.hashes.as_float32, hashes.as_float32),
               ExtendHash(prefix.hashes.as_float64, hashes.as_float64)},
              other_columns.hashes()};
    if (std::fwrite(&prefix, sizeof(prefix), 1, spool.prefix_file_.get()) != 1 ||
        std::fwrite(&header, sizeof(header), 1, file) != 1 ||
        std::fwrite(bytes.data(), 1, bytes.size(), file) != bytes.size()) {
      return MakeFileError();
    }
    spool.row_hashes_.push_back(row_hash);
    spool.positive_count_ += row.label ? 1 : 0;
    spool.max_json_size_ = std::max(spool.max_json_size_, row.json.size());
    spool.may_be_truncated_ = reader.table_row().may_be_truncated;
  }
  spool.id_column_finder_.FinishInput();
  spool.ranked_columns_ = spool.RankColumns(spool.row_count());
  for (size_t index = 0; index < spool.row_count(); ++index) {
    spool.row_keys_[index].id_columns =
        spool.ComputeIdKey(index, spool.ranked_columns_, spool.ranked_columns_.id_column_count);
  }
  spool.has_composite_ids_ = spool.ranked_columns_.id_column_count == 0 ||
                             HasCompositeIds(spool.row_keys_, other_value_hashes);
  const size_t time_count = CountDistinctHashes(std::move(time_hashes));
  const size_t id_count = CountDistinctHashes(std::move(id_hashes));
  spool.has_top_level_ids_ = HasRowIds(spool.row_keys_, &RowKeys::top_level_columns, time_count,
                                       CountDistinctHashes(std::move(top_level_id_hashes)));
  spool.has_row_ids_ = spool.has_top_level_ids_ ||
                       HasRowIds(spool.row_keys_, &RowKeys::columns, time_count, id_count);
  const size_t distinct_row_count = CountDistinctKeys(spool.row_keys_, &RowKeys::columns);
  spool.has_distinct_timestamps_ = 2 * time_count > distinct_row_count;
  spool.has_distinct_other_values_ = DistinguishesRows(id_count, distinct_row_count);
  RETURN_IF_ERROR(spool.SeekToRow(0));
  return spool;
}

bool RowSpool::HasIdValue(uint64_t row_index) const {
  const RowKeys& keys = row_keys_[row_index];
  return (has_distinct_timestamps_ && keys.timestamps != 0) ||
         (has_composite_ids_ ? keys.columns : keys.id_columns) != keys.fields;
}

bool RowSpool::PrefixHasRowIds(uint64_t prefix_row_count) const {
  return has_row_ids_ ||
         ((has_distinct_timestamps_ || has_distinct_other_values_) &&
          2 * CountDistinctKeys(row_keys().first(prefix_row_count), &RowKeys::columns) >
              prefix_row_count);
}

RankedColumns RowSpool::RankColumns(uint64_t prefix_row_count) const {
  return id_column_finder_.RankColumns(
      prefix_row_count, CountDistinctKeys(row_keys().first(prefix_row_count), &RowKeys::columns));
}

uint64_t RowSpool::ComputeIdKey(uint64_t row_index, const RankedColumns& columns,
                                size_t column_count) const {
  return ComputeRowKey(row_keys_[row_index].fields, columns.HashValues(row_index, column_count));
}

StatusOr<RowSpool::Prefix> RowSpool::ReadPrefix(uint64_t row_count) {
  NEUROCUT_CHECK(row_count <= row_hashes_.size());
  Prefix prefix;
  if (row_count == 0) return prefix;
  if (std::fseek(prefix_file_.get(), static_cast<int64_t>((row_count - 1) * sizeof(prefix)),
                 SEEK_SET) != 0 ||
      std::fread(&prefix, sizeof(prefix), 1, prefix_file_.get()) != 1) {
    return MakeFileError();
  }
  return prefix;
}

Status RowSpool::SeekToRow(uint64_t row_index) {
  ASSIGN_OR_RETURN(const Prefix prefix, ReadPrefix(row_index));
  const auto offset = static_cast<int64_t>(prefix.byte_count);
  return std::fseek(row_file_.get(), offset, SEEK_SET) == 0 ? OkStatus() : MakeFileError();
}

Status RowSpool::ReadRow(uint64_t row_index, TableRow& row) {
  if (row_index != next_row_index_) RETURN_IF_ERROR(SeekToRow(row_index));
  next_row_index_ = row_index + 1;
  RowHeader header{};
  if (std::fread(&header, sizeof(header), 1, row_file_.get()) != 1) return MakeFileError();
  buffer_.resize(header.byte_count);
  if (std::fread(buffer_.data(), 1, buffer_.size(), row_file_.get()) != buffer_.size()) {
    return MakeFileError();
  }
  ByteReader reader(buffer_);
  row.values.resize(options_.features.categorical.size() + options_.features.numeric.size());
  for (std::string& value : row.values) value = reader.ReadBytes(reader.ReadVarint());
  row.decimal_comma_slots.clear();
  while (!reader.empty()) row.decimal_comma_slots.push_back(reader.ReadVarint());
  row.line_number = header.line_number;
  row.label = header.label != 0;
  return OkStatus();
}

StatusOr<std::string> RowSpool::FormatLines(std::vector<RowInterval> intervals) {
  intervals = MergeIntervals(std::move(intervals));
  std::string text = intervals.size() == 1 && intervals[0].size() == 1 ? "line " : "lines ";
  TableRow row;
  for (const RowInterval& interval : intervals) {
    RETURN_IF_ERROR(ReadRow(interval.begin, row));
    text += fmt::format("{}{}", &interval == intervals.data() ? "" : ", ", row.line_number);
    if (interval.size() == 1) continue;
    RETURN_IF_ERROR(ReadRow(interval.end - 1, row));
    text += fmt::format(" to {}", row.line_number);
  }
  return text;
}

std::vector<RowInterval> MergeIntervals(std::vector<RowInterval> intervals) {
  std::ranges::sort(intervals, {}, &RowInterval::begin);
  std::vector<RowInterval> merged;
  for (const RowInterval& interval : intervals) {
    if (interval.begin >= interval.end) continue;
    if (merged.empty() || merged.back().end < interval.begin) merged.push_back(interval);
    merged.back().end = std::max(merged.back().end, interval.end);
  }
  return merged;
}

std::vector<RowInterval> SubtractIntervals(std::vector<RowInterval> intervals,
                                           std::vector<RowInterval> removed_intervals) {
  removed_intervals = MergeIntervals(std::move(removed_intervals));
  std::vector<RowInterval> remainder;
  for (RowInterval rows : MergeIntervals(std::move(intervals))) {
    for (auto removed =
             std::ranges::upper_bound(removed_intervals, rows.begin, {}, &RowInterval::end);
         removed != removed_intervals.end() && removed->begin < rows.end; ++removed) {
      remainder.push_back({rows.begin, removed->begin});
      rows.begin = removed->end;
    }
    remainder.push_back(rows);
  }
  return MergeIntervals(std::move(remainder));
}

uint64_t CountRows(std::span<const RowInterval> intervals) {
  uint64_t row_count = 0;
  for (const RowInterval& interval : intervals) row_count += interval.size();
  return row_count;
}

}  // namespace neurocut::tools
