#include "tools/file_training/sampled_keys.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string_view>

#include "base/bytes.h"
#include "tools/file_training/row_keys.h"

namespace neurocut::tools {
namespace {

constexpr uint64_t kRowsPerSample = 32;
constexpr uint64_t kRowsPerKey = 8;
// A file is refused if kMinMatchCount of kMaxSampleSpan consecutive samples match.
constexpr size_t kMinMatchCount = 8;
constexpr size_t kMaxSampleSpan = 32;

RowInterval GetWindow(uint64_t last_row_index) {
  return {last_row_index - std::min(last_row_index, kRowsPerKey - 1), last_row_index + 1};
}

// Returns 0 unless `get_hash` is distinct and not 0 for the rows of `window`.
uint64_t HashWindow(RowInterval window, const auto& get_hash) {
  std::array<uint64_t, kRowsPerKey> hashes{};
  for (size_t offset = 0; offset < window.size(); ++offset) {
    const uint64_t hash = get_hash(window.begin + offset);
    if (std::ranges::count(hashes, hash) > 0) return 0;
    hashes[offset] = hash;
  }
  return HashBytes(ViewBytes(hashes));
}

// A file's first rows are always sampled, so that a short growing file is found too.
uint64_t ComputeTextKey(const RowSpool& spool, uint64_t row_index) {
  const uint64_t key = HashWindow(GetWindow(row_index),
                                  [&](uint64_t index) { return spool.row_keys()[index].texts; });
  return row_index < kMinMatchCount || key % kRowsPerSample == 0 ? key : 0;
}

// Unrelated files can have the same times if those are periodic or rounded.
bool MayBePeriodic(const RowSpool& spool, RowInterval window) {
  constexpr int64_t kPeriodMilliseconds = 5000;
  const std::span<const RowSpool::RowKeys> keys = spool.row_keys();
  const auto get_interval = [&](uint64_t index) {
    return std::abs(keys[index + 1].millisecond_sum - keys[index].millisecond_sum);
  };
  for (uint64_t index = window.begin; index + 1 < window.end; ++index) {
    const int64_t interval = get_interval(index);
    const bool is_short_period =
        interval < kPeriodMilliseconds && interval == get_interval(window.begin);
    if (!is_short_period && interval % kPeriodMilliseconds != 0) return false;
  }
  return true;
}

// An id column may have account numbers, a counter that restarts, or a copy of the time. So equal
// ids count only with equal timestamps.
uint64_t ComputeEventKey(const RowSpool& spool, uint64_t row_index) {
  const RankedColumns& ranked = spool.ranked_columns();
  const RowInterval window = GetWindow(row_index);
  if (!spool.has_distinct_timestamps() || MayBePeriodic(spool, window)) return 0;
  const uint64_t key = HashWindow(window, [&](uint64_t index) {
    const uint64_t id_hash = ranked.HashValues(index, ranked.id_column_count);
    const uint64_t time_hash = spool.row_keys()[index].timestamps;
    return id_hash == 0 || time_hash == 0 ? 0 : id_hash + time_hash;
  });
  return key % kRowsPerSample == 0 ? key : 0;
}

struct KeyKind {
  uint64_t (*compute_key)(const RowSpool&, uint64_t);  // Returns 0 unless the row is sampled.
  uint64_t RowSpool::RowKeys::*
      unchanged_key;  // If the cluster has it, the rules of row_keys.h apply.
  std::string_view cause;
};

constexpr auto kKeyKinds = std::to_array<KeyKind>(
    {{ComputeTextKey, &RowSpool::RowKeys::columns,
      "were trained while the model had other [features], or with another decimal mark"},
     {ComputeEventKey, &RowSpool::RowKeys::fields,
      "have the ids and timestamps of trained rows, but other values in a field"}});

struct Sample {
  size_t index = 0;  // Among all samples.
  uint64_t row_index = 0;
  uint64_t tag = 0;
};

// Fields are queried last, so that the batch of a concurrent run cannot appear to lack them.
StatusOr<std::vector<Sample>> FetchChangedSamples(BlockingClient& client, const RowSpool& spool,
                                                  RowInterval rows, const KeyKind& kind) {
  std::vector<Sample> samples;
  std::vector<uint64_t> keys;
  for (uint64_t row_index = rows.begin; row_index < rows.end; ++row_index) {
    const uint64_t key = kind.compute_key(spool, row_index);
    if (key == 0) continue;
    samples.push_back({samples.size(), row_index});
    keys.push_back(key);
  }
  ASSIGN_OR_RETURN(const std::vector<uint64_t> tags, FetchTags(client, keys));
  for (Sample& sample : samples) sample.tag = tags[sample.index];
  std::erase_if(samples, [](const Sample& sample) { return sample.tag == 0; });
  keys.clear();
  for (const Sample& sample : samples)
    keys.push_back(spool.row_keys()[sample.row_index].*kind.unchanged_key);
  ASSIGN_OR_RETURN(const std::vector<uint64_t> field_tags, FetchTags(client, keys));
  std::vector<Sample> changed_samples;
  for (size_t index = 0; index < samples.size(); ++index) {
    if (field_tags[index] == 0) changed_samples.push_back(samples[index]);
  }
  return changed_samples;
}

}  // namespace

std::vector<uint64_t> ListSampledKeys(const RowSpool& spool, uint64_t row_index) {
  std::vector<uint64_t> keys;
  for (const KeyKind& kind : kKeyKinds) {
    if (const uint64_t key = kind.compute_key(spool, row_index); key != 0) keys.push_back(key);
  }
  return keys;
}

Status CheckSampledRows(BlockingClient& client, RowSpool& spool, RowInterval rows) {
  for (const KeyKind& kind : kKeyKinds) {
    ASSIGN_OR_RETURN(const auto samples, FetchChangedSamples(client, spool, rows, kind));
    for (size_t end = kMinMatchCount; end <= samples.size(); ++end) {
      const Sample& sample = samples[end - 1];
      if (sample.index - samples[end - kMinMatchCount].index >= kMaxSampleSpan) continue;
      ASSIGN_OR_RETURN(const std::string line,
                       spool.FormatLines({{sample.row_index, sample.row_index + 1}}));
      return MakeError(StatusCode::kAlreadyExists,
                       "some rows, such as that of {}, {}. The cluster has only a sample of them, "
                       "so it cannot list them. Compare this file with the earlier ones, and train "
                       "the rows that those lacked as a separate file. To apply every row of the "
                       "file regardless, give a new --producer-id",
                       line, kind.cause);
    }
  }
  return OkStatus();
}

}  // namespace neurocut::tools
