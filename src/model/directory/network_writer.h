// Writing a network directory from neurons and connections that arrive in any order.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "model/directory/model_file.h"
#include "model/directory/part_file.h"

namespace neurocut {

// Buffers the elements of one part, and then sorts, validates and writes them. Memory is that
// buffer and one bit for each neuron. An invalid element may be reported by a later call, and after
// an error the writer and the directory must be discarded. Not thread-safe.
class NetworkWriter {
 public:
  static constexpr size_t kDefaultPartBytes = size_t{96} << 20;

  // `directory` must exist without parts or a model file. `model.settings` must be valid; their
  // has_outgoing_connections and `model.contents` are ignored.
  NetworkWriter(std::filesystem::path directory, ModelFile model,
                size_t part_bytes = kDefaultPartBytes);

  Status AddNeurons(std::span<const NeuronRecord> neurons);
  Status AddEdges(std::span<const Edge> edges);

  // Checks that each neuron was added, that no connection was added twice (see GetDuplicateEdge),
  // and model.digest if it is set. Writes model.toml last, so a directory that has it is complete
  // and durable. Returns that file's content.
  StatusOr<ModelFile> Finish();

 private:
  Status WritePartIfFull();
  Status WritePart();

  std::filesystem::path directory_;
  ModelFile model_;
  size_t part_bytes_;
  std::vector<bool> is_neuron_added_;
  std::vector<NeuronRecord> neurons_;
  std::vector<Edge> edges_;
};

// Writes every parameter of `network` with a NetworkWriter.
Status WriteNetworkDirectory(const Network& network, const std::filesystem::path& directory,
                             size_t part_bytes = NetworkWriter::kDefaultPartBytes);

}  // namespace neurocut
