#include "training/step.h"

#include <algorithm>
#include <cmath>

#include "dataflow/work_limit.h"

namespace neurocut::training {
namespace {

constexpr Duration kMaxResendDelay = 2s;

// Calls `visit(batch_index, batch, rows)` for each batch of a segment.
void VisitBatches(const wire::Segment& segment, const engine::TrainingResult& result, auto visit) {
  std::span<const engine::RowResult> remaining = result.rows;
  for (int index = 0; index < segment.batches_size(); ++index) {
    const wire::Batch& batch = segment.batches(index);
    visit(index, batch, remaining.first(batch.labels().size()));
    remaining = remaining.subspan(batch.labels().size());
  }
}

// Requires a batch that servers have evaluated, and so have decoded.
model::RowWeights ComputeBatchWeights(const model::ModelSettings& settings,
                                      const wire::Batch& batch) {
  model::RowBatch rows;
  NEUROCUT_CHECK(rows.AppendEncoded(batch.rows(), settings.input_count()).ok());
  return model::ComputeRowWeights(settings, rows);
}

// For reports only, so it may use libm.
double ComputeLogLoss(float logit, bool label) {
  const double margin = label ? logit : -logit;
  return std::log1p(std::exp(-std::abs(margin))) + std::max(-margin, 0.0);
}

}  // namespace

wire::Record MakeFirstRecord(const model::ModelSettings& settings,
                             model::Digest partition_digest_sum) {
  const model::GlobalParameters parameters = model::GetInitialGlobalParameters(settings);
  wire::Record record;
  record.set_version(settings.initial_version.value());
  record.set_applied_rows(settings.initial_applied_rows);
  *record.mutable_state() = runtime::MakeInitialState(settings);
  record.set_digest(partition_digest_sum + model::ComputeDigest(parameters));
  dataflow::SetGlobalParameters(record, parameters);
  record.mutable_checkpoint()->set_version(record.version());
  *record.mutable_checkpoint()->mutable_state() = record.state();
  *record.mutable_previous_checkpoint() = record.checkpoint();
  return record;
}

StatusOr<StepSummary> FillRecord(const model::ModelSettings& settings, const wire::Record& base,
                                 std::span<const wire::Segment> segments,
                                 const AttemptResult& result, wire::Record& record) {
  const model::GlobalParameters base_parameters = dataflow::GetGlobalParameters(base);
  if (const model::Digest digest = result.base_digest + model::ComputeDigest(base_parameters);
      digest != base.digest()) {
    return MakeError(StatusCode::kDataLoss,
                     "the servers hold digest {:016x} for version {}, but {:016x} was committed",
                     digest, base.version(), base.digest());
  }
  StepSummary summary;
  model::StepTotals& totals = summary.totals;
  totals.active_counts.resize(settings.layers.size());
  for (size_t index = 0; index < segments.size(); ++index) {
    const engine::TrainingResult& pass = result.segments[index];
    wire::SegmentReference& reference = *record.add_segments();
    runtime::SetSegmentKey(reference, runtime::GetSegmentKey(segments[index]));
    VisitBatches(
        segments[index], pass,
        [&](int batch_index, const wire::Batch& batch, std::span<const engine::RowResult> rows) {
          if (!dataflow::CheckWorkLimit(settings, rows).ok()) {
            return reference.add_rejected_batches(batch_index);
          }
          totals.row_count += rows.size();
          totals.row_weights += ComputeBatchWeights(settings, batch);
          for (size_t row = 0; row < rows.size(); ++row) {
            const bool label = batch.labels()[row] != 0;
            totals.output_bias_gradient +=
                model::ToFixed(model::ComputeOutputError(rows[row].logit, label));
            summary.log_loss_sum += ComputeLogLoss(rows[row].logit, label);
          }
        });
    summary.visit_count += pass.visit_count;
    for (size_t layer = 0; layer < totals.active_counts.size(); ++layer) {
      totals.active_counts[layer] += pass.active_counts[layer];
    }
  }
  const model::GlobalParameters parameters =
      model::UpdateGlobalParameters(settings, base_parameters, totals);
  dataflow::SetGlobalParameters(record, parameters);
  record.set_digest(result.digest + model::ComputeDigest(parameters));
  record.set_applied_rows(base.applied_rows() + totals.row_count);
  return summary;
}

Step::Step(runtime::Environment& environment, replication::LogReplica& log, Version version,
           std::vector<wire::Batch> batches, size_t segment_count, Duration write_duration,
           runtime::SegmentKey& next_key)
    : environment_(environment),
      log_(log),
      batch_count_(batches.size()),
      send_interval_(write_duration / segment_count),
      send_time_(environment.GetTime()) {
  for (const wire::Batch& batch : batches) row_count_ += batch.labels().size();
  uint64_t assigned_row_count = 0;
  for (wire::Batch& batch : batches) {
    if (assigned_row_count * segment_count >= segments_.size() * row_count_) {
      wire::Segment& segment = segments_.emplace_back();
      runtime::SetSegmentKey(segment, next_key);
      ++next_key.second;
      segment.set_version(version.value());
    }
    assigned_row_count += batch.labels().size();
    *segments_.back().add_batches() = std::move(batch);
  }
  lacking_controllers_.assign(segments_.size(), environment.topology().ListControllers());
}

void Step::HandleSegmentStored(NodeId controller, const wire::SegmentId& id) {
  const uint64_t index = id.number() - segments_.front().number();
  if (id.epoch() != segments_.front().epoch() || index >= segments_.size()) return;
  const runtime::Topology& topology = environment_.topology();
  if (std::erase(lacking_controllers_[index], controller) != 0 &&
      lacking_controllers_[index].size() == topology.controller_count - topology.majority()) {
    ++durable_segment_count_;
  }
}

TimePoint Step::Advance() {
  if (is_durable()) return kDistantFuture;
  while (environment_.GetTime() >= send_time_) {
    SendSegment(send_index_++);
    send_time_ += send_interval_;
    if (send_index_ < segments_.size()) continue;
    send_index_ = 0;
    send_time_ = environment_.GetTime() + resend_delay_;
    resend_delay_ = std::min(2 * resend_delay_, kMaxResendDelay);
  }
  return send_time_;
}

void Step::SendSegment(size_t index) {
  const runtime::Topology& topology = environment_.topology();
  std::vector<NodeId> receivers = lacking_controllers_[index];
  if (receivers.size() <= topology.controller_count - topology.majority()) return;
  if (std::erase(receivers, environment_.self()) != 0) {
    log_.AddSegment(segments_[index], environment_.self());
  }
  wire::Envelope message;
  message.mutable_segment()->Swap(&segments_[index]);
  environment_.Multicast(receivers, message);
  message.mutable_segment()->Swap(&segments_[index]);
}

void Step::ReturnBatches(BatchQueue& queue) {
  std::vector<wire::Batch> batches;
  for (wire::Segment& segment : segments_) {
    std::ranges::move(*segment.mutable_batches(), std::back_inserter(batches));
  }
  queue.ReturnBatches(std::move(batches));
}

void Step::AnswerBatches(const model::ModelSettings& settings, const AttemptResult& result,
                         BatchQueue& queue) {
  std::vector<float> logits;
  for (size_t index = 0; index < segments_.size(); ++index) {
    VisitBatches(segments_[index], result.segments[index],
                 [&](int, const wire::Batch& batch, std::span<const engine::RowResult> rows) {
                   if (const Status status = dataflow::CheckWorkLimit(settings, rows);
                       !status.ok()) {
                     return queue.MarkRejected(batch, std::string(GetMessage(status)));
                   }
                   logits.resize(rows.size());
                   std::ranges::transform(rows, logits.begin(), &engine::RowResult::logit);
                   queue.MarkApplied(batch, logits);
                 });
  }
}

}  // namespace neurocut::training
