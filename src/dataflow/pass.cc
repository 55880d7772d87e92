#include "dataflow/pass.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "dataflow/layer_table.h"
#include "dataflow/pass_payloads.h"
#include "model/sample_weights.h"
#include "model/update_rules.h"

namespace neurocut::dataflow {
namespace {

enum class Phase { kForward, kBackward, kFinished };

}  // namespace

struct Pass::State {
  uint32_t row_count() const { return input.rows.row_count(); }
  bool is_training() const { return !input.slice_row_counts.empty(); }
  // What the present forward stage may spend. A single row cannot be split, and so has no budget.
  uint64_t GetRemainingBudget() const {
    return row_count() <= 1 || input.work_budget == UINT64_MAX ? UINT64_MAX
                                                               : input.work_budget - result.work;
  }

  void StartHop(Phase next_phase, uint32_t next_stage_index);
  ScratchVector<uint32_t> ListSentLayers(const plan::StageTask& task) const;
  void AppendForwardRequest(PartitionId partition, std::string& payload);
  void AppendBackwardRequest(PartitionId partition, std::string& payload) const;
  // These two change nothing if they return false.
  bool ReadForwardReply(PartitionId partition, ByteReader reader,
                        ScratchVector<ReturnedList>& lists);
  bool ReadBackwardReply(PartitionId partition, ByteReader reader);
  void FinishForwardHop();
  bool MayExceedMaxActive() const;
  void MergeReplies();
  void StopRowsOverWorkLimit();
  void ComputeOutputErrors();

  const plan::StageGraph& graph;
  const PassInput input;
  InputDestinationCache* const cache;
  // Each forward request sets the stage, the budget and the thresholds.
  RequestHeader header = {.row_count = row_count(), .omits_candidates = input.omits_candidates};

  Phase phase = Phase::kForward;
  uint32_t stage_index = 0;
  // One for each partition of the hop, set by AddReply. A backward reply has no lists.
  ScratchVector<std::optional<ScratchVector<ReturnedList>>> replies;
  uint64_t hop_work = 0;
  size_t last_request_size = 0;

  std::optional<NeededLayers> needed_layers;  // Of all partitions together.
  ScratchVector<LayerTable> tables;           // By layer.
  RowTotals totals{row_count()};
  ScratchVector<uint64_t> earlier_active_counts;  // Those of `totals` at the start of the hop.
  // By row: whether it, or in training a row of its slice, is over the work limit.
  ScratchVector<uint8_t> is_stopped = ScratchVector<uint8_t>(row_count());
  ScratchVector<uint8_t> is_rejected;  // By slice.
  ScratchVector<float> output_errors;  // By row.
  PassResult result;
};

void Pass::State::StartHop(Phase next_phase, uint32_t next_stage_index) {
  phase = next_phase;
  stage_index = next_stage_index;
  replies.clear();
  replies.resize(graph.GetPartitions(stage_index).size());
  hop_work = 0;
  earlier_active_counts = totals.active_hidden_counts;
}

ScratchVector<uint32_t> Pass::State::ListSentLayers(const plan::StageTask& task) const {
  if (!needed_layers || stage_index == 0) {
    return {task.received_layers.begin(), task.received_layers.end()};
  }
  ScratchVector<uint32_t> layers;
  std::ranges::set_intersection(task.received_layers, needed_layers->GetLayers(stage_index),
                                std::back_inserter(layers));
  return layers;
}

void Pass::State::AppendForwardRequest(PartitionId partition, std::string& payload) {
  const plan::StageTask& task = graph.GetTask(stage_index, partition);
  header.stage_index = stage_index;
  header.work_budget = GetRemainingBudget();
  header.thresholds.clear();
  for (const uint32_t layer : task.layers) {
    header.thresholds.push_back(input.parameters.thresholds[layer]);
  }
  header.AppendTo(payload, graph);
  for (const uint32_t layer : ListSentLayers(task)) tables[layer].AppendLists(partition, payload);
  AppendVarint(payload, 0);
}

void Pass::State::AppendBackwardRequest(PartitionId partition, std::string& payload) const {
  payload += ViewBytes(is_rejected);
  payload += ViewBytes(output_errors);
  for (const uint32_t layer : graph.GetTask(stage_index, partition).layers) {
    if (graph.GetRoute(layer).is_returned()) tables[layer].AppendErrors(partition, payload);
  }
}

bool Pass::State::ReadForwardReply(PartitionId partition, ByteReader reader,
                                   ScratchVector<ReturnedList>& lists) {
  const plan::StageTask& task = graph.GetTask(stage_index, partition);
  while (const uint64_t layer_code = reader.ReadVarint()) {
    if (!std::ranges::binary_search(task.layers, layer_code - 1)) return false;
    lists.push_back({.layer_index = static_cast<uint32_t>(layer_code - 1),
                     .omits_candidates = header.omits_candidates});
    if (!lists.back().ReadFrom(reader, graph, row_count())) return false;
  }
  // No sum over the replies of a pass can then overflow.
  constexpr uint64_t kMaxWork = uint64_t{1} << 46;
  const uint64_t work = reader.ReadVarint();
  if (!reader.ok() || work > kMaxWork) return false;
  if (work <= GetRemainingBudget()) {
    RowTotals reply_totals(row_count());
    if (!reply_totals.ReadFrom(reader)) return false;
    std::optional<NeededLayers> needed;
    if (HasNeededLayers(graph, stage_index)) {
      needed = needed_layers.value_or(NeededLayers(graph));
      if (!needed->ReadFrom(reader, graph)) return false;
    }
    if (!reader.ok() || !reader.empty()) return false;
    if (needed) needed_layers = std::move(needed);
    totals.AddTotals(reply_totals);
  } else if (!reader.empty()) {
    return false;
  }
  hop_work += work;
  for (const ReturnedList& list : lists) {
    if (list.layer_index == 0 && cache != nullptr) cache->InsertList(partition, list);
    if (header.IsLimitedByRouter(graph.GetRoute(list.layer_index))) {
      tables[list.layer_index].CountList(list, totals);
    }
  }
  return true;
}

bool Pass::State::ReadBackwardReply(PartitionId partition, ByteReader reader) {
  const plan::StageTask& task = graph.GetTask(stage_index, partition);
  std::vector<uint64_t> active_counts(task.layers.size());
  for (uint64_t& count : active_counts) count = reader.ReadVarint();
  engine::ScratchArray<PendingError> errors;
  for (const uint32_t layer : ListSentLayers(task)) {
    if (layer > 0 && !tables[layer].ReadErrors(partition, reader, errors)) return false;
  }
  if (!reader.ok() || !reader.empty()) return false;
  for (size_t index = 0; index < task.layers.size(); ++index) {
    result.totals.active_counts[task.layers[index]] += active_counts[index];
  }
  for (const auto [sum, term] : errors) *sum = model::AddFixed(*sum, term);
  return true;
}

void Pass::State::FinishForwardHop() {
  result.is_over_budget = hop_work > GetRemainingBudget();
  result.work += hop_work;
  if (!result.is_over_budget && !is_training()) result.needs_candidates |= MayExceedMaxActive();
  if (result.is_over_budget || (result.needs_candidates && header.omits_candidates)) {
    phase = Phase::kFinished;
    return;
  }
  MergeReplies();
  if (stage_index + 1 < graph.stage_count()) return StartHop(Phase::kForward, stage_index + 1);
  for (uint32_t row = 0; row < row_count(); ++row) {
    result.rows[row].logit =
        model::ComputeLogit(totals.logit_sums[row], input.parameters.output_bias.value);
    result.rows[row].visit_count = totals.visit_counts[row];
  }
  if (is_training()) {
    ComputeOutputErrors();
    StartHop(Phase::kBackward, stage_index);
  } else {
    phase = Phase::kFinished;
  }
}

// Without candidates, replies have only one count for all layers of the stage.
bool Pass::State::MayExceedMaxActive() const {
  uint64_t limit = UINT64_MAX;
  ScratchVector<uint64_t> counts = totals.active_hidden_counts;
  for (const uint32_t layer : graph.GetLayers(stage_index)) {
    if (!graph.GetRoute(layer).is_limited_by_router) continue;
    limit = std::min<uint64_t>(limit, graph.settings().layers[layer].max_active);
    for (size_t row = 0; const uint32_t count : tables[layer].active_counts())
      counts[row++] += count;
  }
  for (uint32_t row = 0; row < row_count(); ++row) {
    if (counts[row] - earlier_active_counts[row] > limit) return true;
  }
  return false;
}

void Pass::State::MergeReplies() {
  // The partitions that hold the inputs return them with their destinations.
  if (stage_index == 0 && graph.GetRoute(0).is_returned())
    tables[0] = LayerTable(graph, 0, row_count());
  for (size_t position = 0; const PartitionId partition : graph.GetPartitions(stage_index)) {
    for (const ReturnedList& list : *replies[position++]) {
      tables[list.layer_index].AddList(partition, list);
    }
  }
  const std::span<const uint32_t> layers = graph.GetLayers(stage_index);
  for (const uint32_t layer : layers) {
    if (header.IsLimitedByRouter(graph.GetRoute(layer))) tables[layer].ApplyLimit(totals);
  }
  StopRowsOverWorkLimit();
  for (const uint32_t layer : layers) {
    if (header.IsReturned(graph.GetRoute(layer))) tables[layer].SealRows(is_stopped, is_training());
  }
  if (is_training()) return;
  for (const uint32_t layer : graph.GetLastReadLayers(stage_index)) {
    tables[layer] = LayerTable(graph, layer, row_count());
  }
}

void Pass::State::StopRowsOverWorkLimit() {
  const model::ModelSettings& settings = graph.settings();
  for (uint32_t row = 0; row < row_count(); ++row) {
    if (!model::IsOverWorkLimit(totals.visit_counts[row], totals.active_hidden_counts[row],
                                header.GetMaxVisitsPerRow(settings), settings.activation_cap)) {
      continue;
    }
    result.rows[row].is_over_work_limit = true;
    if (std::exchange(is_stopped[row], 1) != 0 || !is_training()) continue;
    const size_t slice =
        std::ranges::upper_bound(header.slice_offsets, row) - header.slice_offsets.begin() - 1;
    is_rejected[slice] = 1;
    std::fill(is_stopped.begin() + header.slice_offsets[slice],
              is_stopped.begin() + header.slice_offsets[slice + 1], 1);
  }
  header.stopped_rows.clear();
  engine::Appender stopped_rows(header.stopped_rows, row_count());
  for (uint32_t row = 0; row < row_count(); ++row) stopped_rows.AppendIf(is_stopped[row] != 0, row);
}

void Pass::State::ComputeOutputErrors() {
  model::StepTotals& step = result.totals;
  step.active_counts.resize(tables.size());
  output_errors.resize(row_count());
  const model::OutputErrorRule error_rule(graph.settings(), input.parameters.output_bias,
                                          input.output_bias_rate, input.label_weights);
  for (size_t slice = 0; slice < is_rejected.size(); ++slice) {
    if (is_rejected[slice] != 0) continue;
    const uint32_t begin = header.slice_offsets[slice];
    const uint32_t end = header.slice_offsets[slice + 1];
    step.row_count += end - begin;
    step.row_weights += model::ComputeRowWeights(graph.settings(), input.arithmetic_version,
                                                 input.rows, begin, end);
    for (uint32_t row = begin; row < end; ++row) {
      const bool label = input.labels[row] != 0;
      const auto errors = error_rule.ComputeErrors(
          result.rows[row].logit, label, model::GetSampleWeight(input.sample_weights, row));
      step.extra_weights[label] += errors.extra_weight;
      step.label_errors[label] += errors.absolute_error;
      output_errors[row] = errors.output_error;
      step.output_bias_gradient += errors.output_bias_gradient;
    }
  }
}

Pass::Pass(const plan::StageGraph& graph, PassInput input, InputDestinationCache* cache)
    : state_(new State{.graph = graph, .input = std::move(input), .cache = cache}) {
  State& state = *state_;
  const model::ModelSettings& settings = graph.settings();
  const uint32_t row_count = state.row_count();
  NEUROCUT_CHECK(state.input.parameters.thresholds.size() == settings.layers.size());
  NEUROCUT_CHECK(row_count <= model::kMaxRowsPerStep);
  for (uint32_t row = 0; row < row_count; ++row) {
    const std::span<const model::Input> inputs = state.input.rows.GetRow(row);
    NEUROCUT_CHECK(inputs.empty() || inputs.back().neuron < settings.input_count());
  }
  for (const uint32_t size : state.input.slice_row_counts) {
    NEUROCUT_CHECK(size <= row_count - state.header.slice_offsets.back());
    state.header.slice_offsets.push_back(state.header.slice_offsets.back() + size);
  }
  NEUROCUT_CHECK(state.input.labels.size() == state.header.slice_offsets.back());
  NEUROCUT_CHECK(!state.is_training() || state.header.slice_offsets.back() == row_count);
  NEUROCUT_CHECK(!state.is_training() || !state.input.omits_candidates);
  state.header.is_replay = state.input.is_replay;
  state.is_rejected.resize(state.input.slice_row_counts.size());
  state.result.rows.resize(row_count);
  state.tables.reserve(settings.layers.size());
  for (uint32_t layer = 0; layer < settings.layers.size(); ++layer) {
    state.tables.emplace_back(graph, layer, row_count);
  }
  state.tables[0].AddInputs(state.input.rows, cache);
  state.tables[0].SealRows(state.is_stopped, state.is_training());
  state.StartHop(Phase::kForward, 0);
}

Pass::Pass(Pass&&) noexcept = default;
Pass& Pass::operator=(Pass&&) noexcept = default;
Pass::~Pass() = default;

bool Pass::is_finished() const { return state_->phase == Phase::kFinished; }

const PassResult& Pass::result() const {
  NEUROCUT_CHECK(is_finished());
  return state_->result;
}

Hop Pass::hop() const {
  NEUROCUT_CHECK(!is_finished());
  return {state_->stage_index, state_->phase == Phase::kBackward,
          state_->graph.GetPartitions(state_->stage_index)};
}

void Pass::EncodeRequest(PartitionId partition, std::string& payload) const {
  payload.clear();
  payload.reserve(state_->last_request_size * 3 / 2);
  if (hop().is_backward) {
    state_->AppendBackwardRequest(partition, payload);
  } else {
    state_->AppendForwardRequest(partition, payload);
  }
  state_->last_request_size = payload.size();
}

Status Pass::AddReply(PartitionId partition, std::string_view payload) {
  const auto [stage_index, is_backward, partitions] = hop();
  const std::optional<size_t> position = state_->graph.FindPartition(stage_index, partition);
  if (!position || state_->replies[*position]) {
    return MakeError(StatusCode::kInvalidArgument, "stage {} expects no reply from partition {}",
                     stage_index, partition.value());
  }
  ScratchVector<ReturnedList> lists;
  if (is_backward ? !state_->ReadBackwardReply(partition, ByteReader(payload))
                  : !state_->ReadForwardReply(partition, ByteReader(payload), lists)) {
    return MakeError(StatusCode::kDataLoss, "the {} reply of partition {} in stage {} is malformed",
                     is_backward ? "backward" : "forward", partition.value(), stage_index);
  }
  state_->replies[*position] = std::move(lists);
  return OkStatus();
}

void Pass::FinishHop() {
  State& state = *state_;
  NEUROCUT_CHECK(
      std::ranges::all_of(state.replies, [](const auto& reply) { return reply.has_value(); }));
  if (!hop().is_backward) {
    state.FinishForwardHop();
  } else if (state.stage_index > 0) {
    state.StartHop(Phase::kBackward, state.stage_index - 1);
  } else {
    state.phase = Phase::kFinished;
  }
}

}  // namespace neurocut::dataflow
