#include "dataflow/activation_list.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "base/random.h"
#include "dataflow/payload_columns.h"

namespace neurocut::dataflow {
namespace {

using engine::ScratchArray;

// Sorts by at least the bits [begin, end), above which all bits are 0.
void SortKeys(ScratchArray<uint64_t>& keys, uint32_t begin, uint32_t end) {
  constexpr size_t kMinRadixSortSize = 16;
  constexpr uint32_t kMaxDigitBits = 11;
  if (keys.size() < kMinRadixSortSize) return std::sort(keys.begin(), keys.end());
  const uint32_t max_digit_bits = std::min<uint32_t>(std::bit_width(keys.size()), kMaxDigitBits);
  ScratchArray<uint64_t> output(keys.size());
  std::array<uint32_t, 1U << kMaxDigitBits> buffer;
  for (uint32_t count = (end - begin + max_digit_bits - 1) / max_digit_bits; count > 0; --count) {
    const uint32_t digit_bits = (end - begin) / count;
    const std::span offsets = std::span(buffer).first(1U << digit_bits);
    const auto get_offset = [offsets, begin](uint64_t key) -> uint32_t& {
      return offsets[key >> begin & (offsets.size() - 1)];
    };
    std::ranges::fill(offsets, 0);
#pragma GCC unroll 2
    for (const uint64_t key : keys) ++get_offset(key);
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    uint64_t* const sorted_keys = output.data();
#pragma GCC unroll 2
    for (const uint64_t key : keys) sorted_keys[get_offset(key)++] = key;
    std::swap(keys, output);
    begin += digit_bits;
  }
}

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
  constexpr uint32_t kHashBits = 6;
  // A key has the neuron, a hash of the value and the record's index.
  const uint32_t index_bits = std::max<uint32_t>(std::bit_width(records.size()), 32 - kHashBits);
  const auto index_mask = static_cast<uint32_t>((uint64_t{1} << index_bits) - 1);
  model::NeuronId lowest_neuron = UINT32_MAX;
  for (const ActivationRecord& record : records)
    lowest_neuron = std::min(lowest_neuron, record.neuron);
  ScratchArray<uint64_t> keys(records.size());
  uint64_t all_bits = 0;
  for (uint32_t index = 0; index < records.size(); ++index) {
    const uint32_t difference = records[index].value_bits ^ records[0].value_bits;
    const auto hash = static_cast<uint32_t>(difference * kGoldenRatio64 >> 32);
    const uint64_t bits =
        uint64_t{records[index].neuron - lowest_neuron} << 32 | (hash & ~index_mask);
    all_bits |= bits;
    keys[index] = bits | index;
  }
  if (all_bits == 0) return;
  SortKeys(keys, std::countr_zero(all_bits), std::bit_width(all_bits));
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
