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
  std::string text;
  for (const char byte : line) {
    const bool starts_word =
        absl::ascii_isupper(byte) && !text.empty() && absl::ascii_islower(text.back());
    if (starts_word) text += '_';
    text += byte;
  }
  absl::AsciiStrToLower(&text);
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

// Renames each name that starts with an absent column's name, or with one of its synonyms.
void ResolvePrefixes(std::span<const std::string_view> columns, bool uses_synonyms,
                     std::vector<std::string>& names) {
  for (const std::string_view column : columns) {
    if (std::ranges::count(names, column) > 0) continue;
    for (std::string& name : names) {
      const auto is_prefix = [&](const Synonym& synonym) {
        return synonym.second == column && name.starts_with(synonym.first);
      };
      if (name.starts_with(column) || (uses_synonyms && std::ranges::any_of(kSynonyms, is_prefix)))
        name = column;
    }
  }
}

}  // namespace

StatusOr<TableHeader> ParseTableHeader(std::string_view line,
                                       std::span<const std::string_view> columns) {
  std::vector<std::string> names = ListNames(line);
  const auto count_named_columns = [&] {
    return std::ranges::count_if(
        columns, [&](auto column) { return std::ranges::count(names, column) > 0; });
  };
  ResolvePrefixes(columns, /*uses_synonyms=*/false, names);
  TableHeader header{.cell_count = names.size()};
  header.named_column_count = count_named_columns();
  // Ordinary words start with "pre" or "to" too, so such names identify a header only together.
  ResolvePrefixes(columns, /*uses_synonyms=*/true, names);
  if (count_named_columns() == std::ssize(columns)) header.named_column_count = columns.size();
  for (const std::string_view column : columns) {
    const auto cell_count = std::ranges::count(names, column);
    if (cell_count > 1 || (cell_count == 0 && names.size() != columns.size())) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the header has {} columns named {}; expected one each of {}", cell_count,
                       column, fmt::join(columns, ", "));
    }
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
