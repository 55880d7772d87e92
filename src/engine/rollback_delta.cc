#include "engine/rollback_delta.h"

#include <algorithm>

#include "engine/range_digests.h"

namespace neurocut::engine {
namespace {

constexpr size_t kCellsPerWord = CellScanner::kCellsPerWord;
static_assert(kCellsPerWord == DirtyCells::kCellsPerWord);
constexpr size_t kCellsPerBlock = 1 << 14;
// The peak is in the preparation: the encoded and the merged delta, the old values with their
// directory, and the line copies.
constexpr uint64_t kBytesPerChangedCell = 32;
constexpr uint64_t kBytesPerChangedLine = sizeof(CellLine) + sizeof(LineIndex);
// Reading this many unneeded connections costs about as much as another call of ReadConnections.
constexpr ParameterIndex kMaxSkippedCellCount = 512;

}  // namespace

RollbackDelta::RollbackDelta(const Partition& partition, uint64_t max_bytes)
    : partition_(partition),
      max_bytes_(max_bytes),
      is_set_(partition.dirty_cells().word_count()),
      is_changed_(is_set_.size()),
      new_values_(partition.store().cell_count() / kCellsPerBlock + 1),
      omitted_cells_(partition.store()),
      changed_cells_(partition.store()),
      digest_changes_(partition.store().range_count()),
      overwritten_hashes_(partition.store().range_count()) {}

Status RollbackDelta::SetSnapshotValues(std::span<const Change> changes) {
  if (mode_ == Mode::kStoringMarkedValues) {
    RETURN_IF_ERROR(partition_.store().ValidateChanges(changes));
    for (const auto [index, value] : changes) {
      if ((is_changed_[index / kCellsPerWord] >> index % kCellsPerWord & 1) == 0) continue;
      new_values_[index / kCellsPerBlock][index] = value;
    }
    return OkStatus();
  }
  RETURN_IF_ERROR(UpdateCells(changes));
  if (mode_ == Mode::kStoringValues && !CheckMemoryLimit().ok()) {
    mode_ = Mode::kMarkingCells;
    new_values_ = decltype(new_values_)(new_values_.size());
  }
  return OkStatus();
}

StatusOr<bool> RollbackDelta::FinishSnapshot() {
  RETURN_IF_ERROR(CheckMemoryLimit());
  mode_ = mode_ == Mode::kMarkingCells ? Mode::kStoringMarkedValues : Mode::kStoringValues;
  return mode_ == Mode::kStoringMarkedValues;
}

Status RollbackDelta::SetValues(std::span<const Change> changes) {
  NEUROCUT_CHECK(mode_ == Mode::kStoringValues);
  RETURN_IF_ERROR(UpdateCells(changes));
  return CheckMemoryLimit();
}

Status RollbackDelta::UpdateCells(std::span<const Change> changes) {
  RETURN_IF_ERROR(partition_.store().ValidateChanges(changes));
  const ParameterReader reader = partition_.OpenVersion(partition_.newest_version());
  reader.store().VerifyCells(changes);
  for (const auto [index, value] : changes) {
    const uint64_t bit = uint64_t{1} << index % kCellsPerWord;
    is_set_[index / kCellsPerWord] |= bit;
    uint64_t& changed_bits = is_changed_[index / kCellsPerWord];
    auto& values = new_values_[index / kCellsPerBlock];
    const bool is_changed = SubtractBits(value, reader.ReadValue(index)) != 0;
    if (is_changed && mode_ == Mode::kStoringValues) values[index] = value;
    if (is_changed == ((changed_bits & bit) != 0)) continue;
    if (!is_changed) values.erase(index);
    changed_bits ^= bit;
    const int64_t sign = is_changed ? 1 : -1;
    const uint64_t line_mask = uint64_t{kFullLineMask}
                               << (index % kCellsPerWord - index % kCellsPerLine);
    changed_cell_count_ += sign;
    if ((changed_bits & line_mask & ~bit) == 0) changed_line_count_ += sign;
  }
  return OkStatus();
}

Status RollbackDelta::CheckMemoryLimit() const {
  if (changed_cell_count_ * kBytesPerChangedCell + changed_line_count_ * kBytesPerChangedLine <=
      max_bytes_) {
    return OkStatus();
  }
  return MakeError(StatusCode::kOutOfRange,
                   "at least {} parameters of partition {} differ from the snapshot, and holding "
                   "both versions needs more than {} MB",
                   changed_cell_count_, partition_.id().value(), max_bytes_ / 1'000'000);
}

std::vector<CellAddress> RollbackDelta::ListOmittedCells() {
  DirtyCells::Reader dirty_words(partition_.dirty_cells(), ChunkScope::kSinceLoad);
  return omitted_cells_.ScanSlice(
      [&](size_t word_index) { return dirty_words.GetWord(word_index) & ~is_set_[word_index]; });
}

float RollbackDelta::GetNewValue(ParameterIndex index, float old_value) const {
  const auto& values = new_values_[index / kCellsPerBlock];
  const auto found = values.find(index);
  return found == values.end() ? old_value : found->second;
}

bool RollbackDelta::EncodeSlice() {
  NEUROCUT_CHECK(has_all_values());
  const CellStore& store = partition_.store();
  const ParameterReader reader = partition_.OpenVersion(partition_.newest_version());
  std::vector<CellDifference> records;
  const std::vector<CellAddress> cells =
      changed_cells_.ScanSlice([this](size_t word_index) { return is_changed_[word_index]; });
  if (store.is_corrupt() || !store.VerifyParameters(std::span(cells))) return false;
  for (const CellAddress& cell : cells) {
    if (cell.index < encoded_cell_end_) continue;
    records.push_back(store.IsConnection(cell.index)
                          ? EncodeConnection(reader, cell)
                          : EncodeNeuron(reader, store.GetNeuron(cell.index)));
    encoded_cell_end_ = records.back().GetLastCell(store) + 1;
  }
  AddOverwrittenHashes(reader, records, overwritten_hashes_);
  AppendRecords<CellDifference>(delta_, records);
  for (; freed_block_count_ < encoded_cell_end_ / kCellsPerBlock; ++freed_block_count_) {
    new_values_[freed_block_count_] = absl::flat_hash_map<ParameterIndex, float>();
  }
  return changed_cells_.is_complete();
}

CellDifference RollbackDelta::EncodeConnection(const ParameterReader& reader, CellAddress cell) {
  const CellStore& store = reader.store();
  const float weight = reader.ReadValue(cell.index);
  const float new_weight = GetNewValue(cell.index, weight);
  const model::NeuronId target_id = store.GetNeuronId(store.GetTarget(cell.index));
  digest_changes_[cell.index / kCellsPerRange] +=
      model::HashConnection(cell.source, target_id, new_weight) -
      model::HashConnection(cell.source, target_id, weight);
  return {cell.index, {SubtractBits(new_weight, weight)}};
}

CellDifference RollbackDelta::EncodeNeuron(const ParameterReader& reader, LocalIndex neuron) {
  const CellStore& store = reader.store();
  std::array<float, kNeuronFieldCount> old_values;
  std::array<float, kNeuronFieldCount> new_values;
  for (const NeuronField field : {kBiasField, kOutputWeightField, kSquareSumField}) {
    const ParameterIndex index = store.GetNeuronCell(neuron, field);
    const Cell cell = {store.GetNeuronId(neuron), reader.ReadValue(index)};
    old_values[field] = cell.value;
    new_values[field] = GetNewValue(index, cell.value);
    digest_changes_[index / kCellsPerRange] +=
        HashNeuronCell(field, {cell.key, new_values[field]}) - HashNeuronCell(field, cell);
  }
  old_values[kSquareSumField] = PredictSquareSum(
      {old_values[kOutputWeightField], old_values[kSquareSumField]}, new_values[kOutputWeightField],
      partition_.settings().layers[store.FindLayer(neuron)]);
  CellDifference record{.index = store.connection_count + neuron};
  std::ranges::transform(new_values, old_values, record.differences.begin(), SubtractBits);
  return record;
}

StatusOr<std::vector<Change>> ReadInitialValues(const model::NetworkSlice& slice,
                                                uint32_t connection_count,
                                                std::span<const CellAddress> cells) {
  std::vector<Change> values;
  model::SourceRows rows;
  while (!cells.empty() && cells.front().index < connection_count) {
    size_t count = 1;
    while (count < cells.size() && cells[count].index < connection_count &&
           cells[count].source_begin <= uint64_t{cells[count - 1].index} + kMaxSkippedCellCount) {
      ++count;
    }
    RETURN_IF_ERROR(slice.ReadConnections(cells.front().source, cells[count - 1].source + 1, rows));
    for (const CellAddress& cell : cells.first(count)) {
      const size_t offset = cell.index - cells.front().source_begin;
      if (offset >= rows.connections.size()) {
        return MakeError(StatusCode::kDataLoss,
                         "the initial network no longer has all connections of neuron {}",
                         cell.source);
      }
      values.push_back({cell.index, rows.connections[offset].weight});
    }
    cells = cells.subspan(count);
  }
  for (const CellAddress& cell : cells) {
    const ParameterIndex offset = cell.index - connection_count;
    const auto [bias, output_weight] = slice.GetNeuron(offset / kNeuronFieldCount);
    const std::array fields = {bias, output_weight.value, output_weight.square_sum};
    values.push_back({cell.index, fields[offset % kNeuronFieldCount]});
  }
  return values;
}

}  // namespace neurocut::engine
