#include "engine/step_writer.h"

#include <algorithm>
#include <utility>

#include "engine/range_digests.h"

namespace neurocut::engine {
namespace {

constexpr size_t kChangesPerSlice = 8'000;
// A chunk's lines stay in the second-level cache between their copying and their writing.
constexpr size_t kChangesPerChunk = 1'000;

static_assert(DirtyCells::kCellsPerBlock % (size_t{RankBitmap::kIdsPerWord} * kCellsPerLine) == 0);

size_t GetBlock(const CellDifference& difference) {
  return difference.index / DirtyCells::kCellsPerBlock;
}

}  // namespace

StatusOr<bool> StepWriter::ComputeSlice(ThreadPool& threads) {
  if (!old_lines_.ComputeClearingSlice()) return false;
  if (!merger_) {
    ASSIGN_OR_RETURN(ParsedLists deltas, ParsedLists::Parse(step_.deltas()));
    step_.Reserve(deltas.record_count, store_.cells.size());
    merger_.emplace(std::move(deltas), threads);
  }
  if (!is_merged_) {
    ASSIGN_OR_RETURN(is_merged_, merger_->ComputeSlice(threads));
    // A small step is merged and written in one slice.
    if (!is_merged_ || merger_->difference_count() > kChangesPerSlice) return false;
  }
  RETURN_IF_ERROR(WriteDifferences(
      merger_->TakeDifferences(kChangesPerSlice * threads.thread_count()), threads));
  if (!has_written_all()) return false;
  RETURN_IF_ERROR(value_status_);
  return true;
}

std::vector<StepWriter::Chunk> StepWriter::PlanChunks(std::span<const CellDifference> differences) {
  std::vector<Chunk> chunks;
  new_values_.resize(differences.size());
  for (size_t begin = 0, end = 0; begin < differences.size(); begin = end) {
    end = std::min(begin + kChangesPerChunk, differences.size());
    while (end < differences.size() &&
           GetBlock(differences[end]) == GetBlock(differences[end - 1])) {
      ++end;
    }
    const std::span part = differences.subspan(begin, end - begin);
    const size_t line_begin = old_lines_.line_count();
    old_lines_.AppendLines(part);
    chunks.push_back({part, step_.old_values().size() + begin,
                      std::exchange(last_index_, part.back().index), line_begin,
                      old_lines_.line_count(), &new_values_[begin]});
  }
  step_.AppendChanges(differences.size(), last_index_);
  return chunks;
}

Status StepWriter::WriteDifferences(std::span<const CellDifference> differences,
                                    ThreadPool& threads) {
  if (differences.empty()) return OkStatus();
  // The last index is the highest.
  RETURN_IF_ERROR(store_.ValidateChanges(std::array{Change{differences.back().index, 0}}));
  std::vector<Chunk> chunks = PlanChunks(differences);
  threads.RunTasks(chunks.size(), [&](size_t index, size_t) {
    Chunk& chunk = chunks[index];
    old_lines_.CopyLines(chunk.line_begin, chunk.line_end, store_);
    AddOverwrittenHashes({store_, {}}, chunk.differences, overwritten_hashes_);
    chunk.is_valid = step_.WriteCells(chunk.differences, chunk.position, chunk.previous_index,
                                      store_, chunk.new_values);
    dirty_cells_.MarkCells({chunk.new_values, chunk.differences.size()});
  });
  if (!std::ranges::all_of(chunks, &Chunk::is_valid)) {
    value_status_.Update(store_.ValidateChanges(new_values_));
  }
  if (value_status_.ok()) bias_bounds_.RecordChanges(new_values_, store_);
  return OkStatus();
}

}  // namespace neurocut::engine
