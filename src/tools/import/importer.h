// Turning edge lists into a network directory. docs/networks.md describes the input.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/status.h"
#include "model/directory/model_file.h"
#include "tools/import/number_table.h"

namespace neurocut::tools {

inline constexpr std::string_view kNeuronIdFileName = "neuron-ids.csv";

struct ImportOptions {
  std::vector<std::string> edge_files;
  // File k connects layer k to layer k + 1, and each layer has ids of its own. Otherwise ids are
  // unique in the whole network, and the layers are computed.
  bool has_layer_files = false;
  // The first column is the target and the second the source.
  bool is_transposed = false;
  TableDeclarations declarations;

  // Rows are (id, value), or (layer, id, value) with has_layer_files. Either may be empty.
  std::string bias_file;
  std::string output_weight_file;
  // For the neurons that those files do not list.
  float hidden_bias = 0;
  float last_layer_output_weight = 0;
  float output_bias = 0;
  float activation_cap = 1;

  // Numbers the inputs from 0 by ascending id. Otherwise an input's neuron id is the user's id, and
  // the ids in between become inputs without connections.
  bool renumbers_inputs = false;
  // The input layer is padded to this size.
  uint32_t min_input_count = 0;

  std::function<void(const std::string&)> on_note = [](const std::string&) {};
};

// Writes the network and kNeuronIdFileName into the empty `directory`, which must be discarded
// after an error. Memory is proportional to the neurons. A temporary file in `directory` takes 12
// bytes for each connection. An error names the file and the line, or the user's neuron ids.
StatusOr<model::ModelFile> ImportNetwork(const ImportOptions& options,
                                         const std::filesystem::path& directory);

}  // namespace neurocut::tools
