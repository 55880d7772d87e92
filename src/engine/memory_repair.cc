#include "engine/memory_repair.h"

#include <algorithm>
#include <bit>
#include <climits>
#include <cstring>
#include <limits>
#include <optional>

#include "base/bytes.h"

namespace neurocut::engine {
namespace {

constexpr size_t kLinesPerRange = kCellsPerRange / kCellsPerLine;

// Assumes that `block` is part of a CheckedArray with this unit size. Returns true if it has
// `expected_hash` afterward, and otherwise leaves it unchanged.
template <size_t kUnitBytes>
bool CorrectSingleBit(std::span<char> block, uint64_t expected_hash) {
  if (reinterpret_cast<uintptr_t>(block.data()) % kUnitBytes != 0) return false;
  const auto is_intact = [&](size_t offset) {
    return CheckedArray<char, kUnitBytes>::ComputeSyndrome(block[offset]) == 0;
  };
  size_t offset = 0;
  while (offset + kUnitBytes <= block.size() && is_intact(offset)) offset += kUnitBytes;
  if (offset + kUnitBytes > block.size()) return false;
  for (size_t bit = 0; bit < kUnitBytes * CHAR_BIT; ++bit) {
    char& byte = block[offset + bit / CHAR_BIT];
    const char old_byte = byte;
    byte = static_cast<char>(old_byte ^ (1 << bit % CHAR_BIT));
    if (is_intact(offset) && HashBytes(ViewBytes(block)) == expected_hash) return true;
    byte = old_byte;
  }
  return false;
}

// No error of two to four bits in a line has the CRC of a single one.
std::optional<CellLine> CorrectLine(const CellStore& store, LineIndex index) {
  const WriteCount write_count = store.write_counts[index];
  if (const uint32_t syndrome = store.lines[index].ComputeSyndrome(index, write_count);
      std::has_single_bit(syndrome) && syndrome <= std::numeric_limits<WriteCount>::max()) {
    return store.lines[index];
  }
  for (size_t bit = 0; bit < sizeof(CellLine) * CHAR_BIT; ++bit) {
    CellLine line = store.lines[index];
    std::as_writable_bytes(std::span(&line, 1))[bit / CHAR_BIT] ^= std::byte{1} << bit % CHAR_BIT;
    if (line.ComputeSyndrome(index, write_count) == 0) return line;
  }
  return std::nullopt;
}

Status RepairIndices(CellStore& store) {
  const std::vector<std::string_view> blocks = store.ListIndexBlocks();
  for (size_t index = 0; index < blocks.size(); ++index) {
    const uint64_t expected_hash = store.index_block_hashes[index];
    const std::span block(const_cast<char*>(blocks[index].data()), blocks[index].size());
    if (HashBytes(blocks[index]) == expected_hash ||
        CorrectSingleBit<kCacheLineBytes>(block, expected_hash) ||
        CorrectSingleBit<kCacheLineBytes / 2>(block, expected_hash)) {
      continue;
    }
    return MakeError(StatusCode::kDataLoss, "index block {} has more than a single bit error",
                     index);
  }
  return OkStatus();
}

}  // namespace

StatusOr<std::vector<LineIndex>> FindDamagedLines(const CellStore& store, ThreadPool& threads) {
  std::vector<std::vector<LineIndex>> indices_by_range(store.range_count());
  threads.RunTasks(indices_by_range.size(), [&](size_t range_index, size_t) {
    std::vector<LineIndex>& indices = indices_by_range[range_index];
    const size_t end = std::min(store.lines.size(), (range_index + 1) * kLinesPerRange);
    for (LineIndex index = range_index * kLinesPerRange;
         index < end && indices.size() <= kMaxRepairedLineCount; ++index) {
      if (store.ComputeSyndrome(index * kCellsPerLine) != 0) indices.push_back(index);
    }
  });
  std::vector<LineIndex> indices;
  for (const std::vector<LineIndex>& part : indices_by_range) {
    indices.insert(indices.end(), part.begin(), part.end());
  }
  if (indices.size() <= kMaxRepairedLineCount) return indices;
  return MakeError(StatusCode::kDataLoss, "more than {} lines do not match their checksums",
                   kMaxRepairedLineCount);
}

StatusOr<std::string> CopyLines(const CellLineReader& reader, std::span<const LineIndex> indices) {
  if (indices.empty()) return std::string();
  if (indices.size() > kMaxRepairedLineCount || !std::ranges::is_sorted(indices) ||
      indices.back() >= reader.store().lines.size()) {
    return MakeError(StatusCode::kInvalidArgument, "the {} line indices are invalid",
                     indices.size());
  }
  FetchedLines lines;
  if (!reader.ReadLines(indices, lines)) return absl::DataLossError("a line is corrupt");
  std::string copies;
  for (const CellLine* line : lines.addresses) AppendValue(copies, *line);
  return copies;
}

StatusOr<std::string> CorrectLines(const CellStore& store, std::span<const LineIndex> indices) {
  std::string copies;
  for (const LineIndex index : indices) {
    const std::optional<CellLine> line = CorrectLine(store, index);
    if (!line) {
      return MakeError(StatusCode::kDataLoss, "line {} has more than a single bit error", index);
    }
    AppendValue(copies, *line);
  }
  return copies;
}

std::vector<LineIndex> AddDependentLines(const CellStore& store,
                                         std::span<const LineIndex> damaged_lines) {
  std::vector<LineIndex> indices;
  for (const LineIndex index : damaged_lines) {
    if (indices.empty() || indices.back() != index) indices.push_back(index);
    const size_t next_cell = (size_t{index} + 1) * kCellsPerLine;
    if (next_cell < store.cell_count() && !store.IsConnection(next_cell) &&
        (next_cell - store.connection_count) % kNeuronFieldCount == kSquareSumField) {
      indices.push_back(index + 1);
    }
  }
  return indices;
}

void KeepIndependentValues(const CellStore& store, std::span<const LineIndex> indices,
                           std::string& copies) {
  ByteReader reader(copies);
  std::string merged_copies;
  for (const LineIndex index : indices) {
    auto line = reader.ReadValue<CellLine>();
    if (store.ComputeSyndrome(index * kCellsPerLine) == 0) {
      const float square_sum = line.values[0];
      line = store.lines[index];
      line.values[0] = square_sum;
    }
    AppendValue(merged_copies, line);
  }
  copies = std::move(merged_copies);
}

Status RepairStore(CellStore& store, std::span<const LineIndex> indices, std::string_view copies) {
  NEUROCUT_CHECK(copies.size() == indices.size() * sizeof(CellLine));
  if (store.HashLayout() != store.layout_hash) {
    return absl::DataLossError("the layout of the partition has changed since it was loaded");
  }
  ByteReader reader(copies);
  for (const LineIndex index : indices) {
    store.lines[index] = reader.ReadValue<CellLine>();
    store.write_counts[index] = 0;
    store.lines[index].SetChecksum(index);
  }
  // This array has no checksums. If a step has read a wrong id, the committed digests are wrong.
  const LocalIndex first_neuron = store.first_hidden_neuron();
  for (LocalIndex neuron = first_neuron; neuron < store.layer_offsets.back(); ++neuron) {
    store.hidden_ids[neuron - first_neuron] = store.GetNeuronId(neuron);
  }
  return RepairIndices(store);
}

}  // namespace neurocut::engine
