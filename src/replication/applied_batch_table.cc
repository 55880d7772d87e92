#include "replication/applied_batch_table.h"

#include <algorithm>

#include "replication/applied_batch_table_migration.h"
#include "runtime/cluster_version.h"
#include "runtime/gateway_service.h"
#include "runtime/identifiers.h"
#include "runtime/restored_version.h"

namespace neurocut::replication {
namespace {

// Bounds on the ranges in SequenceHistory. A producer that sends in order has one for each snapshot
// and up to two for each rollback. Past a bound, a producer forgets its oldest groups.
constexpr size_t kMaxHistoryRangesPerProducer = 8192;
constexpr size_t kMaxTotalHistoryRangeCount = 1'000'000;
// Exempt from the total, and the most that a page holds for a producer.
constexpr size_t kReservedHistoryRangesPerProducer = 8;

}  // namespace

// NOLINTNEXTLINE(misc-no-recursion): a migrated snapshot needs no migration.
StatusOr<AppliedBatchTable> AppliedBatchTable::FromSnapshot(
    const wire::AppliedBatchTableSnapshot& snapshot, AppliedBatchTablePagesByHash known_pages,
    LearnedRowLimits limits) {
  if (NeedsMigration(snapshot)) {
    wire::AppliedBatchTableSnapshot migrated = snapshot;
    RETURN_IF_ERROR(MigrateSnapshot(migrated, /*initial_table=*/nullptr));
    return FromSnapshot(migrated);
  }
  AppliedBatchTable applied_batch_table{Version(snapshot.version())};
  applied_batch_table.has_user_batches_ = snapshot.has_user_batches();
  applied_batch_table.admin_state_ = snapshot.admin_state();
  applied_batch_table.expired_admin_actions_ = snapshot.expired_admin_actions();
  applied_batch_table.rollback_history_ = RollbackHistory(snapshot.rollback_history());
  applied_batch_table.lineage_ = snapshot.lineage();
  for (const std::string& bytes : snapshot.pages()) {
    ASSIGN_OR_RETURN(const auto page, AppliedBatchTablePage::FromBytes(bytes));
    known_pages.emplace(page->hash(), page);
  }
  for (const uint64_t hash : snapshot.page_hashes()) {
    const auto found = known_pages.find(hash);
    if (found == known_pages.end()) {
      return MakeError(StatusCode::kDataLoss,
                       "a snapshot of the applied batches lacks its page {:016x}", hash);
    }
    if (!IsFormat4RowKeyPage(found->second->bytes()))
      applied_batch_table.pages_.push_back(found->second);
  }
  for (const wire::ProducerState& state : snapshot.producers()) {
    RETURN_IF_ERROR(applied_batch_table.RestoreProducer(state));
  }
  RETURN_IF_ERROR(applied_batch_table.RestoreLearnedRows(snapshot, limits));
  ASSIGN_OR_RETURN(const auto records, ParseIdempotencyRecords(snapshot.idempotency_records()));
  for (const IdempotencyRecord& record : records) {
    applied_batch_table.idempotency_records_.AddRecord(record);
  }
  return applied_batch_table;
}

Status AppliedBatchTable::RestoreProducer(const wire::ProducerState& state) {
  ASSIGN_OR_RETURN(AppliedProducer producer, AppliedProducer::FromState(state));
  if (Version(producer.GetLastVersion()) > version_) {
    return MakeError(StatusCode::kDataLoss,
                     "a snapshot of the applied batches at version {} has a batch of version {}",
                     version_.value(), producer.GetLastVersion());
  }
  // The newest producer is always resident.
  producer_count_ = std::max(producer_count_, size_t{producer.index()} + 1);
  CountRanges(producer, 1);
  has_user_batches_ |= !state.producer_id().starts_with(runtime::kBenchProducerPrefix);
  if (residents_
          .emplace(state.producer_id(), std::make_shared<AppliedProducer>(std::move(producer)))
          .second) {
    return OkStatus();
  }
  return absl::DataLossError("a snapshot of the applied batches lists a producer twice");
}

Status AppliedBatchTable::RestoreLearnedRows(const wire::AppliedBatchTableSnapshot& snapshot,
                                             LearnedRowLimits limits) {
  std::deque<LearnedRows::Page> row_pages;
  std::ranges::copy_if(pages_, std::back_inserter(row_pages), &AppliedBatchTablePage::has_row_keys);
  ASSIGN_OR_RETURN(learned_rows_, LearnedRows::FromSnapshot(snapshot.learned_rows(),
                                                            std::move(row_pages), limits));
  if (snapshot.has_learned_rows() || producer_count_ == 0) return OkStatus();
  // The narrower the bounds, the sooner a rollback shows that the model has none of these batches.
  uint64_t first_version = pages_.empty() ? version_.value() : 1;
  uint64_t last_version = pages_.empty() ? 0 : version_.value();
  for (const wire::ProducerState& state : snapshot.producers()) {
    for (const uint64_t version : state.version_bounds()) {
      first_version = std::min(first_version, version);
      last_version = std::max(last_version, version);
    }
  }
  learned_rows_.AddReleaseBatches(first_version, std::max(first_version, last_version));
  return OkStatus();
}

std::function<wire::AppliedBatchTableSnapshot()> AppliedBatchTable::CaptureSnapshot() const {
  wire::AppliedBatchTableSnapshot header;
  header.set_version(version_.value());
  header.set_has_user_batches(has_user_batches_);
  if (admin_state_.ByteSizeLong() != 0) *header.mutable_admin_state() = admin_state_;
  *header.mutable_expired_admin_actions() = expired_admin_actions_;
  *header.mutable_rollback_history() = rollback_history_.message();
  *header.mutable_lineage() = lineage_;
  *header.mutable_learned_rows() = learned_rows_.MakeSnapshot();
  for (const auto& page : pages_) header.add_page_hashes(page->hash());
  std::vector<std::shared_ptr<const AppliedProducer>> producers;
  producers.reserve(residents_.size());
  for (const auto& [producer_id, producer] : residents_) producers.push_back(producer);
  return [header = std::move(header), producers = std::move(producers),
          records = idempotency_records_.queue()] {
    wire::AppliedBatchTableSnapshot snapshot = header;
    for (const auto& producer : producers) producer->FillState(*snapshot.add_producers());
    snapshot.set_idempotency_records(records.Serialize());
    return snapshot;
  };
}

std::shared_ptr<AppliedProducer> AppliedBatchTable::FindProducer(
    const std::string& producer_id) const {
  if (const auto found = residents_.find(producer_id); found != residents_.end()) {
    return found->second;
  }
  const Hash128 id_hash = HashBytes128(producer_id);
  for (const auto& page : pages_) {
    if (std::optional<wire::ProducerState> state = page->FindProducer(id_hash)) {
      state->set_producer_id(producer_id);
      return std::make_shared<AppliedProducer>(AppliedProducer::FromState(*state).value());
    }
  }
  return nullptr;
}

AppliedProducer& AppliedBatchTable::MakeResident(const std::string& producer_id) {
  if (const auto found = residents_.find(producer_id); found != residents_.end()) {
    std::shared_ptr<AppliedProducer>& producer = found->second;
    if (Version(producer->GetLastVersion()) != version_) {
      producer = std::make_shared<AppliedProducer>(*producer);
    }
    return *producer;
  }
  std::shared_ptr<AppliedProducer> producer = FindProducer(producer_id);
  if (producer == nullptr) {
    producer = std::make_shared<AppliedProducer>(producer_id, producer_count_++);
    has_user_batches_ |= !producer_id.starts_with(runtime::kBenchProducerPrefix);
  }
  CountRanges(*producer, 1);
  return *(residents_[producer_id] = std::move(producer));
}

void AppliedBatchTable::CountRanges(const AppliedProducer& producer, int64_t sign) {
  resident_range_count_ += sign * producer.range_count();
  resident_history_range_count_ += sign * producer.history_range_count();
}

bool AppliedBatchTable::HasProducer(const std::string& producer_id) const {
  const auto producer = FindProducer(producer_id);
  return producer != nullptr && producer->range_count() != 0;
}

std::string AppliedBatchTable::GetMetadata(const std::string& producer_id) const {
  const auto producer = FindProducer(producer_id);
  return producer == nullptr ? "" : producer->metadata();
}

bool AppliedBatchTable::HasAnySequence(const std::string& producer_id,
                                       SequenceRange sequences) const {
  const auto producer = FindProducer(producer_id);
  return producer != nullptr && producer->sequences().Overlaps(sequences);
}

bool AppliedBatchTable::IsApplied(const wire::Batch& batch) const {
  return HasAnySequence(batch.producer_id(), GetClaimedSequences(batch));
}

bool AppliedBatchTable::MayBeExpiredResend(const wire::Batch& batch) const {
  const auto producer = FindProducer(batch.producer_id());
  return producer != nullptr && producer->sequences().Contains(GetClaimedSequences(batch)) &&
         !idempotency_records_.IsCompleteFrom(producer->GetMinVersion(batch.sequence()));
}

const IdempotencyRecord* AppliedBatchTable::FindIdempotencyRecord(const wire::Batch& batch) const {
  const auto producer = FindProducer(batch.producer_id());
  if (producer == nullptr || !producer->sequences().Overlaps(GetClaimedSequences(batch))) {
    return nullptr;
  }
  return idempotency_records_.FindRecord(producer->index(), batch.sequence());
}

std::optional<AppliedBatchTable::AppliedContent> AppliedBatchTable::FindAppliedContent(
    const wire::Batch& batch) const {
  if (const IdempotencyRecord* record = FindIdempotencyRecord(batch)) {
    return AppliedContent{record->content_hash, record->version};
  }
  const auto producer = FindProducer(batch.producer_id());
  if (producer == nullptr) return std::nullopt;
  const auto& last_batch = producer->last_batch();
  if (!last_batch || last_batch->sequence != batch.sequence()) return std::nullopt;
  return AppliedContent{last_batch->content_hash, producer->GetLastVersion()};
}

wire::ProducerState AppliedBatchTable::GetProducer(const std::string& producer_id) const {
  wire::ProducerState state;
  state.set_producer_id(producer_id);
  if (const auto producer = FindProducer(producer_id)) {
    producer->FillQueryReply(rollback_history_, state);
  }
  return state;
}

wire::LearnedRowsReply AppliedBatchTable::QueryLearnedRows(
    const wire::LearnedRowsQuery& query) const {
  wire::LearnedRowsReply reply = learned_rows_.AnswerQuery(query, rollback_history_);
  reply.set_version(version_.value());
  return reply;
}

const AppliedBatchTablePage* AppliedBatchTable::FindPage(uint64_t hash) const {
  const auto find_page = [hash](const auto& pages) {
    const auto found = std::ranges::find(pages, hash, &AppliedBatchTablePage::hash);
    return found == pages.end() ? nullptr : found->get();
  };
  const AppliedBatchTablePage* page = find_page(pages_);
  return page != nullptr ? page : find_page(dropped_pages_);
}

AppliedBatchTable::BatchEffect AppliedBatchTable::PredictEffect(const wire::Batch& batch) const {
  const auto producer = FindProducer(batch.producer_id());
  if (producer == nullptr) return {};
  return {.range_count = producer->range_count(),
          .is_resident = residents_.contains(batch.producer_id()),
          .adds_range = !producer->sequences().OverlapsOrAdjoins(GetClaimedSequences(batch))};
}

void AppliedBatchTable::ApplyRecord(const wire::Record& record,
                                    std::span<const wire::Segment* const> segments) {
  version_ = Version(record.version());
  ExtendFullLineage(record, lineage_);
  if (record.has_admin_state()) {
    AddExpiredActions(admin_state_, record.admin_state(), expired_admin_actions_);
    admin_state_ = record.admin_state();
  }
  if (const auto restored_version = runtime::FindRestoredVersion(record)) {
    rollback_history_.AddRollback(record.version(), *restored_version);
  }
  const auto elapsed_seconds = static_cast<uint32_t>(record.elapsed_ms() / 1000);
  std::optional<RollbackBoundaries> known_boundaries;
  if (record.has_rollback_candidates()) {
    known_boundaries.emplace(record, admin_state_, rollback_history_);
  }
  const RollbackBoundaries* boundaries = known_boundaries ? &*known_boundaries : nullptr;
  for (int segment_index = 0; segment_index < record.segments_size(); ++segment_index) {
    const auto& batches = segments[segment_index]->batches();
    for (const uint32_t position :
         runtime::ListAppliedPositions(record.segments(segment_index), batches.size())) {
      AddBatch(batches[position], boundaries, elapsed_seconds);
    }
  }
  for (const wire::Batch& batch : record.omitted_batches()) OmitBatch(batch, elapsed_seconds);
  idempotency_records_.ExpireRecords(elapsed_seconds);
  if (record.first_idle_version() != 0) return;  // Other controllers may skip this record.
  if (boundaries != nullptr && record.cluster_version() >= runtime::kClusterVersion5 &&
      resident_history_range_count_ > kMaxTotalHistoryRangeCount / 2) {
    CompactHistories(*boundaries);
  }
  // One page for each record bounds the pause.
  if (producer_count_ >= (CountProducerPages() + 2) * kProducersPerPage)
    ArchiveProducers(boundaries);
}

void AppliedBatchTable::AddBatch(const wire::Batch& batch, const RollbackBoundaries* boundaries,
                                 uint32_t elapsed_seconds) {
  const uint64_t last_rollback_version = rollback_history_.GetLastRollbackVersion();
  AppliedProducer& producer = MakeResident(batch.producer_id());
  CountRanges(producer, -1);
  producer.AddBatch(batch, version_.value(), last_rollback_version, boundaries);
  const size_t free_range_count =
      kMaxTotalHistoryRangeCount -
      std::min(resident_history_range_count_, kMaxTotalHistoryRangeCount);
  producer.LimitHistory(
      std::clamp(free_range_count, kReservedHistoryRangesPerProducer, kMaxHistoryRangesPerProducer),
      rollback_history_);
  CountRanges(producer, 1);
  idempotency_records_.AddRecord({batch.sequence(), batch.content_hash(), version_.value(),
                                  producer.index(), elapsed_seconds});
  AddLearnedRows(batch);
  // Stored snapshots have these producers, and so the indices of all later ones depend on them.
  for (const wire::Anchor& anchor : batch.format_4_anchors()) {
    wire::Batch first_batch;
    first_batch.set_producer_metadata(anchor.producer_metadata());
    MakeResident(anchor.producer_id())
        .AddBatch(first_batch, version_.value(), last_rollback_version, /*boundaries=*/nullptr);
    ++resident_range_count_;
  }
}

void AppliedBatchTable::OmitBatch(const wire::Batch& batch, uint32_t elapsed_seconds) {
  if (!IsApplied(batch)) return;
  AppliedProducer& producer = MakeResident(batch.producer_id());
  CountRanges(producer, -1);
  SequenceRange sequences = GetClaimedSequences(batch);
  sequences.last = std::max(sequences.last, learned_rows_.OmitBatch(batch));
  producer.RemoveSequences(sequences);
  CountRanges(producer, 1);
  // A range with another first sequence may apply these sequences again. This record hides the
  // omitted batch's, which would then acknowledge its resend.
  if (!batch.has_last_sequence()) return;
  idempotency_records_.AddRecord(
      {batch.sequence(), /*content_hash=*/0, version_.value(), producer.index(), elapsed_seconds});
}

void AppliedBatchTable::AddLearnedRows(const wire::Batch& batch) {
  constexpr size_t kMaxDroppedPageCount = 32;
  if (batch.has_last_sequence() && batch.row_count() == 0 && batch.labels().empty()) return;
  if (!batch.has_file_rows())
    return learned_rows_.AddStreamBatch(version_.value(), rollback_history_);
  if (auto page = learned_rows_.AddFileBatch(batch, version_.value(), rollback_history_)) {
    pages_.push_back(std::move(page));
  }
  if (auto page = learned_rows_.ExpirePage()) {
    std::erase(pages_, page);
    dropped_pages_.push_back(std::move(page));
    if (dropped_pages_.size() > kMaxDroppedPageCount) dropped_pages_.pop_front();
    ++dropped_page_count_;
  }
}

void AppliedBatchTable::CompactHistories(const RollbackBoundaries& boundaries) {
  constexpr uint64_t kVersionsPerTurn = 64;  // Bounds the pause.
  for (auto& [producer_id, resident] : residents_) {
    if ((resident->index() + version_.value()) % kVersionsPerTurn != 0 ||
        !resident->CanCompactHistory(boundaries)) {
      continue;
    }
    CountRanges(*resident, -1);
    resident = std::make_shared<AppliedProducer>(*resident);
    resident->CompactHistory(boundaries);
    CountRanges(*resident, 1);
  }
}

void AppliedBatchTable::ArchiveProducers(const RollbackBoundaries* boundaries) {
  std::vector<ArchivedProducer> archived;
  archived.reserve(kProducersPerPage);
  wire::ProducerState state;
  for (auto entry = residents_.begin(); entry != residents_.end();) {
    const AppliedProducer& resident = *entry->second;
    if (resident.index() / kProducersPerPage != CountProducerPages() ||
        resident.range_count() != 1) {
      ++entry;
      continue;
    }
    AppliedProducer producer = resident;
    if (boundaries != nullptr) producer.CompactHistory(*boundaries);
    if (producer.history_range_count() > kReservedHistoryRangesPerProducer) {
      ++entry;
      continue;
    }
    CountRanges(resident, -1);
    state.Clear();
    producer.FillState(state);
    state.clear_producer_id();
    archived.push_back({HashBytes128(entry->first), state.SerializeAsString()});
    entry = residents_.erase(entry);
  }
  pages_.push_back(std::make_shared<const AppliedBatchTablePage>(std::move(archived)));
}

}  // namespace neurocut::replication
