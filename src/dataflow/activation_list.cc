#include "dataflow/activation_list.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>

#include "dataflow/payload_columns.h"

namespace neurocut::dataflow {
namespace {

using engine::ScratchArray;

// hwy::Sorter makes a system call, which fewer keys do not repay.
constexpr size_t kMinVectorSortSize = 64;

uint32_t GetOccurrenceWidth(uint32_t row_count) { return std::bit_width(row_count - 1) + 1; }

uint32_t GetUsualValueBits(const model::ModelSettings& settings, uint32_t layer_index) {
  return std::bit_cast<uint32_t>(layer_index == 0 ? 1.0F : settings.activation_cap);
}

void AppendReals(std::string& output, std::span<const uint32_t> value_bits) {
  if (value_bits.empty()) return;
  uint32_t highest_bits = 0;
  for (const uint32_t bits : value_bits) highest_bits = std::max(highest_bits, bits);
  ScratchArray<uint32_t> codes(value_bits.size());
  std::ranges::transform(value_bits, codes.begin(),
                         [highest_bits](uint32_t bits) { return highest_bits - bits; });
  AppendValue(output, highest_bits);
  AppendRiceColumn(output, codes);
}

bool ReadReals(ByteReader& reader, std::span<uint32_t> value_bits) {
  if (value_bits.empty()) return true;
  const auto highest_bits = reader.ReadValue<uint32_t>();
  if (!ReadRiceColumn(reader, value_bits)) return false;
  for (uint32_t& bits : value_bits) bits = highest_bits - bits;
  return true;
}

void AppendValues(std::string& output, std::span<const uint32_t> value_bits, uint32_t usual_bits) {
  uint32_t usual_count = 0;
  for (const uint32_t bits : value_bits) usual_count += bits == usual_bits ? 1 : 0;
  // With fewer usual values, the positions of the others would cost more than they save.
  const bool has_positions = size_t{8} * usual_count >= value_bits.size();
  output.push_back(has_positions ? 1 : 0);
  if (!has_positions) return AppendReals(output, value_bits);
  ScratchArray<uint32_t> others;
  if (usual_count < value_bits.size()) {
    engine::Appender positions(others, value_bits.size());
    for (uint32_t position = 0; const uint32_t bits : value_bits) {
      positions.AppendIf(bits != usual_bits, position++);
    }
  }
  AppendPositions(output, others);
  for (uint32_t& other : others) other = value_bits[other];
  AppendReals(output, others);
}

bool ReadValues(ByteReader& reader, uint32_t usual_bits, std::span<uint32_t> value_bits) {
  if (reader.ReadValue<uint8_t>() == 0) return ReadReals(reader, value_bits);
  ScratchArray<uint32_t> positions;
  if (!ReadPositions(reader, value_bits.size(), positions)) return false;
  ScratchArray<uint32_t> other_bits(positions.size());
  if (!ReadReals(reader, other_bits)) return false;
  std::ranges::fill(value_bits, usual_bits);
  for (size_t index = 0; index < positions.size(); ++index) {
    value_bits[positions[index]] = other_bits[index];
  }
  return true;
}

bool ReadNeurons(ByteReader& reader, const model::LayerSettings& layer,
                 std::span<model::NeuronId> neurons) {
  if (!ReadRiceColumn(reader, neurons)) return false;
  uint64_t sum = layer.begin;
#pragma GCC unroll 8
  for (model::NeuronId& neuron : neurons) neuron = sum += neuron;
  return sum < layer.end;
}

// The range checks below collect the sign bits of differences, which the compiler vectorizes.

bool AreValuesValid(std::span<const uint32_t> value_bits, bool is_signed, float max_magnitude) {
  const uint32_t magnitude_mask = is_signed ? INT32_MAX : UINT32_MAX;
  const auto max_bits = std::bit_cast<uint32_t>(max_magnitude);
  uint32_t sign_bits = 0;
  for (const uint32_t bits : value_bits) {
    const uint32_t magnitude = bits & magnitude_mask;
    sign_bits |= (magnitude - 1) | (max_bits - magnitude);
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
    thread_local const hwy::Sorter sorter;
    sorter(keys.data(), keys.size(), hwy::SortAscending());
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

void ActivationList::AppendList(const ActivationList& other) {
  neurons.append_range(other.neurons);
  value_bits.append_range(other.value_bits);
  occurrences.append_range(other.occurrences);
}

void ActivationList::AppendTo(std::string& output, const model::ModelSettings& settings,
                              uint32_t layer_index, uint32_t row_count) const {
  NEUROCUT_CHECK(neurons.size() > 0 && occurrences.size() <= kMaxListSize);
  AppendVarint(output, neurons.size());
  AppendVarint(output, occurrences.size());
  AppendBits(output, occurrences, GetOccurrenceWidth(row_count));
  ScratchArray<uint32_t> gaps(neurons.size());
  gaps[0] = neurons[0] - settings.layers[layer_index].begin;
  std::transform(neurons.begin() + 1, neurons.end(), neurons.begin(), gaps.begin() + 1,
                 std::minus());
  AppendRiceColumn(output, gaps);
  AppendValues(output, value_bits, GetUsualValueBits(settings, layer_index));
}

bool ActivationList::ReadFrom(ByteReader& reader, const model::ModelSettings& settings,
                              uint32_t layer_index, uint32_t row_count) {
  const uint64_t count = reader.ReadVarint();
  const uint64_t occurrence_count = reader.ReadVarint();
  if (count == 0 || count > occurrence_count || occurrence_count > kMaxListSize || row_count == 0) {
    return false;
  }
  neurons.resize(count);
  value_bits.resize(count);
  occurrences.resize(occurrence_count);
  const bool is_input = layer_index == 0;
  return ReadBits(reader, occurrences, GetOccurrenceWidth(row_count)) &&
         AreOccurrencesValid(occurrences, count, row_count) &&
         ReadNeurons(reader, settings.layers[layer_index], neurons) &&
         ReadValues(reader, GetUsualValueBits(settings, layer_index), value_bits) &&
         AreValuesValid(
             value_bits, is_input,
             is_input ? static_cast<float>(model::kMaxInputMass) : settings.activation_cap);
}

}  // namespace neurocut::dataflow
