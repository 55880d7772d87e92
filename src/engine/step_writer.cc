#include "engine/step_writer.h"

#include <algorithm>
#include <utility>

#include "engine/range_digests.h"

namespace neurocut::engine {
namespace {

constexpr size_t kRecordsPerSlice = 6'000;
// A chunk's lines stay in the first-level cache between their copying and their writing.
constexpr size_t kRecordsPerChunk = 250;

static_assert(DirtyCells::kCellsPerBlock % (size_t{RankBitmap::kIdsPerWord} * kCellsPerLine) == 0);

bool IsValidParameter(float value) { return std::abs(value) <= model::kMaxParameter; }
bool IsValidSquareSum(float value) { return value >= 0 && value <= model::kMaxSquareSum; }

}  // namespace

StatusOr<bool> StepWriter::ComputeSlice(ThreadPool& threads) {
  if (!old_lines_.ComputeClearingSlice()) return false;
  if (!merger_) {
    ASSIGN_OR_RETURN(ParsedLists deltas, ParsedLists::Parse(step_.deltas()));
    merger_.emplace(std::move(deltas), threads);
  }
  if (!is_merged_) {
    ASSIGN_OR_RETURN(is_merged_, merger_->ComputeSlice(threads));
    if (!is_merged_) return false;
    step_.Reserve(merger_->CountCells(store_), store_.cells.size());
    // A small step is merged and written in one slice.
    if (merger_->difference_count() > kRecordsPerSlice) return false;
  }
  RETURN_IF_ERROR(
      WriteRecords(merger_->TakeDifferences(kRecordsPerSlice * threads.thread_count()), threads));
  if (!has_written_all()) return false;
  RETURN_IF_ERROR(value_status_);
  return true;
}

std::vector<StepWriter::Chunk> StepWriter::PlanChunks(std::span<const CellDifference> records) {
  std::vector<Chunk> chunks;
  new_values_.resize(CountCells(records, store_));
  Change* new_values = new_values_.data();
  for (size_t begin = 0, end = 0; begin < records.size(); begin = end) {
    end = std::min(begin + kRecordsPerChunk, records.size());
    while (end < records.size() &&
           records[end].GetFirstCell(store_) / DirtyCells::kCellsPerBlock ==
               records[end - 1].GetLastCell(store_) / DirtyCells::kCellsPerBlock) {
      ++end;
    }
    const std::span part = records.subspan(begin, end - begin);
    const size_t line_begin = old_lines_.line_count();
    old_lines_.AppendLines(part, store_);
    const size_t cell_count = CountCells(part, store_);
    const ParameterIndex last_index = part.back().GetLastCell(store_);
    chunks.push_back({part,
                      step_.AppendOldValues(cell_count, last_index),
                      std::exchange(last_index_, last_index),
                      line_begin,
                      old_lines_.line_count(),
                      {new_values, cell_count}});
    new_values += cell_count;
  }
  written_record_count_ += records.size();
  return chunks;
}

Status StepWriter::WriteRecords(std::span<const CellDifference> records, ThreadPool& threads) {
  if (records.empty()) return OkStatus();
  // The last index is the highest.
  if (const size_t limit = size_t{store_.connection_count} + store_.layer_offsets.back();
      records.back().index >= limit) {
    return MakeError(StatusCode::kDataLoss,
                     "a delta has index {}, but the partition has {} connections and neurons",
                     records.back().index, limit);
  }
  const ThreadPool::BackgroundPause pause(threads);
  std::vector<Chunk> chunks = PlanChunks(records);
  threads.RunTasks(chunks.size(), [&](size_t index, size_t) {
    Chunk& chunk = chunks[index];
    old_lines_.CopyLines(chunk.line_begin, chunk.line_end, store_);
    AddOverwrittenHashes({store_, {}}, chunk.records, overwritten_hashes_);
    WriteChunk(chunk);
    step_.IndexOldValues(chunk.old_values, chunk.previous_index);
    dirty_cells_.MarkCells(chunk.new_values);
  });
  for (const Chunk& chunk : chunks) {
    if (!chunk.is_valid) value_status_.Update(store_.ValidateChanges(chunk.new_values));
    if (value_status_.ok()) bias_bounds_.RecordChanges(chunk.new_values, store_);
  }
  return OkStatus();
}

// Sets the cells, chunk.old_values, chunk.new_values and chunk.is_valid.
void StepWriter::WriteChunk(Chunk& chunk) const {
  Cell* const cells = store_.cells.data();
  Change* old_value = chunk.old_values.data();
  Change* new_value = chunk.new_values.data();
  const auto write_cell = [&](ParameterIndex index, float value) __attribute__((always_inline)) {
    const float previous_value = std::exchange(cells[index].value, value);
    *old_value++ = {index, previous_value};
    *new_value = {index, value};
    new_value += SubtractBits(value, previous_value) != 0 ? 1 : 0;
  };
  const size_t connection_count = store_.CountConnections(chunk.records);
  for (const auto& [index, differences] : chunk.records.first(connection_count)) {
    const float weight = AddBits(cells[index].value, differences[0]);
    write_cell(index, weight);
    if (!IsValidParameter(weight)) [[unlikely]] {
      chunk.is_valid = false;
    }
  }
  const ParameterIndex first_neuron_cell = store_.connection_count;
  LocalIndex layer_end = 0;
  const model::LayerSettings* layer = nullptr;
  for (const auto& [record_index, differences] : chunk.records.subspan(connection_count)) {
    const LocalIndex neuron = record_index - first_neuron_cell;
    if (neuron >= layer_end) [[unlikely]] {
      const uint32_t layer_index = store_.FindLayer(neuron);
      layer_end = store_.layer_offsets[layer_index + 1];
      layer = &settings_.layers[layer_index];
    }
    const ParameterIndex index = first_neuron_cell + neuron * kNeuronFieldCount;
    const Cell* const fields = cells + index;
    const model::AdagradParameter output = {fields[kOutputWeightField].value,
                                            fields[kSquareSumField].value};
    const float bias = AddBits(fields[kBiasField].value, differences[kBiasField]);
    const float weight = AddBits(output.value, differences[kOutputWeightField]);
    const float square_sum =
        AddBits(PredictSquareSum(output, weight, *layer), differences[kSquareSumField]);
    write_cell(index + kBiasField, bias);
    write_cell(index + kOutputWeightField, weight);
    write_cell(index + kSquareSumField, square_sum);
    if (!IsValidParameter(bias) || !IsValidParameter(weight) || !IsValidSquareSum(square_sum))
        [[unlikely]] {
      chunk.is_valid = false;
    }
  }
  chunk.new_values = {chunk.new_values.data(), new_value};
}

}  // namespace neurocut::engine
