#include "engine/pass_codec.h"

#include <algorithm>
#include <bit>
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

ActivationEncoder::ActivationEncoder(const LayerSettings& layer, float activation_cap)
    : layer_begin_(layer.begin),
      row_shift_(std::bit_width(layer.size())),
      activation_cap_(activation_cap) {}

void ActivationEncoder::AppendActivation(uint32_t row, NeuronId neuron, float activation) {
  const uint64_t position = uint64_t{row} << row_shift_ | (neuron - layer_begin_);
  const bool is_capped = activation == activation_cap_;
  AppendVarint(payload_, (position - next_position_) << 1 | uint64_t{is_capped});
  if (!is_capped) AppendValue(payload_, activation);
  next_position_ = position + 1;
}

Status DecodeActivations(std::string_view payload, PartitionId origin, const LayerSettings& layer,
                         float activation_cap, uint32_t row_count,
                         std::vector<ActivationRecord>& records) {
  const int row_shift = std::bit_width(layer.size());
  ByteReader reader(payload);
  for (uint64_t position = 0; !reader.empty(); ++position) {
    const uint64_t code = reader.ReadVarint();
    const float activation = (code & 1) != 0 ? activation_cap : reader.ReadValue<float>();
    position += code >> 1;
    const uint64_t row = position >> row_shift;
    const uint64_t offset = position - (row << row_shift);
    if (!reader.ok() || row >= row_count || offset >= layer.size() ||
        !(activation > 0 && activation <= activation_cap)) {
      return MakeError(StatusCode::kDataLoss, "the activations from partition {} are malformed",
                       origin.value());
    }
    records.push_back({static_cast<uint32_t>(row), static_cast<NeuronId>(layer.begin + offset),
                       activation, origin});
  }
  return OkStatus();
}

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
