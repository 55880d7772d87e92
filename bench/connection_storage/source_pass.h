// One partition's part of a scoring pass over connections that are stored at their source.
//
// Stage i activates the partition's neurons of layer i, computes the terms of all their outgoing
// connections, and scatters the crossing ones. The last stage yields the partial logits.
#pragma once

#include "bench/connection_storage/term_codec.h"
#include "engine/pass_evaluator.h"
#include "engine/sum_table.h"

namespace neurocut {

// Memory that is used within one stage. Like a Workspace, all partitions of a thread share it.
struct SourceScratch {
  static constexpr int kCombinerBits = 12;

  ReceivedTerms received;
  TermLists received_lists;
  std::vector<int32_t> bucket_bounds;
  ScratchArray<PackedTerm> selected_terms;
  engine::SumTable sums;
  ScratchArray<TermRecord> candidates;
  ScratchArray<TermRecord> crossing_terms;  // Starts with a sentinel.
  ScratchArray<TermRecord> sorted_terms;
  // By a hash of the key, the index of the latest element of crossing_terms with that hash.
  std::array<uint32_t, 1 << kCombinerBits> combiner_slots{};
};

// Reused for one pass after another, so that no pass allocates scratch memory. Not thread-safe.
class SourcePass {
 public:
  // If `combines_terms`, a row's crossing terms for one target are added before they are sent.
  SourcePass(const SourcePartition& partition, SourceScratch& scratch, bool combines_terms)
      : partition_(partition), scratch_(scratch), combines_terms_(combines_terms) {}

  // `inputs` holds this partition's inputs only, numbered within its part of the input layer.
  void StartPass(const RowBatch& inputs);
  StageOutput ComputeStage();
  void AcceptInputs(std::span<const StageInput> inputs);

 private:
  struct Activation {
    uint32_t row;
    uint32_t neuron;
    float value;
  };

  // The terms of the local connections into one layer, by distance.
  using LayerTerms = std::array<TermLists, kDistanceCount>;

  void DecodePayloads();
  void ActivateLayer();
  // Appends to scratch_.candidates the targets whose sum over `lists` exceeds `max_inactive_sum`.
  void FindCandidates(uint32_t row, std::span<const std::span<const PackedTerm>> lists,
                      Fixed max_inactive_sum);
  void ComputeTerms();
  void ComputeCrossingTerms(std::span<const OutgoingCell> cells, const Activation& activation);
  std::vector<std::string> EncodeCrossingTerms();

  const SourcePartition& partition_;
  SourceScratch& scratch_;
  bool combines_terms_;
  uint32_t row_count_ = 0;
  uint32_t layer_index_ = 0;
  std::vector<Fixed> logit_sums_;
  std::vector<LayerTerms> layer_terms_;
  std::vector<Activation> activations_;  // Of the present layer, by ascending row.

  std::string payloads_;      // Of the latest exchange, one after another.
  ReceivedTerms skip_terms_;  // Into the next layer.
};

}  // namespace neurocut
