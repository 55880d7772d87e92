// The [features] table of a model file: reading, validation, fingerprint and formatting.
#pragma once

#include <optional>
#include <string>

#include "base/status.h"
#include "model/categories.h"
#include "model/settings.h"
#include "model/toml_reader.h"

namespace neurocut::model {

// Returns nullopt without the table. Errors are reported by reader.Finish().
std::optional<FeatureSettings> ReadFeatureSettings(TomlReader& reader, uint32_t defaults_version);

Status ValidateFeatureSettings(const FeatureSettings& features, uint32_t input_count);

// For a categorical field that FeatureSettings::IsCanonical accepts.
CategoryRules GetCategoryRules(const FeatureSettings& features, const std::string& name);

// Accepts os_ver, appVersion and APP_VERSION, but not conversion or OVER.
bool IsVersionName(std::string_view name);

double SumFieldWeights(const FeatureSettings& features);

// The lines of the keys linear_inputs, verbatim, decimal, versions, added, encodings and crosses.
// Empty if all have their defaults.
std::string FormatEncodingKeys(const FeatureSettings& features);

// The whole table, which ReadFeatureSettings reads back unchanged.
std::string FormatFeatureSettings(const FeatureSettings& features);

// Appends the fingerprint's input for the timestamps and the keys of FormatEncodingKeys, or nothing
// if all have their defaults.
void AppendEncodingFingerprint(const FeatureSettings& features, std::string& bytes);

}  // namespace neurocut::model
