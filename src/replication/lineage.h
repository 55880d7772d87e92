// Identifies records across histories. A version number alone does not: controllers that return
// with old disks would commit other records under the same versions and epochs.
//
// One coordinator commits one sequence of records, so histories can diverge only where an epoch
// starts. Each record lists the starts of the latest epochs, each with a random id, and so shows
// whether it descends from a record that the log no longer has. The applied batch table keeps the
// full lineage, which reaches further back.
#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "runtime/topology.h"
#include "wire/messages.pb.h"

namespace neurocut::replication {

inline constexpr int kMaxLineageSize = 16;
inline constexpr int kMaxFullLineageSize = 10'000;

using Lineage = google::protobuf::RepeatedPtrField<wire::EpochStart>;  // Oldest first.

// The hash that the next record carries. It is that of the committed bytes, in every release.
uint64_t HashRecord(const wire::Record& record);

wire::RecordId MakeRecordId(const wire::Record& record);
wire::VersionId MakeVersionId(const wire::RecordId& record_id);

// Marks `record`, whose version and epoch are set, as the first of its epoch.
void AppendEpochStart(uint64_t epoch_id, wire::Record& record);

// Whether `record` was committed by release 69dee94, which wrote no lineages.
bool PredatesLineages(const wire::Record& record);

// An id of the epoch of a record that predates lineages. It includes the random incarnation of the
// coordinator's process, so two histories never share it. 0 if `record` lacks that incarnation.
uint64_t DeriveEpochId(const runtime::Topology& topology, const wire::Record& record);

// The attempt numbers of an epoch count up from this value, so that two histories never give one id
// to different states.
uint64_t GetFirstAttemptNumber(uint64_t epoch_id);

// Whether the epoch of `start` may have allocated `attempt`.
bool IsAttemptOfEpoch(const wire::AttemptId& attempt, const wire::EpochStart& start);

// Appends the epochs of `record` that `full_lineage`, which is that of an earlier version, lacks.
void ExtendFullLineage(const wire::Record& record, Lineage& full_lineage);

// The last epoch that starts at or before `version`, or nullptr.
const wire::EpochStart* FindEpochStart(const Lineage& lineage, uint64_t version);

// The epoch that committed `version` in the history of `record`, or nullptr if its lineage does not
// reach back that far. Requires version <= record.version().
const wire::EpochStart* FindEpochStart(const wire::Record& record, uint64_t version);

// Whether the lineage of `record` is full, and no longer has the epoch of `version`.
bool HasDroppedEpochOf(const wire::Record& record, uint64_t version);

// Whether their lineages prove that neither record descends from the other.
bool HaveDiverged(const wire::Record& left, const wire::Record& right);

// Whether the lineage of `record` proves that it does not descend from the record of `id`.
// Requires id.version() <= record.version().
bool IsOfAnotherEpoch(const wire::Record& record, const wire::RecordId& id);

// Whether what `epoch` committed at `version` came after the history that `loss` has kept.
bool IsAcceptedAsLost(const wire::AcceptedLoss& loss, uint64_t epoch, uint64_t version);

// Whether `loss` is known to follow `other`, or to have given up its history. A lower epoch does
// not show that: `other` may have been accepted later, on a backup from before `loss`.
bool ReplacesAcceptance(const wire::AcceptedLoss& loss, const wire::AcceptedLoss& other);

// Records in `loss` that it replaces `other`, and every acceptance that `other` replaces.
void AddReplacedAcceptance(const wire::AcceptedLoss& other, wire::AcceptedLoss& loss);

// Whether `record` has a version that `loss` gave up, but has copied neither it nor a later loss.
// The record's own epoch proves nothing, because a restored register continues above that of
// `loss`.
bool IsExcludedByLoss(const wire::Record& record, const wire::AcceptedLoss& loss);

// The error of a controller whose log, which ends with `head`, is not of the history that was kept.
Status MakeLostLogError(const wire::Record& head);

// See CommitTokenChecker. `public_id` is the cluster id that clients see.
std::string FormatCommitToken(const wire::RecordId& id, const std::string& public_id);

// The id that clients see. `cluster_id` is that of the cluster file.
std::string GetPublicClusterId(const std::string& cluster_id, const wire::AcceptedLoss& loss);

}  // namespace neurocut::replication
