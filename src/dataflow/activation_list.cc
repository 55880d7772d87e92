#include "dataflow/activation_list.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>

#include "base/integer_column.h"
#include "dataflow/payload_columns.h"

namespace neurocut::dataflow {
namespace {

using engine::ScratchArray;

// hwy::Sorter makes a system call, which fewer keys do not repay.
constexpr size_t kMinVectorSortSize = 64;

uint32_t GetOccurrenceWidth(uint32_t row_count) { return std::bit_width(row_count - 1) + 1; }

bool DecodeNeurons(std::span<const uint64_t> gaps, const model::LayerSettings& layer,
                   model::NeuronId* neurons) {
  uint64_t neuron = layer.begin;
  uint64_t gap_bits = 0;
  for (const uint64_t gap : gaps) {
    gap_bits |= gap;
    neuron += gap;
    *neurons++ = neuron;
  }
  return gap_bits <= UINT32_MAX && neuron < layer.end;
}

bool DecodeValues(std::span<const uint64_t> codes, uint32_t highest_bits, bool is_signed,
                  float max_magnitude, uint32_t* value_bits) {
  const uint32_t magnitude_mask = is_signed ? INT32_MAX : UINT32_MAX;
  uint32_t max_rank = 0;  // A magnitude of 0 wraps around to the highest rank.
  for (const uint64_t code : codes) {
    const uint32_t bits = highest_bits - code;
    max_rank = std::max(max_rank, (bits & magnitude_mask) - 1);
    *value_bits++ = bits;
  }
  return max_rank < std::bit_cast<uint32_t>(max_magnitude);
}

bool AreOccurrencesValid(std::span<const uint32_t> occurrences, size_t activation_count,
                         uint32_t row_count) {
  uint32_t max_occurrence = 0;
  uint32_t last_count = 0;
  for (const uint32_t occurrence : occurrences) {
    max_occurrence = std::max(max_occurrence, occurrence);
    last_count += occurrence & 1;
  }
  return max_occurrence >> 1 < row_count && last_count == activation_count &&
         (occurrences.back() & 1) != 0;
}

}  // namespace

void SortRecords(ScratchArray<ActivationRecord>& records) {
  NEUROCUT_CHECK(records.size() <= UINT32_MAX);
  // A key has the neuron, as many bits of a hash of the value as fit, and the record's index.
  const auto index_mask = static_cast<uint32_t>(std::bit_ceil(records.size()) - 1);
  ScratchArray<uint64_t> keys(records.size());
  for (uint32_t index = 0; index < records.size(); ++index) {
    const uint32_t hash = records[index].value_bits * 0x9e3779b1U;
    keys[index] = uint64_t{records[index].neuron} << 32 | (hash & ~index_mask) | index;
  }
  if (keys.size() < kMinVectorSortSize) {
    std::ranges::sort(keys);
  } else {
    hwy::Sorter()(keys.data(), keys.size(), hwy::SortAscending());
  }
  ScratchArray<ActivationRecord> sorted_records(records.size());
  std::ranges::transform(keys, sorted_records.begin(),
                         [&](uint64_t key) { return records[key & index_mask]; });
  records = std::move(sorted_records);
}

ActivationList ActivationList::FromRecords(std::span<const ActivationRecord> records) {
  NEUROCUT_CHECK(!records.empty() && records.size() <= kMaxListSize);
  ActivationList list = {ScratchArray<model::NeuronId>(records.size()),
                         ScratchArray<uint32_t>(records.size()),
                         ScratchArray<uint32_t>(records.size())};
  size_t count = 0;
  const auto add_record = [&](size_t index, uint32_t is_last) {
    list.neurons[count] = records[index].neuron;
    list.value_bits[count] = records[index].value_bits;
    list.occurrences[index] = records[index].row << 1 | is_last;
    count += is_last;
  };
  for (size_t index = 0; index + 1 < records.size(); ++index) {
    const uint32_t difference = (records[index].neuron ^ records[index + 1].neuron) |
                                (records[index].value_bits ^ records[index + 1].value_bits);
    add_record(index, difference != 0 ? 1 : 0);
  }
  add_record(records.size() - 1, 1);
  list.neurons.resize(count);
  list.value_bits.resize(count);
  return list;
}

void ActivationList::AppendTo(std::string& output, const model::LayerSettings& layer,
                              uint32_t row_count) const {
  NEUROCUT_CHECK(neurons.size() > 0);
  ScratchArray<uint64_t> codes(neurons.size());
  uint32_t highest_bits = 0;
  model::NeuronId previous_neuron = layer.begin;
  for (size_t index = 0; uint64_t& code : codes) {
    code = neurons[index] - std::exchange(previous_neuron, neurons[index]);
    highest_bits = std::max(highest_bits, value_bits[index++]);
  }
  AppendVarint(output, neurons.size());
  AppendVarint(output, occurrences.size());
  AppendValue(output, highest_bits);
  AppendColumn(output, codes);
  std::ranges::transform(value_bits, codes.begin(),
                         [highest_bits](uint32_t bits) { return highest_bits - bits; });
  AppendOptionalColumn(output, codes);
  AppendBits(output, occurrences, GetOccurrenceWidth(row_count));
}

bool ActivationList::ReadFrom(ByteReader& reader, const model::ModelSettings& settings,
                              uint32_t layer_index, uint32_t row_count) {
  const uint64_t count = reader.ReadVarint();
  const uint64_t occurrence_count = reader.ReadVarint();
  const auto highest_bits = reader.ReadValue<uint32_t>();
  if (count == 0 || count > occurrence_count || occurrence_count > kMaxListSize || row_count == 0) {
    return false;
  }
  neurons.resize(count);
  value_bits.resize(count);
  occurrences.resize(occurrence_count);
  ScratchArray<uint64_t> codes(count);
  const bool is_input = layer_index == 0;
  return ReadColumn(reader, codes) &&
         DecodeNeurons(codes, settings.layers[layer_index], neurons.data()) &&
         ReadOptionalColumn(reader, codes) &&
         DecodeValues(codes, highest_bits, is_input,
                      is_input ? static_cast<float>(model::kMaxInputMass) : settings.activation_cap,
                      value_bits.data()) &&
         ReadBits(reader, occurrences, GetOccurrenceWidth(row_count)) &&
         AreOccurrencesValid(occurrences, count, row_count);
}

}  // namespace neurocut::dataflow
