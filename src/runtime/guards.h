// The guards that apply at a version: the model's [guards], as admin actions have changed them.
// See docs/guards.md.
#pragma once

#include <cstdint>

#include "base/status.h"
#include "model/feed_discount.h"
#include "model/settings.h"
#include "wire/log.pb.h"
#include "wire/status.pb.h"

namespace neurocut::runtime {

model::LabelRun ReadLabelRun(const wire::LabelRun& message);
wire::LabelRun MakeLabelRunMessage(model::LabelRun run);
model::FeedBalance ReadFeedBalance(const wire::FeedBalance& message);
void SetFeedBalance(wire::Record& record, const model::FeedBalance& balance);
model::FeedUsage ReadFeedUsage(const wire::FeedUsage& message);
wire::FeedUsage MakeFeedUsageMessage(const model::FeedUsage& usage);
model::LabelWeights GetLabelWeights(const wire::Record& record);
void SetLabelWeights(wire::Record& record, model::LabelWeights weights);
// Replaces the fields in which the guards describe the learned rows.
void CopyGuardState(const wire::Record& source, wire::Record& target);

// In these functions, `settings` must be those of the cluster that has committed `record`.
//
// These two derive each limit that neither the model nor an admin has set or lifted from the base
// rate, once the model has learned that positive rows are rare.
model::LabelRunLimits GetRunLimits(const model::ModelSettings& settings,
                                   const wire::Record& record);
model::FeedLimit GetFeedLimit(const model::ModelSettings& settings, const wire::Record& record);
// Whether the step after `record` must count its labels, because a limit depends on their rate and
// the model has no base rate.
bool NeedsLabelCounts(const model::ModelSettings& settings, const wire::Record& record);
// If `record` has learned rows but no balance, as after an upgrade, their longest run is unknown.
// It then counts as so long that only the limit on runs applies, until it has decayed.
model::FeedBalance GetFeedBalance(const model::ModelSettings& settings, const wire::Record& record);
// The limit of model/feed_discount.h for the step after `record`. It has no burst_rows from cluster
// version 5 on.
model::FeedLimit GetDiscountLimit(const model::GuardSettings& settings, const wire::Record& record);
// `required_index` is an index of settings.required_fields.
bool IsFieldSuspended(const model::GuardSettings& settings, const wire::Record& record,
                      uint32_t required_index);
wire::GuardReport MakeGuardReport(const model::ModelSettings& settings, const wire::Record& record);
// The settings of a cluster that continues from `record`.
model::GuardSettings ExportGuardSettings(const model::ModelSettings& settings,
                                         const wire::Record& record);

// Returns the guards after `request`, which is a SET_RUN_LIMITS, SUSPEND_REQUIRED_FIELDS or
// RESTORE_REQUIRED_FIELDS. Fails with kInvalidArgument if it has no limit or one above
// kMaxLabelRunLimit or kMaxFeedLimitRows, or selects no required field.
StatusOr<wire::Guards> ChangeGuards(const model::ModelSettings& settings,
                                    const wire::Record& record, const wire::AdminRequest& request);

}  // namespace neurocut::runtime
