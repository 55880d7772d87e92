#include "engine/activation_merger.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <vector>

#include "base/destination_bit.h"

namespace neurocut::engine {

bool ActivationMerger::AddPayload(std::string_view payload,
                                  std::span<const uint64_t> destinations) {
  if (payload.empty()) return destinations.empty();
  const size_t first_index = records_.size();
  const std::optional<CodeFormat> format = AppendCodedRecords(payload, row_count_, records_);
  const size_t count = records_.size() - first_index;
  if (!format || (!destinations.empty() && destinations.size() != count)) return false;
  uint64_t neuron_bits = 0;
  for (CodedRecord& record : std::span(records_.data() + first_index, count)) {
    const uint64_t neuron =
        format->base + (record.code & ((uint64_t{1} << format->neuron_width) - 1));
    neuron_bits |= neuron;
    record.code = record.code >> format->neuron_width << 32 | neuron;
  }
  format_.value_width = std::max(format_.value_width, format->value_width);
  destinations_.resize(records_.size());
  if (destinations.empty()) std::fill_n(destinations_.data() + first_index, count, ~uint64_t{0});
  std::ranges::copy(destinations, destinations_.data() + first_index);
  return neuron_bits <= UINT32_MAX;
}

void ActivationMerger::SortRecords() {
  std::vector<size_t> row_offsets(row_count_);
  model::NeuronId min_neuron = UINT32_MAX;
  model::NeuronId max_neuron = 0;
  for (const auto [row, code] : records_) {
    ++row_offsets[row];
    min_neuron = std::min(min_neuron, static_cast<model::NeuronId>(code));
    max_neuron = std::max(max_neuron, static_cast<model::NeuronId>(code));
  }
  std::exclusive_scan(row_offsets.begin(), row_offsets.end(), row_offsets.begin(), size_t{0});
  format_.base = min_neuron;
  format_.neuron_width = std::bit_width(max_neuron - min_neuron);
  ScratchArray<CodedRecord> records(records_.size());
  ScratchArray<uint64_t> destinations(records_.size());
  for (size_t index = 0; index < records_.size(); ++index) {
    const auto [row, code] = records_[index];
    const size_t position = row_offsets[row]++;
    records[position] = {row, code >> 32 << format_.neuron_width |
                                  (static_cast<model::NeuronId>(code) - min_neuron)};
    destinations[position] = destinations_[index];
  }
  records_ = std::move(records);
  destinations_ = std::move(destinations);
}

std::string ActivationMerger::EncodePayload(PartitionId receiver) const {
  const uint64_t filter = GetDestinationBit(receiver);
  std::string payload;
  EncodeSelections(format_, records_, destinations_, {&filter, 1}, {&payload, 1});
  return payload;
}

}  // namespace neurocut::engine
