// One part-*.safetensors file of a network directory.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "base/files.h"
#include "model/edge.h"
#include "model/network.h"

namespace neurocut::model {

struct NeuronRecord {
  NeuronId id = 0;
  NeuronParameters parameters;
};

struct PartLayout {
  static constexpr size_t kTensorCount = 7;

  uint64_t neuron_count = 0;
  uint64_t connection_count = 0;
  // From the start of the file; nullopt for an absent tensor.
  std::array<std::optional<uint64_t>, kTensorCount> tensor_offsets;
};

std::filesystem::path GetPartPath(const std::filesystem::path& directory, size_t part_index);
// Every part-*.safetensors, sorted by name.
StatusOr<std::vector<std::filesystem::path>> ListPartPaths(const std::filesystem::path& directory);

// Checks the file's structure, but not its values. Errors name the file. Thread-safe.
class PartReader {
 public:
  static StatusOr<PartReader> Open(const std::filesystem::path& path);

  const std::string& name() const { return file_.name(); }
  uint64_t neuron_count() const { return layout_.neuron_count; }
  uint64_t connection_count() const { return layout_.connection_count; }

  // Both append the elements with indices in [begin, end).
  Status ReadNeurons(uint64_t begin, uint64_t end, std::vector<NeuronRecord>& neurons) const;
  Status ReadEdges(uint64_t begin, uint64_t end, std::vector<Edge>& edges) const;

  // Passes all neurons and then all edges to the callbacks, in chunks, and stops at an error.
  Status VisitChunks(absl::FunctionRef<Status(std::span<const NeuronRecord>)> visit_neurons,
                     absl::FunctionRef<Status(std::span<const Edge>)> visit_edges) const;

 private:
  PartReader(RandomAccessFile file, PartLayout layout) : file_(std::move(file)), layout_(layout) {}

  RandomAccessFile file_;
  PartLayout layout_;
};

// Writes a new file whose element counts are known in advance. Not thread-safe.
class PartWriter {
 public:
  static StatusOr<PartWriter> Create(const std::filesystem::path& path, uint64_t neuron_count,
                                     uint64_t connection_count);

  Status AppendNeurons(std::span<const NeuronRecord> neurons);
  Status AppendEdges(std::span<const Edge> edges);
  // Fails unless the announced numbers of elements were appended. Syncs the file.
  Status Finish();

 private:
  PartWriter(RandomAccessFile file, PartLayout layout) : file_(std::move(file)), layout_(layout) {}

  RandomAccessFile file_;
  PartLayout layout_;
  uint64_t written_neuron_count_ = 0;
  uint64_t written_connection_count_ = 0;
};

}  // namespace neurocut::model
