// One partition's parameters in memory, at its newest version and a few earlier ones.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "engine/bias_bounds.h"
#include "engine/cell_store.h"
#include "engine/change_set.h"
#include "engine/line_reader.h"
#include "engine/old_lines.h"
#include "engine/state_chunk.h"
#include "engine/step_writer.h"
#include "model/network.h"

namespace neurocut::engine {

// Const methods may run concurrently with each other, but not with any other method.
class Partition {
 public:
  // The result is at settings().initial_version. `network` must outlive it. Fails with kOutOfRange
  // if the partition has more parameters than ParameterIndex can number.
  static StatusOr<std::unique_ptr<Partition>> Load(const model::Network& network,
                                                   PartitionId partition,
                                                   const model::LayerAssignment& assignment,
                                                   ThreadPool& threads);

  const model::ModelSettings& settings() const { return settings_; }
  PartitionId id() const { return id_; }
  uint32_t partition_count() const { return partition_count_; }
  Version newest_version() const { return newest_version_; }
  uint64_t connection_count() const { return store_.connection_count; }
  // See CellStore::is_corrupt. The owner must then discard the partition.
  bool is_corrupt() const { return store_.is_corrupt(); }
  // Fails with kDataLoss if is_corrupt().
  Status CheckMemory() const;
  // CheckMemory, after a comparison of the store's small arrays with their hash.
  Status VerifyLayout() const;
  bool IsReadable(Version version) const;
  uint64_t GetMemoryBytes() const;

  // This partition's share of the newest version's digest, computed from every parameter. No
  // version may be prepared.
  model::Digest ComputeDigest(ThreadPool& threads) const;

  // Maps the buffers of later steps now and keeps them: a byte for each cell, and at most 40 MiB.
  // In a virtual machine, a preparing slice that faults in a huge page takes about 8 ms. Requires
  // that only the newest version is readable, and that none is prepared.
  void ReservePreparationMemory();

  // Makes `version`, which exceeds newest_version(), the newest. The previous one stays readable.
  // `deltas` must have been computed from the newest version. Discards a prepared version. Fails,
  // changing no readable version, if a delta is malformed, if two name the same parameter, or if an
  // index or a value is out of range.
  Status ApplyDeltas(Version version, std::vector<std::string> deltas);

  // ApplyDeltas in slices. The prepared version is not readable, and every other version stays so.
  void PrepareDeltas(Version version, std::vector<std::string> deltas);
  // Does about 0.3 ms of the work on each thread, and returns true once it is complete. Requires a
  // prepared version, and discards it on a failure. The background work of `threads` may read other
  // versions meanwhile through OpenLines.
  StatusOr<bool> ComputePreparationSlice(ThreadPool& threads);
  // By range, the sums from AddOverwrittenHashes of the cells that were written since
  // PrepareDeltas. They outlast a value that is out of range, and are empty after any other
  // failure.
  std::span<const uint64_t> overwritten_hashes() const { return overwritten_hashes_; }
  // Requires a prepared version, and that `version` exceeds newest_version().
  void RenamePreparedVersion(Version version);
  // Does any remaining slices, and makes the prepared version the newest.
  Status PromotePreparedVersion();
  // Does nothing if no version is prepared.
  void DiscardPreparedVersion();

  // The deltas that made `version`. The version before it must still be readable.
  const std::vector<std::string>& GetDeltas(Version version) const;
  // The old values of the step after the readable `version`, which must precede newest_version().
  std::span<const Change> GetOverwrittenValues(Version version) const {
    return GetStepsAfter(version).front()->old_values();
  }
  // The number of cells that the last retained step wrote, or 0.
  size_t GetLastChangeCount() const {
    return steps_.empty() ? 0 : steps_.back()->old_values().size();
  }
  // The memory of that step's deltas and old values. Requires a retained step.
  uint64_t GetLastStepBytes() const { return steps_.back()->GetMemoryBytes(); }
  // The memory of the line copies of the last `step_count` steps up to newest_version().
  uint64_t GetLineCopyBytes(size_t step_count) const;
  // Makes the versions before `version`, which must be readable, unreadable and frees their memory.
  void DropVersionsBefore(Version version);

  // Starts a new increment at the readable `version`; see ChunkScope::kSinceLastCut.
  void CutIncrement(Version version);
  // Does about 0.2 ms of the work that a cut behind the last step leaves, and returns true once
  // none remains. Calling it is optional: a method that needs the work done does all of it at once.
  bool ComputeCutSlice();
  // Reads the next chunk, in about 0.3 ms and at most about 256 KiB, of the values at
  // the readable `version`. The first cursor is 0. The partition may change between calls, except
  // by CutIncrement during a kSinceLastCut transfer. The chunks may hold more parameters than
  // `scope` asks for. The chunk is invalid if is_corrupt() afterward.
  StateChunk ReadStateChunk(Version version, ChunkScope scope, uint64_t cursor,
                            const ChunkOptions& options = {}) const;
  // Overwrites parameters; no version is readable until FinishRestore. Fails, changing nothing,
  // on a malformed chunk.
  Status RestoreStateChunk(std::string_view bytes);
  // The same for each of `chunks`, in parallel. A cell gets its value in the last that has it.
  Status RestoreStateChunks(std::span<const std::string> chunks, ThreadPool& threads);
  // Declares that the parameters now are those of `version`, the only readable version.
  void FinishRestore(Version version);

  // ApplyDeltas for memory with damaged lines, whose values stay wrong. RepairMemory must follow.
  Status ApplyDeltasBeforeRepair(Version version, std::vector<std::string> deltas);
  // Calls RepairStore, rebuilds all other memory that passes read, and resets is_corrupt(). Only
  // the newest version stays readable. The caller must then verify the digests.
  Status RepairMemory(std::span<const LineIndex> indices, std::string_view copies);

  // For the other classes of the engine.
  const CellStore& store() const { return store_; }
  const BiasBounds& bias_bounds() const { return bias_bounds_; }
  const DirtyCells& dirty_cells() const { return dirty_cells_; }
  // `version` must be readable.
  ParameterReader OpenVersion(Version version) const;
  CellLineReader OpenLines(Version version) const;

 private:
  using Steps = std::vector<std::unique_ptr<ChangeSet>>;

  Partition(const model::ModelSettings& settings, PartitionId id, uint32_t partition_count,
            CellStore store);

  // The steps after the readable `version`, a prepared one included.
  std::span<const Steps::value_type> GetStepsAfter(Version version) const;
  // The same, without a prepared one that has not yet changed any cell.
  std::span<const Steps::value_type> GetStoredStepsAfter(Version version) const;
  size_t CountUnstoredSteps() const {
    return step_writer_ && !step_writer_->has_started_storing() ? 1 : 0;
  }
  bool HasPreparedVersion() const {
    return !steps_.empty() && steps_.back()->version() > newest_version_;
  }
  void FinishCut();
  // Frees `lines`, which no step uses, if their copies take more than `max_bytes`.
  void ShrinkLines(OldLines& lines, uint64_t max_bytes) const;

  const model::ModelSettings& settings_;
  PartitionId id_;
  uint32_t partition_count_;
  CellStore store_;  // Holds newest_version_ and what has been written of a prepared version.
  BiasBounds bias_bounds_;
  DirtyCells dirty_cells_;
  Version cut_version_;
  // The parts of the steps after cut_version_ that are not yet marked for the next increment.
  std::vector<std::span<const Change>> unmarked_changes_;
  // From the end backward, these belong to steps_, as far as both have elements.
  std::vector<OldLines> old_lines_;
  std::optional<OldLines> discarded_lines_;  // Of a discarded step. The next one reuses the memory.
  bool has_reserved_preparation_memory_ = false;
  Version newest_version_;
  Steps steps_;  // A chain from the oldest readable version to the newest or the prepared one.
  std::vector<uint64_t> overwritten_hashes_;
  std::optional<StepWriter> step_writer_;  // Set until the prepared version is completely written.
  bool is_restoring_ = false;
};

}  // namespace neurocut::engine
