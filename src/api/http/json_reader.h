// Strict reading of JSON with simdjson's On Demand parser, which validates only what is visited.
// A document is wholly validated if every value goes through one of these functions.
#pragma once

#include <absl/container/inlined_vector.h>
#include <simdjson.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <string>
#include <string_view>

#include "api/http/json_text.h"
#include "base/status.h"

namespace neurocut::api {

using JsonValue = simdjson::ondemand::value;
using JsonMember = simdjson::ondemand::field;

[[gnu::cold, gnu::noinline]] inline Status MakeSyntaxError(simdjson::error_code error) {
  return MakeError(StatusCode::kInvalidArgument, "malformed JSON: {}",
                   simdjson::error_message(error));
}

// The first token of `value`, without trailing white space.
inline std::string_view GetToken(JsonValue& value) {
  std::string_view token = value.raw_json_token();
  const auto is_space = [](char byte) {
    return byte == ' ' || byte == '\n' || byte == '\r' || byte == '\t';
  };
  while (!token.empty() && is_space(token.back())) token.remove_suffix(1);
  return token;
}

// `text` must be part of a padded document, because up to 7 bytes after it are read. A backslash
// among those also counts. For short text this is quicker than a call of memchr.
inline bool MayContainBackslash(std::string_view text) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  uint64_t match_flags = 0;
  for (size_t offset = 0; offset < text.size(); offset += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, &text[offset], sizeof(word));
    word ^= kOnes * '\\';
    match_flags |= (word - kOnes) & ~word;
  }
  return (match_flags & kOnes << 7) != 0;
}

// Sets `text` to a string's content, or to the spelling of a number, true or false. Null is empty.
// `text` is valid until the parser's next document.
inline Status ReadScalarText(JsonValue& value, std::string_view& text) {
  text = GetToken(value);
  if (text.starts_with('"')) {
    text = text.substr(1, text.size() - 2);
    const simdjson::error_code error = MayContainBackslash(text)
                                           ? value.get_string().get(text)
                                           : value.get_raw_json_string().error();
    return error ? MakeSyntaxError(error) : OkStatus();
  }
  if (IsJsonNumber(text) || text == "true" || text == "false") return OkStatus();
  if (text == "null") {
    text = {};
    return OkStatus();
  }
  if (text == "{" || text == "[") {
    return MakeError(StatusCode::kInvalidArgument, "the value must not be an object or an array");
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "malformed JSON: the value is not a string, a finite number, a boolean or null");
}

inline Status ReadKey(JsonMember& member, std::string_view& key) {
  const simdjson::error_code error = member.unescaped_key().get(key);
  return error ? MakeSyntaxError(error) : OkStatus();
}

inline Status MakeUnknownKeyError(std::string_view key) {
  return MakeError(StatusCode::kInvalidArgument, "unknown key {}", QuoteExcerpt(key));
}

// Adapts `read_value(key, JsonValue&)`, which must refuse unknown keys, to a reader of members
// that refuses repeated keys.
template <typename Reader>
auto RequireDistinctKeys(Reader read_value) {
  return [read_value,
          keys = absl::InlinedVector<std::string_view, 6>()](JsonMember& member) mutable -> Status {
    std::string_view key;
    RETURN_IF_ERROR(ReadKey(member, key));
    if (std::ranges::find(keys, key) != keys.end()) {
      return MakeError(StatusCode::kInvalidArgument, "key {} is repeated", QuoteExcerpt(key));
    }
    keys.push_back(key);
    return read_value(key, member.value());
  };
}

inline Status ReadInteger(JsonValue& value, std::string_view name, uint64_t& integer) {
  const std::string_view token = GetToken(value);
  const auto [end, error] = std::from_chars(token.begin(), token.end(), integer);
  if (error == std::errc() && end == token.end() && IsJsonNumber(token)) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "{} must be an integer from 0 to 2^64 - 1", name);
}

inline Status ReadBoolean(JsonValue& value, std::string_view name, bool& boolean) {
  const std::string_view token = GetToken(value);
  boolean = token == "true";
  if (boolean || token == "false") return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "{} must be true or false", name);
}

// Calls `read_member(JsonMember&)` for each member of `source`, a value or a document.
template <typename Source, typename Reader>
Status ReadObject(Source& source, Reader read_member) {
  simdjson::ondemand::object object;
  if (const simdjson::error_code error = source.get_object().get(object)) {
    if (error != simdjson::INCORRECT_TYPE) return MakeSyntaxError(error);
    return MakeError(StatusCode::kInvalidArgument, "expected a JSON object");
  }
  for (auto result : object) {
    if (result.error()) return MakeSyntaxError(result.error());
    RETURN_IF_ERROR(read_member(result.value_unsafe()));
  }
  return OkStatus();
}

// Calls `read_element(JsonValue&)` for each element. Errors start with "<name>[<index>]".
template <typename Reader>
Status ReadArray(JsonValue& value, std::string_view name, Reader read_element) {
  simdjson::ondemand::array array;
  if (value.get_array().get(array)) {
    return MakeError(StatusCode::kInvalidArgument, "{} must be a JSON array", name);
  }
  size_t index = 0;
  for (auto result : array) {
    const Status status =
        result.error() ? MakeSyntaxError(result.error()) : read_element(result.value_unsafe());
    if (!status.ok()) return AddContext(status, fmt::format("{}[{}]", name, index));
    ++index;
  }
  return OkStatus();
}

// Calls `read_member` for each member of the one object that `text` must hold. Only the capacity
// of `text` changes.
template <typename Reader>
Status ReadDocument(simdjson::ondemand::parser& parser, std::string& text, Reader read_member) {
  text.reserve(text.size() + simdjson::SIMDJSON_PADDING);
  simdjson::ondemand::document document;
  if (const auto error = parser.iterate(text.data(), text.size(), text.capacity()).get(document)) {
    return MakeSyntaxError(error);
  }
  RETURN_IF_ERROR(ReadObject(document, std::move(read_member)));
  if (document.current_location().error() != simdjson::OUT_OF_BOUNDS) {
    return MakeError(StatusCode::kInvalidArgument, "malformed JSON: text follows the object");
  }
  return OkStatus();
}

}  // namespace neurocut::api
