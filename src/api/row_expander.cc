#include "api/row_expander.h"

#include <algorithm>
#include <memory>

namespace neurocut::api {
namespace {

// In the unit of ParseBudget, for copying, sorting and encoding one input.
constexpr size_t kWorkPerInput = 8;

}  // namespace

RowExpander::RowExpander(const model::FeatureEncoder& encoder, uint64_t max_reason_count,
                         ParseBudget* budget)
    : encoder_(encoder), budget_(budget) {
  for (const model::Field& field : encoder.fields()) plan_.field_names.push_back(field.name);
  plan_.max_reason_count = std::min<uint64_t>(max_reason_count, plan_.field_names.size());
}

Status RowExpander::AddVariant(model::PartialRow variant, uint32_t field_index, bool was_absent,
                               const model::RowBatch& earlier_rows) {
  const size_t input_count = variants_.input_count();
  if (earlier_rows.input_count() + input_count > kMaxInputsPerRequest) {
    return MakeError(StatusCode::kOutOfRange,
                     "with explain, the request exceeds the limit of {} inputs; send fewer rows",
                     kMaxInputsPerRequest);
  }
  encoder_.FinishRow(variant, variants_, was_absent ? std::optional(field_index) : std::nullopt);
  plan_.removed_fields.push_back(field_index);
  if (budget_ == nullptr) return OkStatus();
  return budget_->ChargeWork(kWorkPerInput * (variants_.input_count() - input_count) +
                             ParseBudget::kWorkPerCross * encoder_.cross_count());
}

Status RowExpander::AddVariants(const model::PartialRow& row, const model::RowBatch& earlier_rows) {
  field_starts_.push_back({.input_offset = row.input_count()});
  for (size_t index = 0; index + 1 < field_starts_.size(); ++index) {
    const auto [field_index, input_begin] = field_starts_[index];
    const size_t input_end = field_starts_[index + 1].input_offset;
    if (input_begin == input_end) continue;  // A missing value.
    RETURN_IF_ERROR(AddVariant(row.CopyWithoutField(field_index, input_begin, input_end),
                               field_index, /*was_absent=*/false, earlier_rows));
  }
  for (const uint32_t field_index : encoder_.ListAbsentInputFields(row)) {
    RETURN_IF_ERROR(AddVariant(row, field_index, /*was_absent=*/true, earlier_rows));
  }
  field_starts_.clear();
  // A tensor of reasons has max_reason_count columns, however few fields a row has.
  charged_row_count_ +=
      1 + std::max(variants_.row_count() - plan_.variant_offsets.back(), plan_.max_reason_count);
  plan_.variant_offsets.push_back(variants_.row_count());
  if (charged_row_count_ <= model::kMaxRowsPerRequest) return OkStatus();
  return MakeError(StatusCode::kOutOfRange,
                   "the request exceeds the limit of {} rows, because with explain a row counts "
                   "once more for each field",
                   model::kMaxRowsPerRequest);
}

void RowExpander::AppendVariants(runtime::ScoreRequest& request) const {
  NEUROCUT_CHECK(request.row_count == plan_.row_count());
  request.rows += variants_.Encode();
  request.row_count += variants_.row_count();
  request.max_input_magnitude = std::max(request.max_input_magnitude, variants_.GetMaxMagnitude());
  request.explanation = std::make_shared<model::ExplanationPlan>(plan_);
}

}  // namespace neurocut::api
