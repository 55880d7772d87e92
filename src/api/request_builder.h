// Validation and encoding of requests, independent of the protocol that carries them.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "api/absent_field_tracker.h"
#include "api/parse_budget.h"
#include "api/row_expander.h"
#include "base/status.h"
#include "model/features.h"
#include "model/rows.h"
#include "runtime/gateway_service.h"
#include "runtime/traffic_counters.h"

namespace neurocut::api {

struct ScoreParameters {
  uint64_t min_version = 0;
  std::optional<uint64_t> timeout_ms;
};

struct TrainParameters {
  std::optional<std::string> producer_id;
  std::optional<uint64_t> sequence;
  std::optional<uint64_t> last_sequence;
  std::optional<uint64_t> no_rollback_after;
  std::optional<std::string> unless_claimed_by;
  std::optional<std::string> labels;          // One byte, 0 or 1, for each row.
  std::optional<std::vector<float>> weights;  // Results of ConvertSampleWeight.
  bool return_scores = false;
  bool only_if_first = false;
  bool is_complete = false;
  std::optional<uint64_t> max_step_rows;
};

Status AddFieldContext(const Status& status, const model::Field& field);

// Collects the rows of one request at a time. Errors are kInvalidArgument or kOutOfRange; those of
// a row name the field, and the caller adds the row. Not thread-safe.
class RequestBuilder {
 public:
  // `traffic`, if any, must outlive this object. It counts the transactions of each valid request.
  // So must `budget`, whose errors SetField and FinishRow return.
  explicit RequestBuilder(const model::ModelSettings& settings,
                          runtime::TrafficCounters* traffic = nullptr,
                          ParseBudget* budget = nullptr);

  // Starts a request, also after an error. BuildTrainRequest needs `hashes_field_values`.
  void Reset(bool hashes_field_values = false);
  // Makes it an explained score request, unless `max_reason_count` is 0. Call it before any row.
  void RequestReasons(uint64_t max_reason_count) {
    if (max_reason_count > 0) expander_.emplace(encoder_, max_reason_count, budget_);
  }
  uint32_t row_count() const { return rows_.row_count(); }

  // Fails for a network that takes raw inputs only.
  Status CheckAcceptsTransactions() const;
  const std::vector<model::Field>& fields() const { return encoder_.fields(); }
  // The error has the name kUnknownField.
  StatusOr<const model::Field*> FindField(std::string_view name) const;

  // Sets a field of the present row. A missing value sets no input. A numeric field takes the text
  // of a number.
  Status SetField(const model::Field& field, std::string_view text) {
    if (std::exchange(field_row_serials_[field.index], row_serial_) == row_serial_) {
      return MakeRepeatedFieldError(field);
    }
    if (text.empty()) return OkStatus();
    if (expander_) [[unlikely]]
      expander_->StartField(field, row_);
    if (field.is_numeric) return SetNumericField(field, text);
    if (field.is_timestamp || !model::IsTriviallyCanonical(text)) {
      return SetNoncanonicalField(field, text);
    }
    RETURN_IF_ERROR(encoder_.AddText(field, text, row_));
    ++present_counts_[field.index];
    return hashes_field_values_ ? HashText(field, text) : OkStatus();
  }
  Status FinishRow();

  Status AppendInputs(std::span<const uint64_t> indices, std::span<const float> values);

  StatusOr<runtime::ScoreRequest> BuildScoreRequest(const ScoreParameters& parameters) const;
  StatusOr<runtime::TrainRequest> BuildTrainRequest(TrainParameters parameters);

 private:
  static Status MakeRepeatedFieldError(const model::Field& field);
  Status SetNoncanonicalField(const model::Field& field, std::string_view text);
  Status SetNumericField(const model::Field& field, std::string_view text);
  Status ChargeNormalization(std::string_view text);
  Status HashText(const model::Field& field, std::string_view text);
  Status CheckHasRows() const;
  Status CheckAcceptsRow() const;
  bool CountsFields() const { return traffic_ != nullptr && !has_raw_inputs_; }
  void CountFields(runtime::FieldCounters& counters) const;

  const bool has_features_;
  const uint32_t input_count_;
  const model::FeatureEncoder encoder_;
  ParseBudget* const budget_;
  model::RowBatch rows_;
  model::PartialRow row_;
  std::vector<model::Input> raw_inputs_;  // A buffer for AppendInputs.
  // A field is set in the present row if its entry equals row_serial_.
  std::vector<uint64_t> field_row_serials_;
  uint64_t row_serial_ = 1;
  runtime::TrafficCounters* const traffic_;
  std::vector<uint32_t> present_counts_;  // For each field, the rows in which it set an input.
  // The field indices in the order of model::ListFieldsByAge. Empty without an added field.
  std::vector<uint32_t> indices_by_age_;
  AbsentFieldTracker required_fields_;
  std::optional<RowExpander> expander_;
  bool has_raw_inputs_ = false;
  bool hashes_field_values_ = false;
  // A row's fields add their hashes in any order, and its end mixes the sum.
  uint64_t field_value_hash_ = 0;
};

Status ValidateProducerId(std::string_view producer_id);

}  // namespace neurocut::api
