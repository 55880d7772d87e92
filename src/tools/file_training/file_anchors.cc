#include "tools/file_training/file_anchors.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <bit>
#include <deque>
#include <map>
#include <numeric>
#include <ranges>

#include "base/bytes.h"
#include "runtime/producer_metadata.h"

namespace neurocut::tools {
namespace {

// Stored anchors depend on these four.
constexpr size_t kWindowDistinctRows = 8;
constexpr size_t kMaxWindowRows = 256;
constexpr size_t kLowestRowCount = 12;  // In the anchor of a file's lowest row hashes.
constexpr uint64_t kLowestRowsSeed = 1;

// A part's long intervals have this many windows, or this share of them if that is more.
constexpr uint64_t kMinStoredIntervalSize = 1000;
constexpr uint64_t kStoredIntervalsPerPart = 16;
// A search queries each window of this many rows. In a longer file it queries the lowest of each
// interval, and so may miss a part with fewer windows than that.
constexpr uint64_t kIntervalsPerSearch = 100'000;
constexpr uint64_t kMaxQueriedIntervalSize = 64;
// The search tries each subset of kLowestRowCount among these.
constexpr size_t kQueriedLowestRowCount = 15;
// Independent files share single rows if they are short, or if rows often repeat. A row that occurs
// once is in the next such file about twice as often as the ratio of pairs to single rows says.
constexpr size_t kMinSingleRowCount = 64;
constexpr double kMaxPairsPerSingleRow = 0.075;

// The position of a window in its file. Stored as varints, before the part's producer id.
struct AnchorMetadata {
  std::string Encode() const {
    std::string bytes;
    for (const uint64_t value : {rows.begin, rows.end, row_index, previous_distance, next_distance})
      AppendVarint(bytes, value);
    const bool fits = bytes.size() + 1 + producer_id.size() <= runtime::kMaxProducerMetadataBytes;
    AppendVarint(bytes, fits ? producer_id.size() : 0);
    if (fits) bytes += producer_id;
    bytes.resize(std::max(bytes.size(), runtime::kMinProducerMetadataBytes));
    return bytes;
  }

  static AnchorMetadata Parse(std::string_view bytes) {
    ByteReader reader(bytes);
    return {{reader.ReadVarint(), reader.ReadVarint()},
            reader.ReadVarint(),
            reader.ReadVarint(),
            reader.ReadVarint(),
            std::string(reader.ReadBytes(reader.ReadVarint()))};
  }

  RowInterval rows;        // Of the part.
  uint64_t row_index = 0;  // Of the window's last row.
  // From row_index to the first row of the previous anchor's window, and to the last row of the
  // next one's. 0 if the part has no such window.
  uint64_t previous_distance = 0;
  uint64_t next_distance = 0;
  std::string producer_id;
};

// Returns the ascending row indices of the lowest hash in each prefix of `rows`, in each suffix,
// and in each interval of `interval_size` rows.
std::vector<uint64_t> SelectWindows(std::span<const uint64_t> hashes, RowInterval rows,
                                    uint64_t interval_size) {
  std::vector<uint64_t> selected;
  std::deque<uint64_t> candidates;  // The suffix minima of the present interval.
  const auto select_window = [&](uint64_t index) {
    if (hashes[index] != kNoWindow && (selected.empty() || selected.back() < index)) {
      selected.push_back(index);
    }
  };
  for (uint64_t index = rows.begin; index < rows.end; ++index) {
    while (!candidates.empty() && hashes[candidates.back()] > hashes[index]) candidates.pop_back();
    candidates.push_back(index);
    if (candidates.front() + interval_size <= index) candidates.pop_front();
    select_window(candidates.front());
  }
  std::ranges::for_each(candidates, select_window);
  return selected;
}

// Returns the keys that do not depend on the order of `row_hashes`: their sum, and the hash of each
// subset of kLowestRowCount among the lowest `candidate_count` that occur once.
std::vector<uint64_t> ListUnorderedKeys(std::span<const uint64_t> row_hashes,
                                        size_t candidate_count) {
  std::vector<uint64_t> sorted(row_hashes.begin(), row_hashes.end());
  std::ranges::sort(sorted);
  std::vector<uint64_t> lowest_singles;
  std::array<size_t, 4> counts{};  // Of the hashes that occur once, twice, or more often.
  for (auto first = sorted.begin(); first != sorted.end();) {
    const auto end =
        std::find_if(first, sorted.end(), [&](uint64_t hash) { return hash != *first; });
    ++counts[std::min<size_t>(end - first, 3)];
    if (end - first == 1 && lowest_singles.size() < candidate_count)
      lowest_singles.push_back(*first);
    first = end;
  }
  if (counts[1] + counts[2] + counts[3] < kWindowDistinctRows) return {};
  std::vector<uint64_t> keys = {std::reduce(row_hashes.begin(), row_hashes.end())};
  if (counts[1] < kMinSingleRowCount || counts[2] > kMaxPairsPerSingleRow * counts[1]) return keys;
  for (uint32_t subset = 0; subset < 1U << candidate_count; ++subset) {
    if (std::popcount(subset) != kLowestRowCount) continue;
    std::string bytes;
    for (size_t index = 0; index < candidate_count; ++index) {
      if ((subset >> index & 1) != 0) AppendValue(bytes, lowest_singles[index]);
    }
    keys.push_back(HashBytes(bytes, kLowestRowsSeed));
  }
  return keys;
}

struct AnchorMatch {
  size_t key_index = 0;
  AnchorMetadata metadata;
  bool is_undone = false;
};

// An anchor cannot change, so rows that are learned again after a rollback store the hash of its
// key. This replaces each undone one of `keys` by the next such key, and returns the newest
// anchors.
StatusOr<std::vector<AnchorMatch>> FetchAnchors(BlockingClient& client, std::span<uint64_t> keys) {
  constexpr size_t kKeysPerRound = 4096;
  std::vector<AnchorMatch> matches;
  for (size_t first = 0; first < keys.size(); first += kKeysPerRound) {
    std::vector<std::string> ids;
    for (const uint64_t key : keys.subspan(first) | std::views::take(kKeysPerRound)) {
      ids.push_back(FormatAnchorId(key));
    }
    ASSIGN_OR_RETURN(auto producers, FetchProducers(client, ids));
    for (size_t index = first; ProducerDescription & anchor : producers) {
      if (anchor.is_used()) matches.emplace_back();
      while (anchor.is_used()) {
        const bool is_undone = anchor.undone_batches == ProducerDescription::UndoneBatches::kAll;
        matches.back() = {index, AnchorMetadata::Parse(anchor.metadata), is_undone};
        if (!is_undone) break;
        keys[index] = HashBytes(ViewBytes(keys.subspan(index, 1)));
        ASSIGN_OR_RETURN(anchor, FetchProducer(client, FormatAnchorId(keys[index])));
      }
      ++index;
    }
  }
  return matches;
}

// Both functions extend `overlap` from a matching window, whose last row is `index`, toward an end
// of the stored part, within `rows`. If an anchor on the way has not matched, that extension is
// uncertain.
void PlaceBegin(const AnchorMetadata& anchor, uint64_t index, RowInterval rows, Overlap& overlap) {
  const uint64_t offset = index - rows.begin;
  uint64_t distance = anchor.row_index - anchor.rows.begin;
  // Fewer rows of the preceding part have no window in this file.
  if (distance + kWindowDistinctRows > offset) distance = anchor.row_index;
  const uint64_t begin = index - std::min(distance, offset);
  if (anchor.previous_distance != 0 && anchor.previous_distance <= offset) {
    overlap.uncertain_rows.push_back({begin, overlap.rows.begin});
  } else {
    overlap.rows.begin = std::min(overlap.rows.begin, begin);
  }
}

void PlaceEnd(const AnchorMetadata& anchor, uint64_t index, RowInterval rows, Overlap& overlap) {
  const uint64_t end =
      index + std::clamp<uint64_t>(anchor.rows.end - anchor.row_index, 1, rows.end - index);
  if (anchor.next_distance != 0 && anchor.next_distance < rows.end - index) {
    overlap.uncertain_rows.push_back({overlap.rows.end, end});
  } else {
    overlap.rows.end = end;
  }
}

}  // namespace

std::string FormatAnchorId(uint64_t hash) { return fmt::format("anchor-{:016x}", hash); }

uint64_t FindWindowBegin(std::span<const uint64_t> row_hashes, uint64_t row_index) {
  absl::flat_hash_set<uint64_t> hashes = {row_hashes[row_index]};
  while (row_index > 0 && hashes.size() < kWindowDistinctRows)
    hashes.insert(row_hashes[--row_index]);
  return row_index;
}

FileAnchors::FileAnchors(std::span<const uint64_t> row_hashes)
    : row_hashes_(row_hashes), window_hashes_(row_hashes.size(), kNoWindow) {
  absl::flat_hash_map<uint64_t, uint32_t> counts;  // Of the rows [begin, index].
  size_t begin = 0;
  for (size_t index = 0; index < row_hashes.size(); ++index) {
    ++counts[row_hashes[index]];
    // Removes first rows for as long as the rest has enough distinct ones.
    while (true) {
      const auto first = counts.find(row_hashes[begin]);
      const bool is_needed = counts.size() - (first->second == 1 ? 1 : 0) < kWindowDistinctRows;
      if (is_needed && index - begin < kMaxWindowRows) break;
      if (--first->second == 0) counts.erase(first);
      ++begin;
    }
    if (counts.size() < kWindowDistinctRows) continue;
    window_hashes_[index] = HashBytes(ViewBytes(row_hashes.subspan(begin, index + 1 - begin)));
    has_windows_ = true;
  }
}

StatusOr<std::vector<Anchor>> FileAnchors::ListUnusedAnchors(BlockingClient& client,
                                                             const std::string& producer_id,
                                                             RowInterval rows) const {
  std::vector<uint64_t> keys = ListUnorderedKeys(row_hashes_.first(rows.end), kLowestRowCount);
  // Sorting may leave the earlier parts as they are, and a search then sees only this one's rows.
  if (rows.begin > 0) {
    const auto part_hashes = row_hashes_.subspan(rows.begin, rows.size());
    for (const uint64_t key : ListUnorderedKeys(part_hashes, kLowestRowCount)) {
      if (std::ranges::count(keys, key) == 0) keys.push_back(key);
    }
  }
  const size_t unordered_count = keys.size();
  std::vector<AnchorMetadata> metadata(keys.size(), {.rows = rows, .producer_id = producer_id});
  absl::flat_hash_set<uint64_t> distinct_keys;
  const uint64_t interval_size =
      std::max(kMinStoredIntervalSize, rows.size() / kStoredIntervalsPerPart);
  for (const uint64_t index : SelectWindows(window_hashes_, rows, interval_size)) {
    if (keys.size() + 2 == runtime::kMaxAnchorCount) break;  // The caller may add two.
    if (!distinct_keys.insert(window_hashes_[index]).second) continue;
    AnchorMetadata anchor{.rows = rows, .row_index = index, .producer_id = producer_id};
    if (keys.size() > unordered_count) {
      AnchorMetadata& previous = metadata.back();
      previous.next_distance = index - previous.row_index;
      const uint64_t previous_begin = FindWindowBegin(row_hashes_, previous.row_index);
      if (previous_begin >= rows.begin) anchor.previous_distance = index - previous_begin;
    }
    keys.push_back(window_hashes_[index]);
    metadata.push_back(std::move(anchor));
  }
  ASSIGN_OR_RETURN(std::vector<AnchorMatch> matches, FetchAnchors(client, keys));
  std::erase_if(matches, std::mem_fn(&AnchorMatch::is_undone));
  std::vector<Anchor> anchors;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (std::ranges::count(matches, index, &AnchorMatch::key_index) > 0) continue;
    anchors.push_back({FormatAnchorId(keys[index]), metadata[index].Encode()});
  }
  return anchors;
}

StatusOr<std::vector<Overlap>> FileAnchors::FindOverlaps(BlockingClient& client,
                                                         std::span<const FilePart> parts) const {
  const RowInterval rows = {parts.empty() ? 0 : parts.back().rows.end, row_hashes_.size()};
  const uint64_t interval_size = std::clamp<uint64_t>(
      (rows.size() + kIntervalsPerSearch - 1) / kIntervalsPerSearch, 1, kMaxQueriedIntervalSize);
  const std::vector<uint64_t> indices = SelectWindows(window_hashes_, rows, interval_size);
  std::vector<uint64_t> keys(indices.size());
  std::ranges::transform(indices, keys.begin(),
                         [this](uint64_t row) { return window_hashes_[row]; });
  std::ranges::copy(ListUnorderedKeys(row_hashes_.subspan(rows.begin), kQueriedLowestRowCount),
                    std::back_inserter(keys));
  // Several parts may have been sorted together. The whole file's lowest rows would also match a
  // file that shares only `parts`.
  if (rows.begin > 0 && rows.size() > 0) {
    keys.push_back(std::reduce(row_hashes_.begin(), row_hashes_.end()));
  }
  ASSIGN_OR_RETURN(const std::vector<AnchorMatch> matches, FetchAnchors(client, keys));
  std::map<std::pair<std::string, uint64_t>, std::vector<AnchorMatch>> matches_by_part;
  for (const AnchorMatch& match : matches) {
    // A file may repeat its own rows.
    if (std::ranges::count(parts, match.metadata.producer_id, &FilePart::producer_id) > 0) continue;
    matches_by_part[{match.metadata.producer_id, match.metadata.rows.size()}].push_back(match);
  }
  std::vector<Overlap> overlaps;
  for (auto& [part, windows] : matches_by_part) {
    Overlap& overlap = overlaps.emplace_back(
        Overlap{part.first, windows.front().metadata.rows, /*rows=*/{}, windows.front().is_undone});
    std::erase_if(windows,
                  [&](const AnchorMatch& match) { return match.key_index >= indices.size(); });
    if (windows.empty()) continue;
    const uint64_t first_index = indices[windows.front().key_index];
    const uint64_t last_index = indices[windows.back().key_index];
    overlap.rows = {std::max(FindWindowBegin(row_hashes_, first_index), rows.begin),
                    last_index + 1};
    PlaceBegin(windows.front().metadata, first_index, rows, overlap);
    PlaceEnd(windows.back().metadata, last_index, rows, overlap);
  }
  return overlaps;
}

}  // namespace neurocut::tools
