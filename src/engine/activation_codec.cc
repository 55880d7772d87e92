#include "engine/activation_codec.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <optional>

#include "base/bytes.h"

namespace neurocut::engine {
namespace {

constexpr uint32_t kMaxWidth = 33;

size_t CountBytes(uint64_t bit_count) { return (bit_count + 7) / 8; }

// Up to 56 bits may be appended at once.
class BitWriter {
 public:
  explicit BitWriter(uint64_t bit_count) : bytes_(CountBytes(bit_count) + sizeof(uint64_t), 0) {}

  void AppendBits(uint64_t bits, uint32_t width) {
    pending_bits_ |= bits << bit_count_ % 8;
    std::memcpy(&bytes_[bit_count_ / 8], &pending_bits_, sizeof(pending_bits_));
    pending_bits_ >>= (bit_count_ % 8 + width) / 8 * 8;
    bit_count_ += width;
  }
  std::string_view bytes() const { return {bytes_.data(), CountBytes(bit_count_)}; }

 private:
  std::string bytes_;
  uint64_t pending_bits_ = 0;
  uint64_t bit_count_ = 0;
};

template <typename T>
T LoadValue(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof(T));
  return value;
}

// A payload whose sizes have been checked.
struct Payload {
  uint64_t count;
  uint64_t base;
  uint32_t width;
  std::string_view row_bits;
  std::string_view neurons_and_values;
};

std::optional<Payload> ParsePayload(std::string_view bytes, uint32_t row_count) {
  ByteReader reader(bytes);
  Payload payload{reader.ReadVarint(), reader.ReadVarint(), reader.ReadValue<uint8_t>()};
  const uint64_t last_row = reader.ReadVarint();
  if (payload.count > bytes.size() * 8 || payload.base >= kMaxNeuronCount ||
      payload.width > kMaxWidth || last_row >= row_count) {
    return std::nullopt;
  }
  payload.row_bits = reader.ReadBytes(CountBytes(payload.count + last_row));
  payload.neurons_and_values = reader.remaining();
  if (!reader.ok() || reader.remaining().size() < CountBytes(payload.count * payload.width)) {
    return std::nullopt;
  }
  return payload;
}

// Appends the row of each record, and returns false if the bits do not match the payload's count.
bool DecodeRows(const Payload& payload, uint32_t row_count, ScratchArray<uint32_t>& rows) {
  const size_t first_record = rows.size();
  Appender appender(rows, payload.row_bits.size() * 8);
  uint64_t count = 0;
  for (size_t offset = 0; offset < payload.row_bits.size(); offset += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, payload.row_bits.data() + offset,
                std::min(sizeof(word), payload.row_bits.size() - offset));
    for (; word != 0; word &= word - 1) {
      appender.Append(static_cast<uint32_t>(offset * 8 + std::countr_zero(word) - count++));
    }
  }
  return count == payload.count && (count == 0 || rows[first_record + count - 1] < row_count);
}

// Stores each record before the end of its row in `sources`, and lowers that row's offset.
bool ScatterRecords(const Payload& payload, PartitionId origin, const uint32_t* rows,
                    const LayerSettings& layer, float cap, std::string& buffer,
                    RowLists<Source>& sources) {
  // The padding lets every record load a whole word and a value, whatever its flags claim.
  buffer.assign(payload.neurons_and_values);
  buffer.resize(buffer.size() + (payload.count + 2) * sizeof(float));
  const char* const neurons = buffer.data();
  const char* value = neurons + CountBytes(payload.count * payload.width);
  const auto [count, base, width, row_bits, bytes] = payload;
  const uint64_t mask = (uint64_t{1} << width) - 1;
  const auto cap_bits = std::bit_cast<uint32_t>(cap);
  Source* const items = sources.items.data();
  size_t* const offsets = sources.offsets.data();
  uint64_t max_neuron = 0;
  uint32_t max_previous_bits = 0;  // Positive floats have the order of their bits.
  for (uint64_t index = 0, bit = 0; index < count; ++index, bit += width) {
    const uint64_t code = LoadValue<uint64_t>(neurons + bit / 8) >> bit % 8 & mask;
    const uint32_t cap_mask = -static_cast<uint32_t>(code & 1);
    const uint32_t bits = (cap_bits & cap_mask) | (LoadValue<uint32_t>(value) & ~cap_mask);
    value += sizeof(float) & ~cap_mask;
    const uint64_t neuron = base + (code >> 1);
    max_neuron = std::max(max_neuron, neuron);
    max_previous_bits = std::max(max_previous_bits, bits - 1);
    new (items + --offsets[rows[index]])
        Source{static_cast<NeuronId>(neuron), std::bit_cast<float>(bits), origin};
  }
  return value == neurons + bytes.size() && base >= layer.begin && max_neuron < layer.end &&
         max_previous_bits < cap_bits;
}

Status MakeMalformedError(PartitionId origin) {
  return MakeError(StatusCode::kDataLoss, "the activations from partition {} are malformed",
                   origin.value());
}

}  // namespace

std::string EncodeActivations(std::span<const ActivationRecord> records, float activation_cap) {
  if (records.empty()) return {};
  NeuronId base = records.front().neuron;
  NeuronId max_neuron = base;
  for (const ActivationRecord& record : records) {
    base = std::min(base, record.neuron);
    max_neuron = std::max(max_neuron, record.neuron);
  }
  const auto width = static_cast<uint8_t>(std::bit_width(max_neuron - base) + 1);
  std::vector<uint8_t> rows(CountBytes(records.size() + records.back().row));
  BitWriter neurons(records.size() * width);
  ScratchArray<float> values;
  {
    Appender appender(values, records.size());
    for (size_t index = 0; const auto& [row, neuron, activation] : records) {
      const size_t row_bit = row + index++;
      rows[row_bit / 8] |= 1 << row_bit % 8;
      const bool is_capped = activation == activation_cap;
      neurons.AppendBits(uint64_t{neuron - base} << 1 | uint64_t{is_capped}, width);
      appender.AppendIf(!is_capped, activation);
    }
  }
  std::string payload;
  AppendVarint(payload, records.size());
  AppendVarint(payload, base);
  AppendValue(payload, width);
  AppendVarint(payload, records.back().row);
  return payload.append(ViewBytes(rows)).append(neurons.bytes()).append(ViewBytes(values));
}

Status DecodeActivations(std::span<const StageInput> inputs, const LayerSettings& layer,
                         float activation_cap, uint32_t row_count, RowLists<Source>& sources) {
  std::vector<std::pair<PartitionId, Payload>> payloads;
  ScratchArray<uint32_t> rows;
  for (const StageInput& input : inputs) {
    if (input.payload.empty()) continue;
    const std::optional<Payload> payload = ParsePayload(input.payload, row_count);
    if (!payload || !DecodeRows(*payload, row_count, rows)) return MakeMalformedError(input.origin);
    payloads.emplace_back(input.origin, *payload);
  }
  // Counting sort by row. Filling each row from its end leaves offsets[row] at its start.
  sources.offsets.assign(row_count + 1, 0);
  for (const uint32_t row : rows) ++sources.offsets[row];
  std::partial_sum(sources.offsets.begin(), sources.offsets.end(), sources.offsets.begin());
  sources.items.clear();
  sources.items.resize(rows.size());
  std::string buffer;
  for (const uint32_t* next_row = rows.data(); const auto& [origin, payload] : payloads) {
    if (!ScatterRecords(payload, origin, next_row, layer, activation_cap, buffer, sources)) {
      return MakeMalformedError(origin);
    }
    next_row += payload.count;
  }
  return OkStatus();
}

}  // namespace neurocut::engine
