#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "replication/applied_batch_table_page.h"
#include "wire/log.pb.h"

namespace neurocut::replication {

// Which batches have been applied. It is a function of the committed records, so every controller
// gives the same answers at the same version. AppliedBatchTableAdmission bounds its size.
//
// Applied ids are kept for ever, as ranges. The content hash and version of a batch, its
// idempotency record, are kept for at least 5 minutes or 2 million batches, whichever ends first.
//
// A producer is resident or archived. Page n takes those of the n-th kProducersPerPage producers
// that have one range, once as many newer ones exist. Another batch makes an archived producer
// resident for good, so no producer is in two pages. Snapshots hold only the hashes of the pages.
//
// It also keeps the newest admin state, which must outlast its record in the same way.
class AppliedBatchTable {
 public:
  // Part of the disk format.
  struct IdempotencyRecord {
    uint64_t sequence = 0;
    uint64_t content_hash = 0;
    uint64_t version = 0;
    uint32_t producer_index = 0;
    uint32_t elapsed_seconds = 0;
  };
  // What AppliedBatchTableAdmission needs to know of a batch that is not applied.
  struct BatchEffect {
    size_t range_count = 0;  // Of its producer; 0 for a new one.
    bool is_resident = false;
    bool adds_range = true;
  };

  explicit AppliedBatchTable(Version version) : version_(version) {}
  // Each page that `snapshot` names must be in snapshot.pages() or in `known_pages`.
  static StatusOr<AppliedBatchTable> FromSnapshot(const wire::AppliedBatchTableSnapshot& snapshot,
                                                  AppliedBatchTablePagesByHash known_pages = {});
  wire::AppliedBatchTableSnapshot MakeSnapshot() const;

  Version version() const { return version_; }
  // Whether a producer other than those of `neurocut bench` has an applied batch.
  bool has_user_batches() const { return has_user_batches_; }
  const wire::AdminState& admin_state() const { return admin_state_; }
  size_t producer_count() const { return producer_count_; }
  size_t resident_producer_count() const { return residents_.size(); }
  size_t resident_range_count() const { return resident_range_count_; }
  const std::vector<std::shared_ptr<const AppliedBatchTablePage>>& pages() const { return pages_; }

  bool HasProducer(const std::string& producer_id) const;
  bool IsApplied(const wire::Batch& batch) const;
  // Returns nullptr if the batch is not applied or its idempotency record has expired.
  const IdempotencyRecord* FindIdempotencyRecord(const wire::Batch& batch) const;
  wire::ProducerState GetProducer(const std::string& producer_id) const;
  BatchEffect PredictEffect(const wire::Batch& batch) const;

  // `record` is the next version, and `segments` are those that it names, in order.
  void ApplyRecord(const wire::Record& record, std::span<const wire::Segment* const> segments);

 private:
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
  };
  struct Producer {
    uint32_t index = 0;
    runtime::ProducerMetadata metadata{};
    std::vector<Range> ranges;  // Ascending, and neither overlapping nor adjacent.
  };

  static void FillState(const Producer& producer, wire::ProducerState& state);
  // Copies an archived producer to `buffer`. Returns nullptr for an unknown id.
  const Producer* FindProducer(const std::string& producer_id, Producer& buffer) const;
  Producer& MakeResident(const wire::Batch& batch);
  Status RestoreProducer(const wire::ProducerState& state);
  void AddSequence(std::vector<Range>& ranges, uint64_t sequence);
  void AddIdempotencyRecord(const IdempotencyRecord& idempotency_record);
  void ExpireIdempotencyRecords(uint32_t elapsed_seconds);
  void ArchiveProducers();

  Version version_;
  size_t producer_count_ = 0;
  absl::btree_map<std::string, Producer> residents_;  // By id.
  size_t resident_range_count_ = 0;
  std::vector<std::shared_ptr<const AppliedBatchTablePage>> pages_;
  bool has_user_batches_ = false;
  wire::AdminState admin_state_;
  std::deque<IdempotencyRecord> idempotency_records_;  // Oldest first.
  uint64_t expired_idempotency_record_count_ = 0;
  // From (producer index, sequence) to expired_idempotency_record_count_ plus the index in
  // idempotency_records_.
  absl::flat_hash_map<std::pair<uint32_t, uint64_t>, uint64_t> idempotency_record_numbers_;
};

}  // namespace neurocut::replication
