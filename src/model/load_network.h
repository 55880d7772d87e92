// Opening a MODEL. docs/model.md describes the model file.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "base/status.h"
#include "model/network.h"

namespace neurocut {

// Takes milliseconds and little memory for a generated network of any size, because connections are
// generated on demand. An error starts with `path`: kNotFound if the file cannot be read, and
// otherwise as for ParseGeneratedNetwork.
StatusOr<std::unique_ptr<Network>> LoadNetwork(const std::filesystem::path& path);

// Fails with kInvalidArgument, naming the key, for an unknown key or an invalid value.
StatusOr<std::unique_ptr<Network>> ParseGeneratedNetwork(std::string_view toml_text);

// The logistic-regression baseline of a model: its input layer, features and rates, no hidden
// layers, and all output weights 0.
std::unique_ptr<Network> CreateBaselineNetwork(const ModelSettings& settings);

}  // namespace neurocut
