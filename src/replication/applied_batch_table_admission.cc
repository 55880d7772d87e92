#include "replication/applied_batch_table_admission.h"

namespace neurocut::replication {

StatusOr<bool> AppliedBatchTableAdmission::AdmitBatch(const wire::Batch& batch) {
  AppliedBatchTable::BatchEffect effect = applied_batch_table_.PredictEffect(batch);
  RETURN_IF_ERROR(CheckLimits(batch, effect, {}));
  if (const uint64_t version = applied_batch_table_.rollback_history().GetLastRollbackVersion();
      batch.has_no_rollback_after() && version > batch.no_rollback_after()) {
    return MakeError(StatusCode::kAlreadyExists,
                     "no_rollback_after is {}, but version {} is a rollback, so nothing was "
                     "applied; query the producer again",
                     batch.no_rollback_after(), version);
  }
  ASSIGN_OR_RETURN(const bool meets_conditions, CheckProducerConditions(batch));
  if (!meets_conditions) return false;
  if (batch.has_file_rows()) {
    RETURN_IF_ERROR(applied_batch_table_.learned_rows().CheckSearchIsCurrent(
        batch.file_rows(), applied_batch_table_.rollback_history()));
    if (file_rows_.ConflictsWith(batch.file_rows())) return false;
  }
  // A batch that is adjacent to an admitted one still counts as a range, because the step may
  // reject that one.
  if (const auto found = producers_.find(batch.producer_id()); found != producers_.end()) {
    if (found->second.sequences.Overlaps(GetClaimedSequences(batch))) return false;
    effect.range_count = found->second.max_range_count;
    effect.is_resident = true;
  }
  if (!CheckLimits(batch, effect, growth_).ok()) return false;
  if (effect.range_count == 0) ++growth_.producer_count;
  if (!effect.is_resident) {
    ++growth_.resident_producer_count;
    growth_.resident_range_count += effect.range_count;
  }
  const size_t added_range_count = effect.adds_range ? 1 : 0;
  growth_.resident_range_count += added_range_count;
  AdmittedProducer& producer = producers_[batch.producer_id()];
  producer.max_range_count = effect.range_count + added_range_count;
  producer.sequences.AddRange(GetClaimedSequences(batch));
  if (batch.has_file_rows()) file_rows_.AddBatch(batch);
  return true;
}

StatusOr<bool> AppliedBatchTableAdmission::CheckProducerConditions(const wire::Batch& batch) const {
  if (const std::string& other_id = batch.unless_claimed_by(); !other_id.empty()) {
    const SequenceRange sequences = GetClaimedSequences(batch);
    if (applied_batch_table_.HasAnySequence(other_id, sequences)) {
      return MakeError(StatusCode::kAlreadyExists,
                       "the producer in unless_claimed_by has some of the sequences {} to {}, so "
                       "nothing was applied",
                       sequences.first, sequences.last);
    }
    const auto other = producers_.find(other_id);
    if (other != producers_.end() && other->second.sequences.Overlaps(sequences)) return false;
  }
  if (!batch.has_previous_metadata()) return true;
  if (producers_.contains(batch.producer_id())) return false;
  if (applied_batch_table_.GetMetadata(batch.producer_id()) == batch.previous_metadata())
    return true;
  return absl::AlreadyExistsError(
      "the producer's metadata differs from previous_metadata, so nothing was applied; query the "
      "producer again");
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
