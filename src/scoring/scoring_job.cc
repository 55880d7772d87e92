#include "scoring/scoring_job.h"

#include <algorithm>

#include "runtime/record_parameters.h"

namespace neurocut::scoring {

ScoringJob::ScoringJob(ScoringContext& context, std::shared_ptr<const wire::Record> record,
                       std::string encoded_rows, uint32_t row_count, TimePoint deadline)
    : context_(context),
      record_(std::move(record)),
      deadline_(deadline),
      encoded_rows_(std::move(encoded_rows)),
      waiting_{{0, row_count}},
      results_(row_count) {
  NEUROCUT_CHECK(row_count != 0);
}

uint64_t ScoringJob::EstimateByteCount(uint32_t row_count) const {
  return encoded_rows_.size() * row_count / results_.size();
}

uint64_t ScoringJob::EstimateSize(uint32_t row_count) const {
  return context_.estimator.EstimateSize(row_count, EstimateByteCount(row_count));
}

Status ScoringJob::DecodeRows(uint32_t row_end) {
  RETURN_IF_ERROR(rows_.AppendEncodedBlocks(undecoded_rows_, row_end,
                                            context_.router.graph().settings().input_count()));
  if (rows_.row_count() >= row_end) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "the encoding has {} rows, but row_count is {}",
                   rows_.row_count(), results_.size());
}

void ScoringJob::StartPass(uint64_t max_size) {
  RowRange& range = waiting_.front();
  const uint64_t pass_count = (EstimateSize(range.count) + max_size - 1) / max_size;
  const RowRange rows{range.begin,
                      static_cast<uint32_t>((range.count + pass_count - 1) / pass_count)};
  range = {range.begin + rows.count, range.count - rows.count};
  if (range.count == 0) waiting_.pop_front();
  status_ = DecodeRows(rows.begin + rows.count);
  if (!status_.ok()) return CancelPasses();

  // A live pass is abandoned early, so that a costly row delays the others in it only briefly.
  const runtime::Tuning& tuning = context_.environment.tuning();
  const uint64_t size = EstimateSize(rows.count);
  dataflow::PassInput input{
      .rows = rows_.CopyRows(rows.begin, rows.count),
      .parameters = runtime::GetGlobalParameters(*record_),
      .work_budget = context_.pass_class == wire::LIVE_SCORING
                         ? tuning.passes.standard_row_work *
                               (2 * size + tuning.scoring.max_live_request_size / 2)
                         : dataflow::GetWorkBudget(tuning, tuning.scoring.max_scoring_pass_size)};
  running_.push_back(
      {rows, std::min(size, max_size),
       std::make_unique<dataflow::RoutedPass>(
           context_.router, dataflow::PassOptions{context_.pass_class, record_->state(), deadline_},
           std::move(input))});
  context_.running_size += running_.back().size;
}

void ScoringJob::FinishPass(const RunningPass& running) {
  const dataflow::PassResult& result = running.pass->result();
  const RowRange rows = running.rows;
  context_.running_size -= running.size;
  pass_start_time_ = running.pass->start_time();
  hop_durations_ = running.pass->hop_durations();
  delays_ = running.pass->GetDelays();
  context_.estimator.ObserveWork(EstimateByteCount(rows.count), result.work);
  if (!result.is_over_budget) {
    std::ranges::copy(result.rows, results_.begin() + rows.begin);
    context_.median_pass_duration.AddSample(context_.environment.GetTime() -
                                            running.pass->start_time());
    Duration& mean = context_.mean_pass_duration;
    const Duration sample = context_.environment.GetTime() - running.pass->start_time();
    mean = mean == 0ns ? sample : mean + (std::min(sample, 3 * mean) - mean) / 24;
    return;
  }
  NEUROCUT_CHECK(rows.count > 1);
  const uint32_t part_count =
      std::min(rows.count, context_.environment.tuning().passes.pass_budget_factor);
  for (uint32_t index = 0; index < part_count; ++index) {
    const uint32_t begin = rows.count * index / part_count;
    waiting_.push_back({rows.begin + begin, rows.count * (index + 1) / part_count - begin});
  }
}

void ScoringJob::CollectPasses() {
  std::erase_if(running_, [this](const RunningPass& running) {
    if (running.pass->failure()) status_ = absl::UnavailableError(running.pass->failure()->error);
    if (running.pass->is_finished()) FinishPass(running);
    return running.pass->is_finished();
  });
  if (!status_.ok()) CancelPasses();
}

void ScoringJob::CancelPasses() {
  for (const RunningPass& running : running_) context_.running_size -= running.size;
  running_.clear();
  waiting_.clear();
}

}  // namespace neurocut::scoring
