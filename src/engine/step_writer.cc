#include "engine/step_writer.h"

#include <algorithm>
#include <utility>

#include "engine/cell_ranges.h"
#include "engine/range_digests.h"

namespace neurocut::engine {
namespace {

constexpr size_t kRecordsPerSlice = 6'000;
constexpr size_t kPlannedRecordsPerSlice = 60'000;
constexpr size_t kStoredRecordsPerSlice = 15'000;  // On each thread.
constexpr size_t kMaxRecordsPerPart = 3'500;
// Fewer records take less time than waking the workers twice.
constexpr size_t kMinParallelRecordCount = 3'000;
// A chunk's lines stay in the first-level cache between their copying and their last use.
constexpr size_t kRecordsPerChunk = 250;

static_assert(DirtyCells::kCellsPerBlock % (size_t{RankBitmap::kIdsPerWord} * kCellsPerLine) == 0);

bool SharesBlock(const CellDifference& record, const CellDifference& next_record,
                 const CellStore& store) {
  return record.GetLastCell(store) / DirtyCells::kCellsPerBlock ==
         next_record.GetFirstCell(store) / DirtyCells::kCellsPerBlock;
}

bool IsValidParameter(float value) { return std::abs(value) <= model::kMaxParameter; }
bool IsValidSquareSum(float value) { return value >= 0 && value <= model::kMaxSquareSum; }

}  // namespace

StatusOr<bool> StepWriter::ComputeSlice(ThreadPool& threads) {
  if (!is_merged_) {
    ASSIGN_OR_RETURN(is_merged_, ComputeMergingSlice(threads));
    if (!is_merged_) return false;
    step_.Reserve(merger_->CountCells(store_), store_.cell_count());
    is_parallel_ =
        threads.thread_count() > 1 && merger_->difference_count() >= kMinParallelRecordCount;
    // A small step is merged and written in one slice.
    if (merger_->difference_count() > kRecordsPerSlice) return false;
  }
  RETURN_IF_ERROR(is_parallel_ ? WriteParallelSlice(threads) : WriteSerialSlice(threads));
  if (!has_written_all()) return false;
  RETURN_IF_ERROR(value_status_);
  return true;
}

StatusOr<bool> StepWriter::ComputeMergingSlice(ThreadPool& threads) {
  if (!merger_) {
    ASSIGN_OR_RETURN(ParsedLists deltas, ParsedLists::Parse(step_.deltas()));
    merger_.emplace(std::move(deltas), threads);
  }
  return old_lines_.ComputeClearingSlice() ? merger_->ComputeSlice() : false;
}

Status StepWriter::PlanChunks(size_t max_count) {
  const std::span records = merger_->TakeDifferences(max_count);
  // The last index is the highest.
  if (const size_t limit = size_t{store_.connection_count} + store_.layer_offsets.back();
      !records.empty() && records.back().index >= limit) {
    return MakeError(StatusCode::kDataLoss,
                     "a delta has index {}, but the partition has {} connections and neurons",
                     records.back().index, limit);
  }
  for (size_t begin = 0, end = 0; begin < records.size(); begin = end) {
    end = std::min(begin + kRecordsPerChunk, records.size());
    while (end < records.size() && SharesBlock(records[end - 1], records[end], store_)) ++end;
    const std::span part = records.subspan(begin, end - begin);
    const size_t line_begin = old_lines_.line_count();
    old_lines_.AppendLines(part, store_);
    const size_t cell_count = CountCells(part, store_);
    const ParameterIndex last_index = part.back().GetLastCell(store_);
    chunks_.push_back({part, step_.AppendOldValues(cell_count, last_index),
                       std::exchange(last_index_, last_index), line_begin,
                       old_lines_.line_count()});
  }
  planned_record_count_ += records.size();
  return OkStatus();
}

Status StepWriter::WriteSerialSlice(ThreadPool& threads) {
  const ThreadPool::BackgroundPause pause(threads);
  RETURN_IF_ERROR(PlanChunks(kRecordsPerSlice));
  has_started_storing_ = true;
  for (Chunk& chunk : std::span(chunks_).subspan(stored_chunk_count_)) {
    new_values_.resize(chunk.old_values.size());
    chunk.new_values = new_values_;
    ComputeChunk(chunk);
    StoreChunk(chunk);
    FinishChunk(chunk);
  }
  return OkStatus();
}

Status StepWriter::WriteParallelSlice(ThreadPool& threads) {
  if (!work_) {
    RETURN_IF_ERROR(PlanChunks(kPlannedRecordsPerSlice));
    if (!has_planned_all()) return OkStatus();
    StartParts(threads);
  }
  if (!work_->ComputeSlice().value()) return OkStatus();

  const size_t first_part = stored_part_count_;
  for (size_t count = 0; count < kStoredRecordsPerSlice * threads.thread_count() &&
                         stored_part_count_ + 1 < part_offsets_.size();) {
    for (const Chunk& chunk : GetPart(stored_part_count_++)) count += chunk.records.size();
  }
  if (!has_started_storing_) {
    const ThreadPool::BackgroundPause pause(threads);
    has_started_storing_ = true;
    threads.SetSliceSource(nullptr);
  }
  // Shared work that has started since then, such as an obsolete update, reads cells in place too.
  std::optional<ThreadPool::BackgroundPause> pause;
  if (IsSearchedByPasses(store_) || threads.has_slice_source()) pause.emplace(threads);
  threads.RunTasks(stored_part_count_ - first_part, [&](size_t index, size_t) {
    for (const Chunk& chunk : GetPart(first_part + index)) StoreChunk(chunk);
  });
  if (stored_part_count_ + 1 < part_offsets_.size()) return OkStatus();
  if (!pause) pause.emplace(threads);  // Passes read bias_bounds_.
  for (const Chunk& chunk : chunks_) FinishChunk(chunk);
  return OkStatus();
}

void StepWriter::StartParts(ThreadPool& threads) {
  const size_t min_part_size =
      std::min(kMaxRecordsPerPart, planned_record_count_ / threads.thread_count() / 2);
  new_values_.resize(step_.old_values().size());
  part_offsets_.push_back(0);
  for (size_t index = 0, part_size = 0; index < chunks_.size(); ++index) {
    Chunk& chunk = chunks_[index];
    chunk.new_values =
        std::span(new_values_)
            .subspan(chunk.old_values.data() - step_.old_values().data(), chunk.old_values.size());
    if (part_size > min_part_size &&
        !SharesBlock(chunks_[index - 1].records.back(), chunk.records.front(), store_)) {
      part_offsets_.push_back(index);
      part_size = 0;
    }
    part_size += chunk.records.size();
  }
  part_offsets_.push_back(chunks_.size());
  work_.emplace(threads, part_offsets_.size() - 1, [this](size_t part_index) {
    for (Chunk& chunk : GetPart(part_index)) ComputeChunk(chunk);
    return true;
  });
}

void StepWriter::ComputeChunk(Chunk& chunk) {
  old_lines_.CopyLines(chunk.line_begin, chunk.line_end, store_);
  AddOverwrittenHashes({store_, {}}, chunk.records, overwritten_hashes_);
  ComputeValues(chunk);
  step_.IndexOldValues(chunk.old_values, chunk.previous_index);
}

void StepWriter::StoreChunk(const Chunk& chunk) {
  dirty_cells_.MarkCells(chunk.new_values);
  store_.SetValues(chunk.new_values);
}

void StepWriter::FinishChunk(const Chunk& chunk) {
  if (!accepts_invalid_values_) {
    if (!chunk.is_valid) value_status_.Update(store_.ValidateChanges(chunk.new_values));
    if (value_status_.ok()) bias_bounds_.RecordChanges(chunk.new_values, store_);
  }
  ++stored_chunk_count_;
}

// Sets chunk.old_values and chunk.is_valid. Fills chunk.new_values, which must be as long as
// chunk.old_values, and shortens it.
void StepWriter::ComputeValues(Chunk& chunk) const {
  const auto get_value = [lines = store_.lines.data()](ParameterIndex index) {
    return lines[index / kCellsPerLine].values[index % kCellsPerLine];
  };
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
  chunk.new_values = {chunk.new_values.data(), new_value};
}

}  // namespace neurocut::engine
