// Hashes that expose corrupted memory. A partition's cells are divided into ranges of
// kCellsPerRange, so that each can be checked by itself, at any readable version.
#pragma once

#include <cstdint>
#include <numeric>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/thread_pool.h"
#include "engine/cell_store.h"
#include "engine/change_set.h"
#include "engine/delta.h"

namespace neurocut::engine {

// Each range's share of the digest of the values in `store`.
std::vector<model::Digest> ComputeRangeDigests(const CellStore& store, ThreadPool& threads);

inline model::Digest SumDigests(std::span<const model::Digest> digests) {
  return std::reduce(digests.begin(), digests.end());
}

// Adds a hash of the cells of each record to the element of `range_hashes` for the first one's
// range. A difference gives the intended value only on a replica whose sums equal those of its
// author. Calls with the same `range_hashes` may run concurrently.
void AddOverwrittenHashes(const ParameterReader& reader, std::span<const CellDifference> records,
                          std::span<uint64_t> range_hashes);

// Computes one range's share of the digest in slices. Any key or value may be corrupt, and a
// line that does not match its checksum changes the result. Not thread-safe.
class RangeHasher {
 public:
  RangeHasher(const CellStore& store, size_t range_index);

  // Does about 0.2 ms of the work, and returns the result once it is complete. Every `reader` must
  // be of the same version of the constructor's `store`.
  std::optional<model::Digest> ComputeSlice(const ParameterReader& reader);

 private:
  // Sets sources_ for the cells from next_index_ on, up to `end` at most.
  void FindSources(const SourceIndex& index, ParameterIndex end);
  void HashConnectionBlock(const ParameterReader& reader, ParameterIndex end);
  void HashNeuronBlock(const ParameterReader& reader, ParameterIndex end);

  ParameterIndex next_index_;
  ParameterIndex end_index_;
  // The source of the cell next_index_ is last_source_, or is in this word or a later one.
  size_t word_index_;
  model::NeuronId last_source_ = 0;
  model::Digest digest_ = 0;
  // One element for each cell of a block.
  std::vector<Cell> cells_;
  std::vector<model::NeuronId> sources_;
  std::vector<model::Connection> connections_;
};

// Compares a store's indices with their hashes from the time of loading, in slices. Not
// thread-safe.
class IndexChecker {
 public:
  // `store` must outlive every call of ComputeSlice.
  explicit IndexChecker(const CellStore& store)
      : blocks_(store.ListIndexBlocks()), expected_hashes_(store.index_block_hashes) {}

  // Does about 0.2 ms of the work, and returns true once it is complete. Fails with kDataLoss if a
  // block has changed.
  StatusOr<bool> ComputeSlice();

 private:
  std::vector<std::string_view> blocks_;
  std::span<const uint64_t> expected_hashes_;
  size_t block_index_ = 0;
};

}  // namespace neurocut::engine
