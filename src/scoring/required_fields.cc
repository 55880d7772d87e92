#include "scoring/required_fields.h"

#include "model/toml_string.h"
#include "runtime/guards.h"

namespace neurocut::scoring {

Status CheckAbsentFields(const model::GuardSettings& settings, const wire::Record& record,
                         std::span<const runtime::AbsentField> absent_fields) {
  for (const auto [row_index, required_index] : absent_fields) {
    if (runtime::IsFieldSuspended(settings, record, required_index)) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "row {}: the required field {} has no value, so the score would be wrong; "
                     "during an upstream outage, lift the requirement with `neurocut guards "
                     "suspend --field NAME` (admin action suspend_required_fields)",
                     row_index, model::QuoteTomlString(settings.required_fields[required_index]));
  }
  return OkStatus();
}

}  // namespace neurocut::scoring
