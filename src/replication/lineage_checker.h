#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "replication/lineage.h"
#include "replication/log_replica.h"

namespace neurocut::replication {

enum class HistoryRelation {
  kSame,  // One record descends from the other.
  kDiverged,
  kUnknown,  // The record must not enter the log, but proves no loss either.
};

// Decides whether a record from another node or the register is of one log's history.
//
// The log's own lineages settle that for an earlier record. A later record's lineage may not reach
// back to the log's head. Then only a controller with that record can compare the two, so its
// heartbeats name the epoch that committed each lagging peer's head version in its own history.
//
// A record that predates lineages is compared by the hash chain, or else by DeriveEpochId.
class LineageChecker {
 public:
  // The arguments must outlive this object.
  LineageChecker(const runtime::Topology& topology, const LogReplica& log)
      : topology_(topology), log_(log) {}

  // Compares `record` with the log's head. An empty log gives kSame.
  HistoryRelation CompareRecord(const wire::Record& record) const;
  // `own_record` must be of the log's history.
  HistoryRelation CompareRecords(const wire::Record& own_record, const wire::Record& record) const;
  // Like CompareRecords. The register may have an accepted loss that no record has copied yet,
  // which gives kDiverged if it excludes `own_record`.
  HistoryRelation CompareDecision(const wire::Record& own_record,
                                  const wire::Decision& decision) const;
  // Compares the sender's head, and keeps the evidence for later comparisons and FillHeartbeat.
  HistoryRelation CompareHeartbeat(NodeId controller, const wire::Heartbeat& heartbeat);
  // Sets `ancestors` and `ancestor_hashes`.
  void FillHeartbeat(wire::Heartbeat& heartbeat) const;
  // False if `id` precedes the log, and no lineage has the epoch of its version at present.
  bool CanCompare(const wire::RecordId& id) const;
  // Whether that is permanent, and not because the applied batch table has yet to catch up.
  bool IsTooOld(const wire::RecordId& id) const;
  // Whether the log has reached the epoch of `id`, and does not leave it before id.version().
  bool IsInHistory(const wire::VersionId& id) const;

  // The epoch that committed `version`, or nullptr if it is unknown. Requires a head at or after
  // `version`.
  const wire::EpochStart* FindEpochStartInLog(uint64_t version) const;
  // The hash of the record of `version`, if the log has that record or the next one.
  std::optional<uint64_t> FindHash(uint64_t version) const;

 private:
  // 0 if `version` precedes the lineages that earlier releases kept. Absent if it follows the head,
  // the applied batch table has yet to catch up, or the full lineage has dropped the epoch.
  std::optional<uint64_t> FindEpochId(uint64_t version) const;
  // These require that `earlier` predates lineages, and that the other record is not before it.
  HistoryRelation CompareWithDescendant(const wire::Record& earlier,
                                        const wire::Record& later) const;
  HistoryRelation CompareWithOwnHistory(const wire::Record& earlier,
                                        const wire::Record& own_record) const;
  // Whether `lineage` begins where the epoch of `earlier` ends.
  bool BeginsAfterEpochOf(const Lineage& lineage, const wire::Record& earlier) const;
  void UpdateAncestorHash(NodeId controller, const wire::Record& head, HistoryRelation relation);

  const runtime::Topology& topology_;
  const LogReplica& log_;
  // The log's history at the version of each peer's head that predates lineages, if it is known.
  std::map<NodeId, wire::RecordId> ancestor_hashes_;
  std::map<NodeId, uint64_t> peer_head_versions_;
  // By the id of an epoch of another history: a version at which that history differs from the log.
  std::map<uint64_t, uint64_t> diverged_versions_;
};

}  // namespace neurocut::replication
