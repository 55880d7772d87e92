#include "engine/activation_codec.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <optional>
#include <utility>

#include "base/bit_string.h"
#include "base/bytes.h"

namespace neurocut::engine {
namespace {

using bit_string::KeepLowBits;
using bit_string::kMaxWordWidth;

constexpr uint32_t kMaxNeuronWidth = 32;
constexpr uint32_t kMaxValueWidth = 31;

size_t CountBytes(uint64_t bit_count) { return (bit_count + 7) / 8; }

uint64_t LoadWord(const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

// Like bit_string::LoadBits, without its bounds check. `width` is at most kMaxWordWidth.
uint64_t LoadBits(const char* bytes, uint64_t first_bit, uint32_t width) {
  return KeepLowBits(LoadWord(bytes + first_bit / 8) >> first_bit % 8, width);
}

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
  bit_string::BitWriter writer(bytes + codes_offset);
  for (size_t index = 0; index < count; ++index) {
    writer.WriteBits(get_record(index).code, format.width());
  }
  payload.resize(size);
}

// A payload whose sizes and row bits have been checked. A word can be loaded from any of its bytes.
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
  uint64_t last_row;
  CodeFormat format;
  const char* row_bits;
  const char* codes;
};

bool HasValidRowBits(std::string_view bits, uint64_t record_count, uint64_t last_row) {
  uint64_t count = 0;
  for (size_t offset = 0; offset < bits.size(); offset += sizeof(uint64_t)) {
    const size_t size = std::min(sizeof(uint64_t), bits.size() - offset);
    count += std::popcount(LoadWord(&bits[offset]) << (64 - 8 * size));
  }
  return count == record_count && count > 0 &&
         static_cast<uint8_t>(bits.back()) >> (record_count + last_row - 1) % 8 == 1;
}

// Copies the bit arrays to `buffer`, which has room for `bytes` and one more word.
std::optional<Payload> ParsePayload(std::string_view bytes, uint32_t row_count, char* buffer) {
  ByteReader reader(bytes);
  const uint64_t count = reader.ReadVarint();
  const uint64_t last_row = reader.ReadVarint();
  const CodeFormat format{reader.ReadVarint(), reader.ReadValue<uint8_t>(),
                          reader.ReadValue<uint8_t>()};
  const size_t rows_size = CountBytes(count + last_row);
  if (!reader.ok() || count > bytes.size() * 8 || last_row >= row_count ||
      format.base >= model::kMaxNeuronCount || format.neuron_width > kMaxNeuronWidth ||
      format.value_width > kMaxValueWidth ||
      reader.remaining().size() != rows_size + CountBytes(count * format.width())) {
    return std::nullopt;
  }
  std::memset(buffer + reader.remaining().copy(buffer, bytes.size()), 0, sizeof(uint64_t));
  if (!HasValidRowBits({buffer, rows_size}, count, last_row)) return std::nullopt;
  return Payload{count, last_row, format, buffer, buffer + rows_size};
}

// The records [begin, end) of a payload. Record `begin` is the first from row `row_begin` on.
struct RecordRun {
  // Moves on to the records of the rows [previous_row_end, row_end). The run must end at
  // `previous_row_end`.
  void Advance(uint32_t previous_row_end, uint32_t row_end) {
    row_begin = previous_row_end;
    begin = end;
    end = payload.count;
    if (row_end > payload.last_row) return;
    // Each row ends with a clear bit.
    uint64_t bit = begin + row_begin;
    for (uint32_t row_count = row_end - row_begin; row_count > 0;) {
      uint64_t clear_bits = ~LoadBits(payload.row_bits, bit, kMaxWordWidth) << (64 - kMaxWordWidth);
      if (const uint32_t count = std::popcount(clear_bits); count < row_count) {
        row_count -= count;
        bit += kMaxWordWidth;
      } else {
        while (--row_count > 0) clear_bits &= clear_bits - 1;
        bit += std::countr_zero(clear_bits) - (64 - kMaxWordWidth) + 1;
      }
    }
    end = bit - row_end;
  }

  Payload payload;
  uint32_t row_begin = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
  PartitionId origin;
};

// Calls visit(row) for each record.
template <typename Visitor>
void VisitRows(const RecordRun run, Visitor visit) {
  for (uint64_t index = run.begin, bit = index + run.row_begin; index < run.end;
       bit += kMaxWordWidth) {
    uint64_t word = LoadBits(run.payload.row_bits, bit, kMaxWordWidth);
    for (const uint64_t end = std::min(run.end, index + std::popcount(word)); index < end;
         ++index, word &= word - 1) {
      visit(static_cast<uint32_t>(bit + __builtin_ctzll(word) - index));
    }
  }
}

// Stores each record at sources[row_ends[its row]++]. Returns false if one is malformed.
[[gnu::noinline]] bool ScatterRecords(const RecordRun run, const uint32_t* rows,
                                      const model::LayerSettings& layer, float cap,
                                      size_t* row_ends, Source* sources) {
  const auto cap_bits = std::bit_cast<uint32_t>(cap);
  uint64_t max_neuron_code = 0;
  uint64_t max_value_code = 0;
  const Payload& payload = run.payload;
  for (size_t index = run.begin; index < run.end; ++index) {
    const uint64_t code = payload.LoadCode(index);
    const uint64_t neuron_code = KeepLowBits(code, payload.format.neuron_width);
    const uint64_t value_code = code >> payload.format.neuron_width;
    max_neuron_code = std::max(max_neuron_code, neuron_code);
    max_value_code = std::max(max_value_code, value_code);
    const uint32_t row = *rows++;
    new (sources + row_ends[row]++)
        Source{static_cast<model::NeuronId>(payload.format.base + neuron_code),
               std::bit_cast<float>(static_cast<uint32_t>(cap_bits - value_code)), run.origin, row};
  }
  // Positive floats have the order of their bits.
  return payload.format.base >= layer.begin && payload.format.base + max_neuron_code < layer.end &&
         max_value_code < cap_bits;
}

Status MakeMalformedError(PartitionId origin) {
  return MakeError(StatusCode::kDataLoss, "the activations from partition {} are malformed",
                   origin.value());
}

// Decodes the rows [row_begin, row_end) into their part of `sources`. `runs` are empty, and start
// at row 0. It is a counting sort by row, in blocks whose output stays in the first-level cache.
Status DecodeRows(std::vector<RecordRun> runs, uint32_t row_begin, uint32_t row_end,
                  const model::LayerSettings& layer, float activation_cap,
                  RowLists<Source>& sources) {
  constexpr size_t kRecordsPerRun = 200;
  const size_t rows_per_block =
      1 + kRecordsPerRun * runs.size() * sources.offsets.size() / (sources.items.size() + 1);
  size_t end = 0;
  for (RecordRun& run : runs) {
    run.Advance(0, row_begin);
    end += run.end;
  }
  size_t* const row_ends = sources.offsets.data() + 1;
  ScratchArray<uint32_t> rows;
  for (uint32_t block_end = row_begin; block_end < row_end;) {
    const uint32_t block_begin =
        std::exchange(block_end, std::min<size_t>(row_end, block_end + rows_per_block));
    rows.clear();
    for (RecordRun& run : runs) {
      run.Advance(block_begin, block_end);
      Appender appender(rows, run.end - run.begin);
      // The scatter below would wait for each line of its output in turn.
      const Source* output = sources.items.data() + end + appender.size();
      VisitRows(run, [&](uint32_t row) {
        PrefetchLine(output++);
        appender.Append(row);
        ++row_ends[row];
      });
    }
    for (uint32_t row = block_begin; row < block_end; ++row)
      end += std::exchange(row_ends[row], end);
    for (const uint32_t* next_row = rows.data(); const RecordRun& run : runs) {
      if (!ScatterRecords(run, next_row, layer, activation_cap, row_ends, sources.items.data())) {
        return MakeMalformedError(run.origin);
      }
      next_row += run.end - run.begin;
    }
  }
  return OkStatus();
}

}  // namespace

std::string EncodeActivations(std::span<const ActivationRecord> records, float activation_cap) {
  if (records.empty()) return {};
  const auto get_value_code = [activation_cap](float activation) {
    return std::bit_cast<uint32_t>(activation_cap) - std::bit_cast<uint32_t>(activation);
  };
  model::NeuronId base = records.front().neuron;
  model::NeuronId max_neuron = base;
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

std::optional<CodeFormat> AppendCodedRecords(std::string_view payload, uint32_t row_count,
                                             ScratchArray<CodedRecord>& records) {
  ScratchArray<char> buffer(payload.size() + sizeof(uint64_t));
  const std::optional<Payload> parsed = ParsePayload(payload, row_count, buffer.data());
  if (!parsed) return std::nullopt;
  const size_t first_index = records.size();
  records.resize(first_index + parsed->count);
  const auto append_record = [input = *parsed, output = records.data() + first_index,
                              index = size_t{0}](uint32_t row) mutable {
    output[index].row = row;
    output[index].code = input.LoadCode(index);
    ++index;
  };
  VisitRows({*parsed, 0, 0, parsed->count}, append_record);
  return parsed->format;
}

void EncodeSelections(CodeFormat format, std::span<const CodedRecord> records,
                      std::span<const uint64_t> destinations, std::span<const uint64_t> filters,
                      std::span<std::string> outputs) {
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
        format, count, [=](size_t index) { return *selected[index]; }, outputs[output_index++]);
  }
}

bool SplitActivations(std::string_view payload, uint32_t row_count,
                      std::span<const uint64_t> destinations, std::span<const uint64_t> filters,
                      std::span<std::string> outputs) {
  if (payload.empty()) {
    std::ranges::fill(outputs, std::string());
    return destinations.empty();
  }
  ScratchArray<CodedRecord> records;
  const std::optional<CodeFormat> format = AppendCodedRecords(payload, row_count, records);
  if (!format || records.size() != destinations.size()) return false;
  EncodeSelections(*format, records, destinations, filters, outputs);
  return true;
}

Status DecodeActivations(std::span<const StageInput> inputs, const model::LayerSettings& layer,
                         float activation_cap, uint32_t row_count, RowLists<Source>& sources,
                         ThreadPool& threads) {
  size_t byte_count = sizeof(uint64_t);
  for (const StageInput& input : inputs) byte_count += input.payload.size();
  ScratchArray<char> buffer(byte_count);
  std::vector<RecordRun> runs;
  runs.reserve(inputs.size());
  size_t record_count = 0;
  for (char* next_byte = buffer.data(); const StageInput& input : inputs) {
    if (input.payload.empty()) continue;
    const std::optional<Payload> payload = ParsePayload(input.payload, row_count, next_byte);
    if (!payload) return MakeMalformedError(input.origin);
    runs.push_back({.payload = *payload, .origin = input.origin});
    next_byte += input.payload.size();
    record_count += payload->count;
  }

  sources.offsets.assign(row_count + 1, 0);
  sources.items.clear();
  sources.items.resize(record_count);
  constexpr size_t kMinRecordsPerTask = 2'000;
  const size_t task_count =
      std::clamp<size_t>(record_count / kMinRecordsPerTask, 1, threads.thread_count());
  return RunFallibleTasks(threads, task_count, [&](size_t task, size_t) {
    return DecodeRows(runs, row_count * task / task_count, row_count * (task + 1) / task_count,
                      layer, activation_cap, sources);
  });
}

}  // namespace neurocut::engine
