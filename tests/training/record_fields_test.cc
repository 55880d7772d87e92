// Snapshots, rollbacks and exports copy the fields of a record by name, so a new field can be
// missed.
#include <gmock/gmock.h>

#include <set>

#include "model/directory/model_file.h"
#include "runtime/cluster_version.h"
#include "runtime/guards.h"
#include "training/administrator.h"
#include "training/step.h"

namespace neurocut::training {
namespace {

using google::protobuf::FieldDescriptor;
using Names = std::set<std::string>;

// The guards' state. A snapshot has it, a rollback restores it, and an export continues it.
const Names kGuardStateFields = {"label_run", "feed_balance"};
// A snapshot has these too. Exports leave out feed_usage, which no new cluster uses.
const Names kOtherSnapshotFields = {"version",      "state",       "digest",
                                    "thresholds",   "output_bias", "output_bias_square_sum",
                                    "applied_rows", "feed_usage"};
// A rollback keeps these, and an export has them in its model file.
const Names kSettingFields = {"rates", "guards", "added_fields"};
// These describe one step, or the cluster and its log.
const Names kClusterFields = {"epoch",
                              "previous_record_hash",
                              "segments",
                              "view",
                              "timestamps",
                              "checkpoint",
                              "previous_checkpoint",
                              "fallback_candidate",
                              "elapsed_ms",
                              "arithmetic_version",
                              "coordinator",
                              "format_1_roster",
                              "step_row_limit",
                              "is_log_full",
                              "first_idle_version",
                              "rollback_expiry_elapsed_ms",
                              "lineage",
                              "accepted_loss",
                              "admin_state",
                              "omitted_batches",
                              "wrong_snapshot_versions",
                              "last_replacement_version",
                              "rollback_pins",
                              "configuration_number",
                              "cluster_version",
                              "label_weights",
                              "has_unverified_steps",
                              "rollback_candidates"};

Names ListPresentFields(const wire::Record& record) {
  std::vector<const FieldDescriptor*> fields;
  wire::Record::GetReflection()->ListFields(record, &fields);
  Names names;
  for (const FieldDescriptor* field : fields) names.emplace(field->name());
  return names;
}

// Every field of the guards' state has a value of its own, also one that is added later.
wire::Record MakeRecord() {
  wire::Record record;
  for (const std::string& name : kGuardStateFields) {
    google::protobuf::Message& message = *wire::Record::GetReflection()->MutableMessage(
        &record, wire::Record::descriptor()->FindFieldByName(name));
    const google::protobuf::Reflection& reflection = *message.GetReflection();
    for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
      const FieldDescriptor* field = message.GetDescriptor()->field(index);
      if (field->cpp_type() == FieldDescriptor::CPPTYPE_BOOL) {
        reflection.SetBool(&message, field, true);
      } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_DOUBLE) {
        reflection.SetDouble(&message, field, index + 0.1);
      } else {
        reflection.SetUInt64(&message, field, index + 1);
      }
    }
  }
  // A base rate from which limits are derived.
  record.set_output_bias(-4);
  record.set_output_bias_square_sum(1e6);
  record.set_cluster_version(runtime::kClusterVersion5);
  return record;
}

void ExpectEqualGuardState(const wire::Record& record, const wire::Record& expected) {
  EXPECT_EQ(record.label_run().DebugString(), expected.label_run().DebugString());
  EXPECT_EQ(record.feed_balance().DebugString(), expected.feed_balance().DebugString());
}

TEST(RecordFieldsTest, EachFieldIsInOneOfTheLists) {
  for (int index = 0; index < wire::Record::descriptor()->field_count(); ++index) {
    const std::string name(wire::Record::descriptor()->field(index)->name());
    EXPECT_EQ(kGuardStateFields.count(name) + kOtherSnapshotFields.count(name) +
                  kSettingFields.count(name) + kClusterFields.count(name),
              1)
        << "decide whether snapshots, rollbacks and exports need Record." << name;
  }
}

TEST(RecordFieldsTest, SnapshotHasItsFields) {
  wire::Record record = MakeRecord();
  record.set_version(1);
  record.mutable_state()->set_version(1);
  record.set_digest(1);
  record.add_thresholds(1);
  record.set_output_bias(1);
  record.set_output_bias_square_sum(1);
  record.set_applied_rows(1);
  record.mutable_feed_usage()->set_discounted_rows(1);
  Names expected = kGuardStateFields;
  expected.insert(kOtherSnapshotFields.begin(), kOtherSnapshotFields.end());
  const wire::Record snapshot = MakeSnapshotRecord(record);
  EXPECT_EQ(ListPresentFields(snapshot), expected);
  ExpectEqualGuardState(snapshot, record);
}

TEST(RecordFieldsTest, ExportContinuesTheStateOfStatedAndOfDerivedLimits) {
  for (const std::string guards : {"", "[guards]\nmax_positive_run = 9\nfeed_burst_rows = 20"}) {
    model::ModelFile file =
        model::ParseModelFile("network.layer_sizes = [8]\ntraining.base_rate_bias = true\n" +
                              guards)
            .value();
    file.settings.guards = runtime::ExportGuardSettings(file.settings, MakeRecord());
    file = model::ParseModelFile(model::FormatModelFile(file)).value();
    ExpectEqualGuardState(MakeFirstRecord(file.settings, 0), MakeRecord());
  }
}

}  // namespace
}  // namespace neurocut::training
