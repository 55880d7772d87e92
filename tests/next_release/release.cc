// Replaces src/runtime/release.cc in neurocut_next, which stands for the release after this one in
// tests/system/faults/test_rolling_upgrade.py.
#include "runtime/release.h"

#include <google/protobuf/unknown_field_set.h>

#include "model/arithmetic.h"

namespace neurocut::runtime {

// This binary shares the generated code, so it writes its new fields as unknown ones.
void AddField(google::protobuf::Message& message, int number, const std::string& value) {
  message.GetReflection()->MutableUnknownFields(&message)->AddLengthDelimited(number, value);
}

VersionRange GetSupportedClusterVersions() { return {.min = 4, .max = 6}; }

void AdaptRecordToRelease(wire::Record& record) {
  record.DiscardUnknownFields();
  record.set_arithmetic_version(model::kArithmeticVersion);
  // Every reader knows this unused field, and so serializes the fields in another order than their
  // author, as an older release does with a new field.
  AddField(record, wire::Record::kFormat1RosterFieldNumber, "next");
  AddField(*record.mutable_checkpoint(), 1000, "optional");
  if (record.cluster_version() == 6) AddField(record, 1000, "required");
}

}  // namespace neurocut::runtime
