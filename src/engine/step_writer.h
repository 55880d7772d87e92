#pragma once

#include <optional>
#include <span>
#include <vector>

#include "engine/bias_bounds.h"
#include "engine/change_set.h"
#include "engine/delta_merger.h"
#include "engine/old_lines.h"
#include "engine/snapshot.h"

namespace neurocut::engine {

// Writes the deltas of a step into the cells by ascending index, in slices. After every slice, a
// failed one included, `step` and `old_lines` hold all that was overwritten. Not thread-safe.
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
    return is_merged_ && written_record_count_ == merger_->difference_count();
  }

 private:
  // The work of one task. No two chunks of a slice share a block of DirtyCells.
  struct Chunk {
    std::span<const CellDifference> records;
    std::span<Change> old_values;   // In step_: one for each cell of the records.
    ParameterIndex previous_index;  // Of the old value before those.
    size_t line_begin;              // Positions in old_lines_.
    size_t line_end;
    std::span<Change> new_values;  // In new_values_: one for each cell that changed.
    bool is_valid = true;
  };

  std::vector<Chunk> PlanChunks(std::span<const CellDifference> records);
  Status WriteRecords(std::span<const CellDifference> records, ThreadPool& threads);
  void WriteChunk(Chunk& chunk) const;

  const model::ModelSettings& settings_;
  ChangeSet& step_;
  CellStore& store_;
  OldLines& old_lines_;
  DirtyCells& dirty_cells_;
  BiasBounds& bias_bounds_;
  std::span<uint64_t> overwritten_hashes_;
  std::optional<DeltaMerger> merger_;
  bool is_merged_ = false;
  size_t written_record_count_ = 0;
  Status value_status_;              // The first value that was out of range.
  ParameterIndex last_index_ = 0;    // Of the last planned chunk.
  ScratchArray<Change> new_values_;  // Of one slice.
};

}  // namespace neurocut::engine
