#include "dataflow/layer_table.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "base/destination_bit.h"
#include "dataflow/masked_selection.h"
#include "dataflow/payload_columns.h"

namespace neurocut::dataflow {
namespace {

using engine::Appender;
using engine::ScratchArray;

// From this many occurrences, a list that goes whole to a few readers is not merged with those that
// it overlaps. The sort would cost the router more than the bytes that it saves
// (journal/one-machine-limits.md).
constexpr size_t kMinSeparateListSize = 128;

// Typical, so that a payload is seldom copied as it grows.
size_t EstimateBytes(const ActivationList& list) {
  return 64 + 6 * list.neurons.size() + 2 * list.occurrences.size();
}

// Calls visit(part) for consecutive parts of `records` that each fit into a list.
void VisitListRecords(std::span<const ActivationRecord> records, auto visit) {
  for (size_t first = 0; first < records.size(); first += kMaxListSize) {
    visit(records.subspan(first, std::min(kMaxListSize, records.size() - first)));
  }
}

}  // namespace

LayerTable::LayerTable(const plan::StageGraph& graph, uint32_t layer_index, uint32_t row_count)
    : settings_(&graph.settings()),
      route_(&graph.GetRoute(layer_index)),
      layer_index_(layer_index),
      row_count_(row_count) {}

void LayerTable::AddInputs(const model::RowBatch& rows, const InputDestinationCache* cache) {
  ScratchArray<ActivationRecord> records;
  {
    Appender appender(records, rows.input_count());
    for (uint32_t row = 0; row < rows.row_count(); ++row) {
      for (const auto [neuron, value] : rows.GetRow(row)) {
        appender.Append(neuron, std::bit_cast<uint32_t>(value), row, 0U);
      }
    }
  }
  if (rows.row_count() > 1) SortRecords(records);
  VisitListRecords(records, [&](std::span<const ActivationRecord> part) {
    blocks_.push_back({ActivationList::FromRecords(part)});
  });
  if (cache == nullptr || cache->is_empty()) return;
  is_filtered_ = true;
  for (Block& block : blocks_) {
    block.activation_destinations = cache->FindDestinations(block.list.neurons);
  }
}

void LayerTable::CountList(const ReturnedList& returned, RowTotals& totals) {
  NEUROCUT_CHECK(route_->is_limited_by_router);
  active_counts_.resize(row_count_);
  returned.list.VisitOccurrences(
      [counts = active_counts_.data(), sums = totals.logit_sums.data(),
       weights = returned.output_weights.data(),
       bits = returned.list.value_bits.data()](uint32_t row, size_t index) {
        sums[row] = model::AddFixed(
            sums[row], model::ComputeTerm(weights[index], std::bit_cast<float>(bits[index])));
        ++counts[row];
      });
}

void LayerTable::AddList(PartitionId partition, const ReturnedList& returned) {
  const ActivationList& list = returned.list;
  const uint32_t first_tag = origins_.empty() ? 0 : origins_.back().end;
  NEUROCUT_CHECK(first_tag + list.occurrences.size() <= UINT32_MAX);
  if (origins_.empty() || origins_.back().partition != partition) {
    NEUROCUT_CHECK(origins_.empty() || origins_.back().partition < partition);
    origins_.push_back({.partition = partition, .begin = first_tag});
  }
  origins_.back().end = first_tag + list.occurrences.size();
  // The lists of partitions that hold consecutive ranges of the layer are already in order. Those
  // of one server's threads overlap.
  const bool overlaps = !blocks_.empty() && list.neurons[0] < blocks_.back().list.neurons.end()[-1];
  const bool stays_separate = overlaps && returned.destinations[0].size() == 0 &&
                              list.occurrences.size() >= kMinSeparateListSize;
  is_sorted_ &= !overlaps;
  needs_merge_ |= overlaps && !stays_separate;
  if (blocks_.empty() || stays_separate ||
      blocks_.back().list.occurrences.size() + list.occurrences.size() > kMaxListSize) {
    blocks_.emplace_back();
  }
  Block& block = blocks_.back();
  block.list.AppendList(list);
  block.output_weights.append_range(returned.output_weights);
  for (uint32_t word = 0; word < CountDestinationWords(*route_); ++word) {
    ScratchArray<uint32_t>& masks = block.activation_destinations[word];
    if (returned.destinations[word].size() != 0) {
      is_filtered_ = true;
      masks.append_range(returned.destinations[word]);
    } else {
      masks.resize(block.list.neurons.size());
      std::ranges::fill(std::span(masks).last(list.neurons.size()), UINT32_MAX);
    }
  }
}

void LayerTable::ApplyLimit(RowTotals& totals) {
  NEUROCUT_CHECK(route_->is_limited_by_router);
  const uint32_t limit = settings_->layers[layer_index_].max_active;
  for (size_t row = 0; row < active_counts_.size(); ++row) {
    totals.active_hidden_counts[row] += std::min(active_counts_[row], limit);
  }
  if (std::ranges::any_of(active_counts_, [limit](uint32_t count) { return count > limit; })) {
    RemoveLowestActivations(totals);
  }
}

void LayerTable::RemoveLowestActivations(RowTotals& totals) {
  const std::span<const uint32_t> counts = active_counts_;
  const uint32_t limit = settings_->layers[layer_index_].max_active;
  const auto get_key = [](const Block& block, size_t index) {
    return GetLimitKey(block.list.neurons[index], block.list.value_bits[index]);
  };
  std::vector<std::vector<uint64_t>> row_keys(row_count_);
  VisitOccurrences([&](const Block& block, uint32_t row, size_t index) {
    if (counts[row] > limit) row_keys[row].push_back(get_key(block, index));
  });
  std::vector<uint64_t> lowest_kept_keys(row_count_);
  for (uint32_t row = 0; row < row_count_; ++row) {
    if (counts[row] <= limit) continue;
    const auto lowest = row_keys[row].begin() + limit - 1;
    std::ranges::nth_element(row_keys[row], lowest, std::greater());
    lowest_kept_keys[row] = *lowest;
  }
  VisitOccurrences([&, tag = 0U](const Block& block, uint32_t row, size_t index) mutable {
    if (get_key(block, index) < lowest_kept_keys[row]) {
      removed_tags_.push_back(tag);
      const model::Fixed term = model::ComputeTerm(
          block.output_weights[index], std::bit_cast<float>(block.list.value_bits[index]));
      totals.logit_sums[row] = model::AddFixed(totals.logit_sums[row], -term);
    }
    ++tag;
  });
}

void LayerTable::SealRows(std::span<const uint8_t> is_stopped, bool is_training) {
  if (is_training && !origins_.empty()) error_sums_.resize(origins_.back().end);
  if (layer_index_ > 0 && route_->destinations == 0) blocks_.clear();
  if (needs_merge_ || !removed_tags_.empty() || std::ranges::any_of(is_stopped, std::identity())) {
    RebuildBlocks(is_stopped);
  } else if (!error_sums_.empty()) {
    for (uint32_t tag = 0; Block & block : blocks_) {
      block.tags.resize(block.list.occurrences.size());
      for (uint32_t& block_tag : block.tags) block_tag = tag++;
    }
  }
  for (Block& block : blocks_) {
    block.output_weights = {};
    if (!is_filtered_) {
      shared_lists_.reserve(shared_lists_.size() + EstimateBytes(block.list));
      AppendList(block.list, shared_lists_);
    }
    for (uint32_t word = 0; word < CountMaskWords(); ++word) {
      block.occurrence_destinations[word].resize(block.list.occurrences.size());
      block.list.VisitOccurrences([masks = block.activation_destinations[word].data(),
                                   mask = block.occurrence_destinations[word].data()](
                                      uint32_t, size_t index) mutable { *mask++ = masks[index]; });
    }
  }
}

void LayerTable::RebuildBlocks(std::span<const uint8_t> is_stopped) {
  size_t count = 0;
  for (const Block& block : blocks_) count += block.list.occurrences.size();
  ScratchArray<ActivationRecord> records;
  {
    Appender appender(records, count);
    auto removed_tag = removed_tags_.begin();
    VisitOccurrences([&, tag = 0U](const Block& block, uint32_t row, size_t index) mutable {
      if (removed_tag != removed_tags_.end() && *removed_tag == tag) {
        ++removed_tag;
      } else {
        appender.AppendIf(is_stopped[row] == 0, block.list.neurons[index],
                          block.list.value_bits[index], row, tag);
      }
      ++tag;
    });
  }
  DestinationWords destinations;  // By tag.
  for (uint32_t word = 0; word < CountMaskWords(); ++word) {
    Appender masks(destinations[word], count);
    VisitOccurrences([&](const Block& block, uint32_t, size_t index) {
      masks.Append(block.activation_destinations[word][index]);
    });
  }
  blocks_.clear();
  if (!is_sorted_) SortRecords(records);
  VisitListRecords(records, [&](std::span<const ActivationRecord> part) {
    Block& block = blocks_.emplace_back();
    block.list = ActivationList::FromRecords(part);
    if (!error_sums_.empty()) {
      block.tags.resize(part.size());
      std::ranges::transform(part, block.tags.begin(), &ActivationRecord::tag);
    }
    for (uint32_t word = 0; word < CountMaskWords(); ++word) {
      // All occurrences of an activation get one mask, even if a malformed reply gave them several.
      ScratchArray<uint32_t>& masks = block.activation_destinations[word];
      masks.resize(block.list.neurons.size());
      block.list.VisitOccurrences([&, record = part.data()](uint32_t, size_t index) mutable {
        masks[index] = destinations[word][record++->tag];
      });
    }
  });
}

void LayerTable::AppendList(const ActivationList& list, std::string& payload) const {
  AppendVarint(payload, layer_index_ + 1);
  list.AppendTo(payload, *settings_, layer_index_, row_count_);
}

ScratchArray<uint32_t> LayerTable::SelectValues(std::span<const uint32_t> values,
                                                const DestinationWords& destinations,
                                                PartitionId partition) const {
  const int bit =
      std::countr_zero(std::rotr(GetDestinationBit(partition), route_->destination_shift));
  return SelectMasked(values, destinations[bit / 32], 1U << bit % 32);
}

void LayerTable::AppendLists(PartitionId partition, std::string& payload) const {
  if (!is_filtered_) {
    payload += shared_lists_;
    return;
  }
  for (const Block& block : blocks_) {
    const ActivationList list = {
        SelectValues(block.list.neurons, block.activation_destinations, partition),
        SelectValues(block.list.value_bits, block.activation_destinations, partition),
        SelectValues(block.list.occurrences, block.occurrence_destinations, partition)};
    if (list.neurons.size() != 0) AppendList(list, payload);
  }
}

bool LayerTable::ReadErrors(PartitionId partition, ByteReader& reader,
                            ScratchArray<PendingError>& errors) {
  SparseErrors list_errors;
  ScratchArray<uint32_t> selected_tags;
  for (const Block& block : blocks_) {
    if (is_filtered_) {
      selected_tags = SelectValues(block.tags, block.occurrence_destinations, partition);
    }
    const std::span<const uint32_t> tags = is_filtered_ ? selected_tags : block.tags;
    if (tags.empty()) continue;
    if (!ReadSparseErrors(reader, tags.size(), list_errors)) return false;
    Appender appender(errors, list_errors.sums.size());
    for (size_t index = 0; index < list_errors.sums.size(); ++index) {
      appender.Append(&error_sums_[tags[list_errors.positions[index]]], list_errors.sums[index]);
    }
  }
  return true;
}

void LayerTable::AppendErrors(PartitionId partition, std::string& payload) const {
  const auto found = std::ranges::lower_bound(origins_, partition, {}, &Origin::partition);
  const Origin origin =
      found != origins_.end() && found->partition == partition ? *found : Origin();
  AppendSparseErrors(payload,
                     std::span(error_sums_).subspan(origin.begin, origin.end - origin.begin));
  std::vector<uint32_t> positions(std::ranges::lower_bound(removed_tags_, origin.begin),
                                  std::ranges::lower_bound(removed_tags_, origin.end));
  for (uint32_t& position : positions) position -= origin.begin;
  AppendPositions(payload, positions);
}

}  // namespace neurocut::dataflow
