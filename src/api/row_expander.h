// Builds the variants of an explained request (model/explanation.h).
#pragma once

#include <cstdint>
#include <vector>

#include "api/parse_budget.h"
#include "model/explanation.h"
#include "model/features.h"
#include "runtime/gateway_service.h"

namespace neurocut::api {

// A field can have many inputs, so the body's size does not keep the rows within a frame.
inline constexpr size_t kMaxInputsPerRequest = 1 << 25;

// For one request. Not thread-safe.
class RowExpander {
 public:
  // `encoder` and `budget`, which may be null, must outlive this object.
  RowExpander(const model::FeatureEncoder& encoder, uint64_t max_reason_count, ParseBudget* budget);

  // Call it just before `field` is added to `row`.
  void StartField(const model::Field& field, const model::PartialRow& row) {
    field_starts_.push_back({field.index, row.input_count()});
  }
  // Call it just before `row` is finished. `earlier_rows` are the request's own. Fails with
  // kOutOfRange beyond the limits of a request, and like ParseBudget::ChargeWork.
  Status AddVariants(const model::PartialRow& row, const model::RowBatch& earlier_rows);
  // `request` has the rows that AddVariants has got.
  void AppendVariants(runtime::ScoreRequest& request) const;

 private:
  struct FieldStart {
    uint32_t field_index = 0;
    size_t input_offset = 0;
  };

  // `variant` lacks the inputs of the field. `was_absent` is true if its row lacks them too.
  Status AddVariant(model::PartialRow variant, uint32_t field_index, bool was_absent,
                    const model::RowBatch& earlier_rows);

  const model::FeatureEncoder& encoder_;
  ParseBudget* const budget_;
  std::vector<FieldStart> field_starts_;  // Of the present row.
  model::ExplanationPlan plan_;
  model::RowBatch variants_;
  size_t charged_row_count_ = 0;
};

}  // namespace neurocut::api
