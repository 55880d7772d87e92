// The bodies of score, train and inference requests. The first byte of the input is the BodyType,
// and the second the number of bytes of binary tensor data at the end.
#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "api/body_parser.h"
#include "base/bytes.h"
#include "tests/fuzz/fuzzer.h"

namespace neurocut {
namespace {

constexpr uint32_t kInputCount = 1000;

void CheckRows(std::string_view bytes, size_t row_count) {
  model::RowBatch rows;
  NEUROCUT_CHECK(rows.AppendEncoded(bytes, kInputCount).ok());
  NEUROCUT_CHECK(rows.row_count() == row_count && row_count > 0);
}

}  // namespace

void TestInput(std::string_view input) {
  ByteReader reader(input);
  const auto type = static_cast<api::BodyType>(reader.ReadValue<uint8_t>() % 4);
  const size_t binary_size = reader.ReadValue<uint8_t>();
  const std::string_view content = reader.remaining();
  const bool has_binary_data = type == api::BodyType::kRestInference && binary_size > 0;
  const std::string header_length =
      has_binary_data ? std::to_string(content.size() - binary_size) : "";
  api::BodyParser parser({.features = model::FeatureSettings{{"customer", "terminal"}, {"amount"}},
                          .layers = {{.end = kInputCount}}},
                         "fraud");
  std::string body(content);
  const api::ParsedBody parsed = parser.Parse(type, body, header_length);
  if (const auto* status = std::get_if<Status>(&parsed.content)) {
    NEUROCUT_CHECK(absl::IsInvalidArgument(*status) || absl::IsOutOfRange(*status) ||
                   absl::IsNotFound(*status));
    return;
  }
  if (const auto* score = std::get_if<runtime::ScoreRequest>(&parsed.content)) {
    CheckRows(score->rows, score->row_count);
  } else {
    const auto& train = std::get<runtime::TrainRequest>(parsed.content);
    CheckRows(train.rows, train.labels.size());
  }
  if (type == api::BodyType::kGrpcInference) return;
  // An independent parser must accept the same text, apart from numbers beyond float64 and the NaN
  // that an inference request may have for a missing value.
  std::string text(content.substr(0, content.size() - (has_binary_data ? binary_size : 0)));
  if (type == api::BodyType::kRestInference) absl::StrReplaceAll({{"NaN", " 0 "}}, &text);
  try {
    std::ignore = nlohmann::json::parse(text);
  } catch (const nlohmann::json::out_of_range&) {
    return;
  }
}

}  // namespace neurocut
