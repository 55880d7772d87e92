#include "api/json_request_parser.h"

#include <absl/strings/escaping.h>

#include <cstring>
#include <set>
#include <utility>
#include <vector>

#include "api/file_rows_parser.h"
#include "api/http/json_reader.h"
#include "api/request_builder.h"
#include "model/sample_weights.h"
#include "model/timestamps.h"
#include "runtime/producer_metadata.h"

namespace neurocut::api {
namespace {

Status ReadMetadata(JsonValue& value, std::string_view key, std::string& metadata) {
  std::string_view text;
  const bool is_string = !value.get_string().get(text);
  if (is_string && text.empty() && key == "previous_metadata") return OkStatus();
  if (!is_string || text.size() % 2 != 0 || text.size() < 2 * runtime::kMinProducerMetadataBytes ||
      text.size() > 2 * runtime::kMaxProducerMetadataBytes ||
      text.find_first_not_of("0123456789abcdef") != std::string_view::npos ||
      text.find_first_not_of('0') == std::string_view::npos) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} must be {} to {} bytes, so at least {} lower-case "
                     "hexadecimal digits, not all 0",
                     key, runtime::kMinProducerMetadataBytes, runtime::kMaxProducerMetadataBytes,
                     2 * runtime::kMinProducerMetadataBytes);
  }
  metadata = absl::HexStringToBytes({text.data(), text.size()});
  return OkStatus();
}

Status ReadProducerId(JsonValue& value, std::string_view key, std::string& producer_id) {
  std::string_view text;
  if (value.get_string().get(text)) {
    return MakeError(StatusCode::kInvalidArgument, "{} must be a string", key);
  }
  producer_id = text;
  return OkStatus();
}

// The parser's index takes several times a document's size, so it is freed after a larger one.
constexpr size_t kRetainedDocumentBytes = 4 << 20;

Status ReadFloat(JsonValue& value, float& number) {
  const std::string_view token = GetToken(value);
  ASSIGN_OR_RETURN(number, ParseFloat32(IsJsonNumber(token) ? token : ""));
  return OkStatus();
}

Status ReadLabel(JsonValue& value, std::string& labels) {
  const std::string_view token = GetToken(value);
  const bool is_positive = token == "1" || token == "true" || token == "1.0";
  if (!is_positive && token != "0" && token != "false" && token != "0.0") {
    return MakeError(StatusCode::kInvalidArgument, "a label must be 0 or 1");
  }
  labels.push_back(is_positive ? 1 : 0);
  return OkStatus();
}

Status ReadWeight(JsonValue& value, std::vector<float>& weights) {
  if (weights.size() == model::kMaxRowsPerRequest) {
    return MakeError(StatusCode::kOutOfRange, "the request exceeds the limit of {} rows",
                     model::kMaxRowsPerRequest);
  }
  const std::string_view token = GetToken(value);
  const std::optional<double> number = ParseFiniteNumber(IsJsonNumber(token) ? token : "");
  ASSIGN_OR_RETURN(weights.emplace_back(), model::ConvertSampleWeight(number.value_or(NAN)));
  return OkStatus();
}

// A field's name as it is spelled in JSON, with the closing quote.
class RawKey {
 public:
  explicit RawKey(std::string_view name) {
    AppendJsonString(name, text_);
    text_.erase(0, 1);
    const size_t prefix_size = std::min(text_.size(), sizeof(prefix_));
    std::memcpy(&prefix_, text_.data(), prefix_size);
    std::memset(&prefix_mask_, 0xff, prefix_size);
  }

  // `remainder` is the rest of a padded document, so 8 bytes can be read from it.
  bool IsPrefixOf(std::string_view remainder) const {
    if (text_.size() > sizeof(prefix_)) return remainder.starts_with(text_);
    uint64_t word = 0;
    std::memcpy(&word, &remainder.front(), sizeof(word));
    return (word & prefix_mask_) == prefix_;
  }

 private:
  std::string text_;
  uint64_t prefix_ = 0;
  uint64_t prefix_mask_ = 0;
};

class OnDemandParser final : public JsonRequestParser {
 public:
  OnDemandParser(const model::ModelSettings& settings, runtime::TrafficCounters* traffic,
                 ParseBudget* budget)
      : builder_(settings, traffic, budget) {
    for (const model::Field& field : builder_.fields()) {
      raw_keys_.emplace_back(field.name);
      next_field_indices_.push_back(field.index);
    }
    next_field_indices_.push_back(0);
  }

  StatusOr<runtime::ScoreRequest> ParseScoreRequest(std::string& body) override {
    ScoreParameters parameters;
    uint64_t reason_count = 0;
    const auto read_request = [&] {
      builder_.Reset();
      builder_.RequestReasons(reason_count);
      return ReadRequest(body, [&](std::string_view key, JsonValue& value) {
        if (key == "min_version") return ReadInteger(value, key, parameters.min_version);
        if (key == "timeout_ms") return ReadInteger(value, key, parameters.timeout_ms.emplace());
        if (key == "explain") return ReadInteger(value, key, reason_count);
        return MakeUnknownKeyError(key);
      });
    };
    RETURN_IF_ERROR(read_request());
    // The key may follow the rows. A second read costs less than one variant for each row.
    if (reason_count > 0) RETURN_IF_ERROR(read_request());
    return builder_.BuildScoreRequest(parameters);
  }

  StatusOr<runtime::TrainRequest> ParseTrainRequest(std::string& body) override {
    TrainParameters parameters;
    std::string producer_metadata;
    std::optional<std::string> previous_metadata;
    std::string_view file_rows;
    builder_.Reset(/*hashes_field_values=*/true);
    RETURN_IF_ERROR(ReadRequest(body, [&](std::string_view key, JsonValue& value) {
      if (key == "sequence") return ReadInteger(value, key, parameters.sequence.emplace());
      if (key == "last_sequence")
        return ReadInteger(value, key, parameters.last_sequence.emplace());
      if (key == "no_rollback_after")
        return ReadInteger(value, key, parameters.no_rollback_after.emplace());
      if (key == "labels") {
        std::string& labels = parameters.labels.emplace();
        return ReadArray(value, key, [&](JsonValue& label) { return ReadLabel(label, labels); });
      }
      if (key == "weights") {
        std::vector<float>& weights = parameters.weights.emplace();
        return ReadArray(value, key, [&](JsonValue& item) { return ReadWeight(item, weights); });
      }
      if (key == "producer_id") return ReadProducerId(value, key, parameters.producer_id.emplace());
      if (key == "unless_claimed_by")
        return ReadProducerId(value, key, parameters.unless_claimed_by.emplace());
      if (key == "previous_metadata") return ReadMetadata(value, key, previous_metadata.emplace());
      if (key == "file_rows") return ReadScalarText(value, file_rows);
      if (key == "return_scores") return ReadBoolean(value, key, parameters.return_scores);
      if (key == "only_if_first") return ReadBoolean(value, key, parameters.only_if_first);
      if (key == "complete") return ReadBoolean(value, key, parameters.is_complete);
      if (key == "max_step_rows")
        return ReadInteger(value, key, parameters.max_step_rows.emplace());
      if (key == "producer_metadata") return ReadMetadata(value, key, producer_metadata);
      return MakeUnknownKeyError(key);
    }));
    ASSIGN_OR_RETURN(runtime::TrainRequest request,
                     builder_.BuildTrainRequest(std::move(parameters)));
    if (previous_metadata && (producer_metadata.empty() || !request.last_sequence)) {
      return absl::InvalidArgumentError(
          R"("previous_metadata" needs "producer_metadata" and "last_sequence")");
    }
    request.producer_metadata = std::move(producer_metadata);
    request.previous_metadata = std::move(previous_metadata);
    if (!file_rows.empty()) {
      if (request.last_sequence) {
        return absl::InvalidArgumentError(
            R"(the request must not have both "last_sequence" and "file_rows")");
      }
      ASSIGN_OR_RETURN(request.file_rows,
                       ParseFileRows(file_rows, request.sequence, request.labels.size()));
    }
    return request;
  }

 private:
  // Reads the rows into builder_, and passes all other members to `read_parameter`.
  template <typename Reader>
  Status ReadRequest(std::string& body, Reader read_parameter) {
    bool has_rows = false;
    const auto read_value = [&](std::string_view key, JsonValue& value) -> Status {
      if (key != "transactions" && key != "inputs") return read_parameter(key, value);
      if (std::exchange(has_rows, true)) {
        return MakeError(StatusCode::kInvalidArgument,
                         R"(the request must not have both "transactions" and "inputs")");
      }
      if (key == "inputs") {
        return ReadArray(value, key, [&](JsonValue& row) { return ReadInputs(row); });
      }
      RETURN_IF_ERROR(builder_.CheckAcceptsTransactions());
      return ReadArray(value, key, [&](JsonValue& row) { return ReadTransaction(row, body); });
    };
    Status status = ReadDocument(parser_, body, RequireDistinctKeys(read_value));
    if (body.size() > kRetainedDocumentBytes) parser_ = simdjson::ondemand::parser();
    return status;
  }

  [[gnu::flatten]] Status ReadTransaction(JsonValue& row, std::string_view body) {
    size_t position = 0;
    RETURN_IF_ERROR(ReadObject(row, [&](JsonMember& member) -> Status {
      uint32_t& field_index = next_field_indices_[position];
      const std::string_view remainder(member.key().raw(), body.end());
      if (raw_keys_.empty() || !raw_keys_[field_index].IsPrefixOf(remainder)) {
        std::string_view name;
        RETURN_IF_ERROR(ReadKey(member, name));
        ASSIGN_OR_RETURN(const model::Field* found, builder_.FindField(name));
        field_index = found->index;
      }
      const model::Field& field = builder_.fields()[field_index];
      position = field_index + 1;
      if (field.is_timestamp) return ReadTimestamp(field, member.value());
      std::string_view text;
      if (const Status status = ReadScalarText(member.value(), text); !status.ok()) {
        return AddFieldContext(status, field);
      }
      return builder_.SetField(field, text);
    }));
    return builder_.FinishRow();
  }

  // Inlined, it would slow ReadTransaction's loop for every field (journal/guards.md).
  [[gnu::noinline]] Status ReadTimestamp(const model::Field& field, JsonValue value) {
    const bool is_quoted = GetToken(value).starts_with('"');
    std::string_view text;
    if (const Status status = ReadScalarText(value, text); !status.ok()) {
      return AddFieldContext(status, field);
    }
    return builder_.SetField(field, is_quoted ? text : model::ExpandJsonTime(text, time_buffer_));
  }

  Status ReadInputs(JsonValue& row) {
    indices_.clear();
    values_.clear();
    const auto check_size = [](size_t size) {
      if (size < model::kMaxInputsPerRow) return OkStatus();
      return MakeError(StatusCode::kOutOfRange, "the row exceeds the limit of {} inputs",
                       model::kMaxInputsPerRow);
    };
    const auto read_index = [&](JsonValue& element) -> Status {
      RETURN_IF_ERROR(check_size(indices_.size()));
      return ReadInteger(element, "the index", indices_.emplace_back());
    };
    const auto read_number = [&](JsonValue& element) -> Status {
      RETURN_IF_ERROR(check_size(values_.size()));
      return ReadFloat(element, values_.emplace_back());
    };
    RETURN_IF_ERROR(
        ReadObject(row, RequireDistinctKeys([&](std::string_view key, JsonValue& value) {
                     if (key == "indices") return ReadArray(value, key, read_index);
                     if (key == "values") return ReadArray(value, key, read_number);
                     return MakeUnknownKeyError(key);
                   })));
    return builder_.AppendInputs(indices_, values_);
  }

  simdjson::ondemand::parser parser_;
  std::string time_buffer_;
  RequestBuilder builder_;
  std::vector<RawKey> raw_keys_;  // By field index.
  // Entry 0 is the field that came first in the last transaction, and entry i + 1 the field that
  // last followed field i. A client that keeps any one order thus needs no lookup of names.
  std::vector<uint32_t> next_field_indices_;
  std::vector<uint64_t> indices_;
  std::vector<float> values_;
};

}  // namespace

std::unique_ptr<JsonRequestParser> JsonRequestParser::Create(const model::ModelSettings& settings,
                                                             runtime::TrafficCounters* traffic,
                                                             ParseBudget* budget) {
  return std::make_unique<OnDemandParser>(settings, traffic, budget);
}

}  // namespace neurocut::api
