#include "tools/client/sampled_keys.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <string_view>

#include "base/bytes.h"
#include "tools/client/row_keys.h"

namespace neurocut::tools {
namespace {

constexpr uint64_t kRowsPerSample = 32;
// A file is refused if kMinMatchCount of kMaxSampleSpan consecutive samples match. Two shops that
// number their receipts alike have a few equal numbers in the same second.
constexpr size_t kMinMatchCount = 8;
constexpr size_t kMaxSampleSpan = 32;

// A file's first rows are always sampled, so that a short growing file is found too.
uint64_t ComputeTextKey(const RowSpool& spool, uint64_t row_index) {
  const uint64_t key = spool.row_keys()[row_index].texts;
  return row_index < kMinMatchCount || key % kRowsPerSample == 0 ? key : 0;
}

// Without timestamps, equal ids may be account numbers, or counters that restart.
uint64_t ComputeEventKey(const RowSpool& spool, uint64_t row_index) {
  const RankedColumns& ranked = spool.ranked_columns();
  if (!spool.has_distinct_timestamps() || ranked.AreRowNumbers(ranked.id_column_count)) return 0;
  const std::array hashes = {ranked.HashValues(row_index, ranked.id_column_count),
                             spool.row_keys()[row_index].timestamps};
  const uint64_t key = HashBytes(ViewBytes(hashes));
  return hashes[0] != 0 && hashes[1] != 0 && key % kRowsPerSample == 0 ? key : 0;
}

struct KeyKind {
  uint64_t (*compute_key)(const RowSpool&, uint64_t);  // Returns 0 unless the row is sampled.
  bool counts_per_part;  // Otherwise the chance matches with many parts would add up.
  std::string_view cause;
};

constexpr auto kKeyKinds = std::to_array<KeyKind>(
    {{ComputeTextKey, false,
      "were trained while the model had other [features], or with another decimal mark"},
     {ComputeEventKey, true,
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
  for (const Sample& sample : samples) keys.push_back(spool.row_keys()[sample.row_index].fields);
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
    absl::flat_hash_map<uint64_t, std::vector<Sample>> samples_by_tag;
    for (const Sample& sample : samples) {
      std::vector<Sample>& matches = samples_by_tag[kind.counts_per_part ? sample.tag : 0];
      matches.push_back(sample);
      if (matches.size() < kMinMatchCount ||
          sample.index - matches[matches.size() - kMinMatchCount].index >= kMaxSampleSpan) {
        continue;
      }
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
