#include "replication/applied_batch_table_migration.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "base/bytes.h"
#include "runtime/restored_version.h"

namespace neurocut::replication {
namespace {

// The entry of a page in formats 2 and 3.
struct OldArchivedProducer {
  Hash128 id_hash;
  uint64_t first_sequence = 0;
  uint32_t last_sequence_offset = 0;  // From first_sequence.
  uint32_t index = 0;
  std::array<char, 16> metadata{};  // All zero if absent.
};
static_assert(sizeof(OldArchivedProducer) == 48);

// Format 3 kept 128 actions, and dropped a manual one only if it had no automatic one to drop.
constexpr ptrdiff_t kMinManualActionCountAfterDrop = 127;

wire::RollbackHistory RecoverRollbackHistory(const wire::AppliedBatchTableSnapshot& snapshot,
                                             const AppliedBatchTable* initial_table) {
  wire::RollbackHistory history;
  if (initial_table == nullptr) {
    // Exports omitted the admin actions. Format 1 has no indices, and predates rollbacks.
    if (std::ranges::any_of(snapshot.producers(), &wire::ProducerState::has_index)) {
      history.set_last_unrecorded_version(snapshot.version());
    }
    return history;
  }
  history = initial_table->rollback_history().message();
  const auto& actions = snapshot.admin_state().actions();
  const auto is_manual = [](const wire::AdminAction& action) {
    return !action.request().request_id().empty();
  };
  if (snapshot.admin_state().last_rollback_version() != 0 &&
      std::ranges::count_if(actions, is_manual) >= kMinManualActionCountAfterDrop) {
    history.set_last_unrecorded_version(
        std::min(actions[0].version(), snapshot.admin_state().last_rollback_version()));
  }
  for (const wire::AdminAction& action : actions) {
    if (const auto restored_version = runtime::FindRestoredVersion(action)) {
      wire::RollbackHistory::Rollback& rollback = *history.add_rollbacks();
      rollback.set_version(action.version());
      rollback.set_restored_version(*restored_version);
    }
  }
  return history;
}

// Derives each producer's last batch and bounds on its versions from the idempotency records.
class ProducerMigrator {
 public:
  ProducerMigrator(const std::vector<IdempotencyRecord>& records, uint64_t snapshot_version,
                   const AppliedBatchTable* initial_table)
      : last_expired_version_(records.empty() ? snapshot_version : records.front().version),
        initial_table_(initial_table) {
    for (const IdempotencyRecord& record : records) {
      Summary& summary =
          summaries_.try_emplace(record.producer_index, Summary{record.version, record})
              .first->second;
      ++summary.record_count;
      if (std::tie(record.version, record.sequence) >
          std::tie(summary.last_record.version, summary.last_record.sequence)) {
        summary.last_record = record;
      }
    }
  }

  void MigrateProducer(wire::ProducerState& state) const {
    const bool is_inherited =
        initial_table_ == nullptr || state.index() < initial_table_->producer_count();
    uint64_t first_version = is_inherited ? 1 : initial_table_->version().value() + 1;
    uint64_t last_version = last_expired_version_;
    if (const auto found = summaries_.find(state.index()); found != summaries_.end()) {
      const Summary& summary = found->second;
      uint64_t batch_count = 0;
      for (const auto& range : state.ranges()) batch_count += range.last() - range.first() + 1;
      if (batch_count == summary.record_count) first_version = summary.first_version;
      last_version = summary.last_record.version;
      state.set_last_sequence(summary.last_record.sequence);
      state.set_last_content_hash(summary.last_record.content_hash);
    }
    state.add_version_bounds(std::min(first_version, last_version));
    state.add_version_bounds(last_version);
    state.set_is_first_span_inexact(true);
  }

  StatusOr<AppliedBatchTablePage> MigratePage(std::string_view bytes) const {
    const auto entries = CopyArray<OldArchivedProducer>(bytes);
    if (!entries || entries->size() > kProducersPerPage) {
      return MakeError(StatusCode::kDataLoss, "a page of format 2 or 3 cannot have {} bytes",
                       bytes.size());
    }
    std::vector<ArchivedProducer> producers;
    for (const OldArchivedProducer& entry : *entries) {
      wire::ProducerState state;
      state.set_index(entry.index);
      if (entry.metadata != OldArchivedProducer().metadata) {
        state.mutable_metadata()->assign(ViewBytes(entry.metadata));
      }
      wire::SequenceRange& range = *state.add_ranges();
      range.set_first(entry.first_sequence);
      range.set_last(entry.first_sequence + entry.last_sequence_offset);
      MigrateProducer(state);
      producers.push_back({entry.id_hash, state.SerializeAsString()});
    }
    return AppliedBatchTablePage(std::move(producers));
  }

 private:
  struct Summary {
    uint64_t first_version = 0;
    IdempotencyRecord last_record;
    uint64_t record_count = 0;
  };

  const uint64_t last_expired_version_;  // An upper bound.
  const AppliedBatchTable* const initial_table_;
  absl::flat_hash_map<uint32_t, Summary> summaries_;  // By producer index.
};

}  // namespace

Status MigrateSnapshot(wire::AppliedBatchTableSnapshot& snapshot,
                       const AppliedBatchTable* initial_table) {
  ASSIGN_OR_RETURN(const auto records, ParseIdempotencyRecords(snapshot.idempotency_records()));
  *snapshot.mutable_rollback_history() = RecoverRollbackHistory(snapshot, initial_table);
  const ProducerMigrator migrator(records, snapshot.version(), initial_table);
  for (int index = 0; index < snapshot.producers_size(); ++index) {
    wire::ProducerState& state = *snapshot.mutable_producers(index);
    if (!state.has_index()) state.set_index(index);
    migrator.MigrateProducer(state);
  }
  auto& page_hashes = *snapshot.mutable_page_hashes();
  for (std::string& bytes : *snapshot.mutable_pages()) {
    ASSIGN_OR_RETURN(const AppliedBatchTablePage page, migrator.MigratePage(bytes));
    std::ranges::replace(page_hashes, HashBytes(bytes), page.hash());
    bytes = page.bytes();
  }
  return OkStatus();
}

}  // namespace neurocut::replication
