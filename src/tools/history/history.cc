#include "tools/history/history.h"

#include <algorithm>

#include "model/sample_weights.h"

namespace neurocut::tools {

void EncodeRowRanges(std::vector<RowRange> ranges, history::ScoredVersion& scored) {
  std::ranges::sort(ranges, {}, &RowRange::first_row);
  auto& encoded = *scored.mutable_row_ranges();
  encoded.Clear();
  uint64_t previous_end = 0;
  for (const RowRange& range : ranges) {
    NEUROCUT_CHECK(range.first_row >= previous_end);
    if (!encoded.empty() && range.first_row == previous_end) {
      encoded[encoded.size() - 1] += range.row_count;
    } else {
      encoded.Add(range.first_row - previous_end);
      encoded.Add(range.row_count);
    }
    previous_end = range.first_row + range.row_count;
  }
}

std::vector<RowRange> DecodeRowRanges(const history::ScoredVersion& scored) {
  std::vector<RowRange> ranges;
  uint64_t previous_end = 0;
  for (int index = 0; index + 1 < scored.row_ranges_size(); index += 2) {
    ranges.push_back({previous_end + scored.row_ranges(index), scored.row_ranges(index + 1)});
    previous_end = ranges.back().first_row + ranges.back().row_count;
  }
  return ranges;
}

StatusOr<HistoryRows> HistoryRows::Create(const history::History& history,
                                          const model::ModelSettings& settings) {
  HistoryRows rows;
  rows.input_count_ = settings.input_count();
  for (const history::Stream& stream : history.streams()) {
    rows.streams_.push_back({stream.id(), stream.drift_period()});
  }
  if (history.has_file()) {
    model::LabelledRows& file_rows = rows.file_rows_;
    RETURN_IF_ERROR(file_rows.rows.AppendEncoded(history.file().encoded_rows(), rows.input_count_));
    file_rows.labels.assign(history.file().labels().begin(), history.file().labels().end());
    if (file_rows.labels.empty() || file_rows.labels.size() != file_rows.rows.row_count()) {
      return MakeError(StatusCode::kDataLoss, "the history has {} file rows and {} labels",
                       file_rows.rows.row_count(), file_rows.labels.size());
    }
    RETURN_IF_ERROR(model::AppendStoredWeights(history.file().weights(), 0, file_rows.labels.size(),
                                               file_rows.weights));
    return rows;
  }
  if (history.generated().traffic_version() != kTrafficVersion) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the history has traffic version {}; this program generates version {}",
                     history.generated().traffic_version(), kTrafficVersion);
  }
  if (!settings.features) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the history has generated transactions, but the model has no [features]");
  }
  rows.generator_.emplace(*settings.features, rows.input_count_, history.generated().seed());
  return rows;
}

void HistoryRows::AppendRows(uint32_t stream_index, RowRange range, model::RowBatch& rows) const {
  const TrafficStream stream = streams_[stream_index];
  if (generator_) {
    generator_->AppendRows(stream, range.first_row, range.row_count, rows);
    return;
  }
  std::vector<model::Input> inputs;
  for (uint64_t offset = 0; offset < range.row_count; ++offset) {
    const std::span<const model::Input> row = file_rows_.rows.GetRow(
        GetFileRowIndex(stream.id, range.first_row + offset, file_rows_.labels.size()));
    inputs.assign(row.begin(), row.end());
    NEUROCUT_CHECK(rows.AppendRow(inputs, input_count_).ok());
  }
}

void HistoryRows::AppendLabelledRows(uint32_t stream_index, RowRange range,
                                     model::LabelledRows& rows) const {
  const TrafficStream stream = streams_[stream_index];
  if (generator_) {
    generator_->AppendLabelledRows(stream, range.first_row, range.row_count, rows);
    return;
  }
  AppendRows(stream_index, range, rows.rows);
  const std::vector<uint8_t>& labels = file_rows_.labels;
  for (uint64_t offset = 0; offset < range.row_count; ++offset) {
    const uint64_t index = GetFileRowIndex(stream.id, range.first_row + offset, labels.size());
    rows.labels.push_back(labels[index]);
    if (!file_rows_.weights.empty()) rows.weights.push_back(file_rows_.weights[index]);
  }
}

}  // namespace neurocut::tools
