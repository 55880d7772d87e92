// Writing a network directory from neurons and connections that arrive in any order.
#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>
#include <span>
#include <vector>

#include "model/directory/model_file.h"
#include "model/directory/sorted_parts.h"

namespace neurocut::model {

// Buffers the elements of one part, and then sorts, validates and writes them. Memory is that
// buffer and one bit for each neuron. An invalid element may be reported by a later call, and after
// an error the writer and the directory must be discarded. Only WritePart may be called
// concurrently.
class NetworkWriter {
 public:
  static constexpr size_t kDefaultPartBytes = size_t{96} << 20;

  // `directory` must exist without parts or a model file. `model.settings` must be valid; their
  // has_outgoing_connections, source_layers and `model.contents` are ignored.
  NetworkWriter(std::filesystem::path directory, ModelFile model,
                size_t part_bytes = kDefaultPartBytes);

  Status AddNeurons(std::span<const NeuronRecord> neurons);
  Status AddEdges(std::span<const Edge> edges);
  // Writes these elements as one part, without the buffer. Sorts them in place.
  Status WritePart(std::span<NeuronRecord> neurons, std::span<Edge> edges);

  // Reads the parts back. Checks that each neuron was added, and model.digest or, if that is not
  // set, that no connection was added twice (see GetDuplicateEdge). Writes model.toml last, so a
  // directory that has it is complete and durable. Returns that file's content.
  StatusOr<ModelFile> Finish(size_t max_thread_count = 8);

 private:
  Status FlushIfFull();
  Status Flush();
  // Adds a checked part to model_, and returns its index.
  StatusOr<size_t> RegisterPart(std::span<const NeuronRecord> neurons, size_t edge_count,
                                const PartChecker& checker);

  std::filesystem::path directory_;
  ModelFile model_;
  size_t part_bytes_;
  std::mutex mutex_;  // Guards is_neuron_added_ and what RegisterPart changes in model_.
  std::vector<bool> is_neuron_added_;
  std::vector<NeuronRecord> neurons_;
  std::vector<Edge> edges_;
};

}  // namespace neurocut::model
