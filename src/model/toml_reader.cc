#include "model/toml_reader.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <map>
#include <set>

#include "model/settings_checks.h"

namespace neurocut::model {
namespace {

constexpr size_t kMaxKeyDotCount = 8;

// Returns the index of the last character of the string that starts at `start_index`.
size_t FindStringEnd(std::string_view text, size_t start_index) {
  const char quote = text[start_index];
  std::string delimiter(3, quote);
  if (!text.substr(start_index).starts_with(delimiter)) delimiter.resize(1);
  size_t index = start_index + delimiter.size();
  while (index < text.size() && !text.substr(index).starts_with(delimiter)) {
    index += quote == '"' && text[index] == '\\' ? 2 : 1;
  }
  // The content of a multi-line string may end with quotes.
  return std::min(text.find_first_not_of(quote, index), text.size()) - 1;
}

// toml++ limits the nesting of values but not of keys, and recurses once for each level.
Status CheckKeyDepth(std::string_view text) {
  size_t dot_count = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'') {
      index = FindStringEnd(text, index);
    } else if (character == '#') {
      index = std::min(text.find('\n', index), text.size()) - 1;
    } else if (character == '\n' || character == ',' || character == '=') {
      dot_count = 0;
    } else if (character == '.' && ++dot_count > kMaxKeyDotCount) {
      return MakeError(
          StatusCode::kInvalidArgument,
          "invalid TOML at line {}: a key or value has more than {} dots outside quotes",
          std::ranges::count(text.substr(0, index), '\n') + 1, kMaxKeyDotCount);
    }
  }
  return OkStatus();
}

}  // namespace

class TomlReader::Document {
 public:
  explicit Document(toml::table root) : root_(std::move(root)) {}

  // Returns nullptr for an absent key. Records each component of `path` as a known key.
  const toml::node* FindNode(std::string_view path) {
    const size_t dot = path.rfind('.');
    const bool is_nested = dot != std::string_view::npos;
    const toml::node* parent = is_nested ? FindNode(path.substr(0, dot)) : &root_;
    if (parent == nullptr) return nullptr;
    const toml::table* table = parent->as_table();
    if (table == nullptr) {
      RejectType(*parent, path.substr(0, dot), "a table");
      return nullptr;
    }
    const std::string_view key = is_nested ? path.substr(dot + 1) : path;
    known_keys_[table].emplace(key.substr(0, key.find('[')));
    return table->at_path(key).node();
  }

  // Keeps the first error. Returns status.ok().
  bool Accept(const Status& status) {
    first_error_.Update(status);
    return status.ok();
  }

  std::nullopt_t RejectType(const toml::node& node, std::string_view path,
                            std::string_view expected) {
    Accept(AddLine(node, MakeError(StatusCode::kInvalidArgument, "{} must be {}", path, expected)));
    return std::nullopt;
  }

  template <typename Value>
  std::optional<Value> ReadExact(std::string_view path, std::string_view expected) {
    const toml::node* node = FindNode(path);
    if (node == nullptr) return std::nullopt;
    return node->is<Value>() ? node->value<Value>() : RejectType(*node, path, expected);
  }

  std::optional<double> ConvertNumber(const toml::node& node, std::string_view path, double minimum,
                                      double maximum) {
    if (!node.is_number()) return RejectType(node, path, "a number");
    const double value = node.is_integer() ? static_cast<double>(node.as_integer()->get())
                                           : node.as_floating_point()->get();
    if (!Accept(AddLine(node, CheckRange(path, value, minimum, maximum)))) return std::nullopt;
    return value;
  }

  Status Finish() const { return first_error_.ok() ? CheckKeys(root_, "") : first_error_; }

 private:
  static Status AddLine(const toml::node& node, const Status& status) {
    return status.ok() ? status
                       : AddContext(status, fmt::format("line {}", node.source().begin.line));
  }

  Status CheckKeys(const toml::table& table, const std::string& prefix) const {
    const auto known = known_keys_.find(&table);
    for (const auto& [key, node] : table) {
      const std::string name(key.str());
      if (known == known_keys_.end() || !known->second.contains(name)) {
        std::string message = fmt::format("unknown key {}{}", prefix, name);
        if (known != known_keys_.end()) {
          message += fmt::format("; expected one of: {}", fmt::join(known->second, ", "));
        }
        return AddLine(node, absl::InvalidArgumentError(message));
      }
      if (node.is_table()) RETURN_IF_ERROR(CheckKeys(*node.as_table(), prefix + name + "."));
      if (!node.is_array_of_tables()) continue;
      for (size_t index = 0; index < node.as_array()->size(); ++index) {
        RETURN_IF_ERROR(CheckKeys(*node.as_array()->at(index).as_table(),
                                  fmt::format("{}{}[{}].", prefix, name, index)));
      }
    }
    return OkStatus();
  }

  toml::table root_;
  std::map<const toml::table*, std::set<std::string>> known_keys_;
  Status first_error_;
};

StatusOr<TomlReader> TomlReader::Parse(std::string_view text) {
  RETURN_IF_ERROR(CheckKeyDepth(text));
  try {
    return TomlReader(std::make_unique<Document>(toml::parse(text)));
  } catch (const toml::parse_error& error) {
    return MakeError(StatusCode::kInvalidArgument, "invalid TOML at line {}: {}",
                     error.source().begin.line, error.description());
  }
}

TomlReader::TomlReader(std::unique_ptr<Document> document) : document_(std::move(document)) {}
TomlReader::TomlReader(TomlReader&&) noexcept = default;
TomlReader::~TomlReader() = default;

bool TomlReader::HasKey(std::string_view path) { return document_->FindNode(path) != nullptr; }

void TomlReader::RequireKey(std::string_view path) {
  if (HasKey(path)) return;
  document_->Accept(MakeError(StatusCode::kInvalidArgument, "{} is missing", path));
}

size_t TomlReader::CountTables(std::string_view path) {
  const toml::node* node = document_->FindNode(path);
  if (node == nullptr) return 0;
  const toml::array* array = node->as_array();
  if (array != nullptr && (array->empty() || array->is_array_of_tables())) return array->size();
  document_->RejectType(*node, path, "an array of tables");
  return 0;
}

std::optional<bool> TomlReader::ReadBoolean(std::string_view path) {
  return document_->ReadExact<bool>(path, "true or false");
}

std::optional<int64_t> TomlReader::ReadInteger(std::string_view path, int64_t minimum,
                                               int64_t maximum) {
  const toml::node* node = document_->FindNode(path);
  if (node == nullptr) return std::nullopt;
  if (!node->is_integer()) return document_->RejectType(*node, path, "an integer");
  if (!document_->ConvertNumber(*node, path, minimum, maximum)) return std::nullopt;
  return node->as_integer()->get();
}

std::optional<double> TomlReader::ReadNumber(std::string_view path, double minimum,
                                             double maximum) {
  const toml::node* node = document_->FindNode(path);
  return node == nullptr ? std::nullopt : document_->ConvertNumber(*node, path, minimum, maximum);
}

std::optional<std::vector<double>> TomlReader::ReadNumbers(std::string_view path, double minimum,
                                                           double maximum) {
  const toml::node* node = document_->FindNode(path);
  if (node == nullptr) return std::nullopt;
  if (!node->is_array()) return document_->RejectType(*node, path, "an array of numbers");
  std::vector<double> values;
  for (const toml::node& element : *node->as_array()) {
    const std::optional<double> value = document_->ConvertNumber(
        element, fmt::format("{}[{}]", path, values.size()), minimum, maximum);
    if (!value) return std::nullopt;
    values.push_back(*value);
  }
  return values;
}

std::optional<std::vector<double>> TomlReader::ReadRepeatedNumber(std::string_view path,
                                                                  size_t count, double minimum,
                                                                  double maximum) {
  const toml::node* node = document_->FindNode(path);
  if (node == nullptr) return std::nullopt;
  if (const toml::array* array = node->as_array()) {
    if (array->size() == count) return ReadNumbers(path, minimum, maximum);
    return document_->RejectType(*node, path,
                                 fmt::format("a number or an array of {} numbers", count));
  }
  const std::optional<double> value = ReadNumber(path, minimum, maximum);
  return value ? std::optional(std::vector(count, *value)) : std::nullopt;
}

void TomlReader::RejectValue(std::string_view path, std::string_view expected) {
  document_->RejectType(*document_->FindNode(path), path, expected);
}

std::optional<std::string> TomlReader::ReadString(std::string_view path) {
  return document_->ReadExact<std::string>(path, "a string");
}

std::optional<std::vector<std::string>> TomlReader::ReadStrings(std::string_view path) {
  const toml::node* node = document_->FindNode(path);
  if (node == nullptr) return std::nullopt;
  if (!node->is_array()) return document_->RejectType(*node, path, "an array of strings");
  std::vector<std::string> values;
  for (const toml::node& element : *node->as_array()) {
    if (!element.is_string()) return document_->RejectType(*node, path, "an array of strings");
    values.push_back(element.as_string()->get());
  }
  return values;
}

Status TomlReader::Finish() const { return document_->Finish(); }

}  // namespace neurocut::model
