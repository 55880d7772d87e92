// A router's destination masks of recent inputs, which spare most partitions of the first stage the
// inputs that they have no connection from. A mask depends only on the network's structure and its
// assignment, so it never expires. journal/pass-payloads.md has the measurements.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "dataflow/pass_payloads.h"
#include "plan/stage_graph.h"

namespace neurocut::dataflow {

// Direct-mapped, and allocated by the first insertion. Not thread-safe.
class InputDestinationCache {
 public:
  // `graph` must outlive it.
  explicit InputDestinationCache(const plan::StageGraph& graph) : graph_(&graph) {}

  bool is_empty() const { return entries_.empty(); }

  // Stores the masks of the inputs that `owner` has returned. Each also selects `owner`, which so
  // goes on returning the input.
  void InsertList(PartitionId owner, const ReturnedList& returned);
  // Returns a mask for each of `inputs`. An unknown input, or a corrupt entry, gives all ones.
  // Requires !is_empty().
  DestinationWords FindDestinations(std::span<const model::NeuronId> inputs) const;

  // For tests of memory errors.
  std::span<std::byte> GetEntryBytes() { return std::as_writable_bytes(std::span(entries_)); }

 private:
  struct Entry {
    uint64_t tag = 0;   // Of the input and the mask, so that it is also a checksum.
    uint64_t mask = 0;  // Rotated as in DestinationWords.
  };

  size_t GetEntryIndex(model::NeuronId input) const;

  const plan::StageGraph* graph_;
  std::vector<Entry> entries_;  // Its size is a power of two.
};

}  // namespace neurocut::dataflow
