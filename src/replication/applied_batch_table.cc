#include "replication/applied_batch_table.h"

#include <algorithm>

#include "base/bytes.h"
#include "runtime/gateway_service.h"
#include "runtime/identifiers.h"

namespace neurocut::replication {
namespace {

constexpr uint32_t kIdempotencyRecordSeconds = 300;
constexpr size_t kMinIdempotencyRecordCount = 65'536;
constexpr size_t kMaxIdempotencyRecordCount = 2'000'000;

// The first range that contains `sequence`, is adjacent to it or comes after it.
auto FindNearestRange(auto& ranges, uint64_t sequence) {
  return std::ranges::lower_bound(ranges, sequence, {},
                                  [](const auto& range) { return range.last + 1; });
}

runtime::ProducerMetadata ParseMetadata(std::string_view bytes) {
  return ByteReader(bytes).ReadValue<runtime::ProducerMetadata>();
}

}  // namespace

StatusOr<AppliedBatchTable> AppliedBatchTable::FromSnapshot(
    const wire::AppliedBatchTableSnapshot& snapshot, AppliedBatchTablePagesByHash known_pages) {
  AppliedBatchTable applied_batch_table{Version(snapshot.version())};
  applied_batch_table.has_user_batches_ = snapshot.has_user_batches();
  applied_batch_table.admin_state_ = snapshot.admin_state();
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
    applied_batch_table.pages_.push_back(found->second);
  }
  for (const wire::ProducerState& state : snapshot.producers()) {
    RETURN_IF_ERROR(applied_batch_table.RestoreProducer(state));
  }
  const auto idempotency_records = CopyArray<IdempotencyRecord>(snapshot.idempotency_records());
  if (!idempotency_records)
    return absl::DataLossError(
        "a snapshot of the applied batches has an incomplete idempotency record");
  for (const IdempotencyRecord& idempotency_record : *idempotency_records)
    applied_batch_table.AddIdempotencyRecord(idempotency_record);
  return applied_batch_table;
}

Status AppliedBatchTable::RestoreProducer(const wire::ProducerState& state) {
  Producer producer{state.has_index() ? state.index() : static_cast<uint32_t>(residents_.size()),
                    ParseMetadata(state.metadata())};
  for (const wire::SequenceRange& range : state.ranges()) {
    if (range.first() > range.last() ||
        (!producer.ranges.empty() && range.first() <= producer.ranges.back().last + 1)) {
      return absl::DataLossError(
          "a snapshot of the applied batches has sequence ranges out of order");
    }
    producer.ranges.push_back({range.first(), range.last()});
  }
  // The newest producer is always resident.
  producer_count_ = std::max(producer_count_, size_t{producer.index} + 1);
  resident_range_count_ += producer.ranges.size();
  has_user_batches_ |= !state.producer_id().starts_with(runtime::kBenchProducerPrefix);
  if (residents_.emplace(state.producer_id(), std::move(producer)).second) return OkStatus();
  return absl::DataLossError("a snapshot of the applied batches lists a producer twice");
}

wire::AppliedBatchTableSnapshot AppliedBatchTable::MakeSnapshot() const {
  wire::AppliedBatchTableSnapshot snapshot;
  snapshot.set_version(version_.value());
  snapshot.set_has_user_batches(has_user_batches_);
  if (admin_state_.ByteSizeLong() != 0) *snapshot.mutable_admin_state() = admin_state_;
  for (const auto& page : pages_) snapshot.add_page_hashes(page->hash());
  for (const auto& [producer_id, producer] : residents_) {
    wire::ProducerState& state = *snapshot.add_producers();
    state.set_producer_id(producer_id);
    FillState(producer, state);
  }
  std::string& bytes = *snapshot.mutable_idempotency_records();
  bytes.reserve(idempotency_records_.size() * sizeof(IdempotencyRecord));
  for (const IdempotencyRecord& idempotency_record : idempotency_records_)
    AppendValue(bytes, idempotency_record);
  return snapshot;
}

void AppliedBatchTable::FillState(const Producer& producer, wire::ProducerState& state) {
  state.set_index(producer.index);
  if (producer.metadata != runtime::ProducerMetadata{}) {
    state.mutable_metadata()->assign(ViewBytes(producer.metadata));
  }
  for (const Range& range : producer.ranges) {
    wire::SequenceRange& output = *state.add_ranges();
    output.set_first(range.first);
    output.set_last(range.last);
  }
}

const AppliedBatchTable::Producer* AppliedBatchTable::FindProducer(const std::string& producer_id,
                                                                   Producer& buffer) const {
  if (const auto found = residents_.find(producer_id); found != residents_.end()) {
    return &found->second;
  }
  const Hash128 id_hash = HashBytes128(producer_id);
  for (const auto& page : pages_) {
    if (const ArchivedProducer* archived = page->FindProducer(id_hash)) {
      const uint64_t first = archived->first_sequence;
      buffer = {
          archived->index, archived->metadata, {{first, first + archived->last_sequence_offset}}};
      return &buffer;
    }
  }
  return nullptr;
}

AppliedBatchTable::Producer& AppliedBatchTable::MakeResident(const wire::Batch& batch) {
  const std::string& producer_id = batch.producer_id();
  if (const auto found = residents_.find(producer_id); found != residents_.end()) {
    return found->second;
  }
  Producer producer;
  if (FindProducer(producer_id, producer) == nullptr) {
    producer = {static_cast<uint32_t>(producer_count_++), ParseMetadata(batch.producer_metadata())};
    has_user_batches_ |= !producer_id.starts_with(runtime::kBenchProducerPrefix);
  }
  resident_range_count_ += producer.ranges.size();
  return residents_[producer_id] = std::move(producer);
}

bool AppliedBatchTable::HasProducer(const std::string& producer_id) const {
  Producer buffer;
  return FindProducer(producer_id, buffer) != nullptr;
}

bool AppliedBatchTable::IsApplied(const wire::Batch& batch) const {
  Producer buffer;
  const Producer* producer = FindProducer(batch.producer_id(), buffer);
  if (producer == nullptr) return false;
  const auto range = std::ranges::lower_bound(producer->ranges, batch.sequence(), {}, &Range::last);
  return range != producer->ranges.end() && range->first <= batch.sequence();
}

const AppliedBatchTable::IdempotencyRecord* AppliedBatchTable::FindIdempotencyRecord(
    const wire::Batch& batch) const {
  Producer buffer;
  const Producer* producer = FindProducer(batch.producer_id(), buffer);
  if (producer == nullptr) return nullptr;
  const auto number =
      idempotency_record_numbers_.find(std::pair(producer->index, batch.sequence()));
  if (number == idempotency_record_numbers_.end()) return nullptr;
  return &idempotency_records_[number->second - expired_idempotency_record_count_];
}

wire::ProducerState AppliedBatchTable::GetProducer(const std::string& producer_id) const {
  wire::ProducerState state;
  state.set_producer_id(producer_id);
  Producer buffer;
  if (const Producer* producer = FindProducer(producer_id, buffer)) FillState(*producer, state);
  return state;
}

AppliedBatchTable::BatchEffect AppliedBatchTable::PredictEffect(const wire::Batch& batch) const {
  Producer buffer;
  const Producer* producer = FindProducer(batch.producer_id(), buffer);
  if (producer == nullptr) return {};
  const auto range = FindNearestRange(producer->ranges, batch.sequence());
  return {.range_count = producer->ranges.size(),
          .is_resident = producer != &buffer,
          .adds_range = range == producer->ranges.end() || range->first > batch.sequence() + 1};
}

void AppliedBatchTable::ApplyRecord(const wire::Record& record,
                                    std::span<const wire::Segment* const> segments) {
  version_ = Version(record.version());
  if (record.has_admin_state()) admin_state_ = record.admin_state();
  const auto elapsed_seconds = static_cast<uint32_t>(record.elapsed_ms() / 1000);
  for (int segment_index = 0; segment_index < record.segments_size(); ++segment_index) {
    const auto& batches = segments[segment_index]->batches();
    for (const uint32_t position :
         runtime::ListAppliedPositions(record.segments(segment_index), batches.size())) {
      const wire::Batch& batch = batches[position];
      Producer& producer = MakeResident(batch);
      AddSequence(producer.ranges, batch.sequence());
      AddIdempotencyRecord({batch.sequence(), batch.content_hash(), record.version(),
                            producer.index, elapsed_seconds});
    }
  }
  ExpireIdempotencyRecords(elapsed_seconds);
  // One page for each record bounds the pause.
  if (producer_count_ >= (pages_.size() + 2) * kProducersPerPage) ArchiveProducers();
}

void AppliedBatchTable::ArchiveProducers() {
  std::vector<ArchivedProducer> archived;
  archived.reserve(kProducersPerPage);
  for (auto entry = residents_.begin(); entry != residents_.end();) {
    const auto& [index, metadata, ranges] = entry->second;
    if (index / kProducersPerPage != pages_.size() || ranges.size() != 1 ||
        ranges[0].last - ranges[0].first > UINT32_MAX) {
      ++entry;
      continue;
    }
    archived.push_back({HashBytes128(entry->first), ranges[0].first,
                        static_cast<uint32_t>(ranges[0].last - ranges[0].first), index, metadata});
    entry = residents_.erase(entry);
  }
  resident_range_count_ -= archived.size();
  pages_.push_back(std::make_shared<const AppliedBatchTablePage>(std::move(archived)));
}

void AppliedBatchTable::AddSequence(std::vector<Range>& ranges, uint64_t sequence) {
  const auto range = FindNearestRange(ranges, sequence);
  if (range == ranges.end() || range->first > sequence + 1) {
    ranges.insert(range, {sequence, sequence});
    ++resident_range_count_;
    return;
  }
  range->first = std::min(range->first, sequence);
  range->last = std::max(range->last, sequence);
  if (const auto next = range + 1; next != ranges.end() && next->first == range->last + 1) {
    range->last = next->last;
    ranges.erase(next);
    --resident_range_count_;
  }
}

void AppliedBatchTable::AddIdempotencyRecord(const IdempotencyRecord& idempotency_record) {
  idempotency_record_numbers_[{idempotency_record.producer_index, idempotency_record.sequence}] =
      expired_idempotency_record_count_ + idempotency_records_.size();
  idempotency_records_.push_back(idempotency_record);
}

void AppliedBatchTable::ExpireIdempotencyRecords(uint32_t elapsed_seconds) {
  while (idempotency_records_.size() > kMaxIdempotencyRecordCount ||
         (idempotency_records_.size() > kMinIdempotencyRecordCount &&
          idempotency_records_.front().elapsed_seconds + kIdempotencyRecordSeconds <
              elapsed_seconds)) {
    idempotency_record_numbers_.erase(std::pair(idempotency_records_.front().producer_index,
                                                idempotency_records_.front().sequence));
    idempotency_records_.pop_front();
    ++expired_idempotency_record_count_;
  }
}

}  // namespace neurocut::replication
