// Fields that are added to a running model. See docs/features.md.
//
// A field only hashes its values onto the existing inputs, so adding one changes no parameter, and
// no input of a row that lacks it.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "base/status.h"
#include "model/settings.h"

namespace neurocut::model {

// Every record of a cluster lists the fields that it has added, so both are small.
inline constexpr size_t kMaxAddedFieldCount = 64;
inline constexpr size_t kMaxAddedFieldNameBytes = 64;

// Returns false if `features` has this field already. Fails with kInvalidArgument if it has the
// name with another type or letter case, or if the name is unusable, and with kOutOfRange at
// kMaxFieldCount.
StatusOr<bool> CheckNewField(const FeatureSettings& features, const std::string& name,
                             bool is_numeric);

// Does nothing if `features` has a field with this name.
void AddField(const std::string& name, bool is_numeric, FeatureSettings& features);

// Does nothing unless an added field has `name`, apart from letter case and surrounding spaces.
void RemoveAddedField(const std::string& name, FeatureSettings& features);

// The original fields in the order of FeatureEncoder::fields(), and then FeatureSettings::added.
// An addition therefore changes no index of this list.
std::vector<std::string> ListFieldsByAge(const FeatureSettings& features);

}  // namespace neurocut::model
