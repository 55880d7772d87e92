#include "training/pass_phase.h"

#include <algorithm>

#include "dataflow/work_limit.h"
#include "runtime/record_parameters.h"

namespace neurocut::training {

PassPhase::PassPhase(runtime::Environment& environment, const model::ModelSettings& settings,
                     const AttemptPlan& plan)
    : environment_(environment),
      settings_(settings),
      plan_(plan),
      running_counts_(plan.routers.size()),
      batch_progress_(plan.batches.size()),
      backward_counts_(environment.topology().server_count()) {
  NEUROCUT_CHECK(!plan.routers.empty());
  summary_.totals.active_counts.resize(settings.layers.size());
  std::vector<BatchSlice> slices;
  for (size_t index = 0; index < plan.batches.size(); ++index) {
    const LoggedBatch& batch = plan.batches[index];
    if (!batch.rejection.empty() || batch.header.row_count() == 0) continue;
    slices.push_back({index, 0, batch.header.row_count(), batch.size});
  }
  // A pass then reads few segments.
  std::ranges::stable_sort(
      slices, {}, [&](const BatchSlice& slice) { return plan.batches[slice.batch_index].segment; });
  const size_t pass_count =
      ChoosePassCount(environment.tuning(), SumSizes(plan.batches), plan.routers.size(),
                      environment.topology().partition_count, plan.has_backlog);
  std::ranges::move(PlanPasses(slices, pass_count), std::back_inserter(waiting_));
  positions_ = AssignPositions(plan.router_positions, waiting_.size());
}

std::vector<NodeId> PassPhase::ListBusyRouters() const {
  std::vector<NodeId> routers;
  for (size_t index = 0; index < running_counts_.size(); ++index) {
    if (running_counts_[index] != 0) routers.push_back(plan_.routers[index]);
  }
  return routers;
}

std::optional<TimePoint> PassPhase::FindDispatchTime(uint32_t pass_number) const {
  const auto entry = running_.find(pass_number);
  if (entry == running_.end()) return std::nullopt;
  return entry->second.dispatch_time;
}

wire::Envelope PassPhase::MakeRequest() const {
  wire::Envelope message;
  wire::TrainingRequest& request = *message.mutable_training_request();
  *request.mutable_attempt() = plan_.id;
  *request.mutable_base()->mutable_state() = plan_.base.state();
  runtime::SetGlobalParameters(*request.mutable_base(), runtime::GetGlobalParameters(plan_.base));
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
  request.set_is_replay(plan_.is_replay);
  return message;
}

void PassPhase::DispatchPasses() {
  std::map<size_t, wire::Envelope> requests;  // By router index.
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const auto running_count = std::ranges::min_element(running_counts_);
    if (*running_count >= environment_.tuning().steps.max_passes_per_router) break;
    ++*running_count;
    const size_t router_index = running_count - running_counts_.begin();
    if (!requests.contains(router_index)) requests[router_index] = MakeRequest();
    wire::TrainingRequest::Pass& pass =
        *requests[router_index].mutable_training_request()->add_passes();
    pass.set_number(next_pass_number_++);
    pass.set_position(positions_[pass.number() % positions_.size()]);
    for (const BatchSlice& slice : waiting_.front()) {
      const LoggedBatch& batch = plan_.batches[slice.batch_index];
      wire::BatchSlice& entry = *pass.add_slices();
      runtime::SetSegmentKey(*entry.mutable_segment(), batch.segment);
      entry.set_position(batch.position);
      entry.set_row_begin(slice.row_begin);
      entry.set_row_count(slice.row_count);
    }
    running_[pass.number()] = {router_index, std::move(waiting_.front()), environment_.GetTime()};
  }
  for (const auto& [router_index, request] : requests) {
    environment_.Send(plan_.routers[router_index], request);
  }
}

std::optional<AttemptFailure> PassPhase::HandleReport(NodeId router,
                                                      const wire::PassReport& report) {
  using enum AttemptFailure::Cause;
  const auto entry = running_.extract(report.pass_number());
  if (entry.empty()) return std::nullopt;
  const auto& [router_index, slices, dispatch_time] = entry.mapped();
  NEUROCUT_CHECK(running_counts_[router_index]-- != 0);
  switch (report.outcome()) {
    case wire::PassReport::COMPLETED:
      if (!IsWellFormed(slices, report)) {
        return AttemptFailure{kComputation, {router}, "a pass report does not match its pass"};
      }
      AddResults(slices, report);
      break;
    case wire::PassReport::OVER_BUDGET:
      has_exceeded_budget_ = true;
      // They run first, so that a batch over its own budget is rejected before more work is lost.
      std::ranges::move(PlanPasses(slices, environment_.tuning().passes.pass_budget_factor),
                        std::front_inserter(waiting_));
      break;
    case wire::PassReport::ROWS_MISSING:
      return AttemptFailure{kMissingRows, {}, "no controller has the rows of a batch"};
    default:
      if (!report.has_failed_server()) return AttemptFailure{kComputation, {}, report.error()};
      const NodeId server(report.failed_server());
      if (!report.error().empty()) return AttemptFailure{kComputation, {server}, report.error()};
      return AttemptFailure{kStall, {server}, "it declined a training request, or its link closed"};
  }
  const auto is_rejected = [this](const BatchSlice& slice) {
    return !plan_.batches[slice.batch_index].rejection.empty();
  };
  for (PassPlan& pass : waiting_) std::erase_if(pass, is_rejected);
  std::erase_if(waiting_, std::ranges::empty);
  for (size_t index = 0; is_complete() && index < plan_.batches.size(); ++index) {
    if (batch_progress_[index].has_gradients && !plan_.batches[index].rejection.empty()) {
      return AttemptFailure{kRejectedBatch, {}, "a batch was rejected after some of its passes"};
    }
  }
  return std::nullopt;
}

bool PassPhase::IsWellFormed(const PassPlan& slices, const wire::PassReport& report) const {
  int64_t row_count = 0;
  for (const BatchSlice& slice : slices) row_count += slice.row_count;
  return report.slices_size() == std::ssize(slices) && report.logits_size() == row_count &&
         report.totals().active_counts_size() == std::ssize(settings_.layers) &&
         std::ranges::all_of(report.gradient_servers(),
                             [this](uint32_t server) { return server < backward_counts_.size(); });
}

void PassPhase::AddResults(const PassPlan& slices, const wire::PassReport& report) {
  const runtime::Tuning& tuning = environment_.tuning();
  auto logit = report.logits().begin();
  for (int index = 0; const BatchSlice& slice : slices) {
    const wire::PassReport::Slice& result = report.slices(index++);
    LoggedBatch& batch = plan_.batches[slice.batch_index];
    batch.logits.resize(batch.header.row_count());
    std::copy_n(logit, slice.row_count, batch.logits.begin() + slice.row_begin);
    logit += slice.row_count;
    if (result.has_rejected_row()) {
      batch.rejection = GetMessage(
          dataflow::MakeWorkLimitError(settings_, slice.row_begin + result.rejected_row()));
      continue;
    }
    BatchProgress& progress = batch_progress_[slice.batch_index];
    progress = {progress.visit_count + result.visit_count(),
                progress.work + report.work() / report.logits_size() * slice.row_count,
                /*has_gradients=*/true};
    summary_.visit_count += result.visit_count();
    summary_.log_loss_sum += result.log_loss_sum();
    wire::LabelCounts& labels = summary_.producers[batch.header.producer_id()];
    labels.set_row_count(labels.row_count() + slice.row_count);
    labels.set_positive_count(labels.positive_count() + result.positive_count());
    labels.set_log_loss_sum(labels.log_loss_sum() + result.log_loss_sum());
    if (plan_.is_replay || !batch.rejection.empty()) continue;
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
  model::StepTotals& totals = summary_.totals;
  totals.row_count += report.totals().row_count();
  totals.output_bias_gradient += report.totals().output_bias_gradient();
  totals.row_weights += {report.totals().lower_row_weight(), report.totals().upper_row_weight()};
  std::ranges::transform(totals.active_counts, report.totals().active_counts(),
                         totals.active_counts.begin(), std::plus());
  work_ += report.work();
  for (const uint32_t server : report.gradient_servers()) ++backward_counts_[server];
}

}  // namespace neurocut::training
