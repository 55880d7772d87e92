#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "dataflow/input_destination_cache.h"
#include "dataflow/pass_payloads.h"
#include "model/rows.h"

namespace neurocut::dataflow {

// An error term of a backward reply, and the sum that it is added to once the reply proves valid.
struct PendingError {
  model::Fixed* sum;
  model::Fixed term;
};

// One layer's activations on the router. It is filled, limited and sealed, and then read by the
// requests of later stages. Not thread-safe.
class LayerTable {
 public:
  // `graph` must outlive it.
  LayerTable(const plan::StageGraph& graph, uint32_t layer_index, uint32_t row_count);

  // Filters them by `cache`, unless that is null.
  void AddInputs(const model::RowBatch& rows, const InputDestinationCache* cache);
  // For a layer that the router limits: adds the list's logit terms to `totals`, as if max_active
  // removed none. Lists may come in any order, so that no work waits for the last reply.
  void CountList(const ReturnedList& returned, RowTotals& totals);
  // By row, before max_active. Empty until CountList.
  std::span<const uint32_t> active_counts() const { return active_counts_; }
  // `partition` must not decrease from call to call.
  void AddList(PartitionId partition, const ReturnedList& returned);
  // Applies max_active to the lists, which must have been counted and added, and completes
  // `totals`.
  void ApplyLimit(RowTotals& totals);
  // Drops the rows whose element of `is_stopped` is not 0.
  void SealRows(std::span<const uint8_t> is_stopped, bool is_training);

  // Appends the lists of a forward request to `partition`, which reads this layer.
  void AppendLists(PartitionId partition, std::string& payload) const;
  // Reads the errors of those lists from a backward reply. Returns false if they are malformed.
  [[nodiscard]] bool ReadErrors(PartitionId partition, ByteReader& reader,
                                engine::ScratchArray<PendingError>& errors);
  // Appends this layer's part of a backward request to `partition`, which computed it.
  void AppendErrors(PartitionId partition, std::string& payload) const;

 private:
  // An occurrence's tag is its position in the order of addition. The tags [begin, end) came from
  // `partition`.
  struct Origin {
    PartitionId partition;
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  struct Block {
    ActivationList list;
    // These two have one element for each activation.
    DestinationWords activation_destinations;
    engine::ScratchArray<float> output_weights;  // Until it is sealed.
    // These two have one for each occurrence, once it is sealed.
    DestinationWords occurrence_destinations;
    engine::ScratchArray<uint32_t> tags;  // Only in training.
  };

  // Calls visit(block, row, activation index) for each occurrence.
  void VisitOccurrences(auto visit) const {
    for (const Block& block : blocks_) {
      block.list.VisitOccurrences([&](uint32_t row, size_t index) { visit(block, row, index); });
    }
  }
  // Sets removed_tags_, and takes their terms out of `totals`.
  void RemoveLowestActivations(RowTotals& totals);
  // Sorts the occurrences, and leaves out those that are removed or in a stopped row.
  void RebuildBlocks(std::span<const uint8_t> is_stopped);
  uint32_t CountMaskWords() const { return is_filtered_ ? CountDestinationWords(*route_) : 0; }
  void AppendList(const ActivationList& list, std::string& payload) const;
  // The elements of `values` that `partition` needs.
  engine::ScratchArray<uint32_t> SelectValues(std::span<const uint32_t> values,
                                              const DestinationWords& destinations,
                                              PartitionId partition) const;

  const model::ModelSettings* settings_;
  const plan::LayerRoute* route_;
  uint32_t layer_index_;
  uint32_t row_count_;

  bool is_sorted_ = true;
  bool needs_merge_ = false;  // Otherwise each block is sorted by itself.
  bool is_filtered_ = false;  // Otherwise every reader gets shared_lists_.
  ScratchVector<Block> blocks_;
  std::string shared_lists_;

  ScratchVector<uint32_t> active_counts_;
  ScratchVector<Origin> origins_;
  std::vector<uint32_t> removed_tags_;      // Ascending.
  ScratchVector<model::Fixed> error_sums_;  // By tag. Empty unless it is training.
};

}  // namespace neurocut::dataflow
