#include "dataflow/activation_list.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>

#include "base/integer_column.h"
#include "dataflow/payload_columns.h"

namespace neurocut::dataflow {
namespace {

using engine::ScratchArray;

using CodeBuffer = std::array<uint64_t, kMaxListSize>;

// hwy::Sorter makes a system call, which fewer keys do not repay.
constexpr size_t kMinVectorSortSize = 64;

uint32_t GetOccurrenceWidth(uint32_t row_count) { return std::bit_width(row_count - 1) + 1; }

bool DecodeNeurons(std::span<const uint64_t> gaps, const model::LayerSettings& layer,
                   model::NeuronId* neurons) {
  uint64_t neuron = layer.begin;
  uint64_t gap_bits = 0;
#pragma GCC unroll 4
  for (const uint64_t gap : gaps) {
    gap_bits |= gap;
    neuron += gap;
    *neurons++ = neuron;
  }
  return gap_bits <= UINT32_MAX && neuron < layer.end;
}

// The range checks below collect the sign bits of differences, which the compiler vectorizes.

bool ReadValues(ByteReader& reader, uint32_t highest_bits, bool is_signed, float max_magnitude,
                std::span<uint64_t> codes, std::span<uint32_t> value_bits) {
  const uint32_t magnitude_mask = is_signed ? INT32_MAX : UINT32_MAX;
  const auto max_bits = std::bit_cast<uint32_t>(max_magnitude);
  uint32_t sign_bits = 0;
  const auto decode_value = [&](uint32_t code) {
    const uint32_t magnitude = (highest_bits - code) & magnitude_mask;
    sign_bits |= (magnitude - 1) | (max_bits - magnitude);
    return highest_bits - code;
  };
  if (reader.ReadValue<uint8_t>() == 0) {
    std::ranges::fill(value_bits, decode_value(0));
  } else {
    if (!ReadColumn(reader, codes)) return false;
    std::ranges::transform(codes, value_bits.begin(), decode_value);
  }
  return sign_bits >> 31 == 0;
}

bool AreOccurrencesValid(std::span<const uint32_t> occurrences, size_t activation_count,
                         uint32_t row_count) {
  uint32_t sign_bits = 0;
  uint32_t last_count = 0;
  for (const uint32_t occurrence : occurrences) {
    sign_bits |= 2 * row_count - 1 - occurrence;
    last_count += occurrence & 1;
  }
  return sign_bits >> 31 == 0 && last_count == activation_count && (occurrences.back() & 1) != 0;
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
  NEUROCUT_CHECK(neurons.size() > 0 && neurons.size() <= kMaxListSize);
  CodeBuffer buffer;
  const std::span codes = std::span(buffer).first(neurons.size());
  codes[0] = neurons[0] - layer.begin;
  std::transform(neurons.begin() + 1, neurons.end(), neurons.begin(), codes.begin() + 1,
                 std::minus());
  uint32_t highest_bits = 0;
  for (const uint32_t bits : value_bits) highest_bits = std::max(highest_bits, bits);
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
  CodeBuffer buffer;
  const std::span codes = std::span(buffer).first(count);
  const bool is_input = layer_index == 0;
  return ReadColumn(reader, codes) &&
         DecodeNeurons(codes, settings.layers[layer_index], neurons.data()) &&
         ReadValues(reader, highest_bits, is_input,
                    is_input ? static_cast<float>(model::kMaxInputMass) : settings.activation_cap,
                    codes, value_bits) &&
         ReadBits(reader, occurrences, GetOccurrenceWidth(row_count)) &&
         AreOccurrencesValid(occurrences, count, row_count);
}

}  // namespace neurocut::dataflow
