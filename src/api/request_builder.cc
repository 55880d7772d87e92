#include "api/request_builder.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "base/error_name.h"
#include "base/random.h"
#include "model/categories.h"

namespace neurocut::api {

RequestBuilder::RequestBuilder(const model::ModelSettings& settings,
                               runtime::TrafficCounters* traffic, ParseBudget* budget)
    : has_features_(settings.features.has_value()),
      input_count_(settings.input_count()),
      encoder_(settings.features.value_or(model::FeatureSettings{}), input_count_),
      budget_(budget),
      field_row_serials_(encoder_.fields().size()),
      traffic_(traffic),
      present_counts_(encoder_.fields().size()),
      required_fields_(encoder_, settings.guards.required_fields) {
  if (!has_features_ || settings.features->added.empty()) return;
  for (const std::string& name : model::ListFieldsByAge(*settings.features)) {
    indices_by_age_.push_back(encoder_.FindField(name)->index);
  }
}

void RequestBuilder::CountFields(runtime::FieldCounters& counters) const {
  if (indices_by_age_.empty()) return counters.AddTransactions(row_count(), present_counts_);
  std::vector<uint32_t> counts = indices_by_age_;
  for (uint32_t& entry : counts) entry = present_counts_[entry];
  counters.AddTransactions(row_count(), counts);
}

void RequestBuilder::Reset(bool hashes_field_values) {
  // Copy assignment keeps the capacity, so that small requests allocate nothing.
  static const model::RowBatch kEmptyBatch;
  rows_ = kEmptyBatch;
  std::ranges::fill(present_counts_, 0);
  required_fields_.Reset();
  expander_.reset();
  has_raw_inputs_ = false;
  hashes_field_values_ = hashes_field_values;
  field_value_hash_ = 0;
  row_.Clear();
  ++row_serial_;
}

Status RequestBuilder::CheckAcceptsTransactions() const {
  if (has_features_) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   R"(the model has no [features], so it takes "inputs" and not "transactions")");
}

StatusOr<const model::Field*> RequestBuilder::FindField(std::string_view name) const {
  if (const model::Field* field = encoder_.FindField(name)) return field;
  return AttachErrorName(
      MakeError(StatusCode::kInvalidArgument, "unknown field {}", QuoteExcerpt(name)),
      kUnknownField);
}

Status AddFieldContext(const Status& status, const model::Field& field) {
  return AddContext(status, "field " + QuoteExcerpt(field.name));
}

Status RequestBuilder::MakeRepeatedFieldError(const model::Field& field) {
  return MakeError(StatusCode::kInvalidArgument, "field {} is repeated", QuoteExcerpt(field.name));
}

Status RequestBuilder::SetNoncanonicalField(const model::Field& field, std::string_view text) {
  RETURN_IF_ERROR(ChargeNormalization(text));
  const size_t input_count = row_.input_count();
  if (const Status status = encoder_.AddText(field, text, row_); !status.ok()) {
    return AddFieldContext(status, field);
  }
  present_counts_[field.index] += row_.input_count() > input_count ? 1 : 0;
  return hashes_field_values_ ? HashText(field, text) : OkStatus();
}

Status RequestBuilder::SetNumericField(const model::Field& field, std::string_view text) {
  const std::optional<double> value = ParseFiniteNumber(text);
  if (!value) {
    if (model::IsMissingValue(text)) return OkStatus();
    return MakeError(StatusCode::kInvalidArgument,
                     "field {} is numeric, but its value is not a finite float64 number",
                     QuoteExcerpt(field.name));
  }
  encoder_.AddNumber(field, *value, row_);
  ++present_counts_[field.index];
  if (hashes_field_values_) {
    // Adding 0 maps -0 to +0.
    field_value_hash_ += HashBytes(ViewBytes(std::array{*value + 0.0}), field.seed);
  }
  return OkStatus();
}

Status RequestBuilder::ChargeNormalization(std::string_view text) {
  if (budget_ == nullptr || std::ranges::all_of(text, absl::ascii_isascii)) return OkStatus();
  // HashText normalizes `text` a second time.
  return budget_->ChargeWork((hashes_field_values_ ? 2 : 1) * ParseBudget::kWorkPerNormalizedByte *
                             text.size());
}

Status RequestBuilder::HashText(const model::Field& field, std::string_view text) {
  std::string buffer;
  if (!model::IsTriviallyCanonical(text)) {
    ASSIGN_OR_RETURN(text, model::CanonicalizeText(field, text, buffer));
  }
  if (text.empty()) return OkStatus();
  field_value_hash_ += HashBytes(text, field.seed);
  return OkStatus();
}

Status RequestBuilder::AppendInputs(std::span<const uint64_t> indices,
                                    std::span<const float> values) {
  if (expander_) {
    return absl::InvalidArgumentError("explain needs rows with fields, and not raw inputs");
  }
  has_raw_inputs_ = true;
  if (indices.size() != values.size()) {
    return MakeError(StatusCode::kInvalidArgument, "there are {} indices but {} values",
                     indices.size(), values.size());
  }
  raw_inputs_.clear();
  for (size_t position = 0; position < indices.size(); ++position) {
    if (indices[position] >= input_count_) {
      return MakeError(StatusCode::kInvalidArgument,
                       "input index {} is out of range; the model has {} inputs", indices[position],
                       input_count_);
    }
    raw_inputs_.push_back({static_cast<model::NeuronId>(indices[position]), values[position]});
  }
  RETURN_IF_ERROR(CheckAcceptsRow());
  return rows_.AppendRow(raw_inputs_, input_count_);
}

Status RequestBuilder::CheckAcceptsRow() const {
  if (rows_.input_count() > kMaxInputsPerRequest) {
    return MakeError(StatusCode::kOutOfRange,
                     "the request exceeds the limit of {} inputs; send fewer rows",
                     kMaxInputsPerRequest);
  }
  if (row_count() == model::kMaxRowsPerRequest) {
    return MakeError(StatusCode::kOutOfRange, "the request exceeds the limit of {} rows",
                     model::kMaxRowsPerRequest);
  }
  return OkStatus();
}

Status RequestBuilder::FinishRow() {
  RETURN_IF_ERROR(CheckAcceptsRow());
  if (budget_ != nullptr) {
    RETURN_IF_ERROR(budget_->ChargeWork(ParseBudget::kWorkPerCross * encoder_.cross_count()));
  }
  required_fields_.CheckRow(row_count(), present_counts_);
  if (expander_) RETURN_IF_ERROR(expander_->AddVariants(row_, rows_));
  encoder_.FinishRow(row_, rows_);
  field_value_hash_ = MixBits(field_value_hash_);
  ++row_serial_;
  return OkStatus();
}

Status RequestBuilder::CheckHasRows() const {
  if (row_count() > 0) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   R"(the request needs at least one row in "transactions" or "inputs")");
}

StatusOr<runtime::ScoreRequest> RequestBuilder::BuildScoreRequest(
    const ScoreParameters& parameters) const {
  RETURN_IF_ERROR(CheckHasRows());
  runtime::ScoreRequest request{rows_.Encode(), row_count(), Version(parameters.min_version)};
  request.max_input_magnitude = rows_.GetMaxMagnitude();
  request.absent_fields = required_fields_.absent_fields();
  if (expander_) expander_->AppendVariants(request);
  if (parameters.timeout_ms) {
    constexpr uint64_t kMaxTimeoutMs = runtime::kMaxScoreTimeout / 1ms;
    if (*parameters.timeout_ms == 0 || *parameters.timeout_ms > kMaxTimeoutMs) {
      return MakeError(StatusCode::kInvalidArgument, "timeout_ms must be from 1 to {}",
                       kMaxTimeoutMs);
    }
    request.timeout = std::chrono::milliseconds(*parameters.timeout_ms);
  }
  if (CountsFields()) CountFields(traffic_->scored_fields());
  return request;
}

StatusOr<runtime::TrainRequest> RequestBuilder::BuildTrainRequest(TrainParameters parameters) {
  if (!parameters.last_sequence) RETURN_IF_ERROR(CheckHasRows());
  if (row_count() == 0 && !parameters.labels) parameters.labels.emplace();
  const auto report_missing = [](std::string_view name) {
    return MakeError(StatusCode::kInvalidArgument, R"(the request needs "{}")", name);
  };
  if (!parameters.producer_id) return report_missing("producer_id");
  if (!parameters.sequence) return report_missing("sequence");
  if (!parameters.labels) return report_missing("labels");
  RETURN_IF_ERROR(ValidateProducerId(*parameters.producer_id));
  if (parameters.unless_claimed_by) {
    RETURN_IF_ERROR(
        AddContext(ValidateProducerId(*parameters.unless_claimed_by), "unless_claimed_by"));
  }
  if (*parameters.sequence > runtime::kMaxSequence) {
    return MakeError(StatusCode::kInvalidArgument, "sequence must be at most {}",
                     runtime::kMaxSequence);
  }
  if (const uint64_t last_sequence = parameters.last_sequence.value_or(*parameters.sequence);
      last_sequence < *parameters.sequence || last_sequence > runtime::kMaxSequence) {
    return MakeError(StatusCode::kInvalidArgument,
                     "last_sequence must be from the sequence {} to {}, but is {}",
                     *parameters.sequence, runtime::kMaxSequence, last_sequence);
  }
  if (parameters.labels->size() != row_count()) {
    return MakeError(StatusCode::kInvalidArgument, "the request has {} rows but {} labels",
                     row_count(), parameters.labels->size());
  }
  if (parameters.weights && parameters.weights->size() != row_count()) {
    return MakeError(StatusCode::kInvalidArgument, "the request has {} rows but {} weights",
                     row_count(), parameters.weights->size());
  }
  if (parameters.max_step_rows == 0 || parameters.max_step_rows > model::kMaxRowsPerStep) {
    return MakeError(StatusCode::kInvalidArgument, "max_step_rows must be from 1 to {}",
                     model::kMaxRowsPerStep);
  }
  if (CountsFields()) CountFields(traffic_->trained_fields());
  runtime::TrainRequest request{
      *std::move(parameters.producer_id), *parameters.sequence,     rows_.Encode(),
      *std::move(parameters.labels),      parameters.return_scores, parameters.only_if_first};
  request.row_hash = HashBytes(request.rows, HashBytes(request.labels));
  request.max_step_rows = parameters.max_step_rows.value_or(0);
  request.is_complete = parameters.is_complete;
  request.last_sequence = parameters.last_sequence;
  request.no_rollback_after = parameters.no_rollback_after;
  request.unless_claimed_by = std::move(parameters.unless_claimed_by).value_or("");
  // Weights that are all 1 are the same content as none.
  if (parameters.weights && std::ranges::count(*parameters.weights, 1.0F) != row_count()) {
    request.weights = *std::move(parameters.weights);
  }
  if (!has_raw_inputs_) request.field_value_hash = field_value_hash_;
  return request;
}

Status ValidateProducerId(std::string_view producer_id) {
  if (!producer_id.empty() && producer_id.size() <= runtime::kMaxProducerIdBytes) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "producer_id must have 1 to {} bytes",
                   runtime::kMaxProducerIdBytes);
}

}  // namespace neurocut::api
