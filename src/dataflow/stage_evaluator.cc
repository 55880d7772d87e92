#include "dataflow/stage_evaluator.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <numeric>
#include <ranges>
#include <utility>

#include "dataflow/payload_columns.h"
#include "dataflow/range_evaluator.h"
#include "model/sample_weights.h"

namespace neurocut::dataflow {
namespace {

// Estimated costs for each occurrence of a received list; see engine::kSliceWork.
constexpr int64_t kDecodingTime = 3;
constexpr int64_t kTransposingTime = 3;
constexpr int64_t kErrorEncodingTime = 3;

enum class Phase {
  kDecoding,
  kTransposing,  // The lists are by neuron, and the kernel reads sources by row.
  kForward,
  kForwardComplete,
  kAwaitingBackward,
  kBackward,
  kEncodingErrors,
  kBackwardComplete,
  kFinished,
};

struct ReceivedList {
  uint32_t layer_index = 0;
  ActivationList list;                              // Until it has been transposed.
  engine::ScratchArray<uint32_t> source_positions;  // Then, of each occurrence.
};

}  // namespace

struct StageEvaluator::State {
  bool AreRangesComplete() const {
    return std::ranges::all_of(ranges, &RangeEvaluator::is_complete);
  }
  bool IsOverBudget() const { return work > stage.header.work_budget; }
  bool HasPendingRanges() const {
    return (phase == Phase::kForward || phase == Phase::kBackward) && split_count > 1 &&
           ranges.size() > 1 && !AreRangesComplete() && !IsOverBudget();
  }
  void ComputeRangeSlice(RangeEvaluator& range, int64_t budget, engine::Workspace& workspace,
                         size_t thread_index);

  // Each of these does a part of its phase, lowers time_budget, and starts the next phase if the
  // present one is complete.
  bool DecodeList();
  void TransposeList(size_t thread_count);
  void ComputeForward(engine::Workspace& workspace);
  void ComputeBackward(engine::Workspace& workspace);
  void EncodeErrors();

  void CreateRanges(size_t thread_count);
  void EncodeForwardReply();
  bool ReadBackwardRequest(ByteReader reader);
  bool ReadLayerErrors(ByteReader& reader, size_t layer);

  StageData stage;
  Version version;
  std::string request;
  size_t request_offset = 0;  // Of the next list.

  Phase phase = Phase::kDecoding;
  int64_t time_budget = 0;  // What remains of the present slice.
  ScratchVector<ReceivedList> lists;
  size_t next_list = 0;
  // By row: the source count while decoding, and the position of the next source while transposing.
  ScratchVector<uint32_t> row_cursors = ScratchVector<uint32_t>(stage.header.row_count);
  ScratchVector<RangeEvaluator> ranges;
  bool has_backward_hop = false;  // Set from the end of the forward hop until TakeReply.
  size_t split_count = 1;
  std::atomic<uint64_t> work = 0;  // Of all ranges.
  engine::GradientAccumulator* gradients = nullptr;
  std::string reply;
};

bool StageEvaluator::State::DecodeList() {
  ByteReader reader(std::string_view(request).substr(request_offset));
  const uint64_t layer_code = reader.ReadVarint();
  if (layer_code == 0) {
    stage.sources.offsets.reserve(row_cursors.size() + 1);
    for (uint32_t& cursor : row_cursors) {
      const size_t offset = stage.sources.offsets.back();
      stage.sources.offsets.push_back(offset + std::exchange(cursor, offset));
    }
    stage.sources.items.resize(stage.source_count);
    // A sequential write brings the array into the cache faster than the scattered ones would.
    std::ranges::fill(std::as_writable_bytes(std::span(stage.sources.items)), std::byte{0});
    phase = Phase::kTransposing;
    return reader.ok() && reader.empty();
  }
  const uint64_t layer_index = layer_code - 1;
  ActivationList list;
  if (!std::ranges::binary_search(stage.task.received_layers, layer_index) ||
      !list.ReadFrom(reader, stage.graph.settings(), layer_index, stage.header.row_count)) {
    return false;
  }
  request_offset = request.size() - reader.remaining().size();
  list.VisitOccurrences([counts = row_cursors.data()](uint32_t row, size_t) { ++counts[row]; });
  stage.source_count += list.occurrences.size();
  time_budget -= std::ssize(list.occurrences) * kDecodingTime;
  lists.push_back({static_cast<uint32_t>(layer_index), std::move(list)});
  return stage.source_count <= UINT32_MAX;
}

void StageEvaluator::State::TransposeList(size_t thread_count) {
  if (next_list == lists.size()) {
    CreateRanges(thread_count);
    phase = Phase::kForward;
    return;
  }
  ReceivedList& received = lists[next_list++];
  ActivationList list = std::move(received.list);
  // One load and one store then copy a source.
  engine::ScratchArray<uint64_t> activations(list.neurons.size());
  std::transform(list.neurons.begin(), list.neurons.end(), list.value_bits.begin(),
                 activations.begin(), [](model::NeuronId neuron, uint32_t value_bits) {
                   return uint64_t{value_bits} << 32 | neuron;
                 });
  const auto append_source = [cursors = row_cursors.data(), sources = stage.sources.items.data(),
                              bits = activations.data()](uint32_t row, size_t index) {
    const uint32_t position = cursors[row]++;
    std::memcpy(&sources[position], &bits[index], sizeof(engine::Activation));
    return position;
  };
  const bool keeps_positions = stage.header.is_training() && received.layer_index > 0;
  if (keeps_positions) {
    // Each occurrence is overwritten with its position after it has been read.
    list.VisitOccurrences(
        [=, positions = list.occurrences.data()](uint32_t row, size_t index) mutable {
          *positions++ = append_source(row, index);
        });
  } else {
    list.VisitOccurrences(append_source);
  }
  time_budget -= std::ssize(list.occurrences) * kTransposingTime;
  if (keeps_positions) received.source_positions = std::move(list.occurrences);
}

void StageEvaluator::State::CreateRanges(size_t thread_count) {
  stage.kernels.reserve(stage.task.layers.size());
  for (size_t layer = 0; layer < stage.task.layers.size(); ++layer) {
    stage.kernels.emplace_back(stage.partition, version, stage.task.layers[layer],
                               stage.header.thresholds[layer], stage.header.is_training());
  }
  // Fewer rows take less time than waking a thread.
  constexpr uint32_t kMinRowsPerRange = 4;
  const size_t row_count = stage.header.row_count;
  const size_t count =
      std::min(thread_count, (row_count + kMinRowsPerRange - 1) / kMinRowsPerRange);
  ranges.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    ranges.emplace_back(stage, row_count * index / count, row_count * (index + 1) / count);
  }
}

void StageEvaluator::State::ComputeRangeSlice(RangeEvaluator& range, int64_t budget,
                                              engine::Workspace& workspace, size_t thread_index) {
  if (phase == Phase::kBackward) {
    engine::GradientTable& table =
        gradients->AcquireTable(workspace.first_thread_index() + thread_index);
    const uint64_t previous_bytes = table.EstimatePeakBytes();
    range.ComputeBackwardSlice(budget, table);
    gradients->peak_bytes() += table.EstimatePeakBytes() - previous_bytes;
  } else if (!IsOverBudget()) {
    const uint64_t previous_work = range.work();
    range.ComputeForwardSlice(budget, workspace.GetScratch(thread_index));
    work += range.work() - previous_work;
  }
}

void StageEvaluator::State::ComputeForward(engine::Workspace& workspace) {
  workspace.threads().RunTasks(ranges.size(), [&](size_t index, size_t thread_index) {
    ComputeRangeSlice(ranges[index], time_budget, workspace, thread_index);
  });
  workspace.CollectVisitCounts();
  time_budget = 0;
  if (!AreRangesComplete() && !IsOverBudget()) return;
  EncodeForwardReply();
  // The next request can reuse this memory while it is in the CPU's cache.
  stage.sources.items = {};
  has_backward_hop = stage.header.is_training() && !IsOverBudget();
  if (!has_backward_hop) ranges.clear();
  phase = Phase::kForwardComplete;
}

void StageEvaluator::State::EncodeForwardReply() {
  if (!ranges.empty()) reply = ranges.front().TakeReturnedLists();
  for (RangeEvaluator& range : ranges | std::views::drop(1)) reply += range.TakeReturnedLists();
  AppendVarint(reply, 0);
  AppendVarint(reply, work);
  if (IsOverBudget()) return;
  std::ranges::transform(stage.progress, stage.totals.visit_counts.begin(),
                         &engine::RowProgress::visit_count);
  stage.totals.AppendTo(reply);
  if (!HasNeededLayers(stage.graph, stage.header.stage_index)) return;
  NeededLayers needed(stage.graph);
  for (uint32_t layer = 0; layer < stage.graph.settings().layers.size(); ++layer) {
    needed.AddLayers(stage.graph.GetRoute(layer).stage_index, stage.GetSourceLayers(layer));
  }
  needed.AppendTo(reply);
}

bool StageEvaluator::State::ReadBackwardRequest(ByteReader reader) {
  const ScratchVector<uint32_t>& offsets = stage.header.slice_offsets;
  for (size_t slice = 0; slice + 1 < offsets.size(); ++slice) {
    const bool is_rejected = reader.ReadValue<uint8_t>() != 0;
    for (uint32_t row = offsets[slice]; row < offsets[slice + 1]; ++row) {
      if (std::exchange(stage.progress[row].is_stopped, is_rejected) && !is_rejected) return false;
    }
  }
  stage.output_errors.resize(stage.header.row_count);
  for (float& error : stage.output_errors) {
    error = reader.ReadValue<float>();
    if (!(std::abs(error) <= model::kMaxSampleWeight)) return false;
  }
  if (stage.header.stage_index > 0) stage.source_error_sums.resize(stage.source_count);
  for (RangeEvaluator& range : ranges) range.StartBackward();
  for (size_t layer = 0; layer < stage.task.layers.size(); ++layer) {
    if (!stage.graph.GetRoute(stage.task.layers[layer]).is_returned()) continue;
    if (!ReadLayerErrors(reader, layer)) return false;
  }
  return reader.ok() && reader.empty();
}

bool StageEvaluator::State::ReadLayerErrors(ByteReader& reader, size_t layer) {
  size_t count = 0;
  for (const RangeEvaluator& range : ranges) count += range.CountReturned(layer);
  SparseErrors errors;
  engine::ScratchArray<uint32_t> removed_positions;
  if (!ReadSparseErrors(reader, count, errors) ||
      !ReadPositions(reader, count, removed_positions)) {
    return false;
  }
  // The positions count the occurrences of one range after another.
  size_t error = 0;
  size_t removed = 0;
  size_t end = 0;
  for (RangeEvaluator& range : ranges) {
    const size_t begin = std::exchange(end, end + range.CountReturned(layer));
    for (; error < errors.positions.size() && errors.positions[error] < end; ++error) {
      range.SetReturnedError(layer, errors.positions[error] - begin, errors.sums[error]);
    }
    for (; removed < removed_positions.size() && removed_positions[removed] < end; ++removed) {
      range.RemoveReturned(layer, removed_positions[removed] - begin);
    }
  }
  return true;
}

void StageEvaluator::State::ComputeBackward(engine::Workspace& workspace) {
  workspace.threads().RunTasks(ranges.size(), [&](size_t index, size_t thread_index) {
    ComputeRangeSlice(ranges[index], time_budget, workspace, thread_index);
  });
  if (!AreRangesComplete()) {
    time_budget = 0;
    return;
  }
  // The last slice of the ranges took half of the budget on average.
  time_budget /= 2;
  for (size_t layer = 0; layer < stage.task.layers.size(); ++layer) {
    uint64_t count = 0;
    for (const RangeEvaluator& range : ranges) count += range.CountActive(layer);
    AppendVarint(reply, count);
  }
  next_list = 0;
  phase = Phase::kEncodingErrors;
}

void StageEvaluator::State::EncodeErrors() {
  if (next_list == lists.size()) {
    phase = Phase::kBackwardComplete;
    return;
  }
  const ReceivedList& received = lists[next_list++];
  if (received.layer_index == 0) return;
  engine::ScratchArray<model::Fixed> sums(received.source_positions.size());
  std::ranges::transform(received.source_positions, sums.begin(),
                         [&](uint32_t position) { return stage.source_error_sums[position]; });
  AppendSparseErrors(reply, sums);
  time_budget -= std::ssize(sums) * kErrorEncodingTime;
}

StatusOr<StageEvaluator> StageEvaluator::Create(const plan::StageGraph& graph,
                                                const engine::Partition& partition, Version version,
                                                std::string request) {
  ByteReader reader(request);
  RequestHeader header;
  if (!header.ReadFrom(reader, graph, partition.id())) {
    return MakeError(StatusCode::kDataLoss,
                     "a forward request to partition {} has a malformed header",
                     partition.id().value());
  }
  const size_t offset = request.size() - reader.remaining().size();
  return StageEvaluator(std::unique_ptr<State>(
      new State{.stage = {.graph = graph, .partition = partition, .header = std::move(header)},
                .version = version,
                .request = std::move(request),
                .request_offset = offset}));
}

StageEvaluator::StageEvaluator(std::unique_ptr<State> state) : state_(std::move(state)) {}
StageEvaluator::StageEvaluator(StageEvaluator&&) noexcept = default;
StageEvaluator& StageEvaluator::operator=(StageEvaluator&&) noexcept = default;
StageEvaluator::~StageEvaluator() = default;

uint32_t StageEvaluator::row_count() const { return state_->stage.header.row_count; }

uint32_t StageEvaluator::stage_index() const { return state_->stage.header.stage_index; }

uint64_t StageEvaluator::work() const { return state_->work; }

StatusOr<bool> StageEvaluator::ComputeSlice(engine::Workspace& workspace) {
  State& state = *state_;
  NEUROCUT_CHECK(state.phase != Phase::kAwaitingBackward && state.phase != Phase::kFinished);
  const engine::Partition& partition = state.stage.partition;
  RETURN_IF_ERROR(state.phase == Phase::kDecoding ? partition.VerifyLayout()
                                                  : partition.CheckMemory());
  state.time_budget = engine::kSliceWork;
  while (state.phase == Phase::kDecoding && state.time_budget > 0) {
    if (state.DecodeList()) continue;
    state.phase = Phase::kFinished;
    return MakeError(StatusCode::kDataLoss,
                     "a forward request to partition {} in stage {} has a malformed list",
                     state.stage.partition.id().value(), stage_index());
  }
  while (state.phase == Phase::kTransposing && state.time_budget > 0) {
    state.TransposeList(std::max(state.split_count, workspace.threads().thread_count()));
  }
  if (state.HasPendingRanges()) return false;
  if (state.phase == Phase::kForward) state.ComputeForward(workspace);
  if (state.phase == Phase::kBackward) state.ComputeBackward(workspace);
  while (state.phase == Phase::kEncodingErrors && state.time_budget > 0) state.EncodeErrors();
  RETURN_IF_ERROR(partition.CheckMemory());
  return state.phase == Phase::kForwardComplete || state.phase == Phase::kBackwardComplete;
}

void StageEvaluator::SplitRows(size_t range_count) { state_->split_count = range_count; }

size_t StageEvaluator::GetPendingRangeCount() const {
  return state_->HasPendingRanges() ? state_->ranges.size() : 0;
}

bool StageEvaluator::ComputeRangeSlice(size_t range_index, engine::Workspace& workspace) {
  RangeEvaluator& range = state_->ranges[range_index];
  state_->ComputeRangeSlice(range, engine::kSliceWork, workspace, /*thread_index=*/0);
  workspace.CollectVisitCounts();
  return range.is_complete() || state_->IsOverBudget() || state_->stage.partition.is_corrupt();
}

std::string StageEvaluator::TakeReply() {
  State& state = *state_;
  NEUROCUT_CHECK(state.phase == Phase::kForwardComplete || state.phase == Phase::kBackwardComplete);
  state.phase =
      std::exchange(state.has_backward_hop, false) ? Phase::kAwaitingBackward : Phase::kFinished;
  return std::exchange(state.reply, {});
}

Status StageEvaluator::StartBackward(std::string_view request,
                                     engine::GradientAccumulator& gradients) {
  State& state = *state_;
  const uint32_t partition = state.stage.partition.id().value();
  if (state.phase != Phase::kAwaitingBackward) {
    return MakeError(StatusCode::kDataLoss, "partition {} expects no backward request in stage {}",
                     partition, stage_index());
  }
  if (!state.ReadBackwardRequest(ByteReader(request))) {
    state.phase = Phase::kFinished;
    return MakeError(StatusCode::kDataLoss,
                     "a backward request to partition {} in stage {} is malformed", partition,
                     stage_index());
  }
  state.gradients = &gradients;
  state.phase = Phase::kBackward;
  return OkStatus();
}

}  // namespace neurocut::dataflow
