#include "replication/lineage.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "runtime/canonical_bytes.h"

namespace neurocut::replication {
namespace {

constexpr uint64_t kMaxAttemptCount = uint64_t{1}
                                      << 40;  // Of one epoch: 34 years at 1,000 a second.

bool ListsClusterId(const wire::AcceptedLoss& loss, const std::string& cluster_id) {
  return std::ranges::count(loss.replaced_cluster_ids(), cluster_id) > 0;
}

}  // namespace

// A controller hashes its head for every heartbeat and desired state, and sorting the fields takes
// far longer than serializing them (journal/controller-messages.md).
uint64_t HashRecord(const wire::Record& record) {
  thread_local std::string last_bytes;
  thread_local uint64_t last_hash = HashBytes(last_bytes);
  if (std::string bytes = record.SerializeAsString(); bytes != last_bytes) {
    last_hash = HashBytes(runtime::SerializeCanonically(record));
    last_bytes = std::move(bytes);
  }
  return last_hash;
}

wire::RecordId MakeRecordId(const wire::Record& record) {
  wire::RecordId id;
  id.set_version(record.version());
  id.set_hash(HashRecord(record));
  if (const wire::EpochStart* start = FindEpochStart(record, record.version())) {
    id.set_epoch_id(start->id());
  }
  if (record.has_accepted_loss()) *id.mutable_accepted_loss() = record.accepted_loss();
  return id;
}

wire::VersionId MakeVersionId(const wire::RecordId& record_id) {
  wire::VersionId id;
  id.set_version(record_id.version());
  id.set_epoch_id(record_id.epoch_id());
  return id;
}

void AppendEpochStart(uint64_t epoch_id, wire::Record& record) {
  if (record.lineage_size() >= kMaxLineageSize) record.mutable_lineage()->DeleteSubrange(0, 1);
  wire::EpochStart& start = *record.add_lineage();
  start.set_epoch(record.epoch());
  start.set_version(record.version());
  start.set_id(epoch_id);
}

// An absent record has the epoch 0.
bool PredatesLineages(const wire::Record& record) {
  return record.epoch() != 0 && record.lineage().empty();
}

uint64_t DeriveEpochId(const runtime::Topology& topology, const wire::Record& record) {
  const int count = std::min<int>(topology.controller_count, record.timestamps_size());
  for (int index = 0; index < count; ++index) {
    const uint64_t incarnation = record.timestamps(index).incarnation();
    if (topology.GetController(index) == NodeId(record.coordinator()) && incarnation != 0) {
      return incarnation + record.epoch();
    }
  }
  return 0;
}

// The sum stays below runtime::kDivergedStateBit.
uint64_t GetFirstAttemptNumber(uint64_t epoch_id) { return kMaxAttemptCount + (epoch_id >> 2); }

bool IsAttemptOfEpoch(const wire::AttemptId& attempt, const wire::EpochStart& start) {
  // Before log format 4, every epoch counted from 1.
  return attempt.epoch() == start.epoch() &&
         (attempt.number() < kMaxAttemptCount ||
          attempt.number() - GetFirstAttemptNumber(start.id()) < kMaxAttemptCount);
}

void ExtendFullLineage(const wire::Record& record, Lineage& full_lineage) {
  for (const wire::EpochStart& start : record.lineage()) {
    if (!full_lineage.empty()) {
      // A log that continues from an export starts its first epoch at the exported version.
      const wire::EpochStart& last = *full_lineage.rbegin();
      if (start.version() < last.version() || start.id() == last.id()) continue;
    }
    if (full_lineage.size() >= kMaxFullLineageSize) full_lineage.DeleteSubrange(0, 1);
    *full_lineage.Add() = start;
  }
}

const wire::EpochStart* FindEpochStart(const Lineage& lineage, uint64_t version) {
  const auto next = std::ranges::upper_bound(lineage, version, {}, &wire::EpochStart::version);
  return next == lineage.begin() ? nullptr : &*std::prev(next);
}

const wire::EpochStart* FindEpochStart(const wire::Record& record, uint64_t version) {
  NEUROCUT_CHECK(version <= record.version());
  return FindEpochStart(record.lineage(), version);
}

bool HasDroppedEpochOf(const wire::Record& record, uint64_t version) {
  return record.lineage_size() >= kMaxLineageSize && version < record.lineage(0).version();
}

bool HaveDiverged(const wire::Record& left, const wire::Record& right) {
  const uint64_t version = std::min(left.version(), right.version());
  const wire::EpochStart* left_start = FindEpochStart(left, version);
  const wire::EpochStart* right_start = FindEpochStart(right, version);
  return left_start != nullptr && right_start != nullptr && left_start->id() != right_start->id();
}

bool IsOfAnotherEpoch(const wire::Record& record, const wire::RecordId& id) {
  const wire::EpochStart* start = FindEpochStart(record, id.version());
  return start != nullptr && start->id() != id.epoch_id();
}

bool IsAcceptedAsLost(const wire::AcceptedLoss& loss, uint64_t epoch, uint64_t version) {
  return epoch < loss.epoch() && version >= loss.first_version();
}

bool ReplacesAcceptance(const wire::AcceptedLoss& loss, const wire::AcceptedLoss& other) {
  return other.epoch() < loss.epoch() &&
         (other.epoch() == 0 || ListsClusterId(loss, other.cluster_id()));
}

void AddReplacedAcceptance(const wire::AcceptedLoss& other, wire::AcceptedLoss& loss) {
  const auto add_id = [&loss](const std::string& cluster_id) {
    if (!ListsClusterId(loss, cluster_id)) loss.add_replaced_cluster_ids(cluster_id);
  };
  std::ranges::for_each(other.replaced_cluster_ids(), add_id);
  if (other.epoch() != 0) add_id(other.cluster_id());
}

bool IsExcludedByLoss(const wire::Record& record, const wire::AcceptedLoss& loss) {
  return IsAcceptedAsLost(loss, record.accepted_loss().epoch(), record.version());
}

Status MakeLostLogError(const wire::Record& head) {
  return MakeError(StatusCode::kDataLoss,
                   "this controller's log ends at a version {} that the cluster has given up as "
                   "lost; move its data directory away, and start it with an empty one",
                   head.version());
}

std::string FormatCommitToken(const wire::RecordId& id, const std::string& public_id) {
  return fmt::format("{}:{:016x}:{}", id.version(), id.epoch_id(), public_id);
}

std::string GetPublicClusterId(const std::string& cluster_id, const wire::AcceptedLoss& loss) {
  return loss.cluster_id().empty() ? cluster_id : loss.cluster_id();
}

}  // namespace neurocut::replication
