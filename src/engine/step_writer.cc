#include "engine/step_writer.h"

#include <algorithm>
#include <utility>

#include "engine/range_digests.h"

namespace neurocut::engine {
namespace {

constexpr size_t kRecordsPerSlice = 6'000;
constexpr size_t kStoresPerSlice = 30'000;
// A chunk's lines stay in the first-level cache between their copying and their last use.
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
    step_.Reserve(merger_->CountCells(store_), store_.cell_count());
    // A small step is merged and written in one slice.
    if (merger_->difference_count() > kRecordsPerSlice) return false;
  }
  const std::span records = merger_->TakeDifferences(kRecordsPerSlice * threads.thread_count());
  RETURN_IF_ERROR(ComputeRecords(records, threads));
  if (has_computed_all()) StoreChunks(kStoresPerSlice * threads.thread_count(), threads);
  if (!has_written_all()) return false;
  RETURN_IF_ERROR(value_status_);
  return true;
}

void StepWriter::PlanChunks(std::span<const CellDifference> records) {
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
    chunks_.push_back({part, step_.AppendOldValues(cell_count, last_index),
                       std::exchange(last_index_, last_index), line_begin,
                       old_lines_.line_count()});
  }
  computed_record_count_ += records.size();
}

Status StepWriter::ComputeRecords(std::span<const CellDifference> records, ThreadPool& threads) {
  if (records.empty()) return OkStatus();
  // The last index is the highest.
  if (const size_t limit = size_t{store_.connection_count} + store_.layer_offsets.back();
      records.back().index >= limit) {
    return MakeError(StatusCode::kDataLoss,
                     "a delta has index {}, but the partition has {} connections and neurons",
                     records.back().index, limit);
  }
  const size_t first_chunk = chunks_.size();
  PlanChunks(records);
  threads.RunTasks(chunks_.size() - first_chunk, [&](size_t index, size_t) {
    Chunk& chunk = chunks_[first_chunk + index];
    old_lines_.CopyLines(chunk.line_begin, chunk.line_end, store_);
    AddOverwrittenHashes({store_, {}}, chunk.records, overwritten_hashes_);
    ComputeValues(chunk);
    step_.IndexOldValues(chunk.old_values, chunk.previous_index);
    dirty_cells_.MarkCells(chunk.new_values);
    if (threads.thread_count() == 1) StoreChunks(/*min_change_count=*/0, threads);
  });
  return OkStatus();
}

void StepWriter::StoreChunks(size_t min_change_count, ThreadPool& threads) {
  const size_t begin = stored_chunk_count_;
  for (size_t count = 0; count <= min_change_count && stored_chunk_count_ < chunks_.size();) {
    count += chunks_[stored_chunk_count_++].old_values.size();
  }
  const std::span chunks = std::span(chunks_).first(stored_chunk_count_).subspan(begin);
  const ThreadPool::BackgroundPause pause(threads);
  has_started_storing_ = true;
  // The chunks of consecutive slices can share a line, whose checksum only one thread may update.
  const auto count_shared_changes = [](const Chunk& chunk) {
    return std::ranges::find_if(chunk.new_values,
                                [&](Change change) {
                                  return change.index / kCellsPerLine !=
                                         chunk.previous_index / kCellsPerLine;
                                }) -
           chunk.new_values.begin();
  };
  threads.RunTasks(chunks.size(), [&](size_t index, size_t) {
    store_.SetValues(
        std::span(chunks[index].new_values).subspan(count_shared_changes(chunks[index])));
  });
  for (Chunk& chunk : chunks) {
    for (const Change& change : std::span(chunk.new_values).first(count_shared_changes(chunk))) {
      store_.SetValue(change.index, change.value);
    }
    if (!chunk.is_valid) value_status_.Update(store_.ValidateChanges(chunk.new_values));
    if (value_status_.ok()) bias_bounds_.RecordChanges(chunk.new_values, store_);
    chunk.new_values = {};
  }
}

// Sets chunk.old_values, chunk.new_values and chunk.is_valid.
void StepWriter::ComputeValues(Chunk& chunk) const {
  const auto get_value = [lines = store_.lines.data()](ParameterIndex index) {
    return lines[index / kCellsPerLine].values[index % kCellsPerLine];
  };
  chunk.new_values.resize(chunk.old_values.size());
  Change* old_value = chunk.old_values.data();
  Change* new_value = chunk.new_values.data();
  const auto record_value = [&](ParameterIndex index, float value) __attribute__((always_inline)) {
    const float previous_value = get_value(index);
    *old_value++ = {index, previous_value};
    *new_value = {index, value};
    new_value += SubtractBits(value, previous_value) != 0 ? 1 : 0;
  };
  const size_t connection_count = store_.CountConnections(chunk.records);
  for (const auto& [index, differences] : chunk.records.first(connection_count)) {
    const float weight = AddBits(get_value(index), differences[0]);
    record_value(index, weight);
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
    const model::AdagradParameter output = {get_value(index + kOutputWeightField),
                                            get_value(index + kSquareSumField)};
    const float bias = AddBits(get_value(index + kBiasField), differences[kBiasField]);
    const float weight = AddBits(output.value, differences[kOutputWeightField]);
    const float square_sum =
        AddBits(PredictSquareSum(output, weight, *layer), differences[kSquareSumField]);
    record_value(index + kBiasField, bias);
    record_value(index + kOutputWeightField, weight);
    record_value(index + kSquareSumField, square_sum);
    if (!IsValidParameter(bias) || !IsValidParameter(weight) || !IsValidSquareSum(square_sum))
        [[unlikely]] {
      chunk.is_valid = false;
    }
  }
  chunk.new_values.resize(new_value - chunk.new_values.data());
}

}  // namespace neurocut::engine
