// Opening a MODEL. docs/model.md describes the model file.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "base/status.h"
#include "model/network.h"

namespace neurocut {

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
StatusOr<std::unique_ptr<Network>> LoadNetwork(
    const std::filesystem::path& path, ParameterAccess access = ParameterAccess::kWholeNetwork);

// Fails with kInvalidArgument, naming the key, for an unknown key or an invalid value.
StatusOr<std::unique_ptr<Network>> ParseGeneratedNetwork(std::string_view toml_text);

// The logistic-regression baseline of a model: its input layer, features and rates, no hidden
// layers, and all output weights 0.
std::unique_ptr<Network> CreateBaselineNetwork(const ModelSettings& settings);

}  // namespace neurocut
