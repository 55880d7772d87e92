#include "engine/state_chunk.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <utility>

#include "base/bytes.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {
namespace {

// A chunk is read in runs of words, of which each looks up the later steps' old values once.
constexpr size_t kWordsPerRun = 1024;

// Estimated costs in nanoseconds. A chunk has at most kChunkWork / kCellWork + kCellsPerWord cells,
// which is less than 256 KiB.
constexpr uint64_t kChunkWork = 300'000;
constexpr uint64_t kWordWork = 4;
constexpr uint64_t kCellWork = 16;
constexpr uint64_t kStepWork = 200;
constexpr uint64_t kOldValueWork = 3;

// The dirty cells of consecutive words, and their values at one version.
class DirtyRun {
 public:
  std::span<const Change> cells() const { return cells_; }

  // Reads from `first_word` until about `max_count` cells are found, and returns the next word.
  size_t FindCells(const DirtyCells& dirty_cells, ChunkScope scope, size_t first_word,
                   size_t end_word, size_t max_count) {
    first_word_ = first_word;
    const size_t word_count = std::min(kWordsPerRun, end_word - first_word);
    words_.resize(word_count);
    cells_.resize(max_count + DirtyCells::kCellsPerWord);
    Change* const cells = cells_.data();
    DirtyCells::Reader dirty_words(dirty_cells, scope);
    size_t count = 0;
    size_t offset = 0;
    for (; offset < word_count && count < max_count; ++offset) {
      uint64_t bits = dirty_words.GetWord(first_word + offset);
      words_[offset] = {bits, count};
      const size_t end = count + std::popcount(bits);
      // Most words have few bits, and writing too many indices costs less than a misprediction.
      do {
#pragma GCC unroll 4
        for (int repeat = 0; repeat < 4; ++repeat, bits &= bits - 1) {
          cells[count++].index = (first_word + offset) * DirtyCells::kCellsPerWord +
                                 std::countr_zero(bits | uint64_t{1} << 63);
        }
      } while (bits != 0);
      count = end;
    }
    cells_.resize(count);
    return first_word + offset;
  }

  // Returns the estimated work.
  uint64_t ReadValues(const ParameterReader& reader) {
    if (cells_.size() == 0) return 0;
    const CellStore& store = reader.store();
    const ParameterIndex begin = cells().front().index;
    const ParameterIndex end = cells().back().index + 1;
    if (!store.RecordCheck(store.VerifyCells(cells()) && reader.VerifyOldValues(begin, end))) {
      cells_.resize(0);
      return 0;
    }
    for (Change& cell : cells_) cell.value = store.GetValue(cell.index);
    uint64_t old_value_count = 0;
    reader.VisitOldValues(begin, end, [&](Change change) {
      const auto [bits, position] = words_[change.index / DirtyCells::kCellsPerWord - first_word_];
      const uint64_t bit = uint64_t{1} << change.index % DirtyCells::kCellsPerWord;
      // An old value of a cell that is not dirty goes to the unused element after the last.
      const size_t positions[] = {cells_.size(), position + std::popcount(bits & (bit - 1))};
      cells_[positions[(bits & bit) != 0 ? 1 : 0]].value = change.value;
      ++old_value_count;
    });
    return cells_.size() * kCellWork + reader.later_step_count() * kStepWork +
           old_value_count * kOldValueWork;
  }

 private:
  struct Word {
    uint64_t bits;
    size_t position;  // Of its first cell in cells_.
  };

  size_t first_word_ = 0;
  ScratchArray<Word> words_;
  ScratchArray<Change> cells_;
};

// `next_index` is 1 more than the index of the chunk's last cell. Returns its new value.
ParameterIndex AppendCells(std::string& bytes, std::span<const Change> cells,
                           ParameterIndex next_index) {
  constexpr size_t kMaxCellBytes = 5 + sizeof(float);
  const size_t size = bytes.size();
  bytes.resize(size + cells.size() * kMaxCellBytes);
  char* output = bytes.data() + size;
  for (const auto [index, value] : cells) {
    output = WriteVarint(output, index - std::exchange(next_index, index + 1));
    std::memcpy(output, &value, sizeof(value));
    output += sizeof(value);
  }
  bytes.resize(output - bytes.data());
  return next_index;
}

}  // namespace

StateChunk EncodeStateChunk(const ParameterReader& reader, const DirtyCells& dirty_cells,
                            ChunkScope scope, uint64_t cursor, const ChunkOptions& options) {
  StateChunk chunk;
  AppendValue(chunk.bytes, kStateChunkFormatVersion);
  DirtyRun run;
  ParameterIndex next_index = 0;
  const uint64_t end_cursor = std::min<uint64_t>(options.end_cursor, dirty_cells.word_count());
  for (uint64_t work = 0; cursor < end_cursor && work < kChunkWork;) {
    const bool is_image = cursor >= options.image_begin && cursor < options.image_end;
    uint64_t scope_end = is_image ? options.image_end : end_cursor;
    if (cursor < options.image_begin) scope_end = options.image_begin;
    cursor = run.FindCells(dirty_cells, is_image ? ChunkScope::kSinceLoad : scope, cursor,
                           std::min(scope_end, end_cursor), (kChunkWork - work) / kCellWork + 1);
    work += kWordsPerRun * kWordWork + run.ReadValues(reader);
    next_index = AppendCells(chunk.bytes, run.cells(), next_index);
    chunk.cell_count += run.cells().size();
  }
  chunk.next_cursor = cursor;
  chunk.is_last = cursor >= dirty_cells.word_count();
  return chunk;
}

StatusOr<std::vector<Change>> DecodeStateChunk(std::string_view bytes) {
  ByteReader reader(bytes);
  if (const auto format = reader.ReadValue<uint8_t>(); format != kStateChunkFormatVersion) {
    return MakeError(StatusCode::kDataLoss, "state chunk has format version {}; expected {}",
                     format, kStateChunkFormatVersion);
  }
  // A cell takes at least one byte besides its value.
  std::vector<Change> changes(bytes.size() / (1 + sizeof(float)));
  size_t count = 0;
  for (ParameterIndex next_index = 0; !reader.empty(); ++next_index) {
    const uint64_t gap = reader.ReadVarint();
    const auto value = reader.ReadValue<float>();
    if (!reader.ok() || gap >= std::numeric_limits<ParameterIndex>::max() - next_index) {
      return MakeError(StatusCode::kDataLoss, "cell {} of a state chunk is malformed", count);
    }
    next_index += gap;
    changes[count++] = {next_index, value};
  }
  changes.resize(count);
  return changes;
}

}  // namespace neurocut::engine
