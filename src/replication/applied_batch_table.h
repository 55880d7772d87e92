#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "replication/applied_batch_table_page.h"
#include "replication/applied_producer.h"
#include "replication/expired_actions.h"
#include "replication/idempotency_records.h"
#include "replication/learned_rows.h"
#include "replication/lineage.h"
#include "replication/rollback_history.h"
#include "wire/log.pb.h"

namespace neurocut::replication {

// Which batches have been applied. It is a function of the committed records, so every controller
// gives the same answers at the same version. AppliedBatchTableAdmission bounds its size.
//
// Applied ids are kept for ever, as ranges. The content hash and version of a batch, its
// idempotency record, are kept for at least 5 minutes or 2 million batches, whichever ends first.
// Those of each producer's last batch are kept for ever.
//
// A producer is resident or archived. Page n takes those of the n-th kProducersPerPage producers
// that have one range and a short history, once as many newer ones exist. Another batch makes an
// archived producer resident for good, so no producer is in two pages. Snapshots hold only the
// hashes of the pages.
//
// The batches of files fill pages of their own; see LearnedRows.
//
// It also keeps the rollbacks, the full lineage and the newest admin state, which must outlast
// their records in the same way.
class AppliedBatchTable {
 public:
  using IdempotencyRecord = replication::IdempotencyRecord;
  struct AppliedContent {
    uint64_t content_hash = 0;
    uint64_t version = 0;
  };
  // What AppliedBatchTableAdmission needs to know of a batch that is not applied.
  struct BatchEffect {
    size_t range_count = 0;  // Of its producer; 0 for a new one.
    bool is_resident = false;
    bool adds_range = true;
  };

  explicit AppliedBatchTable(Version version, LearnedRowLimits limits = {})
      : version_(version), learned_rows_(limits) {}
  // Each page that `snapshot` names must be in snapshot.pages() or in `known_pages`. A snapshot of
  // an earlier format is migrated as that of an export.
  static StatusOr<AppliedBatchTable> FromSnapshot(const wire::AppliedBatchTableSnapshot& snapshot,
                                                  AppliedBatchTablePagesByHash known_pages = {},
                                                  LearnedRowLimits limits = {});
  // Returns a function that builds the snapshot of the present version. Building can take longer
  // than the coordinator timeout, so any thread may call it, also after this table has changed.
  std::function<wire::AppliedBatchTableSnapshot()> CaptureSnapshot() const;
  wire::AppliedBatchTableSnapshot MakeSnapshot() const { return CaptureSnapshot()(); }

  Version version() const { return version_; }
  // Whether a producer other than those of `neurocut bench` has an applied batch.
  bool has_user_batches() const { return has_user_batches_; }
  const wire::AdminState& admin_state() const { return admin_state_; }
  const ExpiredActions& expired_admin_actions() const { return expired_admin_actions_; }
  const RollbackHistory& rollback_history() const { return rollback_history_; }
  const LearnedRows& learned_rows() const { return learned_rows_; }
  const Lineage& lineage() const { return lineage_; }
  size_t producer_count() const { return producer_count_; }
  size_t resident_producer_count() const { return residents_.size(); }
  size_t resident_range_count() const { return resident_range_count_; }
  const std::vector<std::shared_ptr<const AppliedBatchTablePage>>& pages() const { return pages_; }
  // How many pages this object has removed from pages().
  size_t dropped_page_count() const { return dropped_page_count_; }
  // Also finds a recently dropped page, which a running export may still need. Null if absent.
  const AppliedBatchTablePage* FindPage(uint64_t hash) const;

  bool HasProducer(const std::string& producer_id) const;
  // Empty for an unknown producer.
  std::string GetMetadata(const std::string& producer_id) const;
  bool HasAnySequence(const std::string& producer_id, SequenceRange sequences) const;
  // Whether any sequence that `batch` claims is applied.
  bool IsApplied(const wire::Batch& batch) const;
  // For an applied batch without FindAppliedContent: false if it only overlaps other batches.
  bool MayBeExpiredResend(const wire::Batch& batch) const;
  // Returns nullptr if the batch is not applied or its idempotency record has expired.
  const IdempotencyRecord* FindIdempotencyRecord(const wire::Batch& batch) const;
  // What was applied under the id of `batch`, from its idempotency record or its producer's last
  // batch. Absent if neither has it.
  std::optional<AppliedContent> FindAppliedContent(const wire::Batch& batch) const;
  wire::ProducerState GetProducer(const std::string& producer_id) const;
  wire::LearnedRowsReply QueryLearnedRows(const wire::LearnedRowsQuery& query) const;
  BatchEffect PredictEffect(const wire::Batch& batch) const;

  // `record` is the next version, and `segments` are those that it names, in order.
  void ApplyRecord(const wire::Record& record, std::span<const wire::Segment* const> segments);

 private:
  // Returns nullptr for an unknown id, and a copy for an archived producer.
  std::shared_ptr<AppliedProducer> FindProducer(const std::string& producer_id) const;
  // Returns the resident producer, which the record of version_ may modify.
  AppliedProducer& MakeResident(const std::string& producer_id);
  Status RestoreProducer(const wire::ProducerState& state);
  // `boundaries` is as in AppliedProducer::AddBatch.
  void AddBatch(const wire::Batch& batch, const RollbackBoundaries* boundaries,
                uint32_t elapsed_seconds);
  void OmitBatch(const wire::Batch& batch, uint32_t elapsed_seconds);
  // Adds the ranges of a resident producer to the totals, or with a `sign` of -1 removes them.
  void CountRanges(const AppliedProducer& producer, int64_t sign);
  // Compacts the histories of the residents whose turn version_ is. AddBatch misses idle ones.
  void CompactHistories(const RollbackBoundaries& boundaries);
  void ArchiveProducers(const RollbackBoundaries* boundaries);
  Status RestoreLearnedRows(const wire::AppliedBatchTableSnapshot& snapshot,
                            LearnedRowLimits limits);
  void AddLearnedRows(const wire::Batch& batch);
  size_t CountProducerPages() const { return pages_.size() - learned_rows_.page_count(); }

  Version version_;
  size_t producer_count_ = 0;
  // By id. Captured snapshots share the producers, so a record modifies only its own copies.
  absl::btree_map<std::string, std::shared_ptr<AppliedProducer>> residents_;
  size_t resident_range_count_ = 0;
  size_t resident_history_range_count_ = 0;
  std::vector<std::shared_ptr<const AppliedBatchTablePage>> pages_;
  std::deque<std::shared_ptr<const AppliedBatchTablePage>> dropped_pages_;  // The newest.
  size_t dropped_page_count_ = 0;
  LearnedRows learned_rows_;
  bool has_user_batches_ = false;
  wire::AdminState admin_state_;
  ExpiredActions expired_admin_actions_;
  RollbackHistory rollback_history_;
  Lineage lineage_;
  IdempotencyRecords idempotency_records_;
};

}  // namespace neurocut::replication
