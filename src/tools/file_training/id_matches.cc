#include "tools/file_training/id_matches.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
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
  for (const runtime::RowKey key : spool.ListPossibleKeys(row)) {
    for (const runtime::RowKey earlier_key : spool.ListKeys(earlier_row)) {
      match = std::max(match, key.Compare(earlier_key));
    }
  }
  return match;
}

// Keys to compare with those of the learned rows, each on behalf of a row.
class KeyQuery {
 public:
  explicit KeyQuery(const RowSpool& spool) : spool_(spool) {}

  void AddKeys(uint64_t row, std::span<const runtime::RowKey> keys) {
    keys_.insert(keys_.end(), keys.begin(), keys.end());
    rows_.resize(keys_.size(), row);
  }

  // Raises the element of `matches`, which is by row index, to the match of each of its keys.
  Status RaiseMatches(BlockingClient& client, std::vector<runtime::RowMatch>& matches) const {
    ASSIGN_OR_RETURN(const auto fetched, FetchRowMatches(client, spool_.id_column(), keys_));
    for (size_t index = 0; index < rows_.size(); ++index) {
      matches[rows_[index]] = std::max(matches[rows_[index]], fetched[index]);
    }
    return OkStatus();
  }

  // Returns the rows that have a key with `expected_match`, in the order of AddKeys.
  StatusOr<std::vector<uint64_t>> FetchRows(BlockingClient& client,
                                            runtime::RowMatch expected_match) const {
    ASSIGN_OR_RETURN(const auto fetched, FetchRowMatches(client, spool_.id_column(), keys_));
    std::vector<uint64_t> rows;
    for (size_t index = 0; index < rows_.size(); ++index) {
      if (fetched[index] == expected_match) rows.push_back(rows_[index]);
    }
    rows.erase(std::ranges::unique(rows).begin(), rows.end());
    return rows;
  }

 private:
  const RowSpool& spool_;
  std::vector<runtime::RowKey> keys_;
  std::vector<uint64_t> rows_;
};

// Returns the `new_rows` with a doubtful id that have the values of a learned row with one of its
// originals.
StatusOr<std::vector<uint64_t>> FetchFloat32Copies(BlockingClient& client, const RowSpool& spool,
                                                   const std::vector<bool>& new_rows) {
  KeyQuery query(spool);
  for (const SpooledFile& file : spool.files()) {
    for (const Float32Id& id : file.doubtful_ids) {
      if (!new_rows[id.row_index]) continue;
      for (const std::string& original : id.ListOriginals()) {
        KeyList keys = spool.ListPossibleKeys(id.row_index);
        if (HashBytes(original) == keys.front().id) continue;
        for (runtime::RowKey& key : keys) key.id = HashBytes(original);
        query.AddKeys(id.row_index, keys);
      }
    }
  }
  return query.FetchRows(client, kRespelledId);  // The keys have the spelling of another id.
}

// Returns the `new_rows` that have the values of a row with a doubtful id, which is their id's
// float32. That row is learned, or is in the command.
StatusOr<std::vector<uint64_t>> FetchFloat32Originals(BlockingClient& client, const RowSpool& spool,
                                                      const std::vector<bool>& new_rows,
                                                      bool has_learned_ids) {
  absl::flat_hash_set<uint64_t> local_keys;
  for (const SpooledFile& file : spool.files()) {
    for (const Float32Id& id : file.doubtful_ids) {
      for (const runtime::RowKey key : spool.ListFloat32Keys(id.row_index))
        local_keys.insert(key.id);
    }
  }
  const auto is_local = [&](runtime::RowKey key) { return local_keys.contains(key.id); };
  std::vector<uint64_t> candidate_rows;
  std::vector<uint64_t> rows;
  for (uint64_t row = 0; row < spool.row_count(); ++row) {
    const KeyList keys = spool.ListFloat32Keys(row);
    if (keys.empty() || !new_rows[row] || spool.HasDoubtfulId(row)) continue;
    (std::ranges::any_of(keys, is_local) ? rows : candidate_rows).push_back(row);
  }
  if (!rows.empty() || candidate_rows.empty() || !has_learned_ids) return rows;
  ASSIGN_OR_RETURN(const auto marker_matches,
                   FetchRowMatches(client, spool.id_column(), std::array{kFloat32MarkerKey}));
  if (marker_matches.front() != kSameRow) return rows;
  KeyQuery query(spool);
  for (const uint64_t row : candidate_rows) query.AddKeys(row, spool.ListFloat32Keys(row));
  return query.FetchRows(client, kSameRow);
}

}  // namespace

IdMatcher::IdMatcher(const RowSpool& spool)
    : spool_(spool), keys_(spool.keys()), sorted_rows_(keys_.size()), local_matches_(keys_.size()) {
  const std::span<const runtime::RowKey> keys = keys_;
  if (keys.empty()) return;
  std::vector<uint64_t> positions(keys.size());  // By row index.
  uint64_t position = 0;
  for (const SpooledFile& file : spool.files()) {
    for (const uint64_t row : file.row_indices()) {
      positions[row] = position;
      sorted_rows_[position++] = row;
    }
  }
  const auto get_position = [&positions](uint64_t row) { return positions[row]; };
  std::ranges::stable_sort(sorted_rows_, {},
                           [keys](uint64_t row) { return GetExactId(keys[row]); });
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
      std::ranges::sort(first_rows, {}, get_position);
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
  std::vector<runtime::RowMatch> matches(keys_.size());
  KeyQuery query(spool_);
  for (const uint64_t row : sorted_rows_) {
    if (!ignored_rows[row] && local_matches_[row] < kChangedValues) {
      query.AddKeys(row, keys_.subspan(row, 1));
    }
  }
  RETURN_IF_ERROR(query.RaiseMatches(client, matches));
  // Only for a known id can another of a row's keys give another result.
  KeyQuery second_query(spool_);
  for (const uint64_t row : sorted_rows_) {
    if (matches[row] == kUnknownId || matches[row] == kSameRow) continue;
    const KeyList keys = spool_.ListPossibleKeys(row);
    second_query.AddKeys(row, std::span(keys).subspan(1));
  }
  RETURN_IF_ERROR(second_query.RaiseMatches(client, matches));
  return matches;
}

StatusOr<std::vector<uint64_t>> IdMatcher::FetchRelabelledRows(
    BlockingClient& client, std::span<const uint64_t> changed_rows,
    std::span<const runtime::RowMatch> learned_matches) const {
  // An earlier release stored no key for a positive label, so only the first query can show that
  // one of its rows was positive.
  KeyQuery opposite_query(spool_);
  KeyQuery positive_query(spool_);
  for (const uint64_t row : changed_rows) {
    opposite_query.AddKeys(row, spool_.ListOppositeLabelKeys(row));
    positive_query.AddKeys(row, std::array{spool_.MakePositiveLabelKey(row)});
  }
  std::vector<runtime::RowMatch> opposite_matches(keys_.size());
  std::vector<runtime::RowMatch> positive_matches(keys_.size());
  RETURN_IF_ERROR(opposite_query.RaiseMatches(client, opposite_matches));
  RETURN_IF_ERROR(positive_query.RaiseMatches(client, positive_matches));
  std::vector<uint64_t> rows;
  for (const uint64_t row : changed_rows) {
    const bool label = spool_.GetLabel(row);
    const bool is_respelled = std::max(local_matches_[row], learned_matches[row]) == kSimilarId;
    const runtime::RowMatch min_match = is_respelled ? kRespelledId : kSameRow;
    bool is_relabelled = opposite_matches[row] >= min_match;
    if (local_matches_[row] == kChangedValues) {
      is_relabelled |= label != spool_.GetLabel(FindFirstRow(row));
    } else if (learned_matches[row] != kUnknownId) {
      is_relabelled |= label != (positive_matches[row] >= min_match);
    } else {
      const auto spellings = std::ranges::equal_range(
          sorted_rows_, keys_[row].id, {}, [this](uint64_t other) { return keys_[other].id; });
      is_relabelled |= std::ranges::any_of(
          spellings, [&](uint64_t other) { return spool_.GetLabel(other) != label; });
    }
    if (is_relabelled) rows.push_back(row);
  }
  return rows;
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
  ASSIGN_OR_RETURN(const auto matches, FetchRowMatches(client, spool_.id_column(), queried_keys));
  for (size_t index = 0; index < matches.size(); ++index) {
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
  if (rows.empty() && has_learned_ids) {
    ASSIGN_OR_RETURN(rows, FetchFloat32Copies(client, spool_, new_rows));
  }
  if (rows.empty()) return FetchFloat32Originals(client, spool_, new_rows, has_learned_ids);
  return rows;
}

}  // namespace neurocut::tools
