#include "replication/lineage_checker.h"

#include <algorithm>

#include "replication/lineage.h"

namespace neurocut::replication {
namespace {

// The id 0 stands for an epoch that an earlier release dropped, which may have had any id.
HistoryRelation CompareEpochIds(uint64_t left_id, uint64_t right_id) {
  if (left_id == right_id) return HistoryRelation::kSame;
  return left_id == 0 || right_id == 0 ? HistoryRelation::kUnknown : HistoryRelation::kDiverged;
}

HistoryRelation CompareHashes(uint64_t left_hash, uint64_t right_hash) {
  return left_hash == right_hash ? HistoryRelation::kSame : HistoryRelation::kDiverged;
}

// Returns nullptr unless a full lineage has passed `version`. A snapshot that lacks pages counts,
// because only the peer that is being compared may have them.
const Lineage* FindFullLineage(const LogReplica& log, uint64_t version) {
  const AppliedBatchTable& table = log.applied_batch_table();
  if (Version(version) < table.version()) return &table.lineage();
  const std::optional<IncompleteSnapshot>& snapshot = log.incomplete_snapshot();
  return snapshot && version < snapshot->version() ? &snapshot->lineage() : nullptr;
}

}  // namespace

const wire::EpochStart* LineageChecker::FindEpochStartInLog(uint64_t version) const {
  const wire::EpochStart* start =
      FindEpochStart(*log_.FindRecordAtOrAfter(Version(version)), version);
  const Lineage* lineage = FindFullLineage(log_, version);
  return start != nullptr || lineage == nullptr ? start : FindEpochStart(*lineage, version);
}

std::optional<uint64_t> LineageChecker::FindHash(uint64_t version) const {
  const wire::Record* next = log_.FindRecord(Version(version).GetNext());
  return next != nullptr ? next->previous_record_hash() : log_.FindHash(Version(version));
}

std::optional<uint64_t> LineageChecker::FindEpochId(uint64_t version) const {
  const wire::Record* head = log_.head();
  if (head == nullptr || version > head->version()) return std::nullopt;
  if (const wire::EpochStart* start = FindEpochStartInLog(version)) return start->id();
  const Lineage* lineage = FindFullLineage(log_, version);
  if (HasDroppedEpochOf(*head, version) &&
      (lineage == nullptr || lineage->size() >= kMaxFullLineageSize)) {
    return std::nullopt;
  }
  return 0;
}

HistoryRelation LineageChecker::CompareRecord(const wire::Record& record) const {
  return log_.head() == nullptr ? HistoryRelation::kSame : CompareRecords(*log_.head(), record);
}

HistoryRelation LineageChecker::CompareRecords(const wire::Record& own_record,
                                               const wire::Record& record) const {
  const uint64_t version = std::min(own_record.version(), record.version());
  if (PredatesLineages(record) && record.version() == version && own_record.epoch() != 0) {
    return CompareWithOwnHistory(record, own_record);
  }
  if (PredatesLineages(own_record) && own_record.version() == version &&
      !HasDroppedEpochOf(record, version) && record.epoch() != 0) {
    return CompareWithDescendant(own_record, record);
  }
  if (HasDroppedEpochOf(record, version)) {
    const auto has_diverged = [this, version](const wire::EpochStart& start) {
      const auto found = diverged_versions_.find(start.id());
      return found != diverged_versions_.end() && found->second <= version;
    };
    return IsAcceptedAsLost(own_record.accepted_loss(), record.epoch(), record.version()) ||
                   IsAcceptedAsLost(record.accepted_loss(), own_record.epoch(),
                                    own_record.version()) ||
                   std::ranges::any_of(record.lineage(), has_diverged)
               ? HistoryRelation::kDiverged
               : HistoryRelation::kUnknown;
  }
  if (!HasDroppedEpochOf(own_record, version)) {
    // The records of one history have a lineage from the same version on: that of its upgrade.
    const bool has_one_upgraded = (FindEpochStart(own_record, version) == nullptr) !=
                                  (FindEpochStart(record, version) == nullptr);
    return has_one_upgraded || HaveDiverged(own_record, record) ? HistoryRelation::kDiverged
                                                                : HistoryRelation::kSame;
  }
  const wire::EpochStart* start = FindEpochStart(record, version);
  const std::optional<uint64_t> own_id = FindEpochId(version);
  return own_id ? CompareEpochIds(*own_id, start == nullptr ? 0 : start->id())
                : HistoryRelation::kUnknown;
}

bool LineageChecker::BeginsAfterEpochOf(const Lineage& lineage, const wire::Record& earlier) const {
  const uint64_t epoch_id = DeriveEpochId(topology_, earlier);
  return epoch_id != 0 && !lineage.empty() && lineage[0].previous_epoch_id() == epoch_id &&
         earlier.version() < lineage[0].version();
}

HistoryRelation LineageChecker::CompareWithDescendant(const wire::Record& earlier,
                                                      const wire::Record& later) const {
  if (later.version() == earlier.version()) {
    return CompareHashes(HashRecord(earlier), HashRecord(later));
  }
  if (later.version() == earlier.version() + 1) {
    return CompareHashes(HashRecord(earlier), later.previous_record_hash());
  }
  if (FindEpochStart(later, earlier.version()) != nullptr) return HistoryRelation::kDiverged;
  const uint64_t epoch_id = DeriveEpochId(topology_, earlier);
  const bool has_same_epoch = epoch_id != 0 && epoch_id == DeriveEpochId(topology_, later);
  return has_same_epoch || BeginsAfterEpochOf(later.lineage(), earlier) ? HistoryRelation::kSame
                                                                        : HistoryRelation::kUnknown;
}

HistoryRelation LineageChecker::CompareWithOwnHistory(const wire::Record& earlier,
                                                      const wire::Record& own_record) const {
  const HistoryRelation relation = CompareWithDescendant(earlier, own_record);
  const wire::Record* nearest = log_.FindRecordAtOrAfter(Version(earlier.version()));
  if (relation != HistoryRelation::kUnknown || nearest == nullptr) return relation;
  const Lineage* lineage = FindFullLineage(log_, earlier.version());
  return lineage != nullptr && BeginsAfterEpochOf(*lineage, earlier)
             ? HistoryRelation::kSame
             : CompareWithDescendant(earlier, *nearest);
}

HistoryRelation LineageChecker::CompareDecision(const wire::Record& own_record,
                                                const wire::Decision& decision) const {
  return IsExcludedByLoss(own_record, decision.accepted_loss())
             ? HistoryRelation::kDiverged
             : CompareRecords(own_record, decision.record());
}

HistoryRelation LineageChecker::CompareHeartbeat(NodeId controller,
                                                 const wire::Heartbeat& heartbeat) {
  if (!heartbeat.has_head()) return HistoryRelation::kSame;
  peer_head_versions_[controller] = heartbeat.head().version();
  const HistoryRelation relation = CompareRecord(heartbeat.head());
  UpdateAncestorHash(controller, heartbeat.head(), relation);
  if (relation != HistoryRelation::kUnknown) return relation;
  if (const wire::Record& head = *log_.head(); PredatesLineages(head)) {
    const auto& hashes = heartbeat.ancestor_hashes();
    const auto found = std::ranges::find(hashes, head.version(), &wire::RecordId::version);
    return found == hashes.end() ? relation : CompareHashes(found->hash(), HashRecord(head));
  }
  for (const wire::VersionId& ancestor : heartbeat.ancestors()) {
    const std::optional<uint64_t> own_id = FindEpochId(ancestor.version());
    if (!own_id) continue;
    const HistoryRelation ancestor_relation = CompareEpochIds(*own_id, ancestor.epoch_id());
    if (ancestor_relation == HistoryRelation::kDiverged) {
      // All these epochs start after the ancestor, so none of them is in the log's history.
      for (const wire::EpochStart& start : heartbeat.head().lineage()) {
        diverged_versions_.try_emplace(start.id(), ancestor.version());
      }
      return HistoryRelation::kDiverged;
    }
    // The histories may diverge after an earlier common version.
    if (ancestor.version() == log_.head()->version()) return ancestor_relation;
  }
  return HistoryRelation::kUnknown;
}

void LineageChecker::UpdateAncestorHash(NodeId controller, const wire::Record& head,
                                        HistoryRelation relation) {
  ancestor_hashes_.erase(controller);
  if (!PredatesLineages(head) || log_.head() == nullptr ||
      head.version() >= log_.head()->version()) {
    return;
  }
  const std::optional<uint64_t> hash =
      relation == HistoryRelation::kSame ? HashRecord(head) : FindHash(head.version());
  if (!hash) return;
  ancestor_hashes_[controller].set_version(head.version());
  ancestor_hashes_[controller].set_hash(*hash);
}

void LineageChecker::FillHeartbeat(wire::Heartbeat& heartbeat) const {
  if (log_.head() == nullptr) return;
  for (const auto& [controller, id] : ancestor_hashes_) *heartbeat.add_ancestor_hashes() = id;
  for (const auto& [controller, version] : peer_head_versions_) {
    if (!HasDroppedEpochOf(*log_.head(), version)) continue;
    if (const std::optional<uint64_t> epoch_id = FindEpochId(version)) {
      wire::VersionId& ancestor = *heartbeat.add_ancestors();
      ancestor.set_version(version);
      ancestor.set_epoch_id(*epoch_id);
    }
  }
}

bool LineageChecker::CanCompare(const wire::RecordId& id) const {
  return !id.has_hash() || log_.head() == nullptr || id.version() > log_.head()->version() ||
         log_.FindHash(Version(id.version())) || FindEpochStartInLog(id.version()) != nullptr ||
         FindEpochId(id.version()) == id.epoch_id();
}

bool LineageChecker::IsTooOld(const wire::RecordId& id) const {
  return !CanCompare(id) && FindFullLineage(log_, id.version()) != nullptr;
}

bool LineageChecker::IsInHistory(const wire::VersionId& id) const {
  return id.epoch_id() == 0 ||
         (log_.head() != nullptr &&
          FindEpochId(std::min(id.version(), log_.head()->version())) == id.epoch_id());
}

}  // namespace neurocut::replication
