#include "bench/connection_storage/source_pass.h"

#include <numeric>

namespace neurocut {
namespace {

constexpr size_t kSourcesPerPrefetchGroup = 64;
// The filter counts in units of 2^kUnitBits of a Fixed.
constexpr int kUnitBits = 24;

// Equals ComputeTerm(weight, activation) << kTargetBits, in a form that compilers vectorize. Adding
// 1.5 * 2^52 rounds to nearest even, and leaves the integer in the low bits.
PackedTerm ComputeShiftedTerm(float weight, double scaled_activation) {
  return std::bit_cast<int64_t>(weight * scaled_activation + 0x1.8p52) << kTargetBits;
}

void AppendLocalTerms(std::span<const OutgoingCell> cells, float activation, TermLists& lists) {
  lists.terms.resize(lists.terms.size() + cells.size());
  PackedTerm* __restrict const output = lists.terms.end() - cells.size();
  const double scaled_activation = activation * 0x1p32;
  for (size_t index = 0; index < cells.size(); ++index) {
    output[index] = ComputeShiftedTerm(cells[index].weight, scaled_activation) |
                    (cells[index].key & kTargetMask);
  }
}

}  // namespace

void SourcePass::StartPass(const RowBatch& inputs) {
  row_count_ = inputs.row_count();
  layer_index_ = 0;
  logit_sums_.assign(row_count_, 0);
  layer_terms_.resize(partition_.layers.size() + 1);
  for (LayerTerms& terms : layer_terms_) {
    for (TermLists& lists : terms) lists.ResetRows(row_count_);
  }
  activations_.clear();
  for (uint32_t row = 0; row < row_count_; ++row) {
    for (const auto [neuron, value] : inputs.GetRow(row)) {
      NEUROCUT_CHECK(std::abs(value) <= kMaxSourceValue);
      activations_.emplace_back(row, neuron, value);
    }
  }
  const SourceNeuron* const neurons = partition_.layers.front().neurons.data();
  for (const Activation& input : activations_) PrefetchLine(&neurons[input.neuron]);
}

StageOutput SourcePass::ComputeStage() {
  if (layer_index_ > 0) ActivateLayer();
  const SourceLayer& layer = partition_.layers[layer_index_];
  for (const auto [row, neuron, value] : activations_) {
    logit_sums_[row] += ComputeTerm(layer.neurons[neuron].output_weight, value);
  }
  if (layer_index_ + 1 == partition_.layers.size()) {
    return {StageOutputKind::kResult, {std::string(ViewBytes(logit_sums_))}};
  }
  ComputeTerms();
  return {StageOutputKind::kScatter, EncodeCrossingTerms()};
}

void SourcePass::AcceptInputs(std::span<const StageInput> inputs) {
  ++layer_index_;
  payloads_.clear();
  for (const StageInput& input : inputs) payloads_ += input.payload;
}

void SourcePass::DecodePayloads() {
  ReceivedTerms& received = scratch_.received;
  received.rows.resize(skip_terms_.rows.size());
  received.terms.resize(skip_terms_.terms.size());
  std::ranges::copy(skip_terms_.rows, received.rows.begin());
  std::ranges::copy(skip_terms_.terms, received.terms.begin());
  skip_terms_.rows.clear();
  skip_terms_.terms.clear();
  ByteReader reader(payloads_.append(sizeof(uint64_t), '\0'));
  while (reader.remaining().size() > sizeof(uint64_t)) {
    ReadTermBlock(reader, row_count_, received);
    ReadTermBlock(reader, row_count_, skip_terms_);
  }
  received.MoveToLists(row_count_, scratch_.received_lists);
}

void SourcePass::ActivateLayer() {
  const SourceLayer& layer = partition_.layers[layer_index_];
  const float threshold = partition_.settings.layers[layer_index_].initial_threshold;
  const Fixed max_inactive_sum = ToFixed(threshold) - ToFixed(layer.max_bias);
  NEUROCUT_CHECK(max_inactive_sum >= 0);
  LayerTerms& terms = layer_terms_[layer_index_];
  DecodePayloads();
  scratch_.candidates.clear();
  for (uint32_t row = 0; row < row_count_; ++row) {
    const std::array lists = {terms[0].GetRow(row), terms[1].GetRow(row),
                              scratch_.received_lists.GetRow(row)};
    FindCandidates(row, lists, max_inactive_sum);
  }
  for (const TermRecord& candidate : scratch_.candidates)
    PrefetchLine(&layer.neurons[candidate.key]);
  activations_.clear();
  for (const auto [row, neuron, sum] : scratch_.candidates) {
    const float value = ComputeActivation(sum, layer.neurons[neuron].bias, threshold,
                                          partition_.settings.activation_cap);
    if (value > 0) activations_.emplace_back(row, neuron, value);
  }
}

void SourcePass::FindCandidates(uint32_t row, std::span<const std::span<const PackedTerm>> lists,
                                Fixed max_inactive_sum) {
  size_t term_count = 0;
  for (const auto list : lists) term_count += list.size();
  // The engine's filter: a bucket's positive terms, rounded up, bound the sums of its targets.
  scratch_.bucket_bounds.assign(std::bit_ceil(2 * term_count), 0);
  int32_t* const bounds = scratch_.bucket_bounds.data();
  const uint32_t mask = (scratch_.bucket_bounds.size() - 1) & kTargetMask;
  for (const auto list : lists) {
    for (const PackedTerm term : list) {
      const int32_t units = (term >> (kTargetBits + kUnitBits)) + 1;
      bounds[term & mask] += units & ~(units >> 31);
    }
  }
  scratch_.selected_terms.clear();
  const int32_t max_inactive_bound = max_inactive_sum >> kUnitBits;
  for (const auto list : lists) {
    Appender selected(scratch_.selected_terms, list.size());
    for (const PackedTerm term : list) {
      selected.AppendIf(bounds[term & mask] > max_inactive_bound, term);
    }
  }
  scratch_.sums.SumTerms(scratch_.selected_terms.size(), kTargetMask, [&](size_t index) {
    const PackedTerm term = scratch_.selected_terms[index];
    return engine::SumTable::Term(term & kTargetMask, term >> kTargetBits);
  });
  Appender candidates(scratch_.candidates, scratch_.sums.used_slots().size());
  for (const uint32_t index : scratch_.sums.used_slots()) {
    const auto& slot = scratch_.sums.GetSlot(index);
    candidates.AppendIf(slot.sum > max_inactive_sum, row, slot.key, slot.sum);
  }
}

void SourcePass::ComputeTerms() {
  const SourceLayer& layer = partition_.layers[layer_index_];
  const auto get_cells = [&](const Activation& activation) {
    return std::span(layer.cells.data() + layer.neurons[activation.neuron].first_cell,
                     layer.cells.data() + layer.neurons[activation.neuron + 1].first_cell);
  };
  const std::array local_lists = {&layer_terms_[layer_index_ + 1][0],
                                  &layer_terms_[layer_index_ + 2][1]};
  scratch_.crossing_terms.resize(1);
  scratch_.crossing_terms[0] = {.row = row_count_};
  if (combines_terms_) scratch_.combiner_slots.fill(0);
  for (std::span remaining(activations_); !remaining.empty();) {
    const auto group = remaining.first(std::min(remaining.size(), kSourcesPerPrefetchGroup));
    remaining = remaining.subspan(group.size());
    for (const Activation& activation : group) {
      const auto bytes = std::as_bytes(get_cells(activation));
      const auto* line = bytes.data() - reinterpret_cast<uintptr_t>(bytes.data()) % kCacheLineBytes;
      for (; line < bytes.data() + bytes.size(); line += kCacheLineBytes) PrefetchLine(line);
    }
    for (const Activation& activation : group) {
      std::span cells = get_cells(activation);
      for (uint32_t distance = 0; distance < kDistanceCount; ++distance) {
        const uint32_t count = layer.neurons[activation.neuron].local_counts[distance];
        AppendLocalTerms(cells.first(count), activation.value, *local_lists[distance]);
        local_lists[distance]->offsets[activation.row + 1] += count;
        cells = cells.subspan(count);
      }
      ComputeCrossingTerms(cells, activation);
    }
  }
  for (TermLists* lists : local_lists) {
    std::inclusive_scan(lists->offsets.begin(), lists->offsets.end(), lists->offsets.begin());
  }
}

void SourcePass::ComputeCrossingTerms(std::span<const OutgoingCell> cells,
                                      const Activation& activation) {
  Appender records(scratch_.crossing_terms, cells.size());
  const uint32_t row = activation.row;
  const double scaled_activation = activation.value * 0x1p32;
  for (const auto [key, weight] : cells) {
    const Fixed term = ComputeShiftedTerm(weight, scaled_activation) >> kTargetBits;
    if (combines_terms_) {
      uint32_t& slot =
          scratch_.combiner_slots[key * kGoldenRatio64 >> (64 - SourceScratch::kCombinerBits)];
      TermRecord& previous = scratch_.crossing_terms[slot];
      if (((previous.row ^ row) | (previous.key ^ key)) == 0) {
        previous.term += term;
        continue;
      }
      slot = records.size();
    }
    records.Append(row, key, term);
  }
}

std::vector<std::string> SourcePass::EncodeCrossingTerms() {
  const auto records = std::span(scratch_.crossing_terms).subspan(1);
  std::vector<uint32_t> ends(partition_.partition_count * kDistanceCount);
  for (const TermRecord& record : records) ++ends[record.key >> kTargetBits];
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  scratch_.sorted_terms.resize(records.size());
  for (const TermRecord& record : records)
    scratch_.sorted_terms[ends[record.key >> kTargetBits]++] = record;
  std::vector<std::string> payloads(partition_.partition_count);
  for (uint32_t channel = 0, begin = 0; channel < ends.size(); begin = ends[channel++]) {
    AppendTermBlock({scratch_.sorted_terms.data() + begin, ends[channel] - begin}, row_count_,
                    payloads[channel / kDistanceCount]);
  }
  return payloads;
}

}  // namespace neurocut
