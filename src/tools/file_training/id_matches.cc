#include "tools/file_training/id_matches.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>
#include <tuple>

#include "base/bytes.h"
#include "tools/file_training/cluster_queries.h"

namespace neurocut::tools {
namespace {

using enum runtime::RowMatch;

std::pair<uint64_t, uint32_t> GetExactId(runtime::RowKey key) {
  return {key.id, key.GetSpellingHash()};
}

runtime::RowMatch CompareRows(const RowSpool& spool, uint64_t row, uint64_t earlier_row) {
  runtime::RowMatch match = kUnknownId;
  for (const runtime::RowKey key : spool.ListKeys(row)) {
    for (const runtime::RowKey earlier_key : spool.ListKeys(earlier_row)) {
      match = std::max(match, key.Compare(earlier_key));
    }
  }
  return match;
}

// Returns the `new_rows` with a doubtful id that have the values of a learned row with one of its
// originals.
StatusOr<std::vector<uint64_t>> FetchFloat32Matches(BlockingClient& client, const RowSpool& spool,
                                                    const std::vector<bool>& new_rows) {
  std::vector<runtime::RowKey> keys;
  std::vector<uint64_t> key_rows;
  for (const SpooledFile& file : spool.files()) {
    for (const Float32Id& id : file.doubtful_ids) {
      if (!new_rows[id.row_index]) continue;
      for (const std::string& original : id.ListOriginals()) {
        for (const runtime::RowKey key : spool.ListKeys(id.row_index)) {
          if (HashBytes(original) == key.id) continue;
          keys.push_back({HashBytes(original), key.content});
          key_rows.push_back(id.row_index);
        }
      }
    }
  }
  std::vector<uint64_t> indices(keys.size());
  std::iota(indices.begin(), indices.end(), 0);
  ASSIGN_OR_RETURN(const auto matches, FetchRowMatches(client, keys, indices));
  std::vector<uint64_t> rows;
  for (const uint64_t index : indices) {
    // The keys have the spelling of another id.
    if (matches[index] == kRespelledId) rows.push_back(key_rows[index]);
  }
  rows.erase(std::ranges::unique(rows).begin(), rows.end());
  return rows;
}

}  // namespace

IdMatcher::IdMatcher(const RowSpool& spool)
    : spool_(spool), keys_(spool.keys()), sorted_rows_(keys_.size()), local_matches_(keys_.size()) {
  const std::span<const runtime::RowKey> keys = keys_;
  std::iota(sorted_rows_.begin(), sorted_rows_.end(), 0);
  std::ranges::sort(sorted_rows_, {},
                    [keys](uint64_t row) { return std::pair(GetExactId(keys[row]), row); });
  std::vector<uint64_t> first_rows;  // Of each spelling of one normalized id.
  for (size_t index = 0; index < sorted_rows_.size(); ++index) {
    const uint64_t row = sorted_rows_[index];
    if (!first_rows.empty() && GetExactId(keys[first_rows.back()]) == GetExactId(keys[row])) {
      local_matches_[row] = CompareRows(spool, row, first_rows.back());
    } else {
      first_rows.push_back(row);
    }
    if (index + 1 < keys.size() && keys[sorted_rows_[index + 1]].id == keys[row].id) continue;
    if (first_rows.size() > 1) {
      std::ranges::sort(first_rows);
      absl::flat_hash_set<uint32_t> value_hashes;
      for (const uint64_t first_row : first_rows) {
        bool has_new_values = true;
        for (const runtime::RowKey key : spool.ListKeys(first_row)) {
          has_new_values &= value_hashes.insert(key.GetValueHash()).second;
        }
        if (first_row == first_rows.front()) continue;
        local_matches_[first_row] = has_new_values ? kSimilarId : kRespelledId;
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
  // Only for a known id can the second reading give another result.
  std::erase_if(rows, [&](uint64_t row) {
    return matches[row] == kUnknownId || matches[row] == kSameRow ||
           spool_.ListKeys(row).size() == 1;
  });
  std::vector<runtime::RowKey> second_keys;
  second_keys.reserve(rows.size());
  for (const uint64_t row : rows) second_keys.push_back(spool_.ListKeys(row).back());
  std::vector<uint64_t> indices(rows.size());
  std::iota(indices.begin(), indices.end(), 0);
  ASSIGN_OR_RETURN(const auto second_matches, FetchRowMatches(client, second_keys, indices));
  for (const uint64_t index : indices) {
    matches[rows[index]] = std::max(matches[rows[index]], second_matches[index]);
  }
  return matches;
}

StatusOr<std::vector<uint64_t>> IdMatcher::FetchRoundingMatches(BlockingClient& client,
                                                                const std::vector<bool>& new_rows,
                                                                bool has_learned_ids) const {
  std::vector<runtime::RowKey> known_keys;
  std::vector<runtime::RowKey> queried_keys;
  for (uint64_t row = 0; row < keys_.size(); ++row) {
    for (const runtime::RowKey key : spool_.ListRoundingKeys(row)) {
      known_keys.push_back(key);
      if (!new_rows[row] || !has_learned_ids) continue;
      std::ranges::copy(ListCounterpartKeys(key), std::back_inserter(queried_keys));
    }
  }
  // A key is queried once, because the cluster visits every row that has it.
  std::ranges::sort(queried_keys);
  queried_keys.erase(std::ranges::unique(queried_keys).begin(), queried_keys.end());
  std::vector<uint64_t> indices(queried_keys.size());
  std::iota(indices.begin(), indices.end(), 0);
  ASSIGN_OR_RETURN(const auto matches, FetchRowMatches(client, queried_keys, indices));
  for (const uint64_t index : indices) {
    if (matches[index] == kSameRow) known_keys.push_back(queried_keys[index]);
  }
  std::ranges::sort(known_keys);
  const auto has_counterpart = [&known_keys](runtime::RowKey key) {
    return std::ranges::any_of(ListCounterpartKeys(key), [&](runtime::RowKey counterpart) {
      return std::ranges::binary_search(known_keys, counterpart);
    });
  };
  std::vector<uint64_t> rows;
  for (uint64_t row = 0; row < keys_.size(); ++row) {
    if (new_rows[row] && std::ranges::any_of(spool_.ListRoundingKeys(row), has_counterpart)) {
      rows.push_back(row);
    }
  }
  if (rows.empty() && has_learned_ids) return FetchFloat32Matches(client, spool_, new_rows);
  return rows;
}

}  // namespace neurocut::tools
