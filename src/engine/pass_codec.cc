#include "engine/pass_codec.h"

#include <algorithm>
#include <limits>

#include "base/bytes.h"
#include "engine/signed_varint.h"

namespace neurocut::engine {
namespace {

struct PackedRowTotals {
  Fixed logit_sum;
  uint32_t active_hidden_count;  // The sum over partitions is below kMaxNeuronCount.
  uint32_t visit_count;
};

}  // namespace

void AppendError(std::string& payload, const ErrorRecord& record) {
  AppendVarint(payload, record.row);
  AppendVarint(payload, record.neuron);
  AppendSignedVarint(payload, record.sum);
}

Status DecodeErrors(std::string_view payload, uint32_t row_count, NeuronId neuron_begin,
                    NeuronId neuron_end, std::vector<ErrorRecord>& records) {
  ByteReader reader(payload);
  while (!reader.empty()) {
    const uint64_t row = reader.ReadVarint();
    const uint64_t neuron = reader.ReadVarint();
    const Fixed sum = ReadSignedVarint(reader);
    if (!reader.ok() || row >= row_count || neuron < neuron_begin || neuron >= neuron_end) {
      return MakeError(StatusCode::kDataLoss, "the error of neuron {} in row {} is malformed",
                       neuron, row);
    }
    records.push_back({static_cast<uint32_t>(row), static_cast<NeuronId>(neuron), sum});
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

StatusOr<std::vector<RowResult>> DecodeRowTotals(const ModelSettings& settings, float output_bias,
                                                 uint32_t row_count, std::string_view sum) {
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
    result.logit = ComputeLogit(row.logit_sum, output_bias);
    result.is_over_work_limit =
        IsOverWorkLimit(row.visit_count + remainders.ReadValue<uint64_t>(), row.active_hidden_count,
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
