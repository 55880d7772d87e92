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
  if (relation != HistoryRelation::kUnknown) return relation;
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

void LineageChecker::FillHeartbeat(wire::Heartbeat& heartbeat) const {
  if (log_.head() == nullptr) return;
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
