#include "tools/inspect/column_profile.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

#include "base/bytes.h"
#include "base/thread_pool.h"
#include "model/categories.h"
#include "model/features.h"
#include "model/settings_checks.h"
#include "model/timestamps.h"
#include "tools/file_training/prediction_metrics.h"
#include "tools/inspect/column_type.h"
#include "tools/inspect/value_sample.h"
#include "tools/tables/cell_text.h"
#include "tools/tables/label_run_limits.h"
#include "tools/tables/spelling_counter.h"

namespace neurocut::tools {
namespace {

constexpr size_t kMaxSampleRows = 200'000;
constexpr size_t kMaxSampleCells = 20'000'000;
// With fewer rows of either label, a column can separate them by chance.
constexpr uint64_t kMinRowsOfEachLabel = 10;
constexpr double kMinLongNumber = 1e9;

struct SampleRow {
  uint64_t priority = 0;  // Random. The sample is the rows with the lowest ones.
  bool label = false;
  std::vector<CellKeys> cells;  // By column; may end early.
};

// One row of one column of the sample.
struct SampleCell {
  CellKeys keys;
  uint8_t half_index = 0;  // Each half of the sample predicts the other.
  bool label = false;
};

bool IsFormattedNumber(std::string_view text) {
  // Matching single bytes of the currency signs and the no-break space is enough for a warning.
  constexpr std::string_view kMarks = ",%$\u00a3\u20ac\u00a0";
  return std::ranges::all_of(text,
                             [&](char byte) {
                               return kMarks.contains(byte) ||
                                      std::string_view("0123456789.+- ").contains(byte);
                             }) &&
         text.find_first_of(kMarks) != std::string_view::npos;
}

bool HasDotBetweenDigits(std::string_view text) {
  for (size_t index = 1; index + 1 < text.size(); ++index) {
    if (text[index] == '.' && absl::ascii_isdigit(text[index - 1]) &&
        absl::ascii_isdigit(text[index + 1]))
      return true;
  }
  return false;
}

// The result may refer to either argument. A text that a model refuses stays as it is.
std::string_view GetCategory(std::string_view text, std::string& buffer) {
  if (model::IsTriviallyCanonical(text)) return text;
  return model::CanonicalizeCategory(text, buffer, {.maps_boolean_letters = true}).value_or(text);
}

// Returns nullopt from the column's first cell on that is no timestamp.
std::optional<model::TimeOfWeek> CountTime(std::string_view text, bool is_sampled,
                                           uint64_t line_number, TimeStatistics& times) {
  if (times.first_invalid_line_number != 0) return std::nullopt;
  std::string buffer;
  const StatusOr<model::WrittenTime> time =
      model::ParseWrittenTime(model::CanonicalizeTimestamp(text, buffer).value_or(""));
  if (!time.ok()) {
    times.first_invalid_line_number = line_number;
    return std::nullopt;
  }
  if (is_sampled) times.zones.AddTime(*time);
  return time->ComputeTimeOfWeek();
}

// Spares the columns of other text the time of IsDateText.
bool MayHoldDates(const TimeStatistics& times) {
  constexpr uint64_t kMinCheckedCount = 1000;
  return times.checked_count < kMinCheckedCount || times.date_count > 0;
}

std::vector<SampleCell> ExtractColumn(const std::vector<SampleRow>& sample, size_t column_index) {
  std::vector<SampleCell> cells(sample.size());
  std::ranges::transform(sample, cells.begin(), [column_index](const SampleRow& row) {
    return SampleCell{column_index < row.cells.size() ? row.cells[column_index] : CellKeys(),
                      static_cast<uint8_t>(row.priority % 2), row.label};
  });
  return cells;
}

KeyStatistics ComputeKeyStatistics(const std::vector<SampleCell>& cells,
                                   uint32_t CellKeys::* member) {
  // For each key, the rows by half of the sample and by label.
  absl::flat_hash_map<uint32_t, std::array<std::array<uint32_t, 2>, 2>> counts;
  KeyStatistics statistics;
  uint64_t positive_count = 0;
  for (const SampleCell& cell : cells) {
    ++counts[cell.keys.*member][cell.half_index][cell.label];
    statistics.present_count += cell.keys.*member != kAbsentKey;
    positive_count += cell.label;
  }
  statistics.distinct_count = counts.size() - counts.count(kAbsentKey);
  if (statistics.present_count == 0 ||
      std::min(positive_count, cells.size() - positive_count) < kMinRowsOfEachLabel) {
    return statistics;
  }
  const float prior = static_cast<float>(positive_count) / cells.size();
  std::vector<Prediction> predictions;
  predictions.reserve(cells.size());
  for (const SampleCell& cell : cells) {
    const auto [negatives, positives] = counts[cell.keys.*member][1 - cell.half_index];
    predictions.push_back({(positives + prior) / (negatives + positives + 1), cell.label});
  }
  statistics.auc = ComputeAuc(predictions);
  return statistics;
}

CountsByValue CountLabelsByValue(std::vector<SampleCell> cells) {
  std::erase_if(cells, [](const SampleCell& cell) { return cell.keys.bucketed == kAbsentKey; });
  std::ranges::sort(cells, {}, [](const SampleCell& cell) { return cell.keys.number; });
  CountsByValue counts_by_value;
  for (const SampleCell& cell : cells) {
    if (counts_by_value.empty() || counts_by_value.back().first != cell.keys.number) {
      counts_by_value.emplace_back(cell.keys.number, LabelCounts());
    }
    LabelCounts& counts = counts_by_value.back().second;
    ++counts.row_count;
    counts.positive_count += cell.label;
  }
  return counts_by_value;
}

class Profiler {
 public:
  explicit Profiler(bool has_decimal_comma) : has_decimal_comma_(has_decimal_comma) {}

  Status AddRow(const TableRow& row) {
    ++profile_.row_count;
    profile_.positive_count += row.label;
    label_runs_.AddRow(row.label, row.weight);
    SampleRow sample_row{generator_(), row.label};
    const bool is_sampled =
        sample_.size() < GetSampleCapacity() || sample_row.priority < sample_.front().priority;
    for (size_t position = 0; position < row.other_cells.size(); ++position) {
      const auto& [name, text] = row.other_cells[position];
      size_t index = position;
      if (index >= states_.size() || profile_.columns[index].name != name) {
        ASSIGN_OR_RETURN(index, FindColumnIndex(std::string(name)));
      }
      ColumnProfile& column = profile_.columns[index];
      column.has_ambiguous_name |=
          std::exchange(states_[index].last_row_number, profile_.row_count) == profile_.row_count;
      states_[index].spellings.AddCell(text, row.label);
      const std::optional<double> number = ParseCellNumber(text, has_decimal_comma_);
      if (is_sampled) sample_row.cells.resize(states_.size());
      if (!number && IsAbsentCell(text)) {
        const uint32_t marker_index = CountMarker(text, column.markers);
        if (is_sampled) sample_row.cells[index].marker_index = marker_index;
        continue;
      }
      TimeStatistics& times = column.times;
      if (is_sampled || times.checked_count == 0) CountDate(text, states_[index], times);
      CountCell(index, text, number, row.line_number);
      const std::optional time = CountTime(text, is_sampled, row.line_number, times);
      if (!is_sampled) continue;
      sample_row.cells[index] = EncodeCell(text, number);
      if (!time) continue;
      sample_row.cells[index].weekday = time->weekday;
      sample_row.cells[index].hour = time->hour;
    }
    for (const std::string_view name : row.nested_keys) {
      ASSIGN_OR_RETURN(const size_t index, FindColumnIndex(std::string(name)));
      profile_.columns[index].has_nested_value = true;
    }
    if (is_sampled) {
      sample_.push_back(std::move(sample_row));
      std::ranges::push_heap(sample_, {}, &SampleRow::priority);
    }
    while (sample_.size() > GetSampleCapacity()) {
      std::ranges::pop_heap(sample_, {}, &SampleRow::priority);
      sample_.pop_back();
    }
    return OkStatus();
  }

  TableProfile Finish() {
    ThreadPool threads(std::clamp<size_t>(states_.size(), 1, CountAvailableCores()));
    threads.RunTasks(states_.size(), [this](size_t index, size_t /*thread_index*/) {
      ColumnProfile& column = profile_.columns[index];
      column.spelling_collision = states_[index].spellings.DescribeCollision(
          {profile_.row_count - profile_.positive_count, profile_.positive_count});
      std::vector<SampleCell> cells = ExtractColumn(sample_, index);
      column.exact = ComputeKeyStatistics(cells, &CellKeys::exact);
      column.bucketed = ComputeKeyStatistics(cells, &CellKeys::bucketed);
      SummarizeValues(states_[index].values, column);
      column.sample.resize(cells.size());
      std::ranges::transform(cells, column.sample.begin(), &SampleCell::keys);
      if (column.has_only_integers) {
        column.integers = ComputeIntegerStatistics(CountLabelsByValue(std::move(cells)));
      }
    });
    for (const SampleRow& row : sample_) profile_.sample_labels.push_back(row.label);
    profile_.run_limits = label_runs_.DeriveLimits();
    profile_.feed_limit = label_runs_.DeriveFeedLimit();
    return std::move(profile_);
  }

 private:
  struct ColumnState {
    uint64_t last_row_number = 0;
    std::optional<double> last_number;
    std::optional<double> last_unix_seconds;
    std::optional<std::string> first_other_text;
    SpellingCounter spellings;
    ValueSample values;
  };

  size_t GetSampleCapacity() const {
    return std::min(kMaxSampleRows, kMaxSampleCells / std::max<size_t>(1, states_.size()));
  }

  StatusOr<size_t> FindColumnIndex(const std::string& name) {
    const auto [entry, is_new] = indices_.emplace(NormalizeText(name), states_.size());
    if (is_new) {
      RETURN_IF_ERROR(
          model::CheckRange("the number of columns", states_.size() + 1, 1, model::kMaxFieldCount));
      profile_.columns.push_back({.name = std::string(absl::StripAsciiWhitespace(name))});
      states_.emplace_back();
    }
    return entry->second;
  }

  CellKeys EncodeCell(std::string_view text, std::optional<double> number) const {
    const model::Field& field = encoder_.fields().front();
    std::string buffer;
    return {.exact = encoder_.EncodeCategorical(field, GetCategory(text, buffer)),
            .bucketed = number ? encoder_.EncodeNumeric(field, *number) : kAbsentKey,
            .number = number.value_or(0)};
  }

  // Returns CellKeys::marker_index. Without white space, a marker has few spellings.
  uint32_t CountMarker(std::string_view cell, std::vector<AbsenceMarker>& markers) const {
    const std::string text(absl::StripAsciiWhitespace({cell.data(), cell.size()}));
    if (text.empty()) return kAbsentKey;
    const size_t index = std::ranges::find(markers, text, &AbsenceMarker::text) - markers.begin();
    if (index == markers.size()) {
      markers.push_back({text, encoder_.EncodeCategorical(encoder_.fields().front(), text)});
    }
    ++markers[index].row_count;
    return index;
  }

  void SummarizeValues(const ValueSample& values, ColumnProfile& column) const {
    ValueStatistics& statistics = column.values;
    if (statistics.present_count == 0) return;
    // The sample of rows is exact for a small file, and otherwise a lower bound.
    const uint64_t sampled_count = column.exact.distinct_count;
    statistics.distinct_count =
        sample_.size() == profile_.row_count
            ? sampled_count
            : std::max(sampled_count,
                       std::min(values.EstimateDistinctCount(), statistics.present_count));
    // Only the sample of rows is sure to hold a frequent value.
    statistics.rows_per_value =
        static_cast<double>(column.exact.present_count) / std::max<uint64_t>(sampled_count, 1);
    if (sample_.size() < profile_.row_count) {
      statistics.rows_per_value =
          std::max(statistics.rows_per_value, values.EstimateRowsPerValue());
    }
    const std::string& text = values.majority_text();
    statistics.majority_text = has_decimal_comma_ ? ReplaceDecimalComma(text).value_or(text) : text;
    statistics.majority_key = EncodeCell(text, std::nullopt).exact;
  }

  // Updates the statistics that cover every row. The cell is not absent.
  void CountCell(size_t index, std::string_view text, std::optional<double> number,
                 uint64_t line_number) {
    ColumnProfile& column = profile_.columns[index];
    ColumnState& state = states_[index];
    column.versions.AddCell(text);
    std::string buffer;
    // The bits of a fraction identify it too, and are faster to get than its canonical text.
    const std::array number_bits = {number.value_or(0)};
    const bool is_fraction = number && *number != std::floor(*number);
    const std::string_view category =
        is_fraction ? ViewBytes(number_bits) : GetCategory(text, buffer);
    if (!category.empty()) {
      ++column.values.present_count;
      state.values.AddValue(HashBytes(category), text);
    }
    column.has_fraction = column.has_fraction || is_fraction ||
                          (category.contains('.') && ParseCellNumber(category, false));
    if (!number) {
      column.has_dotted_code = column.has_dotted_code || HasDotBetweenDigits(text);
      if (column.text_count++ == 0) column.first_text_line_number = line_number;
      column.decimal_comma_count += text.contains(',') && ParseCellNumber(text, true);
      column.formatted_number_count += IsFormattedNumber(text);
      return;
    }
    const double value = *number;
    ++column.number_count;
    column.has_only_integers &= value == std::floor(value);
    column.long_number_count += std::abs(value) >= kMinLongNumber;
    column.has_leading_zero |= text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1]);
    column.has_rise |= value > state.last_number.value_or(value);
    column.has_fall |= value < state.last_number.value_or(value);
    state.last_number = value;
    column.min_number = std::min(column.min_number, value);
    column.max_number = std::max(column.max_number, value);
    CountUnixTime(value, state, column.times);
  }

  // The first text that is no date may be a placeholder, so its repeats are not counted.
  static void CountDate(std::string_view text, ColumnState& state, TimeStatistics& times) {
    if (!MayHoldDates(times) || text == state.first_other_text) return;
    ++times.checked_count;
    if (IsDateText(text)) {
      ++times.date_count;
    } else if (!state.first_other_text) {
      state.first_other_text = text;
    }
  }

  static void CountUnixTime(double value, ColumnState& state, TimeStatistics& times) {
    times.placeholder_count += value == 0 || value == -1;
    const std::optional<double> seconds = FindUnixSeconds(value);
    if (!seconds) return;
    ++times.unix_count;
    times.has_only_multiples_of_60 = times.has_only_multiples_of_60 && std::fmod(value, 60) == 0;
    times.min_seconds = std::min(times.min_seconds, *seconds);
    times.max_seconds = std::max(times.max_seconds, *seconds);
    const double difference =
        *seconds - std::exchange(state.last_unix_seconds, seconds).value_or(*seconds);
    times.rise_count += difference > 0;
    times.fall_count += difference < 0;
    times.distance_sum += std::abs(difference);
  }

  const bool has_decimal_comma_;
  const model::FeatureEncoder encoder_{{.categorical = {"column"}}, kAbsentKey};
  std::mt19937_64 generator_{1};
  absl::flat_hash_map<std::string, size_t> indices_;
  std::vector<ColumnState> states_;
  std::vector<SampleRow> sample_;  // A heap.
  LabelRunProfile label_runs_;
  TableProfile profile_;
};

}  // namespace

bool AbsenceMarker::IsCategory(bool is_verbatim) const {
  return is_verbatim || !model::IsMissingValue(text);
}

StatusOr<TableProfile> ProfileTable(const std::string& path, TableOptions options) {
  options.keeps_other_cells = true;
  Profiler profiler(options.has_decimal_comma);
  ASSIGN_OR_RETURN(const auto reader, TableReader::Open(path, std::move(options)));
  for (TableRow row;;) {
    ASSIGN_OR_RETURN(const bool has_row, reader->ReadRow(row));
    if (!has_row) break;
    RETURN_IF_ERROR(profiler.AddRow(row));
  }
  TableProfile profile = profiler.Finish();
  RETURN_IF_ERROR(
      reader->ReportSummary([&](const std::string& note) { profile.notes.push_back(note); }));
  return profile;
}

}  // namespace neurocut::tools
