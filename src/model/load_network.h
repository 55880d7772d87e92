// Opening a MODEL. docs/model.md describes the model file.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "base/status.h"
#include "model/network.h"

namespace neurocut::model {

enum class ParameterAccess {
  // Every method of the Network may be called. All parts of a directory are read and checked.
  kWholeNetwork,
  // GetNeuron, GetConnections and SplitSources must not be called. Of a directory with a [contents]
  // table only model.toml is read, and OpenSlice reads and checks the parts that it needs.
  kSlicesOnly,
};

// `path` is a model file or a network directory. Takes milliseconds and little memory for a
// generated network of any size, because connections are generated on demand. An error names the
// file: kNotFound if it cannot be read, kDataLoss if it is damaged, and otherwise kInvalidArgument.
//
// `implied_defaults_version` applies to a model file without that key. A directory without the key
// has kFirstDefaultsVersion, because its weights may have been trained with those defaults. If
// that is not the implied version, such a directory is refused if it has [features] and no
// [contents].
StatusOr<std::unique_ptr<Network>> LoadNetwork(
    const std::filesystem::path& path, ParameterAccess access = ParameterAccess::kWholeNetwork,
    uint32_t implied_defaults_version = kLatestDefaultsVersion);

// Opens a cluster's copy of its model (cluster/model_copy.h).
StatusOr<std::unique_ptr<Network>> LoadInstalledNetwork(
    const std::filesystem::path& path, ParameterAccess access = ParameterAccess::kSlicesOnly);

// Fails with kInvalidArgument, naming the key, for an unknown key or an invalid value.
StatusOr<std::unique_ptr<Network>> ParseGeneratedNetwork(
    std::string_view toml_text, uint32_t implied_defaults_version = kLatestDefaultsVersion);

// The logistic-regression baseline of a model: its input layer, features and rates, no hidden
// layers, and all output weights 0.
std::unique_ptr<Network> CreateBaselineNetwork(const ModelSettings& settings);

}  // namespace neurocut::model
