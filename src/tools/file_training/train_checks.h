// The reasons for which `neurocut train` refuses a valid file. Each error names the lines, and what
// to do.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "tools/file_training/file_anchors.h"
#include "tools/file_training/known_parts.h"
#include "tools/file_training/row_keys.h"

namespace neurocut::tools {

// Whether the file's --producer-id marks it as the lines that a refusal listed. Another file may
// have supplied some of them since, so its row keys are compared. Its anchors are not, because they
// match the interrupted or undone run.
bool IsRemainder(const KnownParts& known);

// Returns the sentence that follows advice to give a new --producer-id, with its leading separator.
// It is empty for any other --producer-id than a remainder's, whose rows may be intended repeats.
std::string AdviseRemainderId(const KnownParts& known);

// Fails if a rollback has undone rows of `known`, or if another program has used a part's producer.
Status CheckKnownParts(RowSpool& spool, const KnownParts& known);

// Fails if a part of `known` predates the cluster's record of rollbacks, unless one of this release
// follows it, whose run was told that no rollback undid it.
Status CheckRollbacksAreRecorded(RowSpool& spool, const KnownParts& known);

// Fails if `overlaps` has an entry, `matches` a repeated row or `known` a different part.
Status CheckOverlaps(BlockingClient& client, RowSpool& spool, const KnownParts& known,
                     std::vector<Overlap> overlaps, const RowMatches& matches);

// Fails if `matches` has a repeated or ambiguous row. They are those of `unsent_rows`, which
// include rows of an interrupted run or are those of a remainder.
Status CheckResumedRows(RowSpool& spool, const KnownParts& known,
                        const std::vector<RowInterval>& unsent_rows, const RowMatches& matches);

// Fails if `matches` has an ambiguous row. `unsent_rows` are all those of the file.
Status CheckAmbiguousRows(RowSpool& spool, const KnownParts& known,
                          const std::vector<RowInterval>& unsent_rows, const RowMatches& matches);

// Fails if `matches`, those of applied rows with other files, has a repeated or ambiguous row.
Status CheckAppliedRows(RowSpool& spool, const RowMatches& matches);

// Fails if the input may end within a value. Row keys cover every column, and not only the fields.
Status CheckLastLine(RowSpool& spool);

// Fails if `rows`, the last of the file, have a group of one label that their shuffle cannot
// dilute.
Status CheckShuffledRows(RowSpool& spool, RowInterval rows);

// Fails if a categorical field of `rows` has two values that the model cannot tell apart.
Status CheckSpellings(RowSpool& spool, RowInterval rows);

// Fails if a batch of `part` would exceed the limit of a request's body.
Status CheckBatchSizes(RowSpool& spool, const FilePart& part, uint32_t batch_rows);

// Scores `rows`, and fails if one exceeds the model's work limit at the present version. Does
// nothing if the token lacks the score right.
Status CheckWorkLimit(BlockingClient& client, RowSpool& spool, RowInterval rows,
                      std::string_view request_key);

// An upgrade may lose the versions of an earlier release's part. Marks such a part as not undone if
// `assumes_no_rollback` or if a part of this release follows it, unless a later part is undone.
void ResolveUnknownVersions(KnownParts& known, bool assumes_no_rollback);

}  // namespace neurocut::tools
