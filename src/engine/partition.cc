#include "engine/partition.h"

#include <algorithm>
#include <array>
#include <utility>

#include "engine/memory_repair.h"
#include "engine/range_digests.h"
#include "model/slices.h"

namespace neurocut::engine {
namespace {

// Limits for the line copies that are kept for a later step. Only a rollback exceeds the first.
constexpr uint64_t kMaxReusedCopyBytes = 140 << 20;
// Those of a dropped step are in no budget, so this is little more than the reserved size.
constexpr uint64_t kMaxIdleCopyBytes = 12 << 20;

}  // namespace

StatusOr<std::unique_ptr<Partition>> Partition::Load(const model::Network& network,
                                                     PartitionId partition,
                                                     const model::LayerAssignment& assignment,
                                                     ThreadPool& threads) {
  RETURN_IF_ERROR(model::CheckPartition(network.settings(), partition, assignment));
  ASSIGN_OR_RETURN(CellStore store, CellStore::Load(network, partition, assignment, threads));
  return std::unique_ptr<Partition>(
      new Partition(network.settings(), partition, assignment.partition_count, std::move(store)));
}

Partition::Partition(const model::ModelSettings& settings, PartitionId id, uint32_t partition_count,
                     CellStore store)
    : settings_(settings),
      id_(id),
      partition_count_(partition_count),
      store_(std::move(store)),
      bias_bounds_(settings, store_),
      dirty_cells_(store_.cell_count()),
      newest_version_(settings.initial_version) {}

Status Partition::CheckMemory() const {
  if (!is_corrupt()) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "the memory of partition {} is corrupt", id_.value());
}

Status Partition::VerifyLayout() const {
  store_.RecordCheck(store_.HashLayout() == store_.layout_hash);
  return CheckMemory();
}

bool Partition::IsReadable(Version version) const {
  return !is_restoring_ &&
         (version == newest_version_ ||
          std::ranges::binary_search(steps_, version, {}, &ChangeSet::previous_version));
}

uint64_t Partition::GetMemoryBytes() const {
  uint64_t byte_count = store_.GetMemoryBytes() + dirty_cells_.GetMemoryBytes();
  for (const OldLines& lines : old_lines_) byte_count += lines.GetMemoryBytes();
  for (const auto& step : steps_) byte_count += step->GetMemoryBytes();
  return byte_count;
}

model::Digest Partition::ComputeDigest(ThreadPool& threads) const {
  NEUROCUT_CHECK(!HasPreparedVersion());
  return SumDigests(ComputeRangeDigests(store_, threads));
}

void Partition::ReservePreparationMemory() {
  // A step of 80,000 rows changes 200,000 cells in one of the stand-in's 40 partitions. Their
  // lines fit into this count.
  constexpr size_t kMaxLineCount = (10 << 20) / sizeof(CellLine);
  constexpr size_t kCellsPerReservedLine = 256;
  NEUROCUT_CHECK(steps_.empty());
  has_reserved_preparation_memory_ = true;
  while (old_lines_.size() < OldLines::kMaxStepCount) {
    old_lines_.emplace_back(store_.cell_count())
        .TouchMemory(std::min(kMaxLineCount, store_.cell_count() / kCellsPerReservedLine));
  }
}

Status Partition::ApplyDeltas(Version version, std::vector<std::string> deltas) {
  PrepareDeltas(version, std::move(deltas));
  return PromotePreparedVersion();
}

void Partition::PrepareDeltas(Version version, std::vector<std::string> deltas) {
  NEUROCUT_CHECK(!is_restoring_ && version > newest_version_);
  DiscardPreparedVersion();
  steps_.push_back(std::make_unique<ChangeSet>(newest_version_, version, std::move(deltas)));
  if (old_lines_.size() < OldLines::kMaxStepCount) {
    old_lines_.push_back(discarded_lines_ ? *std::exchange(discarded_lines_, std::nullopt)
                                          : OldLines(store_.cell_count()));
  } else {
    std::ranges::rotate(old_lines_, old_lines_.begin() + 1);
  }
  ShrinkLines(old_lines_.back(), kMaxReusedCopyBytes);
  old_lines_.back().Clear();
  overwritten_hashes_.assign(store_.range_count(), 0);
  step_writer_.emplace(settings_, *steps_.back(), store_, old_lines_.back(), dirty_cells_,
                       bias_bounds_, overwritten_hashes_);
}

StatusOr<bool> Partition::ComputePreparationSlice(ThreadPool& threads) {
  NEUROCUT_CHECK(HasPreparedVersion());
  if (!step_writer_) return true;
  StatusOr<bool> is_complete = step_writer_->ComputeSlice(threads);
  if (!is_complete.ok()) {
    if (!step_writer_->has_written_all()) overwritten_hashes_.clear();
    const ThreadPool::BackgroundPause pause(threads);
    DiscardPreparedVersion();
  } else if (*is_complete) {
    const ThreadPool::BackgroundPause pause(threads);
    step_writer_.reset();
  }
  return is_complete;
}

void Partition::ShrinkLines(OldLines& lines, uint64_t max_bytes) const {
  if (lines.GetCopyBytes() > max_bytes) lines = OldLines(store_.cell_count());
}

uint64_t Partition::GetLineCopyBytes(size_t step_count) const {
  const std::span lines =
      std::span(old_lines_).first(old_lines_.size() - (HasPreparedVersion() ? 1 : 0));
  uint64_t byte_count = 0;
  for (const OldLines& step : lines.last(std::min(step_count, lines.size()))) {
    byte_count += step.GetCopyBytes();
  }
  return byte_count;
}

void Partition::RenamePreparedVersion(Version version) {
  NEUROCUT_CHECK(HasPreparedVersion() && version > newest_version_);
  steps_.back()->set_version(version);
}

Status Partition::PromotePreparedVersion() {
  NEUROCUT_CHECK(HasPreparedVersion());
  ThreadPool calling_thread(1);
  while (step_writer_) RETURN_IF_ERROR(ComputePreparationSlice(calling_thread).status());
  newest_version_ = steps_.back()->version();
  return OkStatus();
}

void Partition::DiscardPreparedVersion() {
  if (!HasPreparedVersion()) return;
  FinishCut();
  const bool has_stored_cells = CountUnstoredSteps() == 0;
  step_writer_.reset();
  // The dirty cells and the bias bounds may stay wider than they need to be.
  if (has_stored_cells) steps_.back()->RestoreCells(store_);
  steps_.pop_back();
  ShrinkLines(old_lines_.back(), kMaxReusedCopyBytes);
  discarded_lines_ = std::move(old_lines_.back());
  old_lines_.pop_back();
}

const std::vector<std::string>& Partition::GetDeltas(Version version) const {
  const auto step = std::ranges::lower_bound(steps_, version, {}, &ChangeSet::version);
  NEUROCUT_CHECK(step != steps_.end() && (*step)->version() == version &&
                 version <= newest_version_);
  return (*step)->deltas();
}

void Partition::DropVersionsBefore(Version version) {
  if (version > cut_version_) FinishCut();
  steps_.erase(steps_.begin(), steps_.end() - std::ssize(GetStepsAfter(version)));
  for (size_t index = 0; index + steps_.size() < old_lines_.size(); ++index) {
    ShrinkLines(old_lines_[index], kMaxIdleCopyBytes);
  }
  if (!steps_.empty() || has_reserved_preparation_memory_) return;
  old_lines_.clear();
  discarded_lines_.reset();
}

void Partition::CutIncrement(Version version) {
  FinishCut();
  dirty_cells_.CutIncrement();
  cut_version_ = version;
  // A step marks its cells when it stores them.
  for (const auto& step : GetStoredStepsAfter(version))
    unmarked_changes_.push_back(step->old_values());
}

bool Partition::ComputeCutSlice() {
  constexpr size_t kChangesPerSlice = 4'000;
  for (size_t count = 0; !unmarked_changes_.empty() && count < kChangesPerSlice;) {
    std::span<const Change>& changes = unmarked_changes_.back();
    const size_t marked_count = std::min(changes.size(), kChangesPerSlice - count);
    dirty_cells_.MarkCells(changes.first(marked_count));
    count += marked_count;
    changes = changes.subspan(marked_count);
    if (changes.empty()) unmarked_changes_.pop_back();
  }
  return unmarked_changes_.empty();
}

void Partition::FinishCut() {
  while (!ComputeCutSlice()) {
  }
}

StateChunk Partition::ReadStateChunk(Version version, ChunkScope scope, uint64_t cursor,
                                     const ChunkOptions& options) const {
  return EncodeStateChunk(OpenVersion(version), dirty_cells_, scope, cursor, options);
}

Status Partition::RestoreStateChunk(std::string_view bytes) {
  ThreadPool calling_thread(1);
  return RestoreStateChunks(std::array{std::string(bytes)}, calling_thread);
}

Status Partition::RestoreStateChunks(std::span<const std::string> chunks, ThreadPool& threads) {
  std::vector<std::vector<Change>> changes(chunks.size());
  RETURN_IF_ERROR(RunFallibleTasks(threads, chunks.size(), [&](size_t index, size_t) -> Status {
    ASSIGN_OR_RETURN(changes[index], DecodeStateChunk(chunks[index]));
    return store_.ValidateChanges(changes[index]);
  }));
  DiscardPreparedVersion();
  // Chunks may overlap, so each task takes whole blocks of cells through all of them.
  std::vector<uint64_t> bounds = {store_.cell_count()};
  for (const std::vector<Change>& part : changes) {
    if (part.empty()) continue;
    bounds.push_back(part.front().index - part.front().index % DirtyCells::kCellsPerBlock);
  }
  std::ranges::sort(bounds);
  threads.RunTasks(bounds.size() - 1, [&](size_t index, size_t) {
    for (const std::vector<Change>& part : changes) {
      const std::span<const Change> cells(
          std::ranges::lower_bound(part, bounds[index], {}, &Change::index),
          std::ranges::lower_bound(part, bounds[index + 1], {}, &Change::index));
      store_.SetValues(cells);
      dirty_cells_.MarkCells(cells);
    }
  });
  for (const std::vector<Change>& part : changes) bias_bounds_.RecordChanges(part, store_);
  is_restoring_ = true;
  FinishCut();
  steps_.clear();
  return OkStatus();
}

void Partition::FinishRestore(Version version) {
  DiscardPreparedVersion();
  is_restoring_ = false;
  FinishCut();
  steps_.clear();
  newest_version_ = version;
}

Status Partition::ApplyDeltasBeforeRepair(Version version, std::vector<std::string> deltas) {
  unmarked_changes_.clear();
  FinishRestore(newest_version_);
  PrepareDeltas(version, std::move(deltas));
  step_writer_->AcceptInvalidValues();
  return PromotePreparedVersion();
}

Status Partition::RepairMemory(std::span<const LineIndex> indices, std::string_view copies) {
  // The old values may be corrupt, and the next checkpoint does not need this cut.
  unmarked_changes_.clear();
  FinishRestore(newest_version_);
  RETURN_IF_ERROR(RepairStore(store_, indices, copies));
  // A delta may have left a wrong value as it was, although it changed the right one.
  std::vector<Change> repaired_cells;
  for (const LineIndex index : indices) {
    const size_t end = std::min<size_t>((index + 1) * kCellsPerLine, store_.cell_count());
    for (ParameterIndex cell = index * kCellsPerLine; cell < end; ++cell) {
      repaired_cells.push_back({cell, store_.GetValue(cell)});
    }
  }
  dirty_cells_.MarkCells(repaired_cells);
  store_.has_failed_check = false;
  bias_bounds_ = BiasBounds(settings_, store_);
  old_lines_.clear();
  discarded_lines_.reset();
  if (has_reserved_preparation_memory_) ReservePreparationMemory();
  return OkStatus();
}

ParameterReader Partition::OpenVersion(Version version) const {
  return {store_, GetStoredStepsAfter(version)};
}

CellLineReader Partition::OpenLines(Version version) const {
  const std::span steps = GetStoredStepsAfter(version);
  const std::span lines = std::span(old_lines_).first(old_lines_.size() - CountUnstoredSteps());
  const size_t copied_count = std::min(steps.size(), lines.size());
  return {{store_, steps.first(steps.size() - copied_count)}, lines.last(copied_count)};
}

std::span<const Partition::Steps::value_type> Partition::GetStoredStepsAfter(
    Version version) const {
  const std::span steps = GetStepsAfter(version);
  return steps.first(steps.size() - CountUnstoredSteps());
}

std::span<const Partition::Steps::value_type> Partition::GetStepsAfter(Version version) const {
  NEUROCUT_CHECK(IsReadable(version));
  return {std::ranges::upper_bound(steps_, version, {}, &ChangeSet::version), steps_.end()};
}

}  // namespace neurocut::engine
