#include "tools/file_training/id_matches.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>
#include <tuple>

#include "tools/file_training/cluster_queries.h"

namespace neurocut::tools {
namespace {

using enum runtime::RowMatch;

std::pair<uint64_t, uint32_t> GetExactId(runtime::RowKey key) {
  return {key.id, key.GetSpellingHash()};
}

}  // namespace

IdMatcher::IdMatcher(std::span<const runtime::RowKey> keys)
    : keys_(keys), sorted_rows_(keys.size()), local_matches_(keys.size()) {
  std::iota(sorted_rows_.begin(), sorted_rows_.end(), 0);
  std::ranges::sort(sorted_rows_, {},
                    [keys](uint64_t row) { return std::pair(GetExactId(keys[row]), row); });
  std::vector<uint64_t> first_rows;  // Of each spelling of one normalized id.
  for (size_t index = 0; index < sorted_rows_.size(); ++index) {
    const uint64_t row = sorted_rows_[index];
    if (!first_rows.empty() && GetExactId(keys[first_rows.back()]) == GetExactId(keys[row])) {
      local_matches_[row] = keys[row].Compare(keys[first_rows.back()]);
    } else {
      first_rows.push_back(row);
    }
    if (index + 1 < keys.size() && keys[sorted_rows_[index + 1]].id == keys[row].id) continue;
    if (first_rows.size() > 1) {
      std::ranges::sort(first_rows);
      absl::flat_hash_set<uint32_t> value_hashes = {keys[first_rows.front()].GetValueHash()};
      for (const uint64_t later_row : std::span(first_rows).subspan(1)) {
        const bool has_new_values = value_hashes.insert(keys[later_row].GetValueHash()).second;
        local_matches_[later_row] = has_new_values ? kSimilarId : kRespelledId;
      }
    }
    first_rows.clear();
  }
}

uint64_t IdMatcher::FindFirstRow(uint64_t row_index) const {
  return *std::ranges::lower_bound(sorted_rows_, GetExactId(keys_[row_index]), {},
                                   [this](uint64_t row) { return GetExactId(keys_[row]); });
}

StatusOr<std::vector<runtime::RowMatch>> IdMatcher::FetchLearnedMatches(
    BlockingClient& client, const std::vector<bool>& ignored_rows) const {
  std::vector<uint64_t> rows;
  std::ranges::copy_if(sorted_rows_, std::back_inserter(rows), [&](uint64_t row) {
    return !ignored_rows[row] && local_matches_[row] < kChangedValues;
  });
  ASSIGN_OR_RETURN(const auto fetched, FetchRowMatches(client, keys_, rows));
  std::vector<runtime::RowMatch> matches(keys_.size());
  for (size_t index = 0; index < rows.size(); ++index) matches[rows[index]] = fetched[index];
  return matches;
}

}  // namespace neurocut::tools
