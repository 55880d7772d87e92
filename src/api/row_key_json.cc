#include "api/row_key_json.h"

#include <charconv>

#include "api/http/json_reader.h"
#include "runtime/producer_metadata.h"

namespace neurocut::api {
namespace {

constexpr size_t kDigitCount = 16;

}  // namespace

std::string FormatHexIntegers(std::span<const uint64_t> integers) {
  std::string text;
  for (const uint64_t integer : integers) {
    fmt::format_to(std::back_inserter(text), "{:016x}", integer);
  }
  return text;
}

StatusOr<std::vector<uint64_t>> ParseHexIntegers(std::string_view text, std::string_view key,
                                                 size_t max_count) {
  if (text.size() > max_count * kDigitCount) {
    return MakeError(StatusCode::kOutOfRange, "{} exceeds the limit of {} digits", key,
                     max_count * kDigitCount);
  }
  if (text.empty() || text.size() % kDigitCount != 0 ||
      text.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} must be a string with {} lower-case hexadecimal digits for each value",
                     key, kDigitCount);
  }
  std::vector<uint64_t> integers;
  for (; !text.empty(); text.remove_prefix(kDigitCount)) {
    std::from_chars(text.begin(), text.begin() + kDigitCount, integers.emplace_back(), 16);
  }
  return integers;
}

StatusOr<runtime::RowKeyQuery> ParseRowKeyQuery(std::string& body) {
  constexpr size_t kMaxBodyBytes = 2 * kDigitCount * runtime::kMaxQueriedRowKeyCount;
  if (body.size() > kMaxBodyBytes) {
    return MakeError(StatusCode::kOutOfRange, "the body exceeds the limit of {} bytes",
                     kMaxBodyBytes);
  }
  simdjson::ondemand::parser parser;
  std::string_view text;
  std::string_view tag_text = "0000000000000000";
  RETURN_IF_ERROR(
      ReadDocument(parser, body, RequireDistinctKeys([&](std::string_view key, JsonValue& value) {
                     if (key == "excluded_row_tag") return ReadScalarText(value, tag_text);
                     if (key != "row_keys") return MakeUnknownKeyError(key);
                     return ReadScalarText(value, text);
                   })));
  ASSIGN_OR_RETURN(auto keys, ParseHexIntegers(text, "row_keys", runtime::kMaxQueriedRowKeyCount));
  ASSIGN_OR_RETURN(const auto tags, ParseHexIntegers(tag_text, "excluded_row_tag", 1));
  return runtime::RowKeyQuery{std::move(keys), tags.front()};
}

}  // namespace neurocut::api
