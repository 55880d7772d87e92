#include "scoring/scoring_job.h"

#include <algorithm>

#include "runtime/gateway_service.h"
#include "runtime/record_parameters.h"

namespace neurocut::scoring {
namespace {

constexpr size_t kMaxRunningPassCount = 16;

}  // namespace

ScoringJob::ScoringJob(ScoringContext& context, wire::PassClass pass_class,
                       std::shared_ptr<const wire::Record> record, std::string_view encoded_rows)
    : context_(context),
      pass_class_(pass_class),
      record_(std::move(record)),
      deadline_(context.environment.GetTime() + runtime::kMaxVersionAge),
      byte_count_(encoded_rows.size()),
      status_(rows_.AppendEncoded(encoded_rows, context.router.graph().settings().input_count())) {
  if (!status_.ok()) return;
  results_.resize(rows_.row_count());
  const uint32_t max_size = context.environment.tuning().max_scoring_pass_size;
  const uint64_t size = context.estimator.EstimateSize(rows_.row_count(), byte_count_);
  QueueRows({0, rows_.row_count()}, (size + max_size - 1) / max_size);
}

void ScoringJob::QueueRows(RowRange rows, uint64_t pass_count) {
  pass_count = std::min<uint64_t>(pass_count, rows.count);
  for (uint64_t index = 0; index < pass_count; ++index) {
    const auto begin = static_cast<uint32_t>(rows.count * index / pass_count);
    const auto end = static_cast<uint32_t>(rows.count * (index + 1) / pass_count);
    waiting_.push_back({rows.begin + begin, end - begin});
  }
}

void ScoringJob::FinishPass(const RunningPass& running) {
  const dataflow::PassResult& result = running.pass->result();
  context_.estimator.ObserveWork(byte_count_ * running.rows.count / rows_.row_count(), result.work);
  if (result.is_over_budget) {
    NEUROCUT_CHECK(running.rows.count > 1);
    return QueueRows(running.rows, context_.environment.tuning().pass_budget_factor);
  }
  std::ranges::copy(result.rows, results_.begin() + running.rows.begin);
  if (pass_class_ != wire::LIVE_SCORING) return;
  context_.median_live_pass_duration.AddSample(context_.environment.GetTime() -
                                               running.pass->start_time());
}

void ScoringJob::Advance() {
  std::erase_if(running_, [this](const RunningPass& running) {
    if (running.pass->failure()) status_ = absl::UnavailableError(running.pass->failure()->error);
    if (running.pass->is_finished()) FinishPass(running);
    return running.pass->is_finished();
  });
  if (!status_.ok()) {
    waiting_.clear();
    running_.clear();
  }
  const runtime::Tuning& tuning = context_.environment.tuning();
  for (; !waiting_.empty() && running_.size() < kMaxRunningPassCount; waiting_.pop_front()) {
    const RowRange rows = waiting_.front();
    dataflow::PassInput input{
        .rows = rows_.CopyRows(rows.begin, rows.count),
        .parameters = runtime::GetGlobalParameters(*record_),
        .work_budget = dataflow::GetWorkBudget(tuning, tuning.max_scoring_pass_size)};
    running_.push_back(
        {rows, std::make_unique<dataflow::RoutedPass>(
                   context_.router, dataflow::PassOptions{pass_class_, record_->state(), deadline_},
                   std::move(input))});
  }
}

}  // namespace neurocut::scoring
