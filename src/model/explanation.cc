#include "model/explanation.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/status.h"

namespace neurocut::model {
namespace {

struct Contribution {
  uint32_t field_index = 0;
  float value = 0;
};

std::vector<Contribution> ListContributions(const ExplanationPlan& plan,
                                            std::span<const float> logits, uint32_t row_index) {
  NEUROCUT_CHECK(logits.size() == plan.row_count() + plan.removed_fields.size());
  std::vector<Contribution> contributions;
  for (uint32_t index = plan.variant_offsets[row_index];
       index < plan.variant_offsets[row_index + 1]; ++index) {
    contributions.push_back(
        {plan.removed_fields[index], logits[row_index] - logits[plan.row_count() + index]});
  }
  return contributions;
}

}  // namespace

std::vector<float> ExplanationPlan::ComputeContributions(std::span<const float> logits,
                                                         uint32_t row_index) const {
  std::vector<float> values(field_names.size());
  for (const auto [field_index, value] : ListContributions(*this, logits, row_index)) {
    values[field_index] = value;
  }
  return values;
}

Reasons ExplanationPlan::SelectReasons(std::span<const float> logits) const {
  Reasons reasons{max_reason_count, std::vector<std::vector<Reason>>(row_count())};
  for (uint32_t row_index = 0; row_index < row_count(); ++row_index) {
    std::vector<Contribution> contributions = ListContributions(*this, logits, row_index);
    std::erase_if(contributions, [](Contribution entry) { return std::isnan(entry.value); });
    std::ranges::sort(contributions, {}, [](Contribution entry) {
      return std::pair(-entry.value, entry.field_index);
    });
    contributions.resize(std::min<size_t>(contributions.size(), max_reason_count));
    for (const auto [field_index, value] : contributions) {
      reasons.rows[row_index].push_back({field_names[field_index], value});
    }
  }
  return reasons;
}

}  // namespace neurocut::model
