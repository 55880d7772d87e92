#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"
#include "wire/log.pb.h"

namespace neurocut::replication {

// One producer's entry in the applied batch table. wire::ProducerState describes the fields.
class AppliedProducer {
 public:
  struct LastBatch {
    uint64_t sequence = 0;
    uint64_t content_hash = 0;
  };

  AppliedProducer(std::string id, uint32_t index) : id_(std::move(id)), index_(index) {}
  static StatusOr<AppliedProducer> FromState(const wire::ProducerState& state);
  void FillState(wire::ProducerState& state) const;

  const std::string& id() const { return id_; }
  uint32_t index() const { return index_; }
  size_t range_count() const { return ranges_.size(); }
  // The batch of GetLastVersion() with the highest sequence. Absent if its hash is not known.
  const std::optional<LastBatch>& last_batch() const { return last_batch_; }
  uint64_t GetLastVersion() const { return spans_.empty() ? 0 : spans_.back().last; }
  bool HasSequence(uint64_t sequence) const;
  // Whether `sequence`, which must not be applied, is adjacent to no range.
  bool OpensRange(uint64_t sequence) const;

  // `version` must not decrease, and must exceed `last_rollback_version`.
  void AddBatch(const wire::Batch& batch, uint64_t version, uint64_t last_rollback_version);
  // `sequence` must be applied. The spans keep its version.
  void RemoveSequence(uint64_t sequence);

 private:
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
  };

  void AddSequences(Range sequences);
  void AddVersion(uint64_t version, uint64_t last_rollback_version);

  std::string id_;
  uint32_t index_;
  bool is_first_span_inexact_ = false;
  std::string metadata_;
  absl::InlinedVector<Range, 1> ranges_;  // Ascending, and neither overlapping nor adjacent.
  absl::InlinedVector<Range, 1> spans_;   // Of versions, ascending.
  std::optional<LastBatch> last_batch_;
};

}  // namespace neurocut::replication
