// Refusal of scores that lack a required field. See docs/guards.md.
#pragma once

#include <span>

#include "base/status.h"
#include "model/guard_settings.h"
#include "runtime/gateway_service.h"

namespace neurocut::scoring {

// Fails with kInvalidArgument for the first of `absent_fields` whose requirement is not suspended
// at `record`.
Status CheckAbsentFields(const model::GuardSettings& settings, const wire::Record& record,
                         std::span<const runtime::AbsentField> absent_fields);

}  // namespace neurocut::scoring
