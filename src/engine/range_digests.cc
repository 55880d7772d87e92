#include "engine/range_digests.h"

#include <algorithm>
#include <atomic>
#include <bit>

#include "base/bytes.h"
#include "base/random.h"
#include "model/connection_digest.h"

namespace neurocut::engine {
namespace {

constexpr uint32_t kCellsPerBlock = 2048;
constexpr size_t kBlocksPerSlice = 16;
// Bounds the time of a block where few neurons have connections into the partition.
constexpr size_t kMaxWordsPerBlock = 2048;
constexpr size_t kIndexBytesPerSlice = 1 << 20;

// The record with the index `first_index` + n starts at the cell `first_index` + n * kCellCount.
template <uint32_t kCellCount>
void AddRecordHashes(auto read_cell_bits, ParameterIndex first_index,
                     std::span<const CellDifference> records, std::span<uint64_t> range_hashes) {
  const auto get_first_cell = [first_index](const CellDifference& record) {
    return first_index + (record.index - first_index) * kCellCount;
  };
  for (auto next = records.begin(); next != records.end();) {
    const size_t range_index = get_first_cell(*next) / kCellsPerRange;
    uint64_t sum = 0;
    for (; next != records.end() && get_first_cell(*next) / kCellsPerRange == range_index; ++next) {
      uint64_t hash = next->index;
#pragma GCC unroll 3
      for (uint32_t offset = 0; offset < kCellCount; ++offset) {
        hash = hash * kGoldenRatio64 + read_cell_bits(get_first_cell(*next) + offset);
      }
      sum += MixBits(hash);
    }
    std::atomic_ref(range_hashes[range_index]).fetch_add(sum, std::memory_order_relaxed);
  }
}

}  // namespace

std::vector<model::Digest> ComputeRangeDigests(const CellStore& store, ThreadPool& threads) {
  std::vector<model::Digest> digests(store.range_count());
  threads.RunTasks(digests.size(), [&](size_t range_index, size_t) {
    RangeHasher hasher(store, range_index);
    std::optional<model::Digest> digest;
    while (!digest) digest = hasher.ComputeSlice({store, {}});
    digests[range_index] = *digest;
  });
  return digests;
}

void AddOverwrittenHashes(const ParameterReader& reader, std::span<const CellDifference> records,
                          std::span<uint64_t> range_hashes) {
  const size_t connection_count = reader.store().CountConnections(records);
  const auto add_hashes = [&](auto read_cell_bits) {
    AddRecordHashes<1>(read_cell_bits, 0, records.first(connection_count), range_hashes);
    AddRecordHashes<kNeuronFieldCount>(read_cell_bits, reader.store().connection_count,
                                       records.subspan(connection_count), range_hashes);
  };
  const auto join_bits = [](uint32_t key, float value) {
    return uint64_t{std::bit_cast<uint32_t>(value)} << 32 | key;
  };
  if (reader.later_step_count() == 0) {
    add_hashes([&, lines = reader.store().lines.data()](ParameterIndex index) {
      const CellLine& line = lines[index / kCellsPerLine];
      return join_bits(line.GetKey(index % kCellsPerLine), line.values[index % kCellsPerLine]);
    });
  } else {
    add_hashes([&](ParameterIndex index) {
      return join_bits(reader.store().GetStoredKey(index), reader.ReadValue(index));
    });
  }
}

RangeHasher::RangeHasher(const CellStore& store, size_t range_index)
    : next_index_(range_index * kCellsPerRange),
      end_index_(std::min(store.cell_count(), (range_index + 1) * kCellsPerRange)),
      word_index_(store.IsConnection(next_index_) ? store.range_source_words[range_index] : 0) {
  NEUROCUT_CHECK(range_index < store.range_count());
}

std::optional<model::Digest> RangeHasher::ComputeSlice(const ParameterReader& reader) {
  for (size_t count = 0; count < kBlocksPerSlice && next_index_ < end_index_; ++count) {
    const ParameterIndex end = next_index_ + std::min(kCellsPerBlock, end_index_ - next_index_);
    if (reader.store().IsConnection(next_index_)) {
      HashConnectionBlock(reader, std::min(end, reader.store().connection_count));
    } else {
      HashNeuronBlock(reader, end);
    }
  }
  return next_index_ == end_index_ ? std::optional(digest_) : std::nullopt;
}

// A loop over each source's cells would be mispredicted, so this marks each source's first cell and
// then takes the running maximum of the marks.
[[gnu::flatten]] void RangeHasher::FindSources(const SourceIndex& index, ParameterIndex end) {
  const ParameterIndex begin = next_index_;
  sources_.assign(end - begin + 1, 0);
  model::NeuronId* const marks = sources_.data();
  marks[0] = last_source_;
  ParameterIndex marked_index = begin;
  for (size_t count = 0; count < kMaxWordsPerBlock; ++count, ++word_index_) {
    if (word_index_ >= index.word_count()) {
      marked_index = end;
    } else {
      index.VisitWordRanges(
          word_index_, [&](model::NeuronId source, ParameterIndex first_index, ParameterIndex) {
            marked_index = std::clamp(first_index, begin, end);
            marks[marked_index - begin] = source;
          });
    }
    if (marked_index == end) break;
  }
  model::NeuronId source = 0;
  for (model::NeuronId& mark : std::span(marks, marked_index - begin))
    mark = source = std::max(source, mark);
  // The mark at `end` may be of a source that starts later.
  last_source_ = marked_index == end ? source : marks[marked_index - begin];
  sources_.resize(marked_index - begin);
}

void RangeHasher::HashConnectionBlock(const ParameterReader& reader, ParameterIndex end) {
  const CellStore& store = reader.store();
  FindSources(store.sources, end);
  if (sources_.empty()) return;
  const ParameterIndex begin = next_index_;
  next_index_ += sources_.size();
  const LineIndex first_line = begin / kCellsPerLine;
  const size_t line_count = (next_index_ - 1) / kCellsPerLine + 1 - first_line;
  connections_.resize(line_count * kCellsPerLine);
  model::Connection* const connections = connections_.data();
  const CellLine* const lines = store.lines.data() + first_line;
  const WriteCount* const write_counts = store.write_counts.data() + first_line;
  const model::NeuronId* const ids = store.hidden_ids.data();
  const uint32_t max_key = store.hidden_ids.size() - 1;
  uint32_t syndromes = 0;
  VisitWithPrefetch(
      line_count, [&](size_t index) { PrefetchLine(lines + index); },
      [&](size_t index) {
        syndromes |= lines[index].ComputeSyndrome(first_line + index, write_counts[index]);
#pragma GCC unroll 8
        for (size_t offset = 0; offset < kCellsPerLine; ++offset) {
          connections[index * kCellsPerLine + offset] = {
              ids[std::min(lines[index].GetKey(offset), max_key)], lines[index].values[offset]};
        }
      });
  const std::span block(connections + begin % kCellsPerLine, sources_.size());
  reader.VisitOldValues(begin, next_index_,
                        [&](Change change) { block[change.index - begin].weight = change.value; });
  digest_ += model::HashConnections(sources_, block) + syndromes;
}

void RangeHasher::HashNeuronBlock(const ParameterReader& reader, ParameterIndex end) {
  digest_ += reader.store().ComputeSyndromes(next_index_, end);
  cells_.resize(end - next_index_);
  reader.ReadCells(next_index_, cells_);
  for (const Cell cell : cells_) {
    digest_ += HashNeuronCell(reader.store().GetField(next_index_++), cell);
  }
}

StatusOr<bool> IndexChecker::ComputeSlice() {
  for (size_t byte_count = 0; block_index_ < blocks_.size() && byte_count < kIndexBytesPerSlice;
       byte_count += blocks_[block_index_++].size()) {
    if (HashBytes(blocks_[block_index_]) == expected_hashes_[block_index_]) continue;
    return MakeError(StatusCode::kDataLoss, "index block {} has changed since it was loaded",
                     block_index_);
  }
  return block_index_ == blocks_.size();
}

}  // namespace neurocut::engine
