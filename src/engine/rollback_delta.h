#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "engine/cell_scanner.h"
#include "engine/delta.h"
#include "engine/partition.h"

namespace neurocut::engine {

// Computes the delta from a partition's newest version to a snapshot. Apart from two bits for each
// cell, it holds only the values that differ. Not thread-safe. Use it in this order:
//   1. SetSnapshotValues with the cells of the snapshot, oldest file first, and FinishSnapshot.
//      Repeat both if that asks for it.
//   2. SetValues with the ReadInitialValues of each ListOmittedCells, until has_all_values().
//   3. EncodeSlice until it returns true.
class RollbackDelta {
 public:
  // `partition` must outlive this object, and must keep its newest version. `max_bytes` limits the
  // memory for computing and preparing the delta.
  RollbackDelta(const Partition& partition, uint64_t max_bytes);

  // These three fail with kDataLoss for an invalid index or value. The last two fail with
  // kOutOfRange above the memory limit. A later file may override a value that differs, so above
  // that limit the first pass over the snapshot only marks the cells.
  Status SetSnapshotValues(std::span<const Change> changes);
  // Returns whether the snapshot must be read again, for the values of the marked cells.
  StatusOr<bool> FinishSnapshot();
  Status SetValues(std::span<const Change> changes);

  // The next few cells that may have changed since loading, and that the snapshot does not hold.
  std::vector<CellAddress> ListOmittedCells();
  bool has_all_values() const { return omitted_cells_.is_complete(); }

  // Does about 0.3 ms of the work, and returns true once the results are complete. It never
  // does if the partition is corrupt.
  bool EncodeSlice();
  // The results, as those of ShardUpdater.
  std::string TakeDelta() { return std::move(delta_); }
  const std::vector<model::Digest>& digest_changes() const { return digest_changes_; }
  const std::vector<uint64_t>& overwritten_hashes() const { return overwritten_hashes_; }
  uint64_t changed_cell_count() const { return changed_cell_count_; }

 private:
  enum class Mode { kStoringValues, kMarkingCells, kStoringMarkedValues };

  Status UpdateCells(std::span<const Change> changes);
  Status CheckMemoryLimit() const;
  float GetNewValue(ParameterIndex index, float old_value) const;
  CellDifference EncodeConnection(const ParameterReader& reader, CellAddress cell);
  CellDifference EncodeNeuron(const ParameterReader& reader, LocalIndex neuron);

  const Partition& partition_;
  const uint64_t max_bytes_;
  Mode mode_ = Mode::kStoringValues;
  HugePageArray<uint64_t> is_set_;
  HugePageArray<uint64_t> is_changed_;
  // For the cells of is_changed_. One table for each block of cells keeps rehashing short.
  std::vector<absl::flat_hash_map<ParameterIndex, float>> new_values_;
  uint64_t changed_cell_count_ = 0;
  uint64_t changed_line_count_ = 0;
  CellScanner omitted_cells_;
  CellScanner changed_cells_;
  size_t freed_block_count_ = 0;
  ParameterIndex encoded_cell_end_ = 0;

  std::string delta_;
  std::vector<model::Digest> digest_changes_;
  std::vector<uint64_t> overwritten_hashes_;
};

// The values of the ascending `cells` in the initial network. `slice` is that of their partition,
// which has `connection_count` connections. It may block on the disk.
StatusOr<std::vector<Change>> ReadInitialValues(const model::NetworkSlice& slice,
                                                uint32_t connection_count,
                                                std::span<const CellAddress> cells);

}  // namespace neurocut::engine
