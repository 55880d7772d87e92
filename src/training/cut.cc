#include "training/cut.h"

#include <algorithm>

#include "dataflow/task_id.h"

namespace neurocut::training {

void Cut::AddExecution(const PassPlan& slices, const wire::PassReport& report, bool is_retained,
                       std::span<LoggedBatch> batches) {
  auto logit = report.logits().begin();
  for (int index = 0; const BatchSlice& slice : slices) {
    const wire::PassReport::Slice& result = report.slices(index++);
    LoggedBatch& batch = batches[slice.batch_index];
    batch.logits.resize(batch.header.row_count());
    std::copy_n(logit, slice.row_count, batch.logits.begin() + slice.row_begin);
    logit += slice.row_count;
    NEUROCUT_CHECK(result.has_rejected_row() != batch.rejection.empty());
    if (result.has_rejected_row()) continue;
    summary.visit_count += result.visit_count();
    summary.log_loss_sum += result.log_loss_sum();
    wire::LabelCounts& labels = summary.producers[batch.header.producer_id()];
    labels.set_row_count(labels.row_count() + slice.row_count);
    labels.set_positive_count(labels.positive_count() + result.positive_count());
    labels.set_log_loss_sum(labels.log_loss_sum() + result.log_loss_sum());
  }
  model::StepTotals& totals = summary.totals;
  totals.row_count += report.totals().row_count();
  totals.output_bias_gradient += report.totals().output_bias_gradient();
  totals.label_errors[0] += report.totals().negative_error();
  totals.label_errors[1] += report.totals().positive_error();
  totals.extra_weights[0] += report.totals().negative_extra_weight();
  totals.extra_weights[1] += report.totals().positive_extra_weight();
  totals.row_weights += {report.totals().lower_row_weight(), report.totals().upper_row_weight()};
  std::ranges::transform(totals.active_counts, report.totals().active_counts(),
                         totals.active_counts.begin(), std::plus());
  work += report.work();
  for (int index = 0; const uint32_t server : report.forward_servers()) {
    forward_latencies[NodeId(server)] += {report.forward_latency_us(index++) * 1us, 1};
  }
  for (uint32_t call_index = 0; const uint32_t server : report.gradient_servers()) {
    ++backward_counts[server];
    const uint64_t task_id = dataflow::MakeTaskId(report.pass_number(), call_index++);
    if (is_retained) retained_task_ids[server].push_back(task_id);
  }
}

}  // namespace neurocut::training
