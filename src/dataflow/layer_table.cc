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

// Appends each activation's element of `values` once for each of its occurrences.
template <typename T>
void ExpandValues(const ActivationList& list, const ScratchArray<T>& values,
                  ScratchArray<T>& output) {
  Appender appender(output, list.occurrences.size());
  list.VisitOccurrences([&appender, items = values.data()](uint32_t, size_t index) {
    appender.Append(items[index]);
  });
}

}  // namespace

LayerTable::LayerTable(const plan::StageGraph& graph, uint32_t layer_index, uint32_t row_count)
    : layer_(&graph.settings().layers[layer_index]),
      route_(&graph.GetRoute(layer_index)),
      layer_index_(layer_index),
      row_count_(row_count) {}

void LayerTable::AddInputs(const model::RowBatch& rows) {
  Appender records(records_, rows.input_count());
  for (uint32_t row = 0; row < rows.row_count(); ++row) {
    for (const auto [neuron, value] : rows.GetRow(row)) {
      records.Append(neuron, std::bit_cast<uint32_t>(value), row, 0U);
    }
  }
}

void LayerTable::AddList(PartitionId partition, const ReturnedList& returned) {
  const ActivationList& list = returned.list;
  NEUROCUT_CHECK(records_.size() + list.occurrences.size() <= UINT32_MAX);
  uint32_t tag = records_.size();
  if (origins_.empty() || origins_.back().partition != partition) {
    NEUROCUT_CHECK(origins_.empty() || origins_.back().partition < partition);
    origins_.push_back({.partition = partition, .begin = tag});
  }
  {
    Appender records(records_, list.occurrences.size());
    list.VisitOccurrences([&](uint32_t row, size_t index) {
      records.Append(list.neurons[index], list.value_bits[index], row, tag++);
    });
  }
  origins_.back().end = tag;
  if (route_->is_limited_by_router) ExpandValues(list, returned.logit_terms, logit_terms_);
  for (uint32_t word = 0; word < CountDestinationWords(*route_); ++word) {
    if (returned.destinations[word].size() != 0) {
      is_filtered_ = true;
      ExpandValues(list, returned.destinations[word], destinations_[word]);
    } else {
      destinations_[word].resize(tag);
      std::ranges::fill(std::span(destinations_[word]).last(list.occurrences.size()), UINT32_MAX);
    }
  }
}

std::vector<uint64_t> LayerTable::FindLowestKeys() const {
  std::vector<uint32_t> counts(row_count_);
  for (const ActivationRecord& record : records_) ++counts[record.row];
  const uint32_t limit = layer_->max_active;
  if (std::ranges::all_of(counts, [limit](uint32_t count) { return count <= limit; })) return {};
  std::vector<std::vector<uint64_t>> row_keys(row_count_);
  for (const auto [neuron, value_bits, row, tag] : records_) {
    if (counts[row] > limit) row_keys[row].push_back(GetLimitKey(neuron, value_bits));
  }
  std::vector<uint64_t> lowest_keys(row_count_);
  for (uint32_t row = 0; row < row_count_; ++row) {
    if (counts[row] <= limit) continue;
    const auto lowest = row_keys[row].begin() + limit - 1;
    std::ranges::nth_element(row_keys[row], lowest, std::greater());
    lowest_keys[row] = *lowest;
  }
  return lowest_keys;
}

void LayerTable::ApplyLimit(RowTotals& totals) {
  NEUROCUT_CHECK(route_->is_limited_by_router);
  if (const std::vector<uint64_t> lowest_keys = FindLowestKeys(); !lowest_keys.empty()) {
    size_t count = 0;
    for (const ActivationRecord record : records_) {
      if (GetLimitKey(record.neuron, record.value_bits) >= lowest_keys[record.row]) {
        records_[count++] = record;
      } else {
        removed_tags_.push_back(record.tag);
      }
    }
    records_.resize(count);
  }
  for (const ActivationRecord& record : records_) {
    model::Fixed& sum = totals.logit_sums[record.row];
    sum = model::AddFixed(sum, logit_terms_[record.tag]);
    ++totals.active_hidden_counts[record.row];
  }
}

void LayerTable::SealRows(std::span<const uint8_t> is_stopped, bool is_training) {
  if (is_training && !origins_.empty()) error_sums_.resize(origins_.back().end);
  if (layer_index_ > 0 && route_->destinations == 0) records_.clear();
  if (std::ranges::any_of(is_stopped, std::identity())) {
    const auto removed = std::ranges::remove_if(
        records_, [&](const ActivationRecord& record) { return is_stopped[record.row] != 0; });
    records_.resize(records_.size() - removed.size());
  }
  // The lists of partitions that hold consecutive ranges of the layer are already in order.
  if (!std::ranges::is_sorted(records_, {}, &ActivationRecord::neuron)) SortRecords(records_);
  for (std::span<const ActivationRecord> records = records_; !records.empty();) {
    const size_t count = std::min(kMaxListSize, records.size());
    const Block& block = blocks_.emplace_back(MakeBlock(records.first(count)));
    records = records.subspan(count);
    if (is_filtered_) continue;
    AppendVarint(shared_lists_, layer_index_ + 1);
    block.list.AppendTo(shared_lists_, *layer_, row_count_);
  }
  records_ = {};
  destinations_ = {};
  logit_terms_ = {};
}

LayerTable::Block LayerTable::MakeBlock(std::span<const ActivationRecord> records) const {
  Block block = {.list = ActivationList::FromRecords(records)};
  if (!error_sums_.empty()) {
    block.tags.resize(records.size());
    std::ranges::transform(records, block.tags.begin(), &ActivationRecord::tag);
  }
  for (uint32_t word = 0; is_filtered_ && word < CountDestinationWords(*route_); ++word) {
    // All occurrences of an activation get one mask, even if a malformed reply gave them several.
    ScratchArray<uint32_t>& masks = block.activation_destinations[word];
    masks.resize(block.list.neurons.size());
    block.list.VisitOccurrences([&, record = records.data()](uint32_t, size_t index) mutable {
      masks[index] = destinations_[word][record++->tag];
    });
    ExpandValues(block.list, masks, block.occurrence_destinations[word]);
  }
  return block;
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
    if (list.neurons.size() == 0) continue;
    AppendVarint(payload, layer_index_ + 1);
    list.AppendTo(payload, *layer_, row_count_);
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
