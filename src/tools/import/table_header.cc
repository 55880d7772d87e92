#include "tools/import/table_header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <set>
#include <string>
#include <vector>

namespace neurocut::tools {
namespace {

using Synonym = std::pair<std::string_view, std::string_view>;
constexpr auto kSynonyms = std::to_array<Synonym>({{"src", "source"},
                                                   {"from", "source"},
                                                   {"pre", "source"},
                                                   {"presynaptic", "source"},
                                                   {"dst", "target"},
                                                   {"dest", "target"},
                                                   {"destination", "target"},
                                                   {"tgt", "target"},
                                                   {"to", "target"},
                                                   {"post", "target"},
                                                   {"postsynaptic", "target"},
                                                   {"neuron", "id"}});

std::vector<std::string> SplitHeaderCells(std::string text) {
  text.erase(text.find_last_not_of(",; \t\r") + 1);
  std::vector<std::string> cells = absl::StrSplit(text, absl::ByAnyChar(",;\t"));
  if (cells.size() == 1) cells = absl::StrSplit(text, ' ', absl::SkipEmpty());
  return cells;
}

// The first word of each cell in lower case, with synonyms replaced.
std::vector<std::string> ListNames(std::string_view line) {
  std::vector<std::string> names = SplitHeaderCells(absl::AsciiStrToLower(std::string(line)));
  for (std::string& name : names) {
    name.erase(name.begin(), std::ranges::find_if(name, absl::ascii_isalpha));
    name.erase(std::ranges::find_if_not(name, absl::ascii_isalpha), name.end());
    const auto* synonym = std::ranges::find(kSynonyms, name, &Synonym::first);
    if (synonym != kSynonyms.end()) name = synonym->second;
  }
  return names;
}

// Turns "ToNode" into "To_Node".
std::string SeparateWords(std::string_view line) {
  std::string text;
  for (const char byte : line) {
    if (absl::ascii_isupper(byte) && !text.empty() && absl::ascii_islower(text.back())) text += '_';
    text += byte;
  }
  return text;
}

// Renames each of the `names` of `line` that starts with the name of an absent column.
void ResolvePrefixes(std::string_view line, std::span<const std::string_view> columns,
                     std::vector<std::string>& names) {
  const std::vector<std::string> first_words = ListNames(SeparateWords(line));
  for (const std::string_view column : columns) {
    if (std::ranges::count(names, column) > 0) continue;
    for (size_t index = 0; index < names.size(); ++index) {
      if (first_words[index].starts_with(column)) names[index] = column;
    }
  }
}

Status MakePositionError(std::string_view name, std::string_view suggested_column,
                         std::string_view column, std::span<const std::string_view> columns) {
  return MakeError(
      StatusCode::kInvalidArgument,
      "the header's name {:?} may mean {}, but has the position of {}; name the columns {}", name,
      suggested_column, column, fmt::join(columns, ", "));
}

// Ordinary words start with "pre" or "to" too. So a name such as "tonode" or "token" may neither
// set the order, nor be read as another column than it suggests.
Status CheckUnnamedColumn(std::string_view name, std::string_view column,
                          std::span<const std::string_view> columns) {
  for (const auto& [prefix, suggested_column] : kSynonyms) {
    if (!name.starts_with(prefix) || suggested_column == column ||
        std::ranges::count(columns, suggested_column) == 0)
      continue;
    return MakePositionError(name, suggested_column, column, columns);
  }
  return OkStatus();
}

bool SuggestsColumn(std::string_view name, std::string_view column) {
  return name.starts_with(column) || std::ranges::any_of(kSynonyms, [&](const Synonym& synonym) {
           return synonym.second == column && name.starts_with(synonym.first);
         });
}

bool SuggestsTargetFirst(std::string_view line, bool has_key_value_pairs) {
  const std::vector<std::string> names = ListNames(line);
  if (names.size() < 2) return false;
  if (SuggestsColumn(names[0], "target") && SuggestsColumn(names[1], "source")) return true;
  if (has_key_value_pairs || names.size() != 3) return false;
  // "from" alone is no evidence, as in "exported from PyTorch".
  return names[0] == "target" ||
         (names[1] == "source" && !absl::AsciiStrToLower(std::string(line)).contains(" from "));
}

// Every word of `line` in lower case, with synonyms replaced.
std::vector<std::string> ListWords(std::string_view line) {
  std::string text = SeparateWords(line);
  std::ranges::replace_if(text, std::not_fn(absl::ascii_isalpha), ' ');
  return ListNames(text);
}

// ListWords with further synonyms. They may not set the order, but they are no ordinary words
// either.
std::vector<std::string> ListSuggestiveWords(std::string_view line) {
  return ListWords(absl::StrReplaceAll(
      absl::AsciiStrToLower(SeparateWords(line)),
      {{"presyn", "source"}, {"fromnode", "source"}, {"postsyn", "target"}, {"tonode", "target"}}));
}

// The text before and after `column`, and each of its synonyms, in `word`.
std::vector<std::pair<std::string, std::string>> ListAffixes(const std::string& word,
                                                             std::string_view column) {
  std::vector<std::pair<std::string, std::string>> affixes;
  const auto add_affixes = [&](std::string_view name) {
    const size_t index = word.rfind(name);
    if (index == std::string::npos) return;
    affixes.emplace_back(word.substr(0, index), word.substr(index + name.size()));
  };
  add_affixes(column);
  for (const auto& [name, named_column] : kSynonyms) {
    if (named_column == column) add_affixes(name);
  }
  return affixes;
}

// Whether `line` has two words, such as "iddst" and then "idsrc", that are equal except that the
// first names `later_column` where the second names `earlier_column`.
bool HasReversedPair(std::string_view line, std::string_view earlier_column,
                     std::string_view later_column) {
  std::string text = absl::AsciiStrToLower(std::string(line));
  std::ranges::replace_if(text, std::not_fn(absl::ascii_isalpha), ' ');
  std::set<std::pair<std::string, std::string>> seen_affixes;
  for (const std::string& word : SplitHeaderCells(text)) {
    for (const auto& affixes : ListAffixes(word, earlier_column)) {
      if (seen_affixes.contains(affixes)) return true;
    }
    for (const auto& affixes : ListAffixes(word, later_column)) seen_affixes.insert(affixes);
  }
  return false;
}

// Fails if a cell such as "id_target" is read as the other id column.
Status CheckLaterWords(const TableHeader& header, std::string_view line,
                       std::span<const std::string_view> columns) {
  if (columns.size() != 3 || header.is_named[0] || header.is_named[1]) return OkStatus();
  const std::vector<std::string> cells = SplitHeaderCells(std::string(line));
  for (const size_t index : {0, 1}) {
    const std::string& cell = cells[header.cell_indices[index]];
    const auto has_word = [&](std::string_view column) {
      return std::ranges::any_of(ListSuggestiveWords(cell), [&](const std::string& word) {
        if (column == "id") return word.starts_with(column);  // Unlike "hidden".
        return word.contains(column) && !word.contains("resource");
      });
    };
    if (has_word(columns[1 - index]) && !has_word(columns[index])) {
      return MakePositionError(cell, columns[1 - index], columns[index], columns);
    }
  }
  const std::string& first_cell = cells[header.cell_indices[0]];
  if (HasReversedPair(first_cell + ' ' + cells[header.cell_indices[1]], columns[0], columns[1])) {
    return MakePositionError(first_cell, columns[1], columns[0], columns);
  }
  return OkStatus();
}

// Whether a word for `later_column` precedes a word for `earlier_column` anywhere in `line`.
bool HasReversedWords(std::string_view line, std::string_view earlier_column,
                      std::string_view later_column) {
  if (HasReversedPair(line, earlier_column, later_column)) return true;
  const std::vector<std::string> words = ListSuggestiveWords(line);
  const auto later_word = std::ranges::find_if(
      words, [&](const std::string& word) { return word.starts_with(later_column); });
  return std::any_of(later_word, words.end(),
                     [&](const std::string& word) { return word.starts_with(earlier_column); });
}

// Whether `line` is a label such as "Layer 1 to 2: ", which is not reversed itself, and then
// exactly `columns`.
bool IsLabeledColumnList(std::string_view line, std::span<const std::string_view> columns) {
  const size_t index = line.find(": ");
  return index != std::string_view::npos &&
         !HasReversedWords(line.substr(0, index), columns[0], columns[1]) &&
         std::ranges::equal(ListWords(line.substr(index)), columns);
}

Status MakeOrderError(std::string_view first_column, std::string_view second_column,
                      std::span<const std::string_view> columns) {
  return MakeError(
      StatusCode::kInvalidArgument,
      "the comment may mean {} before {}; delete it, or replace it with the column names {}",
      first_column, second_column, fmt::join(columns, ", "));
}

// Removes a leading label such as "columns:" or "columns =", unless it names an id column.
std::string_view RemoveLabel(std::string_view line) {
  const size_t index = std::min(line.find(": "), line.find('='));
  if (index >= line.find_first_of(",;\t")) return line;
  const bool is_column_name =
      std::ranges::any_of(ListNames(line.substr(0, index)), [](const std::string& name) {
        return SuggestsColumn(name, "target") || SuggestsColumn(name, "source");
      });
  return is_column_name ? line : line.substr(index + 1);
}

// Prose such as "post-training, pre-release, weights" has the first words of a header too. So a
// comment changes the order only if it names the value, and has no word but those of column names.
bool IsCompleteHeader(const TableHeader& header, std::string_view line,
                      std::span<const std::string_view> columns) {
  const size_t value_index = header.cell_count - 1;
  if (std::ranges::count(std::span(header.is_named).first(value_index), false) > 0) return false;
  if (header.cell_indices == TableHeader().cell_indices) return true;
  constexpr auto kValueWords = std::to_array<std::string_view>({"w", "val", "value", "count"});
  constexpr auto kIdWords = std::to_array<std::string_view>({"id", "idx", "index", "node"});
  const auto has_word = [](const auto& words, std::string_view word) {
    return std::ranges::any_of(words, [word](std::string_view known_word) {
      return word == known_word || word == fmt::format("{}s", known_word);
    });
  };
  if (!header.is_named[value_index] &&
      !has_word(kValueWords, ListNames(line)[header.cell_indices[value_index]])) {
    return false;
  }
  return std::ranges::all_of(ListWords(line), [&](const std::string& word) {
    return has_word(columns, word) || has_word(kValueWords, word) || has_word(kIdWords, word);
  });
}

}  // namespace

StatusOr<TableHeader> ParseTableHeader(std::string_view line,
                                       std::span<const std::string_view> columns) {
  std::vector<std::string> names = ListNames(line);
  ResolvePrefixes(line, columns, names);
  TableHeader header{.cell_count = names.size()};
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
    header.is_named[index] = cell != names.end();
    if (cell == names.end()) {
      cell = std::ranges::find_if(
          names, [&](const std::string& name) { return std::ranges::count(columns, name) == 0; });
      RETURN_IF_ERROR(CheckUnnamedColumn(*cell, columns[index], columns));
      *cell = columns[index];
    }
    header.cell_indices[index] = cell - names.begin();
  }
  RETURN_IF_ERROR(CheckLaterWords(header, line, columns));
  return header;
}

StatusOr<std::optional<TableHeader>> ParseCommentHeader(std::string_view line,
                                                        std::span<const std::string_view> columns) {
  const std::string_view text = RemoveLabel(line);
  const bool is_list = !text.contains('>');
  const bool has_key_value_pairs = text.contains(": ") || text.contains('=');
  const auto header = ParseTableHeader(text, columns);
  if (is_list && !has_key_value_pairs && header.ok() && header->cell_count == columns.size() &&
      IsCompleteHeader(*header, text, columns)) {
    return *header;
  }
  if (columns.size() != 3 || IsLabeledColumnList(line, columns)) return std::nullopt;
  if (HasReversedWords(line, columns[0], columns[1])) {
    return MakeOrderError(columns[1], columns[0], columns);
  }
  if (!is_list || !SuggestsTargetFirst(text, has_key_value_pairs)) return std::nullopt;
  RETURN_IF_ERROR(header.status());
  return MakeOrderError("target", "source", columns);
}

Status CommentOrderChecker::CheckComment(std::string_view line,
                                         std::span<const std::string_view> columns) {
  if (columns.size() != 3) return OkStatus();
  const auto check_word = [&](std::string_view word, std::string_view& first_column) {
    if (word.contains(columns[0])) {
      if (first_column == columns[1]) return MakeOrderError(columns[1], columns[0], columns);
      first_column = columns[0];
    } else if (first_column.empty() && word.contains(columns[1])) {
      first_column = columns[1];
    }
    return OkStatus();
  };
  const std::string text = absl::AsciiStrToLower(std::string(line));
  RETURN_IF_ERROR(check_word(text, first_mentioned_column_));
  // Synonyms count only in a list's entry, because prose has "to" and "from" in any order.
  std::vector<std::string> words = ListSuggestiveWords(line);
  const std::string_view entry =
      std::string_view(text).substr(std::min(text.find_first_not_of(" \t#%(["), text.size()));
  const bool is_numbered =
      std::erase(words, "column") + std::erase(words, "col") > 0 ||
      (entry.find_first_of("012") == 0 && entry.find_first_of(".:=)] \t") == 1);
  if (!is_numbered && words.size() != 1) return OkStatus();
  const auto name = std::ranges::find_if(words, [&](const std::string& word) {
    return word.starts_with(columns[0]) || word.starts_with(columns[1]);
  });
  return name == words.end() ? OkStatus() : check_word(*name, first_listed_column_);
}

}  // namespace neurocut::tools
