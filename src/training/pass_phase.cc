#include "training/pass_phase.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "dataflow/work_limit.h"
#include "runtime/guards.h"
#include "runtime/record_parameters.h"

namespace neurocut::training {
namespace {

// The mean over the passes. It bounds the servers' memory, and the work that slow servers cause.
constexpr size_t kMaxExecutionsPerPass = 4;
// With this many passes, one more for some replicas hardly matters.
constexpr size_t kMaxPassCountMultiple = 120;

// Equal weights give equal shares only if each group's number of trainers divides the pass count.
size_t RoundUpToEqualShares(const runtime::Topology& topology, const AttemptPlan& plan,
                            size_t pass_count) {
  size_t multiple = 1;
  for (PartitionId partition; partition.value() < topology.partition_count;
       partition = partition.GetNext()) {
    const auto trainer_count = std::ranges::count_if(
        plan.view.ListGroupMembers(topology, partition),
        [&](NodeId server) { return plan.server_weights[server.value()] != 0; });
    multiple =
        std::min(std::lcm(multiple, std::max<size_t>(trainer_count, 1)), kMaxPassCountMultiple);
  }
  return (pass_count + multiple - 1) / multiple * multiple;
}

}  // namespace

PassPhase::PassPhase(runtime::Environment& environment, const model::ModelSettings& settings,
                     const AttemptPlan& plan)
    : environment_(environment),
      settings_(settings),
      plan_(plan),
      running_counts_(plan.routers.size()),
      may_repeat_(plan.retains_executions),
      batch_progress_(plan.batches.size()) {
  NEUROCUT_CHECK(!plan.routers.empty());
  std::vector<BatchSlice> slices;
  for (size_t index = 0; index < plan.batches.size(); ++index) {
    const LoggedBatch& batch = plan.batches[index];
    if (!batch.rejection.empty() || batch.header.row_count() == 0) continue;
    slices.push_back({index, 0, batch.header.row_count(), batch.size});
  }
  // A pass then reads few segments.
  std::ranges::stable_sort(
      slices, {}, [&](const BatchSlice& slice) { return plan.batches[slice.batch_index].segment; });
  size_t pass_count =
      ChoosePassCount(environment.tuning(), SumSizes(plan.batches), plan.routers.size(),
                      environment.topology().partition_count, plan.has_backlog);
  if (plan.has_equal_weights)
    pass_count = RoundUpToEqualShares(environment.topology(), plan, pass_count);
  std::vector<PassPlan> plans = PlanPasses(slices, pass_count);
  positions_ = AssignPositions(plan.router_positions, plans.size());
  AddPasses(std::move(plans));
}

void PassPhase::AddPasses(std::vector<PassPlan> plans) {
  for (auto position = waiting_.begin(); PassPlan & slices : plans) {
    position = std::next(waiting_.insert(position, passes_.size()));
    passes_.push_back({.slices = std::move(slices),
                       .position = positions_[passes_.size() % positions_.size()],
                       .is_retained = may_repeat_,
                       .is_waiting = true});
    ++unfinished_count_;
  }
}

const PassPhase::Execution* PassPhase::FindUsableExecution(const Pass& pass) const {
  const auto is_avoided = [this](uint32_t server) {
    return avoided_servers_.Contains(NodeId(server));
  };
  for (const uint32_t number : pass.execution_numbers) {
    const Execution& execution = executions_[number];
    if (execution.report &&
        std::ranges::none_of(execution.report->gradient_servers(), is_avoided)) {
      return &execution;
    }
  }
  return nullptr;
}

bool PassPhase::IsAwaited(const Execution& execution) const {
  return execution.is_running && !passes_[execution.pass_index].is_finished &&
         !avoided_servers_.Contains(plan_.routers[execution.router_index]);
}

void PassPhase::UpdatePass(size_t pass_index) {
  Pass& pass = passes_[pass_index];
  const bool is_finished = pass.slices.empty() || FindUsableExecution(pass) != nullptr;
  if (std::exchange(pass.is_finished, is_finished) != is_finished) {
    unfinished_count_ = is_finished ? unfinished_count_ - 1 : unfinished_count_ + 1;
  }
  const bool is_waiting =
      !is_finished && std::ranges::none_of(pass.execution_numbers, [this](uint32_t number) {
        return IsAwaited(executions_[number]);
      });
  if (std::exchange(pass.is_waiting, is_waiting) == is_waiting) return;
  if (is_waiting) {
    NEUROCUT_CHECK(pass.is_retained);
    waiting_.push_back(pass_index);
  } else {
    std::erase(waiting_, pass_index);
  }
}

void PassPhase::AvoidServers(const runtime::ServerSet& servers) {
  const std::vector<NodeId> list = servers.ListServers();
  if (!may_repeat_ || list == avoided_servers_.ListServers()) return;
  const bool has_new_server = !std::ranges::all_of(
      list, [this](NodeId server) { return avoided_servers_.Contains(server); });
  avoided_servers_ = servers;
  for (size_t index = 0; index < passes_.size(); ++index) UpdatePass(index);
  if (executions_.size() + waiting_.size() > kMaxExecutionsPerPass * passes_.size()) {
    return StopRepeating();
  }
  if (const std::vector<NodeId> routers = ListBusyRouters(); has_new_server && !routers.empty()) {
    environment_.Multicast(routers, MakeRequest());
  }
}

void PassPhase::StopRepeating() {
  if (!std::exchange(may_repeat_, false)) return;
  avoided_servers_ = {};
  for (size_t index = 0; index < passes_.size(); ++index) UpdatePass(index);
}

std::vector<NodeId> PassPhase::ListBusyRouters() const {
  runtime::ServerSet routers;
  for (const Execution& execution : executions_) {
    if (IsAwaited(execution)) routers.Insert(plan_.routers[execution.router_index]);
  }
  return routers.ListServers();
}

std::optional<TimePoint> PassPhase::FindDispatchTime(uint32_t execution_number) const {
  if (execution_number >= executions_.size()) return std::nullopt;
  const Execution& execution = executions_[execution_number];
  if (!execution.is_running || passes_[execution.pass_index].is_finished) return std::nullopt;
  return execution.dispatch_time;
}

Cut PassPhase::MakeCut() const {
  NEUROCUT_CHECK(is_complete());
  Cut cut(environment_.topology().node_count(), settings_.layers.size());
  for (const Pass& pass : passes_) {
    if (pass.slices.empty()) continue;
    cut.AddExecution(pass.slices, *FindUsableExecution(pass)->report, pass.is_retained,
                     plan_.batches);
  }
  return cut;
}

wire::Envelope PassPhase::MakeRequest() const {
  wire::Envelope message;
  wire::TrainingRequest& request = *message.mutable_training_request();
  *request.mutable_attempt() = plan_.first_id;
  *request.mutable_base()->mutable_state() = plan_.base.state();
  runtime::SetGlobalParameters(*request.mutable_base(), runtime::GetGlobalParameters(plan_.base));
  runtime::SetLabelWeights(*request.mutable_base(), plan_.label_weights);
  request.mutable_base()->set_view(plan_.view.bytes());
  request.mutable_base()->set_arithmetic_version(plan_.base.arithmetic_version());
  const bool replays_first_arithmetic =
      plan_.is_replay && plan_.base.arithmetic_version() == model::kFirstArithmeticVersion;
  if (plan_.base.has_rates() && !replays_first_arithmetic) {
    request.mutable_base()->mutable_rates()->set_output_bias_rate(
        plan_.base.rates().output_bias_rate());
  }
  request.set_version_age_ms((environment_.GetTime() - plan_.last_commit_time) / 1ms);
  request.set_timeout_scale(plan_.timeout_scale);
  request.set_server_weights(plan_.server_weights);
  request.set_pins_replicas(plan_.has_equal_weights);
  request.set_is_replay(plan_.is_replay);
  for (const NodeId server : avoided_servers_.ListServers()) {
    request.add_late_servers(server.value());
  }
  return message;
}

std::optional<size_t> PassPhase::ChooseRouter() const {
  const auto get_cost = [this](size_t index) {
    return std::pair(avoided_servers_.Contains(plan_.routers[index]), running_counts_[index]);
  };
  const size_t index =
      std::ranges::min(std::views::iota(size_t{0}, plan_.routers.size()), {}, get_cost);
  NEUROCUT_CHECK(!avoided_servers_.Contains(plan_.routers[index]));
  if (running_counts_[index] >= environment_.tuning().steps.max_passes_per_router) {
    return std::nullopt;
  }
  return index;
}

void PassPhase::DispatchPasses() {
  std::map<size_t, wire::Envelope> requests;  // By router index.
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const std::optional<size_t> router_index = ChooseRouter();
    if (!router_index) break;
    ++running_counts_[*router_index];
    Pass& pass = passes_[waiting_.front()];
    if (!requests.contains(*router_index)) requests[*router_index] = MakeRequest();
    wire::TrainingRequest::Pass& request =
        *requests[*router_index].mutable_training_request()->add_passes();
    request.set_number(executions_.size());
    // The router has links to the servers at its own position.
    request.set_position(pass.execution_numbers.empty()
                             ? pass.position
                             : static_cast<float>(plan_.router_positions[*router_index]));
    request.set_is_retained(pass.is_retained);
    for (const BatchSlice& slice : pass.slices) {
      const LoggedBatch& batch = plan_.batches[slice.batch_index];
      wire::BatchSlice& entry = *request.add_slices();
      runtime::SetSegmentKey(*entry.mutable_segment(), batch.segment);
      entry.set_position(batch.position);
      entry.set_row_begin(slice.row_begin);
      entry.set_row_count(slice.row_count);
    }
    pass.is_waiting = false;
    pass.execution_numbers.push_back(request.number());
    executions_.push_back({waiting_.front(), *router_index, environment_.GetTime()});
  }
  for (const auto& [router_index, request] : requests) {
    environment_.Send(plan_.routers[router_index], request);
  }
}

std::optional<AttemptFailure> PassPhase::HandleReport(NodeId router,
                                                      const wire::PassReport& report) {
  if (report.pass_number() >= executions_.size()) return std::nullopt;
  Execution& execution = executions_[report.pass_number()];
  if (!std::exchange(execution.is_running, false)) return std::nullopt;
  NEUROCUT_CHECK(running_counts_[execution.router_index]-- != 0);
  const Pass& reported_pass = passes_[execution.pass_index];
  if (reported_pass.slices.empty() ||
      (reported_pass.is_finished && report.outcome() != wire::PassReport::COMPLETED)) {
    return std::nullopt;
  }
  if (std::optional<AttemptFailure> failure = HandleOutcome(router, report)) return failure;
  UpdatePass(execution.pass_index);
  const auto is_rejected = [this](const BatchSlice& slice) {
    return !plan_.batches[slice.batch_index].rejection.empty();
  };
  for (const size_t index : std::deque(waiting_)) {
    Pass& pass = passes_[index];
    if (pass.execution_numbers.empty() && std::erase_if(pass.slices, is_rejected) != 0) {
      UpdatePass(index);
    }
  }
  // Until then, other passes may show further batches to reject.
  const bool has_all_results = std::ranges::all_of(
      passes_ | std::views::reverse,
      [](const Pass& pass) { return pass.slices.empty() || pass.has_counted_work; });
  for (size_t index = 0; has_all_results && index < plan_.batches.size(); ++index) {
    if (batch_progress_[index].has_gradients && !plan_.batches[index].rejection.empty()) {
      return AttemptFailure{AttemptFailure::Cause::kRejectedBatch,
                            {},
                            "a batch was rejected after some of its passes"};
    }
  }
  return std::nullopt;
}

std::optional<AttemptFailure> PassPhase::HandleOutcome(NodeId router,
                                                       const wire::PassReport& report) {
  using enum AttemptFailure::Cause;
  Execution& execution = executions_[report.pass_number()];
  Pass& pass = passes_[execution.pass_index];
  switch (report.outcome()) {
    case wire::PassReport::COMPLETED:
      if (!IsWellFormed(pass.slices, report)) {
        return AttemptFailure{kComputation, {router}, "a pass report does not match its pass"};
      }
      execution.report = report;
      for (const uint32_t server : report.gradient_servers()) {
        gradient_holders_.Insert(NodeId(server));
      }
      RejectCostlyBatches(pass, report);
      return std::nullopt;
    case wire::PassReport::OVER_BUDGET: {
      if (pass.has_counted_work) {
        return AttemptFailure{kStall, {}, "two executions of a pass differ in their work"};
      }
      has_exceeded_budget_ = true;
      const PassPlan slices = std::exchange(pass.slices, {});
      // The size of the step no longer bounds the memory of separate sums.
      StopRepeating();
      // They run first, so that a batch over its own budget is rejected before more work is lost.
      AddPasses(PlanPasses(slices, environment_.tuning().passes.pass_budget_factor));
      return std::nullopt;
    }
    case wire::PassReport::ROWS_MISSING:
      return AttemptFailure{kMissingRows, {}, "no controller has the rows of a batch"};
    default:
      if (!report.has_failed_server()) return AttemptFailure{kComputation, {}, report.error()};
      const NodeId server(report.failed_server());
      if (!report.error().empty()) return AttemptFailure{kComputation, {server}, report.error()};
      return AttemptFailure{kStall, {server}, "it declined a training request, or its link closed"};
  }
}

bool PassPhase::IsWellFormed(const PassPlan& slices, const wire::PassReport& report) const {
  int64_t row_count = 0;
  for (const BatchSlice& slice : slices) row_count += slice.row_count;
  const auto is_server = [this](uint32_t server) {
    return environment_.topology().IsServer(NodeId(server));
  };
  return report.slices_size() == std::ssize(slices) && report.logits_size() == row_count &&
         report.totals().active_counts_size() == std::ssize(settings_.layers) &&
         std::ranges::all_of(report.gradient_servers(), is_server) &&
         std::ranges::all_of(report.forward_servers(), is_server) &&
         report.forward_latency_us_size() == report.forward_servers_size();
}

void PassPhase::RejectCostlyBatches(Pass& pass, const wire::PassReport& report) {
  const runtime::Tuning& tuning = environment_.tuning();
  const bool is_repetition = std::exchange(pass.has_counted_work, true);
  for (int index = 0; const BatchSlice& slice : pass.slices) {
    const wire::PassReport::Slice& result = report.slices(index++);
    LoggedBatch& batch = plan_.batches[slice.batch_index];
    if (result.has_rejected_row()) {
      batch.rejection = GetMessage(
          dataflow::MakeWorkLimitError(settings_, slice.row_begin + result.rejected_row()));
      continue;
    }
    BatchProgress& progress = batch_progress_[slice.batch_index];
    progress.has_gradients = true;
    if (is_repetition || plan_.is_replay || !batch.rejection.empty()) continue;
    progress.visit_count += result.visit_count();
    progress.work += report.work() / report.logits_size() * slice.row_count;
    if (progress.visit_count > tuning.steps.max_batch_visit_count) {
      batch.rejection = fmt::format(
          "the batch is over the work budget: its rows together visit more than {} connections; "
          "send them in smaller batches",
          tuning.steps.max_batch_visit_count);
    } else if (progress.work > tuning.steps.max_batch_work) {
      batch.rejection = fmt::format(
          "the batch is over the work budget: its rows' active neurons and visits together cost "
          "more than {} visits; send them in smaller batches",
          tuning.steps.max_batch_work);
    }
  }
}

}  // namespace neurocut::training
