// The [guards] table of a model file: which requests a cluster refuses because they would give
// wrong scores. See docs/guards.md.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/status.h"
#include "model/feed_limit.h"
#include "model/label_run.h"

namespace neurocut::model {

class TomlReader;
struct ModelSettings;

// A limit that is 0 and not lifted is derived; see runtime/guards.h.
struct GuardSettings {
  LabelRunLimits run_limits{};
  FeedLimit feed_limit;
  // Whether the file has the key of a limit with the value 0.
  std::array<bool, 2> lifts_run_limit{};  // Indexed by label.
  bool lifts_feed_limit = false;
  // A scored transaction must have a value for each of these fields.
  std::vector<std::string> required_fields;
  // An export sets these three: the required fields whose requirement an admin has suspended,
  // and the run and the balance at the exported version.
  std::vector<std::string> suspended_fields;
  LabelRun initial_run;
  FeedBalance initial_feed_balance;

  bool operator==(const GuardSettings&) const = default;
};

// Errors are reported by reader.Finish().
GuardSettings ReadGuardSettings(TomlReader& reader);
// Fails with kInvalidArgument for a field name that is unknown or repeated.
Status ValidateGuardSettings(const ModelSettings& settings);
// Returns the table with its header and a leading blank line, or an empty string for the default.
std::string FormatGuardSettings(const GuardSettings& guards);
// Equals the fingerprint of release 622ba7d2, which reads a lifted limit like an absent one.
std::string FormatGuardFingerprint(GuardSettings guards);

}  // namespace neurocut::model
