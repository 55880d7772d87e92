// Decides which rows of a command are new, by the rules of docs/training-files.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tools/file_training/id_matches.h"
#include "tools/file_training/source_history.h"
#include "tools/file_training/statements.h"

namespace neurocut::tools {

struct RepeatedRow {
  uint64_t offset = 0;
  uint64_t first_row_index = 0;  // In the spool, of the row that is sent instead.
};

struct FilePlan {
  RunRecord record;
  uint64_t source_hash = 0;
  uint64_t first_row_index = 0;  // In the spool.
  // Whether its first batch must follow all batches of the earlier files.
  bool follows_earlier_files = false;
  // Unused so far if the file has new rows. Otherwise that of its last run, or empty.
  std::string producer_id;
  // The indices in the spool of the new rows, in the order of sending, and their offsets in it.
  std::vector<uint64_t> new_rows;
  std::vector<uint64_t> offsets;
  // The rows that it skips because an earlier file sends their ids, by ascending offset.
  std::vector<RepeatedRow> repeated_rows;
};

struct SendPlan {
  std::vector<FilePlan> files;  // One for each of the spool's.
  std::vector<std::string> notes;
  std::vector<uint64_t> stated_rows;              // The rows with ids that learned-until skips.
  std::optional<int64_t> revoked_statement_time;  // See MakeRevocationKey.
  uint64_t changed_row_count = 0;  // Skipped by a statement, although their values differ.
};

struct PlanOptions {
  Statements statements;
  std::optional<std::string> source_name;  // By default each file's base name.
  bool is_shuffled = false;
  bool is_sorted_by_time = false;
  // The cluster's reply to a query before all others.
  uint64_t searched_version = 0;
  bool has_learned_ids = false;
  std::optional<int64_t> statement_time;  // FileDeclaration.learned_until.
};

// Fails with kAlreadyExists if a row is neither provably learned nor provably new, and no statement
// covers it. The plan holds while LearnedRows::CheckSearchIsCurrent accepts its batches.
StatusOr<SendPlan> MakeSendPlan(BlockingClient& client, const RowSpool& spool, const IdMatcher& ids,
                                const PlanOptions& options);

}  // namespace neurocut::tools
