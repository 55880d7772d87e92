#include "tools/file_training/row_keys.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "api/row_key_json.h"
#include "base/bytes.h"
#include "runtime/producer_metadata.h"
#include "tools/client/json_response.h"
#include "tools/file_training/sampled_keys.h"

namespace neurocut::tools {
namespace {

// A tag has the hash of the producer id above the part's row count.
constexpr int kRowCountBits = 32;
// The least share of a part that refuses a file: of equal rows, and of rows with only equal fields.
constexpr double kMinEqualShare = 0.25;
constexpr double kMinChangedShare = 0.75;
// Fewer matches with one part are always taken for chance.
constexpr int kMinMatchCount = 8;

uint32_t HashProducerId(std::string_view producer_id) {
  return static_cast<uint32_t>(HashBytes(producer_id));
}

// A part's first batch stores it, so it expires no later than the part's other keys.
uint64_t ComputePartKey(const std::string& producer_id) { return HashBytes("part " + producer_id); }

// In a file without ids, the first batch of the part after the one with `tag` stores it.
uint64_t ComputeSuccessorKey(uint64_t tag) { return HashBytes("successor", tag); }

// The levels of all row counts fit one query.
constexpr int kProgressLevelsPerBit = 7;

// `row_number` counts the rows of a part from 1, in its send order.
uint64_t ComputeProgressLevel(uint64_t row_number) {
  return static_cast<uint64_t>(kProgressLevelsPerBit * std::log2(row_number));
}

uint64_t ComputeFirstRowNumber(uint64_t level) {
  return static_cast<uint64_t>(
      std::ceil(std::exp2(static_cast<double>(level) / kProgressLevelsPerBit)));
}

// In a file without ids, a part of several batches stores it with each row of `level`.
uint64_t ComputeProgressKey(uint64_t tag, uint64_t level) {
  return HashBytes(ViewBytes(std::array{tag, level}), HashBytes("progress level"));
}

StatusOr<std::vector<uint64_t>> SendTagQuery(BlockingClient& client, std::span<const uint64_t> keys,
                                             uint64_t excluded_tag) {
  const std::string body =
      fmt::format(R"({{"row_keys":"{}","excluded_row_tag":"{}"}})", api::FormatHexIntegers(keys),
                  api::FormatHexIntegers(std::array{excluded_tag}));
  ASSIGN_OR_RETURN(
      const std::string text,
      ConvertResponse(client.Post("/v1/row-keys", body), [](const nlohmann::json& json) {
        return json.at("row_tags").get<std::string>();
      }));
  StatusOr<std::vector<uint64_t>> tags = api::ParseHexIntegers(text, "row_tags", keys.size());
  if (tags.ok() && tags->size() == keys.size()) return tags;
  return MakeResponseError("expected one tag for each row key");
}

struct OwnParts {
  absl::flat_hash_set<uint32_t> producer_id_hashes;
  uint64_t excluded_tag = 0;
  // If set, a partial key counts only if these rows have stored it, which hides later runs.
  const RowSpool* applied_spool = nullptr;
};

struct TaggedRow {
  uint64_t index = 0;
  uint64_t tag = 0;
};

// Returns those of `rows` for which a part other than `own_parts` has the key `get_key(index)`. It
// sends one query at a time, because controllers answer on the thread that commits steps.
StatusOr<std::vector<TaggedRow>> SelectStoredRows(BlockingClient& client,
                                                  std::span<const RowInterval> rows,
                                                  const OwnParts& own_parts, const auto& get_key) {
  std::vector<TaggedRow> stored_rows;
  std::vector<uint64_t> indices;
  std::vector<uint64_t> keys;
  for (const RowInterval& interval : rows) {
    for (uint64_t index = interval.begin; index < interval.end; ++index) {
      indices.push_back(index);
      keys.push_back(get_key(index));
      if (keys.size() < runtime::kMaxQueriedRowKeyCount && index + 1 < rows.back().end) continue;
      ASSIGN_OR_RETURN(const std::vector<uint64_t> tags,
                       SendTagQuery(client, keys, own_parts.excluded_tag));
      for (size_t offset = 0; offset < tags.size(); ++offset) {
        if (tags[offset] == 0 ||
            own_parts.producer_id_hashes.contains(tags[offset] >> kRowCountBits))
          continue;
        stored_rows.push_back({indices[offset], tags[offset]});
      }
      indices.clear();
      keys.clear();
    }
  }
  return stored_rows;
}

std::vector<RowInterval> ListIntervals(std::span<const TaggedRow> rows) {
  std::vector<RowInterval> intervals;
  for (const TaggedRow& row : rows) intervals.push_back({row.index, row.index + 1});
  return MergeIntervals(std::move(intervals));
}

// For a key that omits some columns. The salt keeps it from matching `columns` of a row that lacks
// them.
uint64_t SaltPartialKey(uint64_t key) { return HashBytes("top level", key); }

// Calls `visit_key` with each key that a batch stores for row `index`, except its window's.
void VisitRowKeys(const RowSpool& spool, uint64_t index, const auto& visit_key) {
  const RowSpool::RowKeys& row_keys = spool.row_keys()[index];
  visit_key(row_keys.columns);
  visit_key(row_keys.fields);
  const auto visit_partial_key = [&](uint64_t key) {
    if (key != row_keys.columns && key != row_keys.fields) visit_key(SaltPartialKey(key));
  };
  if (spool.has_top_level_ids()) visit_partial_key(row_keys.top_level_columns);
  if (spool.has_row_ids()) visit_partial_key(row_keys.id_columns);
}

// Like SelectStoredRows for a key of some columns. The stored row may have further ones.
StatusOr<std::vector<TaggedRow>> SelectPartialMatches(BlockingClient& client,
                                                      const std::vector<RowInterval>& rows,
                                                      const OwnParts& own_parts,
                                                      const auto& get_key) {
  const auto select_rows = [&](std::span<const RowInterval> candidates,
                               const auto& get_queried_key) -> StatusOr<std::vector<TaggedRow>> {
    ASSIGN_OR_RETURN(auto stored_rows,
                     SelectStoredRows(client, candidates, own_parts, get_queried_key));
    if (own_parts.applied_spool == nullptr) return stored_rows;
    std::erase_if(stored_rows, [&](const TaggedRow& row) {
      bool is_own_key = false;
      VisitRowKeys(*own_parts.applied_spool, row.index,
                   [&](uint64_t key) { is_own_key |= key == get_queried_key(row.index); });
      return !is_own_key;
    });
    return stored_rows;
  };
  const auto get_salted_key = [&](uint64_t index) { return SaltPartialKey(get_key(index)); };
  ASSIGN_OR_RETURN(auto matches, select_rows(rows, get_salted_key));
  ASSIGN_OR_RETURN(const auto unsalted_matches,
                   select_rows(SubtractIntervals(rows, ListIntervals(matches)), get_key));
  std::ranges::copy(unsalted_matches, std::back_inserter(matches));
  return matches;
}

// Returns those of `rows` whose fields and ids another part has. A column such as an email address
// is an id column only in small files, so that part may have had a few more or fewer.
StatusOr<std::vector<TaggedRow>> SelectIdMatches(BlockingClient& client, const RowSpool& spool,
                                                 std::vector<RowInterval> rows,
                                                 const OwnParts& own_parts) {
  constexpr size_t kMaxCountDifference = 4;
  const RankedColumns& ranked = spool.ranked_columns();
  std::vector<TaggedRow> id_matches;
  if (ranked.id_column_count == 0) return id_matches;
  const size_t min_count =
      ranked.id_column_count - std::min(ranked.id_column_count - 1, kMaxCountDifference);
  const size_t max_count =
      std::min(ranked.columns.size(), ranked.id_column_count + kMaxCountDifference);
  for (size_t count = min_count; count <= max_count; ++count) {
    // Files that are sorted alike have equal fields under many equal row numbers.
    if (ranked.AreRowNumbers(count)) continue;
    const auto get_key = [&](uint64_t index) { return spool.ComputeIdKey(index, ranked, count); };
    ASSIGN_OR_RETURN(const auto matches, SelectPartialMatches(client, rows, own_parts, get_key));
    std::ranges::copy_if(matches, std::back_inserter(id_matches), [&](const TaggedRow& row) {
      return get_key(row.index) != spool.row_keys()[row.index].fields;
    });
    rows = SubtractIntervals(std::move(rows), ListIntervals(id_matches));
  }
  return id_matches;
}

// Whether one part has more of `id_matches` than chance explains, although each file may number its
// rows from 1. Two unrelated rows with one number are as likely to have equal fields as two rows of
// this file. A Poisson count reaches the limit below for about 1 part in 30 million, at worst.
bool ExceedsChanceMatches(const RowSpool& spool, uint64_t compared_row_count,
                          std::span<const TaggedRow> id_matches) {
  if (id_matches.empty()) return false;
  absl::flat_hash_map<uint64_t, uint32_t> counts;  // By RowKeys::fields.
  double pair_count = 0;
  for (const RowSpool::RowKeys& keys : spool.row_keys()) pair_count += counts[keys.fields]++;
  const auto row_count = static_cast<double>(spool.row_count());
  const double match_probability = 2 * pair_count / std::max(row_count * (row_count - 1), 1.0);
  absl::flat_hash_map<uint64_t, double> match_counts;  // By tag.
  return std::ranges::any_of(id_matches, [&](const TaggedRow& row) {
    const auto shared_id_count =
        static_cast<double>(std::min<uint64_t>(static_cast<uint32_t>(row.tag), compared_row_count));
    return ++match_counts[row.tag] >=
           kMinMatchCount + std::round(3 * match_probability * shared_id_count);
  });
}

// If ids confirm some of `repeats`, then the earlier file had the same id columns, and the others
// may be new events. Removes and returns those.
std::vector<RowInterval> ExtractUnconfirmedRows(std::vector<RowInterval>& repeats,
                                                std::span<const TaggedRow> column_matches,
                                                std::span<const TaggedRow> id_matches) {
  repeats = MergeIntervals(std::move(repeats));
  std::vector<RowInterval> unconfirmed_rows = SubtractIntervals(
      SubtractIntervals(repeats, ListIntervals(column_matches)), ListIntervals(id_matches));
  if (CountRows(unconfirmed_rows) == CountRows(repeats)) return {};
  repeats = SubtractIntervals(std::move(repeats), unconfirmed_rows);
  return unconfirmed_rows;
}

// Adds those of `rows` that are not repeated.
void AddUncertainRows(std::vector<RowInterval> rows, RowMatches& matches) {
  matches.absent_rows = SubtractIntervals(matches.absent_rows, rows);
  std::ranges::copy(matches.uncertain_rows, std::back_inserter(rows));
  matches.uncertain_rows = SubtractIntervals(std::move(rows), matches.repeated_rows);
}

// Likewise.
void AddAmbiguousRows(std::vector<RowInterval> rows, RowMatches& matches) {
  std::ranges::copy(matches.ambiguous_rows, std::back_inserter(rows));
  matches.ambiguous_rows = SubtractIntervals(std::move(rows), matches.repeated_rows);
  AddUncertainRows(matches.ambiguous_rows, matches);
}

void AddIdMatches(const RowSpool& spool, uint64_t compared_row_count,
                  std::span<const TaggedRow> id_matches, RowMatches& matches) {
  if (ExceedsChanceMatches(spool, compared_row_count, id_matches)) {
    AddAmbiguousRows(ListIntervals(id_matches), matches);
  } else {
    AddUncertainRows(ListIntervals(id_matches), matches);
  }
}

std::vector<TaggedRow> RemoveRowsWithoutIds(const RowSpool& spool, std::vector<TaggedRow> rows) {
  std::erase_if(rows, [&](const TaggedRow& row) { return !spool.HasIdValue(row.index); });
  return rows;
}

using PartRowCounts = absl::flat_hash_map<uint64_t, uint64_t>;  // By tag.

// Returns the row counts of the parts of `rows`. For a part with progress keys and enough of `rows`
// to matter, it omits the levels whose rows are all unsent, undone or expired.
StatusOr<PartRowCounts> FetchPartRowCounts(BlockingClient& client,
                                           std::span<const TaggedRow> rows) {
  PartRowCounts row_counts;
  absl::flat_hash_map<uint64_t, uint64_t> match_counts;  // By tag.
  for (const TaggedRow& row : rows) {
    uint64_t& row_count =
        row_counts.try_emplace(row.tag, static_cast<uint32_t>(row.tag)).first->second;
    if (++match_counts[row.tag] != kMinMatchCount) continue;
    std::array<uint64_t, kProgressLevelsPerBit * kRowCountBits + 1> keys{};
    for (size_t index = 0; index < keys.size(); ++index)
      keys[index] = ComputeProgressKey(row.tag, index);
    ASSIGN_OR_RETURN(const std::vector<uint64_t> tags, FetchTags(client, keys));
    uint64_t max_row_count = 0;
    for (size_t level = 0; level < tags.size(); ++level) {
      if (tags[level] == 0) continue;
      max_row_count += ComputeFirstRowNumber(level + 1) - ComputeFirstRowNumber(level);
    }
    if (max_row_count > 0) row_count = std::min(row_count, max_row_count);
  }
  return row_counts;
}

struct SharedRows {
  std::vector<TaggedRow> suspected;  // Their part has a large share of equal rows.
  std::vector<TaggedRow> repeated;   // Chance does not explain that share.
};

// Classifies `rows`, whose `key` equals that of an earlier row.
//
// In independent samples of one distribution, a row is as likely to equal a given row of the part
// as one of its own file. So each pair of equal rows in the file predicts `matches_per_pair` rows
// that occur once in it and also in the part. Chance exceeds the limit below for under 1 part in
// 100 million. Events that recur once in each file are not independent, hence `min_share`.
//
// A tag names only the oldest part with a key. So a part is taken to have as large a share of rows
// with other tags as the rest of the file has.
StatusOr<SharedRows> ClassifyEqualRows(BlockingClient& client, const RowSpool& spool,
                                       uint64_t RowSpool::RowKeys::* key, double min_share,
                                       uint64_t compared_row_count,
                                       std::span<const TaggedRow> rows) {
  absl::flat_hash_map<uint64_t, uint32_t> counts;  // By key.
  for (const RowSpool::RowKeys& keys : spool.row_keys()) ++counts[keys.*key];
  const auto pair_count = static_cast<double>(
      std::ranges::count_if(counts, [](const auto& entry) { return entry.second == 2; }));
  absl::flat_hash_map<uint64_t, double> match_counts;  // By tag.
  double total_match_count = 0;
  for (const TaggedRow& row : rows) {
    if (counts[spool.row_keys()[row.index].*key] != 1) continue;
    ++match_counts[row.tag];
    ++total_match_count;
  }
  ASSIGN_OR_RETURN(const PartRowCounts part_row_counts, FetchPartRowCounts(client, rows));
  SharedRows shared;
  for (const TaggedRow& row : rows) {
    const auto part_row_count = static_cast<double>(part_row_counts.at(row.tag));
    const double match_count = match_counts[row.tag];
    const auto row_count = static_cast<double>(compared_row_count);
    const double min_count = min_share * std::min(part_row_count, row_count);
    const double hidden_share =
        (total_match_count - match_count) / std::max(row_count - match_count, 1.0);
    if (total_match_count < min_count || match_count < min_count * (1 - hidden_share)) {
      continue;
    }
    shared.suspected.push_back(row);
    const double matches_per_pair = 2 * part_row_count / static_cast<double>(spool.row_count());
    if (match_count >= matches_per_pair * (3 * pair_count + 20) + kMinMatchCount)
      shared.repeated.push_back(row);
  }
  return shared;
}

// Returns the runs of matching windows that chance does not explain. In a file of few distinct
// rows, one window can equal one of millions by chance.
std::vector<RowInterval> SelectImprobableRuns(std::span<const uint64_t> row_hashes,
                                              std::span<const TaggedRow> last_rows) {
  constexpr double kMaxBitsPerRow = 8;
  constexpr double kMinBitsPerRun = 64;
  if (last_rows.empty()) return {};
  absl::flat_hash_map<uint64_t, uint32_t> counts;  // By row hash.
  for (const uint64_t hash : row_hashes) ++counts[hash];
  std::vector<RowInterval> runs;
  for (const TaggedRow& row : last_rows) {
    runs.push_back({FindWindowBegin(row_hashes, row.index), row.index + 1});
  }
  runs = MergeIntervals(std::move(runs));
  std::erase_if(runs, [&](RowInterval run) {
    double bits = 0;
    for (const uint64_t hash : row_hashes.subspan(run.begin, run.size())) {
      const double row_bits = std::log2(static_cast<double>(row_hashes.size()) / counts[hash]);
      bits += counts[hash] == 1 ? kMaxBitsPerRow : std::min(row_bits, kMaxBitsPerRow);
    }
    return bits < kMinBitsPerRun;
  });
  return runs;
}

}  // namespace

uint64_t ComputePartTag(const std::string& producer_id, uint64_t row_count) {
  return uint64_t{HashProducerId(producer_id)} << kRowCountBits |
         std::min<uint64_t>(row_count, UINT32_MAX);
}

StatusOr<std::vector<uint64_t>> FetchTags(BlockingClient& client, std::span<const uint64_t> keys) {
  std::vector<uint64_t> all_tags;
  while (!keys.empty()) {
    const size_t key_count = std::min<size_t>(keys.size(), runtime::kMaxQueriedRowKeyCount);
    ASSIGN_OR_RETURN(const auto tags,
                     SendTagQuery(client, keys.first(key_count), /*excluded_tag=*/0));
    std::ranges::copy(tags, std::back_inserter(all_tags));
    keys = keys.subspan(key_count);
  }
  return all_tags;
}

StatusOr<bool> HasAllRowKeys(BlockingClient& client, const std::string& producer_id) {
  ASSIGN_OR_RETURN(const auto tags, FetchTags(client, std::array{ComputePartKey(producer_id)}));
  return tags.front() != 0;
}

StatusOr<std::vector<uint64_t>> FetchSuccessorTags(BlockingClient& client, uint64_t tag) {
  std::vector<uint64_t> successor_tags;
  while (true) {
    ASSIGN_OR_RETURN(const auto tags, FetchTags(client, std::array{ComputeSuccessorKey(tag)}));
    tag = tags.front();
    // Two parts of one file can have the same tag, which would form a cycle.
    if (tag == 0 || std::ranges::count(successor_tags, tag) > 0) return successor_tags;
    successor_tags.push_back(tag);
  }
}

std::string FileRowKeys::FormatBatchMembers(const FilePart& part,
                                            std::span<const uint64_t> row_indices,
                                            uint64_t end_offset, bool is_first_batch,
                                            std::optional<uint64_t> searched_version) const {
  std::vector<uint64_t> keys;
  absl::flat_hash_set<uint64_t> distinct_keys = {kNoWindow};
  const auto add_key = [&](uint64_t key) {
    if (distinct_keys.insert(key).second) keys.push_back(key);
  };
  for (const uint64_t index : row_indices) {
    if (spool_.HasIdValue(index)) add_key(spool_.row_keys()[index].columns);
  }
  const size_t unique_key_count = searched_version && spool_.has_row_ids() ? keys.size() : 0;
  if (is_first_batch) add_key(ComputePartKey(part.producer_id));
  const uint64_t tag = ComputePartTag(part.producer_id, part.rows.size());
  if (!spool_.has_row_ids() && is_first_batch && part.previous_part_tag != 0) {
    add_key(ComputeSuccessorKey(part.previous_part_tag));
  }
  if (!spool_.has_row_ids() && row_indices.size() < part.rows.size()) {
    for (uint64_t offset = end_offset - row_indices.size(); offset < end_offset; ++offset) {
      add_key(ComputeProgressKey(tag, ComputeProgressLevel(offset + 1)));
    }
  }
  for (const uint64_t index : row_indices) {
    VisitRowKeys(spool_, index, add_key);
    add_key(anchors_.window_hashes()[index]);
  }
  for (const uint64_t index : row_indices)
    std::ranges::for_each(ListSampledKeys(spool_, index), add_key);
  // Only sampled keys exceed the limit, and that of one window, whose rows adjacent windows cover.
  keys.resize(std::min(keys.size(), runtime::kMaxRowKeysPerRow * row_indices.size()));
  return fmt::format(
      R"("row_keys":"{}","row_tag":"{}","unique_key_count":{},"unique_after_version":{})",
      api::FormatHexIntegers(keys), api::FormatHexIntegers(std::array{tag}), unique_key_count,
      searched_version.value_or(0));
}

StatusOr<RowMatches> FileRowKeys::MatchRows(BlockingClient& client, std::vector<RowInterval> rows,
                                            const RowSearch& search) const {
  rows = MergeIntervals(std::move(rows));
  OwnParts own_parts{.excluded_tag = search.excluded_tag};
  if (search.newest_tag != 0) own_parts.applied_spool = &spool_;
  for (const uint64_t tag : search.own_tags)
    own_parts.producer_id_hashes.insert(tag >> kRowCountBits);
  const std::span<const RowSpool::RowKeys> keys = spool_.row_keys();
  const auto select_field_matches = [&](std::span<const RowInterval> queried_rows,
                                        uint64_t excluded_tag) {
    return SelectStoredRows(client, queried_rows, OwnParts{.excluded_tag = excluded_tag},
                            [&](uint64_t index) { return keys[index].fields; });
  };
  std::vector<RowInterval> searched_rows = rows;
  if (search.sent_tag != 0) {
    ASSIGN_OR_RETURN(const auto shared_rows, select_field_matches(rows, search.sent_tag));
    searched_rows = ListIntervals(shared_rows);
  }
  // A tag names only the oldest part with a key, so an own part's tag can hide another file's row.
  ASSIGN_OR_RETURN(auto field_matches, select_field_matches(searched_rows, search.excluded_tag));
  std::erase_if(field_matches, [&](const TaggedRow& row) { return row.tag == search.newest_tag; });
  if (field_matches.empty()) return RowMatches{.absent_rows = std::move(rows)};
  const std::vector<RowInterval> candidates = ListIntervals(field_matches);
  std::erase_if(field_matches, [&](const TaggedRow& row) {
    return own_parts.producer_id_hashes.contains(row.tag >> kRowCountBits);
  });
  RowMatches matches{.absent_rows = SubtractIntervals(rows, candidates)};
  ASSIGN_OR_RETURN(const auto column_matches,
                   SelectStoredRows(client, candidates, own_parts,
                                    [&](uint64_t index) { return keys[index].columns; }));
  ASSIGN_OR_RETURN(const auto window_matches,
                   SelectStoredRows(client, candidates, own_parts, [&](uint64_t index) {
                     return anchors_.window_hashes()[index];
                   }));
  ASSIGN_OR_RETURN(
      const auto id_matches,
      SelectIdMatches(client, spool_, SubtractIntervals(candidates, ListIntervals(column_matches)),
                      own_parts));
  matches.equal_rows = ListIntervals(column_matches);
  SharedRows shared = {column_matches, RemoveRowsWithoutIds(spool_, column_matches)};
  if (!spool_.has_row_ids()) {
    ASSIGN_OR_RETURN(shared, ClassifyEqualRows(client, spool_, &RowSpool::RowKeys::columns,
                                               kMinEqualShare, CountRows(rows), column_matches));
  }
  // A column such as an export date or a status may differ between two copies of a row.
  ASSIGN_OR_RETURN(const SharedRows shared_fields,
                   ClassifyEqualRows(client, spool_, &RowSpool::RowKeys::fields,
                                     shared.repeated.empty() ? kMinChangedShare : 0,
                                     CountRows(rows), field_matches));
  const std::vector<TaggedRow>& changed_rows = shared_fields.repeated;
  std::vector<RowInterval> repeats = SelectImprobableRuns(spool_.row_hashes(), window_matches);
  if (!repeats.empty()) {
    for (const TaggedRow& row : window_matches) matches.repeated_part_tags.insert(row.tag);
  }
  for (const TaggedRow& row : shared.repeated.empty() ? changed_rows : shared.repeated) {
    repeats.push_back({row.index, row.index + 1});
    matches.repeated_part_tags.insert(row.tag);
  }
  // A window may have rows outside `rows`, or rows that an interrupted run has not sent.
  matches.repeated_rows = SubtractIntervals(candidates, SubtractIntervals(candidates, repeats));
  // A tag names only the oldest part with a key, so any equal row may be from the repeated part.
  matches.uncertain_rows = SubtractIntervals(
      changed_rows.empty()
          ? ListIntervals(shared.repeated.empty() ? shared.suspected : column_matches)
          : candidates,
      matches.repeated_rows);
  if (spool_.has_row_ids() && !shared.repeated.empty()) {
    matches.absent_rows = SubtractIntervals(rows, matches.repeated_rows);
  }
  if (spool_.has_row_ids()) {
    AddUncertainRows(ExtractUnconfirmedRows(matches.repeated_rows, column_matches, id_matches),
                     matches);
    AddIdMatches(spool_, CountRows(rows), id_matches, matches);
  }
  if (spool_.has_top_level_ids()) {
    ASSIGN_OR_RETURN(const auto top_level_matches,
                     SelectPartialMatches(
                         client, SubtractIntervals(candidates, matches.repeated_rows), own_parts,
                         [&](uint64_t index) { return keys[index].top_level_columns; }));
    AddAmbiguousRows(ListIntervals(RemoveRowsWithoutIds(spool_, top_level_matches)), matches);
  }
  return matches;
}

void FileRowKeys::MatchOwnRows(uint64_t first_row_index, RowMatches& matches) const {
  if (first_row_index == 0 || first_row_index == spool_.row_count()) return;
  const auto select_equal_rows = [&](const auto& get_key) {
    absl::flat_hash_map<uint64_t, bool> has_earlier_row;  // By the key of a later row.
    for (uint64_t index = first_row_index; index < spool_.row_count(); ++index) {
      if (get_key(index) != kNoWindow) has_earlier_row[get_key(index)] = false;
    }
    for (uint64_t index = 0; index < first_row_index; ++index) {
      const auto found = has_earlier_row.find(get_key(index));
      if (found != has_earlier_row.end()) found->second = true;
    }
    std::vector<TaggedRow> rows;
    for (uint64_t index = first_row_index; index < spool_.row_count(); ++index) {
      if (has_earlier_row[get_key(index)])
        rows.push_back({index, ComputePartTag("", first_row_index)});
    }
    return rows;
  };
  std::vector<RowInterval> repeats = SelectImprobableRuns(
      spool_.row_hashes(),
      select_equal_rows([&](uint64_t index) { return anchors_.window_hashes()[index]; }));
  repeats = SubtractIntervals(std::move(repeats), {{0, first_row_index}});
  std::vector<TaggedRow> id_matches;
  std::vector<RowInterval> unconfirmed_rows;
  const std::span<const RowSpool::RowKeys> keys = spool_.row_keys();
  const auto column_matches =
      select_equal_rows([&](uint64_t index) { return keys[index].columns; });
  std::ranges::copy(ListIntervals(column_matches), std::back_inserter(matches.equal_rows));
  matches.equal_rows = MergeIntervals(std::move(matches.equal_rows));
  if (spool_.PrefixHasRowIds(first_row_index)) {
    const RankedColumns ranked = spool_.RankColumns(first_row_index);
    const size_t count = ranked.id_column_count;
    const bool restarts_row_numbers =
        ranked.AreRowNumbers(count) &&
        ranked.HashValues(first_row_index, count) == ranked.HashValues(0, count);
    id_matches = select_equal_rows([&](uint64_t index) {
      const uint64_t key = spool_.ComputeIdKey(index, ranked, count);
      return key == keys[index].fields || restarts_row_numbers ? kNoWindow : key;
    });
    std::ranges::copy(ListIntervals(RemoveRowsWithoutIds(spool_, column_matches)),
                      std::back_inserter(repeats));
    unconfirmed_rows = ExtractUnconfirmedRows(repeats, column_matches, id_matches);
    std::ranges::copy(ListIntervals(column_matches), std::back_inserter(unconfirmed_rows));
  }
  std::ranges::copy(matches.repeated_rows, std::back_inserter(repeats));
  matches.repeated_rows = MergeIntervals(std::move(repeats));
  AddUncertainRows(std::move(unconfirmed_rows), matches);
  AddIdMatches(spool_, spool_.row_count() - first_row_index, id_matches, matches);
  matches.absent_rows = SubtractIntervals(matches.absent_rows, matches.repeated_rows);
  if (!spool_.has_top_level_ids()) return;
  // Timestamps that differ within a second show that two rows of one file are different events.
  const auto get_top_level_key = [&](uint64_t index) {
    return spool_.row_keys()[index].top_level_columns + spool_.row_keys()[index].timestamps;
  };
  AddAmbiguousRows(
      ListIntervals(RemoveRowsWithoutIds(spool_, select_equal_rows(get_top_level_key))), matches);
}

}  // namespace neurocut::tools
