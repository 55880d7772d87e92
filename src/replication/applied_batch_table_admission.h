#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <string>

#include "replication/applied_batch_table.h"

namespace neurocut::replication {

// Bounds a controller's memory and an export's applied batch table file to about 1 GB.
inline constexpr size_t kMaxProducerCount = 20'000'000;
// These bound a snapshot, which is built on the event loop and sent as one message.
inline constexpr size_t kMaxResidentProducerCount = 200'000;
inline constexpr size_t kMaxTotalRangeCount = 1'000'000;
inline constexpr size_t kMaxRangesPerProducer = 4096;
// Archived producers cannot use this part of kMaxResidentProducerCount, so that they never prevent
// new producers from filling the next page.
inline constexpr size_t kReservedNewProducerCount = size_t{2} * kProducersPerPage;
// Exempt from kMaxTotalRangeCount, so that others' gaps do not refuse a producer's reordered
// batches.
inline constexpr size_t kReservedRangesPerProducer = 64;

// Selects the batches of one step so that the applied batch table stays within its limits,
// whichever of them the step applies, and so that no sequence or row of a file is applied twice.
class AppliedBatchTableAdmission {
 public:
  // `applied_batch_table` must outlive this object, and must not change meanwhile.
  explicit AppliedBatchTableAdmission(const AppliedBatchTable& applied_batch_table)
      : applied_batch_table_(applied_batch_table) {}

  // `batch` must not be applied. Fails with kOutOfRange if it alone would exceed a limit, and with
  // kAlreadyExists as LearnedRows::CheckSearchIsCurrent does, or for one of its conditions. Returns
  // false if that could happen together with those admitted before, or if it overlaps one of them;
  // it must then wait for a later step.
  StatusOr<bool> AdmitBatch(const wire::Batch& batch);

 private:
  // Upper bounds on what the admitted batches add to the applied batch table.
  struct Growth {
    size_t producer_count = 0;
    size_t resident_producer_count = 0;
    size_t resident_range_count = 0;
  };

  struct AdmittedProducer {
    size_t max_range_count = 0;
    SequenceSet sequences;
  };

  // Like AdmitBatch, for previous_metadata and unless_claimed_by.
  StatusOr<bool> CheckProducerConditions(const wire::Batch& batch) const;
  Status CheckLimits(const wire::Batch& batch, AppliedBatchTable::BatchEffect effect,
                     Growth growth) const;

  const AppliedBatchTable& applied_batch_table_;
  Growth growth_;
  absl::flat_hash_map<std::string, AdmittedProducer> producers_;  // By id.
  AdmittedFileRows file_rows_;
};

}  // namespace neurocut::replication
