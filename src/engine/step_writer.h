#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/shared_work.h"
#include "engine/bias_bounds.h"
#include "engine/change_set.h"
#include "engine/delta_merger.h"
#include "engine/old_lines.h"
#include "engine/state_chunk.h"

namespace neurocut::engine {

// Writes the deltas of a step into the cells by ascending index, in slices. After every slice, a
// failed one included, `step` and `old_lines` hold all that was overwritten. Not thread-safe.
//
// For a large step the workers first save all old values and compute all new ones, also between the
// slices. Passes then read the copy of each line that changes, so they continue during the stores.
// Otherwise background work pauses while cells change.
class StepWriter {
 public:
  // The arguments must outlive this object. `overwritten_hashes` is for AddOverwrittenHashes.
  StepWriter(const model::ModelSettings& settings, ChangeSet& step, CellStore& store,
             OldLines& old_lines, DirtyCells& dirty_cells, BiasBounds& bias_bounds,
             std::span<uint64_t> overwritten_hashes)
      : settings_(settings),
        step_(step),
        store_(store),
        old_lines_(old_lines),
        dirty_cells_(dirty_cells),
        bias_bounds_(bias_bounds),
        overwritten_hashes_(overwritten_hashes) {}

  // Does about 0.3 ms of the work on each thread, and returns true once it is complete. Fails with
  // kDataLoss on invalid deltas; the caller must then restore the cells.
  StatusOr<bool> ComputeSlice(ThreadPool& threads);
  // A value out of range fails only the last slice, so that the hashes can show its cause.
  // Call it before the first slice. The bias bounds are then not maintained.
  void AcceptInvalidValues() { accepts_invalid_values_ = true; }
  bool has_written_all() const {
    return has_planned_all() && stored_chunk_count_ == chunks_.size();
  }
  // Until then no cell has changed, and the contents of `step` and `old_lines` must not be read.
  bool has_started_storing() const { return has_started_storing_; }

 private:
  // Records whose lines fit the first-level cache.
  struct Chunk {
    std::span<const CellDifference> records;
    std::span<Change> old_values;   // In step_: one for each cell of the records.
    ParameterIndex previous_index;  // Of the old value before those.
    size_t line_begin;              // Positions in old_lines_.
    size_t line_end;
    std::span<Change> new_values;  // In new_values_: one for each cell that changed.
    bool is_valid = true;
  };

  bool has_planned_all() const {
    return is_merged_ && planned_record_count_ == merger_->difference_count();
  }
  StatusOr<bool> ComputeMergingSlice(ThreadPool& threads);
  // Appends the chunks of up to `max_count` further records.
  Status PlanChunks(size_t max_count);
  // These two are the alternatives for the slices after the merge.
  Status WriteSerialSlice(ThreadPool& threads);
  Status WriteParallelSlice(ThreadPool& threads);
  // Sets part_offsets_ and the chunks' buffers, and starts work_.
  void StartParts(ThreadPool& threads);
  std::span<Chunk> GetPart(size_t part_index) {
    return {chunks_.data() + part_offsets_[part_index],
            chunks_.data() + part_offsets_[part_index + 1]};
  }
  // Calls of these three may run concurrently for chunks of different parts.
  void ComputeChunk(Chunk& chunk);
  void ComputeValues(Chunk& chunk) const;
  void StoreChunk(const Chunk& chunk);
  // Call it for each stored chunk in turn.
  void FinishChunk(const Chunk& chunk);

  const model::ModelSettings& settings_;
  ChangeSet& step_;
  CellStore& store_;
  OldLines& old_lines_;
  DirtyCells& dirty_cells_;
  BiasBounds& bias_bounds_;
  std::span<uint64_t> overwritten_hashes_;
  std::optional<DeltaMerger> merger_;
  bool is_merged_ = false;
  size_t planned_record_count_ = 0;
  bool accepts_invalid_values_ = false;
  Status value_status_;            // The first value that was out of range.
  ParameterIndex last_index_ = 0;  // Of the last planned chunk.
  std::vector<Chunk> chunks_;
  size_t stored_chunk_count_ = 0;
  bool has_started_storing_ = false;
  bool is_parallel_ = false;
  ScratchArray<Change> new_values_;
  // Part p has the chunks [part_offsets_[p], part_offsets_[p + 1]). No two parts share a block of
  // DirtyCells.
  std::vector<size_t> part_offsets_;
  size_t stored_part_count_ = 0;
  std::optional<SharedWork> work_;  // Last, so that its slices end before the other members do.
};

}  // namespace neurocut::engine
