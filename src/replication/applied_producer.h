#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"
#include "replication/rollback_history.h"
#include "replication/sequence_history.h"
#include "replication/sequence_set.h"
#include "wire/log.pb.h"

namespace neurocut::replication {

// One producer's entry in the applied batch table. wire::ProducerState describes the fields.
//
// Each applied sequence is in a group of the history, or else the spans bound its version. The
// spans take the oldest batches, so a producer that no boundary divides needs no history.
class AppliedProducer {
 public:
  struct LastBatch {
    uint64_t sequence = 0;
    uint64_t content_hash = 0;
  };

  AppliedProducer(std::string id, uint32_t index) : id_(std::move(id)), index_(index) {}
  static StatusOr<AppliedProducer> FromState(const wire::ProducerState& state);
  void FillState(wire::ProducerState& state) const;
  void FillQueryReply(const RollbackHistory& rollbacks, wire::ProducerState& state) const;

  const std::string& id() const { return id_; }
  uint32_t index() const { return index_; }
  const std::string& metadata() const { return metadata_; }
  const SequenceSet& sequences() const { return sequences_; }
  size_t range_count() const { return sequences_.range_count(); }
  size_t history_range_count() const { return history_.range_count(); }
  // The batch of GetLastVersion() with the highest sequence. Absent if its hash is not known.
  const std::optional<LastBatch>& last_batch() const { return last_batch_; }
  uint64_t GetLastVersion() const;
  // A lower bound on the version of `sequence`, which must be applied.
  uint64_t GetMinVersion(uint64_t sequence) const;

  // `version` must not decrease, and must exceed `last_rollback_version`. `boundaries` is null for
  // a record of log format 1 to 4, which must give the same entry as in its release.
  void AddBatch(const wire::Batch& batch, uint64_t version, uint64_t last_rollback_version,
                const RollbackBoundaries* boundaries);
  // The spans keep the versions of these sequences.
  void RemoveSequences(SequenceRange sequences);
  // Shortens the history as far as that loses nothing.
  void CompactHistory(const RollbackBoundaries& boundaries);
  // Whether CompactHistory would change anything.
  bool CanCompactHistory(const RollbackBoundaries& boundaries) const;
  // Leaves the oldest groups to the spans, until the history has at most `max_range_count` ranges.
  void LimitHistory(size_t max_range_count, const RollbackHistory& rollbacks);

 private:
  using Interval = RollbackHistory::Interval;

  // No rollback lies in `versions`, and `last_rollback_version` is the last one before them.
  void AddSpanVersions(Interval versions, uint64_t last_rollback_version);

  std::string id_;
  uint32_t index_;
  bool is_first_span_inexact_ = false;
  std::string metadata_;
  SequenceSet sequences_;
  absl::InlinedVector<Interval, 1> spans_;  // Ascending, and no later than the history.
  SequenceHistory history_;
  std::optional<LastBatch> last_batch_;
};

}  // namespace neurocut::replication
