// The key `defaults.version` of a model file, which selects the default of every absent key. It
// has its own table, because a top-level key would join any table that a user writes above it.
//
// A stored model must keep its settings when a default changes. To change one:
//   1. If kLatestDefaultsVersion has been released, increment it.
//   2. Where the key is read, choose its default by ModelSettings::defaults_version.
//   3. For a new setting, write the key in FormatModelFile, and add it to the fingerprint only if
//      its value differs from the behaviour of version 1.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut::model {

class TomlReader;

// Stored model text without the key predates it, and so has this version.
inline constexpr uint32_t kFirstDefaultsVersion = 1;
inline constexpr uint32_t kLatestDefaultsVersion = 5;

// Returns `implied_version` if the key is absent. Errors are reported by reader.Finish().
uint32_t ReadDefaultsVersion(TomlReader& reader, uint32_t implied_version);

// Returns `toml_text` with a [defaults] table for `version` appended, unless it has the key.
StatusOr<std::string> PinDefaultsVersion(std::string_view toml_text, uint32_t version);

}  // namespace neurocut::model
