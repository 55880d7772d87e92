#include "training/admin_state.h"

#include <gtest/gtest.h>

#include "consensus/register_client.h"
#include "model/added_fields.h"
#include "model/settings_checks.h"
#include "runtime/configuration.h"
#include "runtime/gateway_service.h"

namespace neurocut::training {
namespace {

// Far above the longest message of a refusal.
constexpr size_t kErrorBytes = 1000;
// For the fields of a Decision that depend on neither the layers nor the admin state.
constexpr size_t kOtherBytes = 20'000;

void FillParameters(wire::Record& record) {
  record.set_version(UINT64_MAX);
  record.mutable_state()->set_version(UINT64_MAX);
  record.mutable_state()->mutable_attempt()->set_epoch(UINT64_MAX);
  record.mutable_state()->mutable_attempt()->set_number(UINT64_MAX);
  record.set_digest(1);
  record.mutable_thresholds()->Resize(model::kMaxLayerCount, 1);
  record.set_output_bias(1);
  record.set_output_bias_square_sum(1);
  record.set_applied_rows(UINT64_MAX);
}

TEST(AdminStateTest, RecordWithEverythingAtItsLimitFitsTheRegister) {
  wire::Record record;
  FillParameters(record);
  for (uint32_t index = 0; index < model::kMaxLayerCount; ++index) {
    wire::TrainingRates::Layer& layer = *record.mutable_rates()->add_layers();
    layer.set_connection_rate(1);
    layer.set_bias_rate(1);
    layer.set_clip(1);
    layer.set_output_rate(1);
  }
  for (size_t count = 0; count < model::kMaxAddedFieldCount; ++count) {
    wire::AddedFields::Field& field = *record.mutable_added_fields()->add_fields();
    field.set_name(std::string(model::kMaxAddedFieldNameBytes, 'x'));
    field.set_is_numeric(true);
    field.set_version(UINT64_MAX);
  }
  wire::AdminState& state = *record.mutable_admin_state();
  const std::string id(runtime::kMaxProducerIdBytes, 'x');
  for (int count = 0; count < kMaxPausedProducerCount; ++count) state.add_paused_producer_ids(id);
  for (int count = 0; count < kMaxAutomaticSnapshotCount + kMaxManualSnapshotCount; ++count) {
    wire::Snapshot& snapshot = *state.add_snapshots();
    FillParameters(*snapshot.mutable_record());
    snapshot.set_unix_time_ms(INT64_MAX);
  }
  wire::AdminAction action;
  action.mutable_request()->set_request_id(id);
  action.mutable_request()->set_producer_id(id);
  action.set_version(UINT64_MAX);
  action.set_unix_time_ms(INT64_MAX);
  action.set_error(std::string(kErrorBytes, 'x'));
  for (int count = 0; count <= kMaxRetainedActionCount; ++count) AppendAction(action, state);
  EXPECT_LE(record.ByteSizeLong() + runtime::kMaxConfigurationBytes + kOtherBytes,
            consensus::RegisterClient::kMaxValueBytes);
}

}  // namespace
}  // namespace neurocut::training
