#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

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

  void AddInputs(const model::RowBatch& rows);
  // `partition` must not decrease from call to call.
  void AddList(PartitionId partition, const ReturnedList& returned);
  // Applies max_active, and adds the remaining activations to `totals`.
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
  // The tags [begin, end) came from `partition`.
  struct Origin {
    PartitionId partition;
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  struct Block {
    ActivationList list;
    DestinationWords activation_destinations;
    DestinationWords occurrence_destinations;
    engine::ScratchArray<uint32_t> tags;  // In training, one for each occurrence.
  };

  // For each row, the lowest GetLimitKey that max_active keeps. Empty if it keeps every record.
  std::vector<uint64_t> FindLowestKeys() const;
  Block MakeBlock(std::span<const ActivationRecord> records) const;
  // The elements of `values` that `partition` needs.
  engine::ScratchArray<uint32_t> SelectValues(std::span<const uint32_t> values,
                                              const DestinationWords& destinations,
                                              PartitionId partition) const;

  const model::LayerSettings* layer_;
  const plan::LayerRoute* route_;
  uint32_t layer_index_;
  uint32_t row_count_;

  // Until it is sealed. A record's tag is its position in the order of addition.
  engine::ScratchArray<ActivationRecord> records_;
  DestinationWords destinations_;                   // By tag.
  engine::ScratchArray<model::Fixed> logit_terms_;  // By tag.

  bool is_filtered_ = false;  // Otherwise every reader gets shared_lists_.
  std::vector<Block> blocks_;
  std::string shared_lists_;

  std::vector<Origin> origins_;
  std::vector<uint32_t> removed_tags_;    // Ascending.
  std::vector<model::Fixed> error_sums_;  // By tag. Empty unless it is training.
};

}  // namespace neurocut::dataflow
