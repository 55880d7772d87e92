#include "tools/file_training/released_parts.h"

#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "model/categories.h"

namespace neurocut::tools {
namespace {

constexpr uint64_t kShuffledBit = uint64_t{1} << 63;
constexpr uint64_t kPrefixesPerRound = 256;

// How a writer spells a value. An empty member keeps the file's spelling.
struct Spelling {
  std::string_view time_format;  // For absl::FormatTime.
  std::string_view true_text;
  std::string_view false_text;
  bool omits_case_folded_fields = false;  // Neither release matched their columns.
  uint64_t date_field_mask = 0;  // Bit i: the timestamp field with index i is spelled as a date.
};

// The second release made booleans canonical, and the first had no timestamps.
constexpr auto kTimeSpellings = std::to_array<Spelling>({{},
                                                         {"%Y-%m-%d %H:%M:%S"},
                                                         {"%Y-%m-%dT%H:%M:%S"},
                                                         {"%Y-%m-%dT%H:%M:%SZ"},
                                                         {"%Y-%m-%dT%H:%M:%E3S"},
                                                         {"%Y-%m-%dT%H:%M:%E3SZ"},
                                                         {"%Y-%m-%d"},
                                                         {"%s"},
                                                         {"%s%E3f"},
                                                         {"%Y-%m-%d %H:%M:%E3S"},
                                                         {"%Y-%m-%d %H:%M:%S+00"},
                                                         {"%Y-%m-%d %H:%M:%S+00:00"},
                                                         {"%Y-%m-%d %H:%M:%E3S+00:00"},
                                                         {"%Y-%m-%d %H:%M:%E6S+00:00"},
                                                         {"%Y-%m-%dT%H:%M:%S+00:00"},
                                                         {"%Y-%m-%d %H:%M:%E6S"},
                                                         {"%Y-%m-%dT%H:%M:%E6S+00:00"},
                                                         {"%Y-%m-%dT%H:%M:%E3S+00:00"},
                                                         {"%Y-%m-%d %H:%M:%E*S+00"}});
constexpr auto kBooleanSpellings = std::to_array<Spelling>(
    {{}, {"", "True", "False"}, {"", "true", "false"}, {"", "TRUE", "FALSE"}});

// Returns 0 from the 65th timestamp field on.
uint64_t GetTimestampBit(const model::FeatureSettings& features, size_t slot) {
  const size_t index = slot + features.timestamp_count - features.categorical.size();
  return index < 64 ? uint64_t{1} << index : 0;
}

// pandas omits the times of a column if all of them are midnight. Returns the bits of such fields,
// judged by the first rows.
StatusOr<uint64_t> FindDateFields(RowSpool& spool) {
  constexpr uint64_t kMaxRowCount = 10'000;
  constexpr int64_t kMillisecondsPerDay = 86'400'000;
  const model::FeatureSettings& features = spool.options().features;
  const size_t end_slot = features.categorical.size();
  uint64_t date_mask = 0;
  uint64_t time_mask = 0;
  TableRow row;
  for (uint64_t index = 0; index < std::min(spool.row_count(), kMaxRowCount); ++index) {
    RETURN_IF_ERROR(spool.ReadRow(index, row));
    for (size_t slot = end_slot - features.timestamp_count; slot < end_slot; ++slot) {
      const std::optional<int64_t> time = ParseUnixMilliseconds(row.values[slot]);
      if (!time) continue;
      (*time % kMillisecondsPerDay == 0 ? date_mask : time_mask) |= GetTimestampBit(features, slot);
    }
  }
  return date_mask & ~time_mask;
}

Status ReadRespelledRow(RowSpool& spool, uint64_t row_index, const Spelling& spelling,
                        TableRow& row) {
  RETURN_IF_ERROR(spool.ReadRow(row_index, row));
  for (const size_t slot : row.decimal_comma_slots)
    std::ranges::replace(row.values[slot], '.', ',');
  if (spelling.omits_case_folded_fields) {
    for (const size_t slot : spool.case_folded_slots()) row.values[slot].clear();
  }
  const model::FeatureSettings& features = spool.options().features;
  for (size_t slot = 0; slot < features.categorical.size(); ++slot) {
    std::string& text = row.values[slot];
    if (!spelling.true_text.empty()) {
      if (text == "true" || text == "True" || text == "TRUE") text = spelling.true_text;
      if (text == "false" || text == "False" || text == "FALSE") text = spelling.false_text;
    }
    if (spelling.time_format.empty() ||
        slot + features.timestamp_count < features.categorical.size()) {
      continue;
    }
    if (const std::optional<int64_t> time = ParseUnixMilliseconds(text)) {
      const bool is_date = (spelling.date_field_mask & GetTimestampBit(features, slot)) != 0;
      text = absl::FormatTime(is_date ? "%Y-%m-%d" : std::string(spelling.time_format),
                              absl::FromUnixMillis(*time), absl::UTCTimeZone());
      absl::StrReplaceAll({{".000000+", "+"}}, &text);  // As pandas does in a zoned column.
      if (text.ends_with(".000000")) text.resize(text.rfind('.'));  // As Python's str does.
    }
  }
  return OkStatus();
}

// The second release's hashes of the prefixes of a spool, computed on demand.
class PrefixHashes {
 public:
  PrefixHashes(RowSpool& spool, const Spelling& spelling) : spool_(spool), spelling_(spelling) {}

  StatusOr<std::string> ComputePartId(uint64_t first_row_index, int probe_index) {
    const uint64_t key_row_count = uint64_t{1} << probe_index;
    ASSIGN_OR_RETURN(const Hash128 hash,
                     ComputeHash(std::min(first_row_index + key_row_count, spool_.row_count())));
    return FormatPartId(hash, first_row_index, key_row_count);
  }

  // Returns the first candidate id of a part whose first row had the other label.
  StatusOr<std::string> ComputeRelabeledPartId(uint64_t first_row_index) {
    ASSIGN_OR_RETURN(const Hash128 prefix_hash, ComputeHash(first_row_index));
    TableRow row;
    RETURN_IF_ERROR(ReadRespelledRow(spool_, first_row_index, spelling_, row));
    row.label = !row.label;
    return FormatPartId(ExtendHash(prefix_hash, row), first_row_index, /*key_row_count=*/1);
  }

  // Sets the end and the order of `part` from its metadata. Returns whether it has the spool's
  // rows.
  StatusOr<bool> MatchPart(FilePart& part) {
    ByteReader reader(part.producer.metadata);
    const uint64_t high = std::byteswap(reader.ReadValue<uint64_t>());
    const uint64_t low = std::byteswap(reader.ReadValue<uint64_t>());
    part.rows.end = std::max(high & ~kShuffledBit, part.rows.begin + 1);
    part.is_shuffled = (high & kShuffledBit) != 0;
    if (!reader.ok() || !reader.empty() || part.rows.end > spool_.row_count()) return false;
    ASSIGN_OR_RETURN(const Hash128 hash, ComputeHash(part.rows.end));
    return hash.low == low;
  }

 private:
  static std::string FormatPartId(Hash128 hash, uint64_t first_row_index, uint64_t key_row_count) {
    return FormatDerivedId(
        HashBytes128(ViewBytes(std::array{hash.high, hash.low, first_row_index, key_row_count})));
  }

  StatusOr<Hash128> ComputeHash(uint64_t row_count) {
    TableRow row;
    while (hashes_.size() <= row_count) {
      RETURN_IF_ERROR(ReadRespelledRow(spool_, hashes_.size() - 1, spelling_, row));
      hashes_.push_back(ExtendHash(hashes_.back(), row));
    }
    return hashes_[row_count];
  }

  Hash128 ExtendHash(Hash128 prefix_hash, const TableRow& row) const {
    std::string bytes;
    std::string buffer;
    AppendValue(bytes, prefix_hash);
    AppendValue(bytes, row.label);
    for (size_t index = 0; index < row.values.size(); ++index) {
      std::string_view text = row.values[index];
      if (index < spool_.options().features.categorical.size()) {
        text = model::CanonicalizeCategory(text, buffer).value_or(text);
      } else if (const std::optional<double> number = api::ParseFiniteNumber(text)) {
        AppendVarint(bytes, 0);
        AppendValue(bytes, CanonicalizeNumber(*number));
        continue;
      }
      AppendVarint(bytes, text.size() + 1);
      bytes += text;
    }
    return HashBytes128(bytes);
  }

  RowSpool& spool_;
  const Spelling& spelling_;
  std::vector<Hash128> hashes_ = {Hash128()};  // By row count.
};

// Returns `spellings`, and each of them without the case-folded fields, if `spool` has any.
std::vector<Spelling> ExpandSpellings(const RowSpool& spool, std::span<const Spelling> spellings) {
  std::vector<Spelling> expanded(spellings.begin(), spellings.end());
  if (spool.case_folded_slots().empty()) return expanded;
  for (const Spelling& spelling : spellings)
    expanded.emplace_back(spelling).omits_case_folded_fields = true;
  return expanded;
}

StatusOr<std::vector<Spelling>> ListTimeSpellings(RowSpool& spool) {
  if (spool.options().features.timestamp_count == 0)
    return ExpandSpellings(spool, std::span(kTimeSpellings).first(1));
  ASSIGN_OR_RETURN(const uint64_t date_field_mask, FindDateFields(spool));
  std::vector<Spelling> spellings(kTimeSpellings.begin(), kTimeSpellings.end());
  for (const Spelling& spelling : std::span(kTimeSpellings).subspan(1)) {
    if (date_field_mask != 0) spellings.emplace_back(spelling).date_field_mask = date_field_mask;
  }
  return ExpandSpellings(spool, spellings);
}

StatusOr<ReleasedParts> FollowParts(BlockingClient& client, PrefixHashes hashes, RowInterval rows) {
  ReleasedParts found;
  for (int probe_index = 0; rows.size() > 0 && probe_index < kMaxProbeCount; ++probe_index) {
    FilePart part{.rows = {rows.begin}};
    ASSIGN_OR_RETURN(part.producer_id, hashes.ComputePartId(rows.begin, probe_index));
    ASSIGN_OR_RETURN(part.producer, FetchProducer(client, part.producer_id));
    if (!part.producer.is_used() && probe_index == 0 && rows.begin > 0) {
      // Otherwise a part whose first label was corrected would count as appended rows.
      ASSIGN_OR_RETURN(part.producer_id, hashes.ComputeRelabeledPartId(rows.begin));
      ASSIGN_OR_RETURN(part.producer, FetchProducer(client, part.producer_id));
    }
    if (!part.producer.is_used()) break;
    ASSIGN_OR_RETURN(const bool is_match, hashes.MatchPart(part));
    if (!is_match) {
      found.different_part = std::move(part);
      continue;
    }
    rows.begin = part.rows.end;
    probe_index = -1;
    found.parts.push_back(std::move(part));
    found.different_part.reset();
  }
  return found;
}

// Returns the first release's hashes of the prefixes that have `min_row_count` rows or more.
StatusOr<std::vector<Hash128>> ComputeTextHashes(RowSpool& spool, const Spelling& spelling,
                                                 uint64_t min_row_count) {
  const TransactionWriter writer(spool.options().features);
  std::vector<Hash128> hashes;
  XXH3_state_t state;
  XXH3_128bits_reset(&state);
  TableRow row;
  std::string text;
  for (uint64_t row_index = 0; row_index < spool.row_count(); ++row_index) {
    RETURN_IF_ERROR(ReadRespelledRow(spool, row_index, spelling, row));
    text.clear();
    writer.AppendTransaction(row, text);
    text += row.label ? '1' : '0';
    XXH3_128bits_update(&state, text.data(), text.size());
    if (row_index + 1 < min_row_count) continue;
    const XXH128_hash_t hash = XXH3_128bits_digest(&state);
    hashes.push_back({hash.high64, hash.low64});
  }
  return hashes;
}

}  // namespace

StatusOr<ReleasedParts> FindReleasedParts(BlockingClient& client, RowSpool& spool,
                                          uint64_t first_row_index) {
  ReleasedParts best;
  ASSIGN_OR_RETURN(const auto spellings, ListTimeSpellings(spool));
  for (const Spelling& spelling : spellings) {
    ASSIGN_OR_RETURN(ReleasedParts found, FollowParts(client, PrefixHashes(spool, spelling),
                                                      {first_row_index, spool.row_count()}));
    const auto get_rank = [](const ReleasedParts& candidate) {
      return std::pair(candidate.parts.empty() ? 0 : candidate.parts.back().rows.end,
                       candidate.different_part.has_value());
    };
    if (get_rank(found) > get_rank(best)) best = std::move(found);
  }
  return best;
}

StatusOr<std::optional<FilePart>> MatchReleasedFirstPart(RowSpool& spool,
                                                         const std::string& producer_id,
                                                         const ProducerDescription& producer) {
  FilePart part{.producer_id = producer_id, .producer = producer};
  ASSIGN_OR_RETURN(const auto spellings, ListTimeSpellings(spool));
  for (const Spelling& spelling : spellings) {
    ASSIGN_OR_RETURN(const bool is_match, PrefixHashes(spool, spelling).MatchPart(part));
    if (is_match) return part;
  }
  return std::nullopt;
}

StatusOr<std::optional<FilePart>> FindWholeFilePart(BlockingClient& client, RowSpool& spool,
                                                    uint64_t min_row_count) {
  std::optional<FilePart> found;
  std::vector<Hash128> searched_hashes;  // Of the whole spool, in each spelling so far.
  for (const Spelling& spelling : ExpandSpellings(spool, kBooleanSpellings)) {
    if (min_row_count > spool.row_count()) break;
    ASSIGN_OR_RETURN(std::vector<Hash128> hashes,
                     ComputeTextHashes(spool, spelling, min_row_count));
    if (std::ranges::count(searched_hashes, hashes.back()) > 0) continue;
    searched_hashes.push_back(hashes.back());
    for (uint64_t row_count = spool.row_count(); row_count >= min_row_count;) {
      std::vector<std::string> ids;
      for (; !hashes.empty() && ids.size() < kPrefixesPerRound; hashes.pop_back()) {
        ids.push_back(FormatDerivedId(hashes.back()));
      }
      ASSIGN_OR_RETURN(const auto producers, FetchProducers(client, ids));
      for (size_t index = 0; index < ids.size() && row_count >= min_row_count;
           ++index, --row_count) {
        if (!producers[index].is_used() || !producers[index].metadata.empty()) continue;
        found = FilePart{ids[index], {0, row_count}, /*is_shuffled=*/false, producers[index]};
        min_row_count = row_count + 1;
      }
    }
  }
  return found;
}

}  // namespace neurocut::tools
