// The model.toml of a network directory. docs/networks.md describes its keys.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "model/settings.h"

namespace neurocut::model {

inline constexpr std::string_view kModelFileName = "model.toml";

// The [contents] table, which only neurocut writes. Its parts are numbered from 0 and sorted.
struct DirectoryContents {
  uint64_t connection_count = 0;
  // The sum of the hashes of each part's parameters. It serves as the part's checksum.
  std::vector<Digest> part_digests;
  // Whether part p holds exactly the neurons of partition p and their incoming connections.
  bool is_partitioned = false;

  Digest SumPartDigests() const;
};

struct ModelFile {
  // has_outgoing_connections and source_layers are stored in [contents]. Without it they are true
  // and absent for every layer.
  ModelSettings settings;
  // network.digest: the digest that version settings.initial_version must have.
  std::optional<Digest> digest;
  std::optional<DirectoryContents> contents;
};

// Fails with kInvalidArgument, naming the key, for an unknown key or an invalid value, and with
// kDataLoss if the settings do not match contents.settings_checksum.
StatusOr<ModelFile> ParseModelFile(std::string_view toml_text);
// States every setting, so that a change of a default does not change the model.
std::string FormatModelFile(const ModelFile& model);

StatusOr<ModelFile> ReadModelFile(const std::filesystem::path& directory);
// Creates the file, and syncs it and `directory`.
Status WriteModelFile(const std::filesystem::path& directory, const ModelFile& model);

// Of the parameters. Requires model.contents.
Digest ComputeModelDigest(const ModelFile& model);
// Fails with kDataLoss if model.digest is set and differs from the parameters' digest. Requires
// model.contents.
Status CheckDigest(const ModelFile& model);

}  // namespace neurocut::model
