#include "training/step.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "runtime/guards.h"
#include "runtime/record_parameters.h"
#include "runtime/training_rates.h"
#include "training/label_runs.h"

namespace neurocut::training {
namespace {

void AddSegmentReferences(std::span<const LoggedBatch> batches, wire::Record& record) {
  std::map<runtime::SegmentKey, std::vector<const LoggedBatch*>> segments;
  for (const LoggedBatch& batch : batches) segments[batch.segment].push_back(&batch);
  for (auto& [key, members] : segments) {
    std::ranges::sort(members, {}, &LoggedBatch::position);
    wire::SegmentReference& reference = *record.add_segments();
    runtime::SetSegmentKey(reference, key);
    auto& ranges = *reference.mutable_batch_ranges();
    for (const LoggedBatch* batch : members) {
      NEUROCUT_CHECK(ranges.empty() || *ranges.rbegin() <= batch->position);
      if (!ranges.empty() && *ranges.rbegin() == batch->position) {
        ranges.RemoveLast();
      } else {
        ranges.Add(batch->position);
      }
      ranges.Add(batch->position + 1);
      if (!batch->rejection.empty()) reference.add_rejected_batches(batch->position);
    }
  }
}

}  // namespace

model::StepLabels StepSummary::SumLabels() const {
  uint64_t positive_count = 0;
  for (const wire::LabelCounts& counts : std::views::values(producers)) {
    positive_count += counts.positive_count();
  }
  return totals.WeighLabels({totals.row_count - positive_count, positive_count});
}

std::vector<runtime::SegmentKey> ListSegments(std::span<const LoggedBatch> batches) {
  std::vector<runtime::SegmentKey> keys;
  for (const LoggedBatch& batch : batches) {
    if (keys.empty() || keys.back() != batch.segment) keys.push_back(batch.segment);
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

uint64_t SumSizes(std::span<const LoggedBatch> batches) {
  uint64_t size = 0;
  for (const LoggedBatch& batch : batches) size += batch.size;
  return size;
}

wire::Record MakeFirstRecord(const model::ModelSettings& settings,
                             model::Digest partition_digest_sum) {
  const model::GlobalParameters parameters = model::GetInitialGlobalParameters(settings);
  wire::Record record;
  record.set_version(settings.initial_version.value());
  record.set_applied_rows(settings.initial_applied_rows);
  if (const model::LabelRun run = settings.guards.initial_run; run.row_count != 0) {
    *record.mutable_label_run() = runtime::MakeLabelRunMessage(run);
  }
  runtime::SetFeedBalance(record, settings.guards.initial_feed_balance);
  *record.mutable_state() = runtime::MakeInitialState(settings);
  record.set_digest(partition_digest_sum + model::ComputeDigest(parameters));
  runtime::SetGlobalParameters(record, parameters);
  record.mutable_checkpoint()->set_version(record.version());
  *record.mutable_checkpoint()->mutable_state() = record.state();
  *record.mutable_previous_checkpoint() = record.checkpoint();
  return record;
}

Status FillRecord(const model::ModelSettings& settings, const wire::Record& base,
                  std::span<const LoggedBatch> batches, const AttemptResult& result,
                  wire::Record& record) {
  const model::GlobalParameters base_parameters = runtime::GetGlobalParameters(base);
  if (const model::Digest digest = result.base_digest + model::ComputeDigest(base_parameters);
      digest != base.digest()) {
    return MakeError(StatusCode::kDataLoss,
                     "the servers hold digest {:016x} for version {}, but {:016x} was committed",
                     digest, base.version(), base.digest());
  }
  AddSegmentReferences(batches, record);
  const auto update_parameters = [&](const model::ModelSettings& step_settings) {
    return model::UpdateGlobalParameters(step_settings, base_parameters, result.summary.totals);
  };
  const model::GlobalParameters parameters =
      base.has_rates() ? update_parameters(runtime::ReplaceRates(settings, base.rates()))
                       : update_parameters(settings);
  runtime::SetGlobalParameters(record, parameters);
  record.set_digest(result.digest + model::ComputeDigest(parameters));
  record.set_applied_rows(base.applied_rows() + result.summary.totals.row_count);
  LabelRunAdmission labels(settings, base);
  for (const LoggedBatch& batch : batches) labels.AddBatch(batch);
  *record.mutable_label_run() = runtime::MakeLabelRunMessage(labels.run());
  model::FeedBalance balance = labels.feed_balance();
  if (runtime::NeedsLabelCounts(settings, base)) {
    balance.CountLabels(result.summary.SumLabels().row_counts);
  }
  runtime::SetFeedBalance(record, balance);
  model::FeedUsage feed_usage = runtime::ReadFeedUsage(base.feed_usage());
  feed_usage.AddStep(runtime::GetDiscountLimit(settings.guards, base), result.summary.SumLabels(),
                     runtime::GetLabelWeights(record));
  record.clear_feed_usage();
  if (feed_usage != model::FeedUsage()) {
    *record.mutable_feed_usage() = runtime::MakeFeedUsageMessage(feed_usage);
  }
  return OkStatus();
}

}  // namespace neurocut::training
