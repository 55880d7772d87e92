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

// Where a record belongs in the result.
struct Position {
  uint32_t row;
  uint32_t index_in_row;
};

// Appends the position of each record and counts it in `row_sizes`. Returns false if the bits do
// not match the payload's count or name a row that does not exist.
bool DecodeRows(const Payload& payload, std::span<size_t> row_sizes,
                ScratchArray<Position>& positions) {
  const size_t first_record = positions.size();
  uint64_t count = 0;
  uint64_t row = 0;
  {
    Appender appender(positions, payload.row_bits.size() * 8);
    uint32_t run_length = 0;
    for (size_t offset = 0; offset < payload.row_bits.size(); offset += sizeof(uint64_t)) {
      uint64_t word = 0;
      std::memcpy(&word, payload.row_bits.data() + offset,
                  std::min(sizeof(word), payload.row_bits.size() - offset));
      for (; word != 0; word &= word - 1) {
        const uint64_t previous_row =
            std::exchange(row, offset * 8 + std::countr_zero(word) - count++);
        if (row >= row_sizes.size()) return false;
        run_length &= -uint32_t{row == previous_row};
        appender.Append(static_cast<uint32_t>(row),
                        static_cast<uint32_t>(row_sizes[row] + run_length++));
      }
    }
  }
  // A separate loop: the CPU cannot predict whether a load follows a store to the same row.
  for (const Position position : std::span(positions).subspan(first_record)) {
    row_sizes[position.row] = position.index_in_row + 1;
  }
  return count == payload.count;
}

// Stores the records in `sources`, whose offsets are final. Returns false if one is malformed.
bool ScatterRecords(const Payload& payload, PartitionId origin, const Position* positions,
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
  const size_t* const offsets = sources.offsets.data();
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
    new (items + offsets[positions[index].row] + positions[index].index_in_row) Source{
        static_cast<NeuronId>(neuron), std::bit_cast<float>(bits), origin, positions[index].row};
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
  ScratchArray<Position> positions;
  sources.offsets.assign(row_count + 1, 0);
  const std::span<size_t> row_sizes = std::span(sources.offsets).subspan(1);
  for (const StageInput& input : inputs) {
    if (input.payload.empty()) continue;
    const std::optional<Payload> payload = ParsePayload(input.payload, row_count);
    if (!payload || !DecodeRows(*payload, row_sizes, positions)) {
      return MakeMalformedError(input.origin);
    }
    payloads.emplace_back(input.origin, *payload);
  }
  std::partial_sum(sources.offsets.begin(), sources.offsets.end(), sources.offsets.begin());
  sources.items.clear();
  sources.items.resize(positions.size());
  std::string buffer;
  for (const Position* next_position = positions.data(); const auto& [origin, payload] : payloads) {
    if (!ScatterRecords(payload, origin, next_position, layer, activation_cap, buffer, sources)) {
      return MakeMalformedError(origin);
    }
    next_position += payload.count;
  }
  return OkStatus();
}

}  // namespace neurocut::engine
