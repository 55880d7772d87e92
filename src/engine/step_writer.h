#pragma once

#include <optional>
#include <span>
#include <vector>

#include "engine/bias_bounds.h"
#include "engine/change_set.h"
#include "engine/delta_merger.h"
#include "engine/old_lines.h"
#include "engine/state_chunk.h"

namespace neurocut::engine {

// Writes the deltas of a step into the cells by ascending index, in slices. After every slice, a
// failed one included, `step` and `old_lines` hold all that was overwritten. Not thread-safe.
//
// Background work must pause while cells change. So with several threads, all old values are saved
// and all new values computed first, and only the stores remain for the pauses.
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
  bool has_written_all() const {
    return has_computed_all() && stored_chunk_count_ == chunks_.size();
  }
  // Until then no cell has changed, and other threads must read neither `step` nor `old_lines`.
  bool has_started_storing() const { return has_started_storing_; }

 private:
  // The work of one task. No two chunks of a slice share a block of DirtyCells.
  struct Chunk {
    std::span<const CellDifference> records;
    std::span<Change> old_values;   // In step_: one for each cell of the records.
    ParameterIndex previous_index;  // Of the old value before those.
    size_t line_begin;              // Positions in old_lines_.
    size_t line_end;
    ScratchArray<Change> new_values;  // One for each cell that changed.
    bool is_valid = true;
  };

  bool has_computed_all() const {
    return is_merged_ && computed_record_count_ == merger_->difference_count();
  }
  void PlanChunks(std::span<const CellDifference> records);
  Status ComputeRecords(std::span<const CellDifference> records, ThreadPool& threads);
  void ComputeValues(Chunk& chunk) const;
  // Stores the next chunks, until they cover more than `min_change_count` cells.
  void StoreChunks(size_t min_change_count, ThreadPool& threads);

  const model::ModelSettings& settings_;
  ChangeSet& step_;
  CellStore& store_;
  OldLines& old_lines_;
  DirtyCells& dirty_cells_;
  BiasBounds& bias_bounds_;
  std::span<uint64_t> overwritten_hashes_;
  std::optional<DeltaMerger> merger_;
  bool is_merged_ = false;
  size_t computed_record_count_ = 0;
  Status value_status_;            // The first value that was out of range.
  ParameterIndex last_index_ = 0;  // Of the last planned chunk.
  std::vector<Chunk> chunks_;
  size_t stored_chunk_count_ = 0;
  bool has_started_storing_ = false;
};

}  // namespace neurocut::engine
