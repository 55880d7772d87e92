#include "engine/activation_codec.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <optional>
#include <utility>

#include "base/bytes.h"

namespace neurocut::engine {
namespace {

constexpr uint32_t kMaxNeuronWidth = 32;
constexpr uint32_t kMaxValueWidth = 31;
// This many bits fit in a word at any bit offset within a byte.
constexpr uint32_t kMaxWordWidth = 56;

size_t CountBytes(uint64_t bit_count) { return (bit_count + 7) / 8; }

uint64_t LoadWord(const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

// `width` is at most kMaxWordWidth.
uint64_t LoadBits(const char* bytes, uint64_t first_bit, uint32_t width) {
  return LoadWord(bytes + first_bit / 8) >> first_bit % 8 & ((uint64_t{1} << width) - 1);
}

struct CodeFormat {
  uint32_t width() const { return neuron_width + value_width; }

  uint64_t base;
  uint32_t neuron_width;
  uint32_t value_width;
};

struct CodedRecord {
  uint32_t row;
  uint64_t code;
};

// Replaces `payload` with the records get_record(0) to get_record(count - 1).
template <typename Function>
void WritePayload(CodeFormat format, size_t count, Function get_record, std::string& payload) {
  payload.clear();
  if (count == 0) return;
  const uint32_t last_row = get_record(count - 1).row;
  AppendVarint(payload, count);
  AppendVarint(payload, last_row);
  AppendVarint(payload, format.base);
  payload.push_back(static_cast<char>(format.neuron_width));
  payload.push_back(static_cast<char>(format.value_width));
  const size_t rows_offset = payload.size();
  const size_t codes_offset = rows_offset + CountBytes(count + last_row);
  const size_t size = codes_offset + CountBytes(count * format.width());
  // Both loops store a whole word for each record, and so overwrite what follows with zeros.
  payload.resize(size + sizeof(uint64_t));
  char* const bytes = payload.data();
  for (uint64_t index = 0, word = 0, word_index = 0; index < count; ++index) {
    const uint64_t bit = index + get_record(index).row;
    word &= -uint64_t{std::exchange(word_index, bit / 64) == bit / 64};
    word |= uint64_t{1} << bit % 64;
    std::memcpy(bytes + rows_offset + word_index * sizeof(word), &word, sizeof(word));
  }
  char* output = bytes + codes_offset;
  uint64_t word = 0;
  uint32_t bit_count = 0;
  const auto append_bits = [&](uint64_t bits, uint32_t width) {
    word |= bits << bit_count;
    std::memcpy(output, &word, sizeof(word));
    bit_count += width;
    output += bit_count / 8;
    word >>= bit_count / 8 * 8;
    bit_count %= 8;
  };
  for (size_t index = 0; index < count; ++index) {
    const uint64_t code = get_record(index).code;
    if (format.width() <= kMaxWordWidth) [[likely]] {
      append_bits(code, format.width());
    } else {
      append_bits(static_cast<uint32_t>(code), 32);
      append_bits(code >> 32, format.width() - 32);
    }
  }
  payload.resize(size);
}

// A payload whose sizes have been checked. A word can be loaded from any of its bytes.
struct Payload {
  uint64_t LoadCode(size_t index) const {
    const uint64_t first_bit = index * format.width();
    if (format.width() <= kMaxWordWidth) [[likely]] {
      return LoadBits(codes, first_bit, format.width());
    }
    return LoadBits(codes, first_bit + 32, format.width() - 32) << 32 |
           LoadBits(codes, first_bit, 32);
  }

  uint64_t count;
  CodeFormat format;
  std::string_view row_bits;
  const char* codes;
};

// Copies the bit arrays to `buffer`, which has room for `bytes` and one more word.
std::optional<Payload> ParsePayload(std::string_view bytes, uint32_t row_count, char* buffer) {
  ByteReader reader(bytes);
  const uint64_t count = reader.ReadVarint();
  const uint64_t last_row = reader.ReadVarint();
  const CodeFormat format{reader.ReadVarint(), reader.ReadValue<uint8_t>(),
                          reader.ReadValue<uint8_t>()};
  const size_t rows_size = CountBytes(count + last_row);
  if (!reader.ok() || count > bytes.size() * 8 || last_row >= row_count ||
      format.base >= kMaxNeuronCount || format.neuron_width > kMaxNeuronWidth ||
      format.value_width > kMaxValueWidth ||
      reader.remaining().size() != rows_size + CountBytes(count * format.width())) {
    return std::nullopt;
  }
  std::memset(buffer + reader.remaining().copy(buffer, bytes.size()), 0, sizeof(uint64_t));
  return Payload{count, format, {buffer, rows_size}, buffer + rows_size};
}

// Calls visit(row) for each record, and at most payload.count times. Returns false if the bits do
// not match that count or name a row that is not below `row_count`.
template <typename Visitor>
bool VisitRows(const Payload payload, uint32_t row_count, Visitor visit) {
  uint64_t count = 0;
  for (size_t offset = 0; offset < payload.row_bits.size(); offset += sizeof(uint64_t)) {
    const size_t size = std::min(sizeof(uint64_t), payload.row_bits.size() - offset);
    uint64_t word = LoadWord(&payload.row_bits[offset]) & ~uint64_t{0} >> (64 - 8 * size);
    if (word == 0) continue;
    const uint64_t end_count = count + std::popcount(word);
    if (end_count > payload.count || offset * 8 + std::bit_width(word) - end_count >= row_count) {
      return false;
    }
    for (; count < end_count; ++count, word &= word - 1) {
      visit(static_cast<uint32_t>(offset * 8 + __builtin_ctzll(word) - count));
    }
  }
  return count == payload.count;
}

// Stores each record at sources[row_ends[its row]++]. Returns false if one is malformed.
[[gnu::noinline]] bool ScatterRecords(const Payload payload, PartitionId origin,
                                      const uint32_t* rows, const LayerSettings& layer, float cap,
                                      size_t* row_ends, Source* sources) {
  const auto cap_bits = std::bit_cast<uint32_t>(cap);
  uint64_t max_neuron_code = 0;
  uint64_t max_value_code = 0;
  for (size_t index = 0; index < payload.count; ++index) {
    const uint64_t code = payload.LoadCode(index);
    const uint64_t neuron_code = code & ((uint64_t{1} << payload.format.neuron_width) - 1);
    const uint64_t value_code = code >> payload.format.neuron_width;
    max_neuron_code = std::max(max_neuron_code, neuron_code);
    max_value_code = std::max(max_value_code, value_code);
    const uint32_t row = rows[index];
    new (sources + row_ends[row]++)
        Source{static_cast<NeuronId>(payload.format.base + neuron_code),
               std::bit_cast<float>(static_cast<uint32_t>(cap_bits - value_code)), origin, row};
  }
  // Positive floats have the order of their bits.
  return payload.format.base >= layer.begin && payload.format.base + max_neuron_code < layer.end &&
         max_value_code < cap_bits;
}

Status MakeMalformedError(PartitionId origin) {
  return MakeError(StatusCode::kDataLoss, "the activations from partition {} are malformed",
                   origin.value());
}

}  // namespace

std::string EncodeActivations(std::span<const ActivationRecord> records, float activation_cap) {
  if (records.empty()) return {};
  const auto get_value_code = [activation_cap](float activation) {
    return std::bit_cast<uint32_t>(activation_cap) - std::bit_cast<uint32_t>(activation);
  };
  NeuronId base = records.front().neuron;
  NeuronId max_neuron = base;
  uint32_t value_bits = 0;
  for (const ActivationRecord& record : records) {
    base = std::min(base, record.neuron);
    max_neuron = std::max(max_neuron, record.neuron);
    value_bits |= get_value_code(record.activation);
  }
  const CodeFormat format = {base, static_cast<uint32_t>(std::bit_width(max_neuron - base)),
                             static_cast<uint32_t>(std::bit_width(value_bits))};
  const auto get_record = [=](size_t index) -> CodedRecord {
    const auto [row, neuron, activation] = records[index];
    return {row, uint64_t{get_value_code(activation)} << format.neuron_width | (neuron - base)};
  };
  std::string payload;
  WritePayload(format, records.size(), get_record, payload);
  return payload;
}

bool SplitActivations(std::string_view payload, uint32_t row_count,
                      std::span<const uint64_t> destinations, std::span<const uint64_t> filters,
                      std::span<std::string> outputs) {
  if (payload.empty()) {
    std::ranges::fill(outputs, std::string());
    return destinations.empty();
  }
  ScratchArray<char> buffer(payload.size() + sizeof(uint64_t));
  const std::optional<Payload> parsed = ParsePayload(payload, row_count, buffer.data());
  if (!parsed || parsed->count != destinations.size()) return false;
  ScratchArray<CodedRecord> records(destinations.size());
  const auto append_record = [input = *parsed, output = records.data(),
                              index = size_t{0}](uint32_t row) mutable {
    output[index].row = row;
    output[index].code = input.LoadCode(index);
    ++index;
  };
  if (!VisitRows(*parsed, row_count, append_record)) return false;
  ScratchArray<const CodedRecord*> selection(records.size());
  const CodedRecord** const selected = selection.data();
  for (size_t output_index = 0; const uint64_t filter : filters) {
    size_t count = 0;
    const CodedRecord* record = records.data();
#pragma GCC unroll 2
    for (const uint64_t bits : destinations) {
      selected[count] = record++;
      count += (bits & filter) != 0 ? 1 : 0;
    }
    WritePayload(
        parsed->format, count, [=](size_t index) { return *selected[index]; },
        outputs[output_index++]);
  }
  return true;
}

Status DecodeActivations(std::span<const StageInput> inputs, const LayerSettings& layer,
                         float activation_cap, uint32_t row_count, RowLists<Source>& sources) {
  size_t byte_count = sizeof(uint64_t);
  for (const StageInput& input : inputs) byte_count += input.payload.size();
  ScratchArray<char> buffer(byte_count);
  std::vector<std::pair<PartitionId, Payload>> payloads;
  payloads.reserve(inputs.size());
  size_t record_count = 0;
  for (char* next_byte = buffer.data(); const StageInput& input : inputs) {
    if (input.payload.empty()) continue;
    const std::optional<Payload> payload = ParsePayload(input.payload, row_count, next_byte);
    if (!payload) return MakeMalformedError(input.origin);
    payloads.emplace_back(input.origin, *payload);
    next_byte += input.payload.size();
    record_count += payload->count;
  }

  // A counting sort by row.
  ScratchArray<uint32_t> rows(record_count);
  for (uint32_t* next_row = rows.data(); const auto& [origin, payload] : payloads) {
    if (!VisitRows(payload, row_count, [&](uint32_t row) { *next_row++ = row; })) {
      return MakeMalformedError(origin);
    }
  }
  sources.offsets.assign(row_count + 1, 0);
  const std::span<size_t> row_ends = std::span(sources.offsets).subspan(1);
  for (const uint32_t row : rows) ++row_ends[row];
  for (size_t end = 0; size_t& size : row_ends) end += std::exchange(size, end);
  sources.items.clear();
  sources.items.resize(record_count);
  for (const uint32_t* next_row = rows.data(); const auto& [origin, payload] : payloads) {
    if (!ScatterRecords(payload, origin, next_row, layer, activation_cap, row_ends.data(),
                        sources.items.data())) {
      return MakeMalformedError(origin);
    }
    next_row += payload.count;
  }
  return OkStatus();
}

}  // namespace neurocut::engine
