#include "tools/inspect/column_profile.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <random>

#include "model/categories.h"
#include "model/features.h"
#include "model/settings_checks.h"
#include "tools/client/cell_text.h"
#include "tools/client/prediction_metrics.h"
#include "tools/inspect/column_type.h"

namespace neurocut::tools {
namespace {

constexpr size_t kMaxSampleRows = 200'000;
constexpr size_t kMaxSampleCells = 20'000'000;
// With fewer rows of either label, a column can separate them by chance.
constexpr uint64_t kMinRowsOfEachLabel = 10;
constexpr uint32_t kAbsentKey = UINT32_MAX;

struct CellKeys {
  uint32_t exact = kAbsentKey;
  uint32_t bucketed = kAbsentKey;
  double number = 0;  // Valid unless `bucketed` is absent.
};

struct SampleRow {
  uint64_t priority = 0;  // Random. The sample is the rows with the lowest ones.
  bool label = false;
  std::vector<CellKeys> cells;  // By column; may end early.
};

bool IsFormattedNumber(std::string_view text) {
  // Matching single bytes of the currency signs and the no-break space is enough for a warning.
  constexpr std::string_view kMarks = ",%$\u00a3\u20ac\u00a0";
  return text.find_first_of(kMarks) != std::string_view::npos &&
         std::ranges::all_of(text, [&](char byte) {
           return kMarks.contains(byte) || std::string_view("0123456789.+- ").contains(byte);
         });
}

KeyStatistics ComputeKeyStatistics(const std::vector<SampleRow>& sample, size_t column_index,
                                   uint32_t CellKeys::* member) {
  const auto get_key = [&](const SampleRow& row) {
    return column_index < row.cells.size() ? row.cells[column_index].*member : kAbsentKey;
  };
  // For each key, the rows by half of the sample and by label.
  absl::flat_hash_map<uint32_t, std::array<std::array<uint32_t, 2>, 2>> counts;
  KeyStatistics statistics;
  uint64_t positive_count = 0;
  for (const SampleRow& row : sample) {
    ++counts[get_key(row)][row.priority % 2][row.label];
    statistics.present_count += get_key(row) != kAbsentKey;
    positive_count += row.label;
  }
  statistics.distinct_count = counts.size() - counts.count(kAbsentKey);
  if (std::min(positive_count, sample.size() - positive_count) < kMinRowsOfEachLabel) {
    return statistics;
  }
  const float prior = static_cast<float>(positive_count) / sample.size();
  std::vector<Prediction> predictions;
  predictions.reserve(sample.size());
  for (const SampleRow& row : sample) {
    const auto [negatives, positives] = counts[get_key(row)][1 - row.priority % 2];
    predictions.push_back({(positives + prior) / (negatives + positives + 1), row.label});
  }
  statistics.auc = ComputeAuc(predictions);
  return statistics;
}

std::map<double, LabelCounts> CountLabelsByValue(const std::vector<SampleRow>& sample,
                                                 size_t column_index) {
  std::map<double, LabelCounts> counts_by_value;
  for (const SampleRow& row : sample) {
    if (column_index < row.cells.size() && row.cells[column_index].bucketed != kAbsentKey) {
      LabelCounts& counts = counts_by_value[row.cells[column_index].number];
      ++counts.row_count;
      counts.positive_count += row.label;
    }
  }
  return counts_by_value;
}

class Profiler {
 public:
  explicit Profiler(bool has_decimal_comma) : has_decimal_comma_(has_decimal_comma) {}

  Status AddRow(const TableRow& row) {
    ++profile_.row_count;
    profile_.positive_count += row.label;
    SampleRow sample_row{generator_(), row.label};
    sample_row.cells.reserve(states_.size());
    for (size_t position = 0; position < row.other_cells.size(); ++position) {
      const auto& [name, text] = row.other_cells[position];
      size_t index = position;
      if (index >= states_.size() || profile_.columns[index].name != name) {
        ASSIGN_OR_RETURN(index, FindColumnIndex(name));
      }
      sample_row.cells.resize(std::max(sample_row.cells.size(), index + 1));
      sample_row.cells[index] = AddCell(index, text, row.line_number);
    }
    if (sample_.size() < kMaxSampleRows || sample_row.priority < sample_.front().priority) {
      sample_.push_back(std::move(sample_row));
      std::ranges::push_heap(sample_, {}, &SampleRow::priority);
    }
    while (sample_.size() > kMaxSampleRows || sample_.size() * states_.size() > kMaxSampleCells) {
      std::ranges::pop_heap(sample_, {}, &SampleRow::priority);
      sample_.pop_back();
    }
    return OkStatus();
  }

  TableProfile Finish() {
    for (size_t index = 0; index < states_.size(); ++index) {
      profile_.columns[index].exact = ComputeKeyStatistics(sample_, index, &CellKeys::exact);
      profile_.columns[index].bucketed = ComputeKeyStatistics(sample_, index, &CellKeys::bucketed);
      if (!profile_.columns[index].has_only_integers) continue;
      profile_.columns[index].integers =
          ComputeIntegerStatistics(CountLabelsByValue(sample_, index));
    }
    return std::move(profile_);
  }

 private:
  struct ColumnState {
    uint64_t last_row_number = 0;
    std::optional<double> last_number;
  };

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

  CellKeys AddCell(size_t index, std::string_view text, uint64_t line_number) {
    ColumnProfile& column = profile_.columns[index];
    ColumnState& state = states_[index];
    column.has_ambiguous_name |=
        std::exchange(state.last_row_number, profile_.row_count) == profile_.row_count;
    const StatusOr<std::optional<double>> number = ParseNumericCell(text, has_decimal_comma_);
    if (number.ok() && !*number) return {};
    column.has_only_dates = column.has_only_dates && IsDateText(text);
    const model::Field& field = encoder_.fields().front();
    std::string buffer;
    CellKeys keys{.exact = encoder_.EncodeCategorical(
                      field, model::CanonicalizeCategory(text, buffer).value_or(text))};
    if (!number.ok()) {
      if (column.text_count++ == 0) column.first_text_line_number = line_number;
      column.decimal_comma_count += text.contains(',') && ParseNumericCell(text, true).ok();
      column.formatted_number_count += IsFormattedNumber(text);
      return keys;
    }
    const double value = **number;
    ++column.number_count;
    column.has_only_integers &= value == std::floor(value);
    column.has_only_multiples_of_60 = column.has_only_multiples_of_60 && std::fmod(value, 60) == 0;
    column.has_leading_zero |= text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1]);
    column.has_rise |= value > state.last_number.value_or(value);
    column.has_fall |= value < state.last_number.value_or(value);
    state.last_number = value;
    column.min_number = std::min(column.min_number, value);
    column.max_number = std::max(column.max_number, value);
    keys.number = value;
    keys.bucketed = encoder_.EncodeNumeric(field, value);
    return keys;
  }

  const bool has_decimal_comma_;
  const model::FeatureEncoder encoder_{{.categorical = {"column"}}, kAbsentKey};
  std::mt19937_64 generator_{1};
  absl::flat_hash_map<std::string, size_t> indices_;
  std::vector<ColumnState> states_;
  std::vector<SampleRow> sample_;  // A heap.
  TableProfile profile_;
};

}  // namespace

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
