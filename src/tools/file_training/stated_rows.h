// Keys for the rows that `--assume learned-until` skips. The statement covers only the rows of its
// command, so a later file may skip exactly those, and no other row before that time.
//
// The keys are stored beside those of the new rows, and are part of the disk format. If they are
// too many, one key covers all stated rows of a second, a minute, an hour or a day. They depend on
// the statement's time, so one with a later time replaces them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "runtime/row_key.h"
#include "tools/client/blocking_client.h"
#include "tools/file_training/row_spool.h"

namespace neurocut::tools {

// Returns the keys of `rows` for the shortest interval that gives at most `max_key_count`, or else
// for days. Those of the latest rows come first. `spool` must have ids and times.
std::vector<runtime::RowKey> ListStatedKeys(const RowSpool& spool, std::span<const uint64_t> rows,
                                            int64_t statement_time, size_t max_key_count);

// Cancels the keys of that statement. `learned-rows`, or an earlier `learned-until`, stores it.
runtime::RowKey MakeRevocationKey(int64_t statement_time);

// Returns those of `rows` whose key the cluster has. The key of an
// interval matches only if `rows` has exactly its stated rows. `spool` must have ids and times.
StatusOr<std::vector<uint64_t>> FetchStatedRows(BlockingClient& client, const RowSpool& spool,
                                                int64_t statement_time,
                                                std::span<const uint64_t> rows);

}  // namespace neurocut::tools
