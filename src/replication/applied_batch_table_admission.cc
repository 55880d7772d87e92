#include "replication/applied_batch_table_admission.h"

#include <algorithm>
#include <span>

namespace neurocut::replication {

StatusOr<bool> AppliedBatchTableAdmission::AdmitBatch(const wire::Batch& batch) {
  AppliedBatchTable::BatchEffect effect = applied_batch_table_.PredictEffect(batch);
  RETURN_IF_ERROR(CheckLimits(batch, effect, AddAnchors(batch, {})));
  ASSIGN_OR_RETURN(const bool are_keys_free, CheckUniqueRowKeys(batch.row_keys()));
  if (!are_keys_free) return false;
  // A batch that is adjacent to an admitted one still counts as a range, because the step may
  // reject that one.
  if (const auto found = max_range_counts_.find(batch.producer_id());
      found != max_range_counts_.end()) {
    effect.range_count = found->second;
    effect.is_resident = true;
  }
  if (!CheckLimits(batch, effect, AddAnchors(batch, growth_)).ok()) return false;
  growth_ = AddAnchors(batch, growth_);
  if (effect.range_count == 0) ++growth_.producer_count;
  if (!effect.is_resident) {
    ++growth_.resident_producer_count;
    growth_.resident_range_count += effect.range_count;
  }
  const size_t added_range_count = effect.adds_range ? 1 : 0;
  growth_.resident_range_count += added_range_count;
  max_range_counts_[batch.producer_id()] = effect.range_count + added_range_count;
  for (const uint64_t key : batch.row_keys().keys()) {
    uint64_t& tag = row_tags_.try_emplace(key, batch.row_keys().tag()).first->second;
    if (tag != batch.row_keys().tag()) tag = 0;
  }
  return true;
}

StatusOr<bool> AppliedBatchTableAdmission::CheckUniqueRowKeys(const wire::RowKeys& row_keys) const {
  const std::span<const uint64_t> keys(
      row_keys.keys().data(), std::min<size_t>(row_keys.unique_key_count(), row_keys.keys_size()));
  for (const uint64_t tag : applied_batch_table_.FindRowTags(
           keys, {row_keys.unique_after_version() + 1, row_keys.tag()})) {
    if (tag == 0) continue;
    return MakeError(StatusCode::kAlreadyExists,
                     "a batch with the row_tag {:016x} has one of the unique row_keys, and was "
                     "applied after version {}",
                     tag, row_keys.unique_after_version());
  }
  return std::ranges::all_of(keys, [&](uint64_t key) {
    const auto found = row_tags_.find(key);
    return found == row_tags_.end() || found->second == row_keys.tag();
  });
}

AppliedBatchTableAdmission::Growth AppliedBatchTableAdmission::AddAnchors(const wire::Batch& batch,
                                                                          Growth growth) {
  const size_t count = batch.anchors_size();
  return {growth.producer_count + count, growth.resident_producer_count + count,
          growth.resident_range_count + count};
}

Status AppliedBatchTableAdmission::CheckLimits(const wire::Batch& batch,
                                               AppliedBatchTable::BatchEffect effect,
                                               Growth growth) const {
  const bool is_new = effect.range_count == 0;
  if (is_new &&
      applied_batch_table_.producer_count() + growth.producer_count >= kMaxProducerCount) {
    return MakeError(StatusCode::kOutOfRange,
                     "the cluster has reached its limit of {} producers; send the batch with an "
                     "unused sequence of an existing producer_id",
                     kMaxProducerCount);
  }
  const size_t max_resident_count =
      kMaxResidentProducerCount - (is_new ? 0 : kReservedNewProducerCount);
  if (!effect.is_resident &&
      applied_batch_table_.resident_producer_count() + growth.resident_producer_count >=
          max_resident_count) {
    return MakeError(StatusCode::kOutOfRange,
                     "the cluster has reached its limit of {} resident producers; send the batch "
                     "with an unused sequence of a producer_id that is in use",
                     max_resident_count);
  }
  if (!effect.adds_range) return OkStatus();
  if (applied_batch_table_.resident_range_count() + growth.resident_range_count >=
          kMaxTotalRangeCount &&
      effect.range_count >= kReservedRangesPerProducer) {
    return MakeError(StatusCode::kOutOfRange,
                     "sequence {} would exceed the limit of {} open gaps for all producers; send "
                     "the missing sequences first",
                     batch.sequence(), kMaxTotalRangeCount);
  }
  if (effect.range_count < kMaxRangesPerProducer) return OkStatus();
  return MakeError(StatusCode::kOutOfRange,
                   "sequence {} would exceed the limit of {} open gaps for one producer; send the "
                   "missing sequences first",
                   batch.sequence(), kMaxRangesPerProducer);
}

}  // namespace neurocut::replication
