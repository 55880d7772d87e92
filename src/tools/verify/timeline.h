// Reconstruction of the cluster's steps from acknowledgements, with the exactly-once checks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "tools/verify/report.h"
#include "tools/verify/requests.h"
#include "wire/log.pb.h"

namespace neurocut::tools {

// What clients learned about one version.
struct VersionRecords {
  std::vector<BatchRef> batches;  // The step that yields this version; each batch id appears once.
  uint64_t batch_row_count = 0;
  std::vector<ScoresRef> scores;
  uint64_t scored_row_count = 0;
  std::vector<SampleRef> samples;
};

// Must not outlive the histories.
struct Timeline {
  // Every other version is the result of an empty step.
  std::map<Version, VersionRecords> versions;
  absl::flat_hash_map<const NamedHistory*, HistoryRows> rows;
  std::map<Version, wire::AdminRequest> admin_actions;
  // The batches that RemoveRecords has taken from `versions`. A rollback replays them again.
  std::map<Version, std::vector<BatchRef>> removed_batches;
};

// Fills in the checks resolved_batches, exactly_once, pauses, initial_state, applied_rows and
// final_digest. A version below settings.initial_version fails version_order.
// Fails if the rows of a history cannot be reproduced, or a row count exceeds its limit.
StatusOr<Timeline> BuildTimeline(std::span<const NamedHistory> histories,
                                 const model::ModelSettings& settings, VerificationReport& report);

// Removes the records of `histories`, and the versions that have no others.
void RemoveRecords(std::span<const NamedHistory> histories, Timeline& timeline);

// Reproduces the rows and labels of `batch`. Thread-safe.
model::LabelledRows GetBatchRows(const Timeline& timeline, BatchRef batch);

}  // namespace neurocut::tools
