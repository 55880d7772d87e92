#include "tools/file_training/stated_rows.h"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include "base/bytes.h"
#include "tools/file_training/cluster_queries.h"

namespace neurocut::tools {
namespace {

constexpr uint64_t kSeed = 0x7374'6174'6564;
// With 0, each row has its own key.
constexpr std::array<int64_t, 5> kIntervalSeconds = {0, 1, 60, 3600, 86'400};

struct StatedKeys {
  std::vector<runtime::RowKey> keys;
  std::vector<size_t> key_indices;  // One for each row.
};

std::vector<uint64_t> SortLatestFirst(const RowSpool& spool, std::span<const uint64_t> rows) {
  std::vector<uint64_t> sorted_rows(rows.begin(), rows.end());
  std::ranges::stable_sort(sorted_rows, std::greater(),
                           [&spool](uint64_t row) { return spool.times()[row].first; });
  return sorted_rows;
}

// A key is a sum, so the order of an interval's rows does not affect it.
StatedKeys ComputeKeys(const RowSpool& spool, std::span<const uint64_t> sorted_rows,
                       int64_t statement_time, int64_t interval_seconds) {
  StatedKeys result;
  int64_t previous_interval = INT64_MIN;
  for (const uint64_t row : sorted_rows) {
    const int64_t interval = interval_seconds == 0 ? std::ssize(result.keys)
                                                   : spool.times()[row].first / interval_seconds;
    if (std::exchange(previous_interval, interval) != interval) result.keys.emplace_back();
    result.keys.back().id +=
        HashBytes(ViewBytes(std::array{spool.keys()[row]}), kSeed + statement_time);
    result.key_indices.push_back(result.keys.size() - 1);
  }
  return result;
}

}  // namespace

std::vector<runtime::RowKey> ListStatedKeys(const RowSpool& spool, std::span<const uint64_t> rows,
                                            int64_t statement_time, size_t max_key_count) {
  const std::vector<uint64_t> sorted_rows = SortLatestFirst(spool, rows);
  std::vector<runtime::RowKey> keys;
  for (const int64_t interval_seconds : kIntervalSeconds) {
    keys = ComputeKeys(spool, sorted_rows, statement_time, interval_seconds).keys;
    if (keys.size() <= max_key_count) break;
  }
  return keys;
}

runtime::RowKey MakeRevocationKey(int64_t statement_time) {
  return {.id = HashBytes(ViewBytes(std::array{statement_time}), kSeed)};
}

StatusOr<std::vector<uint64_t>> FetchStatedRows(BlockingClient& client, const RowSpool& spool,
                                                int64_t statement_time,
                                                std::span<const uint64_t> rows) {
  std::vector<uint64_t> stated_rows;
  ASSIGN_OR_RETURN(
      const auto revocations,
      FetchRowMatches(client, spool.id_column(), std::array{MakeRevocationKey(statement_time)}));
  if (revocations.front() == runtime::RowMatch::kSameRow) return stated_rows;
  std::vector<uint64_t> other_rows = SortLatestFirst(spool, rows);
  for (const int64_t interval_seconds : kIntervalSeconds) {
    const std::vector<uint64_t> queried_rows = std::exchange(other_rows, {});
    const auto [keys, key_indices] =
        ComputeKeys(spool, queried_rows, statement_time, interval_seconds);
    ASSIGN_OR_RETURN(const auto matches, FetchRowMatches(client, spool.id_column(), keys));
    for (size_t index = 0; index < queried_rows.size(); ++index) {
      const bool is_stated = matches[key_indices[index]] == runtime::RowMatch::kSameRow;
      (is_stated ? stated_rows : other_rows).push_back(queried_rows[index]);
    }
  }
  return stated_rows;
}

}  // namespace neurocut::tools
