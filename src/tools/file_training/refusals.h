// The errors for rows that are neither provably learned nor provably new. All are kAlreadyExists.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "tools/file_training/row_spool.h"
#include "wire/learned_rows.pb.h"

namespace neurocut::tools {

// For rows whose id is known with other values. `first_rows` are the rows of the command that have
// those ids first; the other ids were learned. `relabelled_rows` are a part of `rows`.
Status MakeChangedRowsError(const RowSpool& spool, const std::vector<uint64_t>& rows,
                            const std::vector<uint64_t>& first_rows,
                            const std::vector<uint64_t>& relabelled_rows);

// Returns a text such as "5 from negative to positive, and 0 from positive to negative".
std::string FormatLabelChanges(const RowSpool& spool, const std::vector<uint64_t>& relabelled_rows);

// For rows whose match is runtime::RowMatch::kSimilarId.
Status MakeSimilarIdsError(const RowSpool& spool, const std::vector<uint64_t>& rows);

// For the result of IdMatcher::FetchRoundingMatches.
Status MakeRoundedIdsError(const RowSpool& spool, const std::vector<uint64_t>& rows);

// For the result of FindOverlappingRows.
Status MakeOverlappingFilesError(const RowSpool& spool, const std::vector<uint64_t>& rows);

// For a file with SourceHistory::has_longer_run. A statement in a recurring job cannot cover it,
// because a later run may overtake an earlier one.
Status MakeShorterCopyError(const SpooledFile& file);

// For a file with may_be_truncated. Unlike the others, it is kInvalidArgument.
Status MakeTruncatedRowError(const RowSpool& spool, const SpooledFile& file);

// For rows that are not after `horizon`. See SourceHistory for `similar_prefix_row_count`.
Status MakeUnprovenRowsError(const RowSpool& spool, const std::vector<uint64_t>& rows,
                             const wire::LearnedRowsReply::Horizon& horizon,
                             uint64_t similar_prefix_row_count);

}  // namespace neurocut::tools
