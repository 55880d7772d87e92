#include "engine/pass_codec.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/bytes.h"
#include "base/integer_column.h"

namespace neurocut::engine {
namespace {

constexpr size_t kMaxErrorsPerBlock = 1024;

// The rows, neurons and sums of a block of errors.
using ErrorColumns = std::array<std::array<uint64_t, kMaxErrorsPerBlock>, 3>;

struct PackedRowTotals {
  model::Fixed logit_sum;
  uint32_t active_hidden_count;  // The sum over partitions is below kMaxNeuronCount.
  uint32_t visit_count;
};

}  // namespace

void AppendErrors(std::string& payload, std::span<const ErrorRecord> records) {
  ErrorColumns columns;
  auto& [rows, neurons, sums] = columns;
  for (size_t first = 0; first < records.size(); first += kMaxErrorsPerBlock) {
    const size_t count = std::min(kMaxErrorsPerBlock, records.size() - first);
    ErrorRecord previous{};
    for (size_t index = 0; index < count; ++index) {
      const ErrorRecord record = records[first + index];
      rows[index] = EncodeZigzag(int64_t{record.row} - previous.row);
      neurons[index] = EncodeZigzag(int64_t{record.neuron} - previous.neuron);
      sums[index] = EncodeZigzag(record.sum);
      previous = record;
    }
    AppendVarint(payload, count);
    for (const auto& column : columns) AppendColumn(payload, std::span(column).first(count));
  }
}

Status DecodeErrors(std::string_view payload, uint32_t row_count, model::NeuronId neuron_begin,
                    model::NeuronId neuron_end, ScratchArray<ErrorRecord>& records) {
  ErrorColumns columns;
  const auto& [rows, neurons, sums] = columns;
  for (ByteReader reader(payload); !reader.empty();) {
    const uint64_t count = reader.ReadVarint();
    for (auto& column : columns) {
      if (count > kMaxErrorsPerBlock || !ReadColumn(reader, std::span(column).first(count))) {
        return MakeError(StatusCode::kDataLoss, "a block of {} errors is malformed", count);
      }
    }
    Appender appender(records, count);
    uint64_t row = 0;
    uint64_t neuron = 0;
    for (size_t index = 0; index < count; ++index) {
      row += DecodeZigzag(rows[index]);
      neuron += DecodeZigzag(neurons[index]);
      if (row >= row_count || neuron < neuron_begin || neuron >= neuron_end) {
        return MakeError(StatusCode::kDataLoss, "the error of neuron {} in row {} is out of range",
                         neuron, row);
      }
      appender.Append(static_cast<uint32_t>(row), static_cast<model::NeuronId>(neuron),
                      DecodeZigzag(sums[index]));
    }
  }
  return OkStatus();
}

std::string EncodeRowTotals(std::span<const RowTotals> rows, uint32_t partition_count) {
  const uint64_t max_packed_count = std::numeric_limits<uint32_t>::max() / partition_count;
  std::string payload;
  payload.reserve(rows.size() * sizeof(PackedRowTotals));
  bool has_remainders = false;
  for (const RowTotals& row : rows) {
    const auto packed_count = static_cast<uint32_t>(std::min(row.visit_count, max_packed_count));
    AppendValue(payload, PackedRowTotals{row.logit_sum, row.active_hidden_count, packed_count});
    has_remainders |= row.visit_count > max_packed_count;
  }
  if (has_remainders) {
    for (const RowTotals& row : rows) {
      AppendValue(payload, row.visit_count - std::min(row.visit_count, max_packed_count));
    }
  }
  return payload;
}

StatusOr<std::vector<RowResult>> DecodeRowTotals(const model::ModelSettings& settings,
                                                 float output_bias, uint32_t row_count,
                                                 std::string_view sum) {
  const size_t packed_size = row_count * sizeof(PackedRowTotals);
  if (sum.size() != packed_size && sum.size() != packed_size + row_count * sizeof(uint64_t)) {
    return MakeError(StatusCode::kDataLoss, "{} bytes of totals do not match a pass of {} rows",
                     sum.size(), row_count);
  }
  ByteReader packed_rows(sum.substr(0, packed_size));
  ByteReader remainders(sum.substr(packed_size));  // Yields zeros if it is empty.
  std::vector<RowResult> results(row_count);
  for (RowResult& result : results) {
    const auto row = packed_rows.ReadValue<PackedRowTotals>();
    result.logit = model::ComputeLogit(row.logit_sum, output_bias);
    result.is_over_work_limit = model::IsOverWorkLimit(
        row.visit_count + remainders.ReadValue<uint64_t>(), row.active_hidden_count,
        settings.max_visits_per_row, settings.activation_cap);
  }
  return results;
}

std::string EncodeTrainingResult(uint64_t visit_count, std::span<const uint64_t> active_counts,
                                 std::string_view summed_totals) {
  std::string payload;
  AppendValue(payload, visit_count);
  payload += ViewBytes(active_counts);
  payload += summed_totals;
  return payload;
}

}  // namespace neurocut::engine
