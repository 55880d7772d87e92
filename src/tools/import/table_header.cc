#include "tools/import/table_header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

namespace neurocut::tools {
namespace {

using Synonym = std::pair<std::string_view, std::string_view>;
constexpr auto kSynonyms = std::to_array<Synonym>({{"src", "source"},
                                                   {"from", "source"},
                                                   {"pre", "source"},
                                                   {"dst", "target"},
                                                   {"dest", "target"},
                                                   {"destination", "target"},
                                                   {"tgt", "target"},
                                                   {"to", "target"},
                                                   {"post", "target"},
                                                   {"neuron", "id"}});

// The first word of each cell in lower case, with synonyms replaced.
std::vector<std::string> ListNames(std::string_view line) {
  std::string text = absl::AsciiStrToLower(std::string(line));
  text.erase(text.find_last_not_of(",; \t\r") + 1);
  std::vector<std::string> names = absl::StrSplit(text, absl::ByAnyChar(",;\t"));
  if (names.size() == 1) names = absl::StrSplit(text, ' ', absl::SkipEmpty());
  for (std::string& name : names) {
    name.erase(name.begin(), std::ranges::find_if(name, absl::ascii_isalpha));
    name.erase(std::ranges::find_if_not(name, absl::ascii_isalpha), name.end());
    const auto* synonym = std::ranges::find(kSynonyms, name, &Synonym::first);
    if (synonym != kSynonyms.end()) name = synonym->second;
  }
  return names;
}

}  // namespace

StatusOr<TableHeader> ParseTableHeader(std::string_view line,
                                       std::span<const std::string_view> columns) {
  std::vector<std::string> names = ListNames(line);
  TableHeader header{.cell_count = names.size()};
  for (const std::string_view column : columns) {
    const auto cell_count = std::ranges::count(names, column);
    if (cell_count > 1 || (cell_count == 0 && names.size() != columns.size())) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the header has {} columns named {}; expected one each of {}", cell_count,
                       column, fmt::join(columns, ", "));
    }
    header.named_column_count += cell_count;
  }
  for (size_t index = 0; index < columns.size(); ++index) {
    auto cell = std::ranges::find(names, columns[index]);
    if (cell == names.end()) {
      cell = std::ranges::find_if(
          names, [&](const std::string& name) { return std::ranges::count(columns, name) == 0; });
      *cell = columns[index];
    }
    header.cell_indices[index] = cell - names.begin();
  }
  return header;
}

}  // namespace neurocut::tools
