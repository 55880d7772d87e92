#include "engine/partition.h"

#include <algorithm>
#include <utility>

#include "model/slices.h"

namespace neurocut {

StatusOr<std::unique_ptr<Partition>> Partition::Load(const Network& network, PartitionId partition,
                                                     uint32_t partition_count,
                                                     ThreadPool& threads) {
  RETURN_IF_ERROR(CheckPartition(partition, partition_count));
  ASSIGN_OR_RETURN(CellStore store, CellStore::Load(network, partition, partition_count, threads));
  return std::unique_ptr<Partition>(
      new Partition(network.settings(), partition, partition_count, std::move(store)));
}

Partition::Partition(const ModelSettings& settings, PartitionId id, uint32_t partition_count,
                     CellStore store)
    : settings_(settings),
      id_(id),
      partition_count_(partition_count),
      store_(std::move(store)),
      bias_bounds_(settings, store_),
      dirty_cells_(store_.cells.size()),
      newest_version_(settings.initial_version) {}

bool Partition::IsReadable(Version version) const {
  return !is_restoring_ &&
         (version == newest_version_ ||
          std::ranges::binary_search(steps_, version, {}, &ChangeSet::previous_version));
}

uint64_t Partition::GetMemoryBytes() const {
  uint64_t byte_count = store_.GetMemoryBytes() + dirty_cells_.GetMemoryBytes();
  for (const auto& step : steps_) byte_count += step->GetMemoryBytes();
  return byte_count;
}

Digest Partition::ComputeDigest(ThreadPool& threads) const { return store_.ComputeDigest(threads); }

Status Partition::ApplyChanges(Version version, std::span<const Change> changes) {
  NEUROCUT_CHECK(!is_restoring_ && version > newest_version_);
  ASSIGN_OR_RETURN(std::vector<Change> old_values, WriteCells(changes));
  float max_weight_change = 0;
  for (size_t position = 0; position < changes.size(); ++position) {
    if (!store_.IsConnection(changes[position].index)) continue;
    max_weight_change =
        std::max(max_weight_change, std::abs(changes[position].value - old_values[position].value));
  }
  steps_.push_back(std::make_unique<ChangeSet>(newest_version_, version,
                                               std::vector(changes.begin(), changes.end()),
                                               std::move(old_values), store_.cells.size(), max_weight_change));
  newest_version_ = version;
  return OkStatus();
}

std::vector<Change> Partition::GetChanges(Version version) const {
  const auto step = std::ranges::lower_bound(steps_, version, {}, &ChangeSet::version);
  NEUROCUT_CHECK(step != steps_.end() && (*step)->version() == version);
  return (*step)->changes();
}

void Partition::DropVersionsBefore(Version version) {
  steps_.erase(steps_.begin(), steps_.end() - std::ssize(GetStepsAfter(version)));
}

void Partition::CutIncrement(Version version) {
  dirty_cells_.CutIncrement();
  for (const auto& step : GetStepsAfter(version)) {
    for (const Change& change : step->changes()) dirty_cells_.Mark(change.index);
  }
}

SnapshotChunk Partition::ReadSnapshotChunk(Version version, SnapshotScope scope,
                                           uint64_t cursor) const {
  return EncodeSnapshotChunk(OpenVersion(version), dirty_cells_, scope, cursor);
}

Status Partition::RestoreSnapshotChunk(std::string_view bytes) {
  ASSIGN_OR_RETURN(const std::vector<Change> changes, DecodeSnapshotChunk(bytes));
  RETURN_IF_ERROR(WriteCells(changes).status());
  is_restoring_ = true;
  steps_.clear();
  return OkStatus();
}

void Partition::FinishRestore(Version version) {
  is_restoring_ = false;
  steps_.clear();
  newest_version_ = version;
}

ParameterReader Partition::OpenVersion(Version version) const {
  return {store_, GetStepsAfter(version)};
}

std::span<const Partition::Steps::value_type> Partition::GetStepsAfter(Version version) const {
  NEUROCUT_CHECK(IsReadable(version));
  return {std::ranges::upper_bound(steps_, version, {}, &ChangeSet::version), steps_.end()};
}

StatusOr<std::vector<Change>> Partition::WriteCells(std::span<const Change> changes) {
  constexpr size_t kPrefetchDistance = 24;
  for (const Change& change : changes) RETURN_IF_ERROR(store_.ValidateChange(change));
  std::vector<Change> old_values;
  old_values.reserve(changes.size());
  for (size_t position = 0; position < changes.size(); ++position) {
    if (position + kPrefetchDistance < changes.size()) {
      const ParameterIndex upcoming = changes[position + kPrefetchDistance].index;
      PrefetchLine(&store_.cells[upcoming]);
      dirty_cells_.Prefetch(upcoming);
    }
    const auto [index, value] = changes[position];
    old_values.push_back({index, std::exchange(store_.cells[index].value, value)});
    dirty_cells_.Mark(index);
    if (!store_.IsConnection(index) && store_.GetField(index) == kBiasField) {
      const LocalIndex neuron = store_.GetNeuron(index);
      bias_bounds_.RecordBias(store_.FindLayer(neuron), neuron, value);
    }
  }
  return old_values;
}

}  // namespace neurocut
