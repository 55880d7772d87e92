#include "tools/ingest/stream_options.h"

#include <fmt/ranges.h>

#include <set>
#include <string>

#include "base/hash128.h"
#include "tools/tables/cell_text.h"

namespace neurocut::tools::ingest {
namespace {

using NamedValues =
    std::array<std::pair<std::string_view, std::string>, StreamOptions::kOptionCount>;

NamedValues ListOptionValues(const IngestOptions& options) {
  std::set<std::string> negative_values;
  for (const std::string& value : options.table.negative_values) {
    negative_values.insert(NormalizeText(value));
  }
  return {{{"--label", options.table.label_column},
           {"--positive", options.table.positive_value.value_or("")},
           {"--negative", fmt::to_string(fmt::join(negative_values, "\n"))},
           {kWeightOptionName, options.table.weight_column},
           {"--time-field", options.time_field},
           {"--labels-topic", options.labels_topic},
           {"--id-field", options.id_field},
           {"--label-delay", std::to_string(options.label_delay_seconds)},
           {"--default-label", options.default_label ? "1" : "0"}}};
}

}  // namespace

StreamOptions StreamOptions::Create(const IngestOptions& options) {
  StreamOptions result{.start_time = options.start_time.value_or(INT64_MIN)};
  const NamedValues values = ListOptionValues(options);
  for (size_t index = 0; index < kOptionCount; ++index) {
    result.hashes[index] =
        static_cast<uint32_t>(HashBytes128(NormalizeText(values[index].second)).low);
  }
  return result;
}

std::vector<std::string_view> StreamOptions::ListDifferences(const StreamOptions& other) const {
  const NamedValues values = ListOptionValues(IngestOptions());
  std::vector<std::string_view> names;
  for (size_t index = 0; index < kOptionCount; ++index) {
    if (hashes[index] != other.hashes[index]) names.push_back(values[index].first);
  }
  return names;
}

}  // namespace neurocut::tools::ingest
