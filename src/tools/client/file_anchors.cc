#include "tools/client/file_anchors.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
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
constexpr size_t kLowestRowCount = 6;  // In the anchor of a file's lowest row hashes.
constexpr uint64_t kLowestRowsSeed = 1;

constexpr uint64_t kNoWindow = UINT64_MAX;
// A part's long intervals have this many windows, or this share of them if that is more.
constexpr uint64_t kMinStoredIntervalSize = 1000;
constexpr uint64_t kStoredIntervalsPerPart = 16;
// A search finds every part that has this many windows, and all of them in the file.
constexpr uint64_t kMaxQueriedIntervalSize = 64;
constexpr uint64_t kIntervalsPerSearch = 512;
// Once the file is certain to be refused, a denser search finds the extent of the overlap.
constexpr uint64_t kIntervalsPerDenseSearch = 100'000;
// The search tries each subset of kLowestRowCount among these.
constexpr size_t kQueriedLowestRowCount = 10;
// Independent files share single rows if they are short, or if rows often repeat.
constexpr size_t kMinRowCountForLowestRows = 64;
constexpr double kMinDistinctShareForLowestRows = 0.99;

// The position of a window in its file. Stored as varints, before the part's producer id.
struct AnchorMetadata {
  std::string Encode() const {
    std::string bytes;
    for (const uint64_t value : {rows.begin, rows.end, row_index}) AppendVarint(bytes, value);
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
            std::string(reader.ReadBytes(reader.ReadVarint()))};
  }

  RowInterval rows;        // Of the part.
  uint64_t row_index = 0;  // Of the window's last row.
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
// subset of kLowestRowCount among the lowest `candidate_count`.
std::vector<uint64_t> ListUnorderedKeys(std::span<const uint64_t> row_hashes,
                                        size_t candidate_count) {
  std::vector<uint64_t> sorted(row_hashes.begin(), row_hashes.end());
  std::ranges::sort(sorted);
  sorted.erase(std::ranges::unique(sorted).begin(), sorted.end());
  if (sorted.size() < kWindowDistinctRows) return {};
  std::vector<uint64_t> keys = {std::reduce(row_hashes.begin(), row_hashes.end())};
  if (sorted.size() < kMinRowCountForLowestRows ||
      sorted.size() < kMinDistinctShareForLowestRows * row_hashes.size()) {
    return keys;
  }
  for (uint32_t subset = 0; subset < 1U << candidate_count; ++subset) {
    if (std::popcount(subset) != kLowestRowCount) continue;
    std::string bytes;
    for (size_t index = 0; index < candidate_count; ++index) {
      if ((subset >> index & 1) != 0) AppendValue(bytes, sorted[index]);
    }
    keys.push_back(HashBytes(bytes, kLowestRowsSeed));
  }
  return keys;
}

struct AnchorMatch {
  size_t key_index = 0;
  AnchorMetadata metadata;
};

StatusOr<std::vector<AnchorMatch>> FetchAnchors(BlockingClient& client,
                                                std::span<const uint64_t> keys) {
  constexpr size_t kKeysPerRound = 4096;
  std::vector<AnchorMatch> matches;
  for (size_t first = 0; first < keys.size(); first += kKeysPerRound) {
    std::vector<std::string> ids;
    for (const uint64_t key : keys.subspan(first) | std::views::take(kKeysPerRound)) {
      ids.push_back(FormatAnchorId(key));
    }
    ASSIGN_OR_RETURN(const auto producers, FetchProducers(client, ids));
    for (size_t index = 0; index < ids.size(); ++index) {
      if (!producers[index].is_used()) continue;
      matches.push_back({first + index, AnchorMetadata::Parse(producers[index].metadata)});
    }
  }
  return matches;
}

}  // namespace

std::string FormatAnchorId(uint64_t hash) { return fmt::format("anchor-{:016x}", hash); }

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
  std::vector<uint64_t> row_indices(keys.size());
  absl::flat_hash_set<uint64_t> distinct_keys;
  const uint64_t interval_size =
      std::max(kMinStoredIntervalSize, rows.size() / kStoredIntervalsPerPart);
  for (const uint64_t index : SelectWindows(window_hashes_, rows, interval_size)) {
    if (keys.size() == runtime::kMaxAnchorCount) break;
    if (!distinct_keys.insert(window_hashes_[index]).second) continue;
    keys.push_back(window_hashes_[index]);
    row_indices.push_back(index);
  }
  ASSIGN_OR_RETURN(const std::vector<AnchorMatch> matches, FetchAnchors(client, keys));
  std::vector<Anchor> anchors;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (std::ranges::count(matches, index, &AnchorMatch::key_index) > 0) continue;
    anchors.push_back({FormatAnchorId(keys[index]),
                       AnchorMetadata{rows, row_indices[index], producer_id}.Encode()});
  }
  return anchors;
}

StatusOr<std::vector<Overlap>> FileAnchors::FindOverlaps(BlockingClient& client,
                                                         std::span<const FilePart> parts) const {
  const RowInterval rows = {parts.empty() ? 0 : parts.back().rows.end, row_hashes_.size()};
  // A file may repeat its own rows.
  const auto is_own_part = [parts](const AnchorMatch& match) {
    return std::ranges::count(parts, match.metadata.producer_id, &FilePart::producer_id) > 0;
  };
  const uint64_t interval_size =
      std::clamp<uint64_t>(rows.size() / kIntervalsPerSearch, 1, kMaxQueriedIntervalSize);
  std::vector<uint64_t> indices;
  std::vector<AnchorMatch> matches;
  for (const uint64_t size :
       {interval_size,
        std::clamp<uint64_t>(rows.size() / kIntervalsPerDenseSearch, 1, interval_size)}) {
    indices = SelectWindows(window_hashes_, rows, size);
    std::vector<uint64_t> keys;
    keys.reserve(indices.size());
    for (const uint64_t index : indices) keys.push_back(window_hashes_[index]);
    std::ranges::copy(ListUnorderedKeys(row_hashes_.subspan(rows.begin), kQueriedLowestRowCount),
                      std::back_inserter(keys));
    ASSIGN_OR_RETURN(matches, FetchAnchors(client, keys));
    std::erase_if(matches, is_own_part);
    if (matches.empty() || size == 1) break;
  }
  // The first and the last matching window of a part place the start of its file and its own end.
  std::map<std::pair<std::string, uint64_t>, RowInterval> intervals;
  for (const auto& [key_index, part] : matches) {
    const auto [entry, is_new] = intervals.try_emplace({part.producer_id, part.rows.size()});
    if (key_index >= indices.size()) continue;
    const uint64_t index = indices[key_index];
    if (is_new) entry->second.begin = index - std::min(part.row_index, index - rows.begin);
    entry->second.end =
        index + std::clamp<uint64_t>(part.rows.end - part.row_index, 1, rows.end - index);
  }
  std::vector<Overlap> overlaps;
  overlaps.reserve(intervals.size());
  for (const auto& [part, interval] : intervals) {
    overlaps.push_back({part.first, part.second, interval});
  }
  return overlaps;
}

}  // namespace neurocut::tools
