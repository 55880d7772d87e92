// Checking and reading parts whose neurons ascend by id and whose edges ascend by (source, target).
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "model/directory/model_file.h"
#include "model/directory/part_file.h"
#include "model/slices.h"
#include "model/source_layers.h"

namespace neurocut::model {

void SortEdges(std::span<Edge> edges);

// If `status` reports a connection that is listed twice, returns its source and target.
std::optional<Edge> GetDuplicateEdge(const Status& status);

// Validates the elements of one part in file order, and sums their digest. Not thread-safe.
class PartChecker {
 public:
  // `settings` must outlive the checker.
  explicit PartChecker(const ModelSettings& settings)
      : settings_(settings), source_layers_(settings.layers.size()) {}

  Status AddNeurons(std::span<const NeuronRecord> neurons);
  Status AddEdges(std::span<const Edge> edges);

  Digest digest() const { return digest_; }
  const SourceLayers& source_layers() const { return source_layers_; }

 private:
  Status DescribeInvalidEdge(const Edge& edge) const;
  void AddTargetLayer(NeuronId target);

  const ModelSettings& settings_;
  SourceLayers source_layers_;
  Digest digest_ = 0;
  uint64_t next_neuron_id_ = 0;
  uint64_t previous_edge_key_ = 0;
  // Of the previous edge.
  uint32_t source_layer_index_ = 0;
  NeuronId source_layer_end_ = 0;
  NeuronRange target_layer_;
};

// An open part with an index of its sources, of 4 bytes for every 256 connections.
class SortedPart {
 public:
  // Reads the whole file. Fails if it is invalid, or with kDataLoss if it differs from the part
  // that model.contents describes.
  static StatusOr<SortedPart> Open(const std::filesystem::path& directory, const ModelFile& model,
                                   size_t part_index);

  const PartReader& reader() const { return reader_; }
  const SourceLayers& source_layers() const { return source_layers_; }

 private:
  friend class SortedParts;
  static constexpr uint64_t kIndexStride = 256;

  explicit SortedPart(PartReader reader) : reader_(std::move(reader)) {}

  Status AppendEdges(NeuronRange sources, std::vector<Edge>& edges) const;

  PartReader reader_;
  std::vector<NeuronId> sampled_sources_;  // Of every kIndexStride-th connection.
  NeuronId last_source_ = 0;
  SourceLayers source_layers_;
};

// The union of some parts. Keeps their files open. Thread-safe.
class SortedParts {
 public:
  explicit SortedParts(std::vector<SortedPart> parts) : parts_(std::move(parts)) {}

  // Opens every part of model.contents, and fails if the directory has others.
  static StatusOr<SortedParts> Open(const std::filesystem::path& directory, const ModelFile& model,
                                    ThreadPool& threads);

  std::span<const SortedPart> parts() const { return parts_; }

  // Replaces `edges` with the sorted edges from `sources`. Fails if one is listed twice.
  Status ReadEdges(NeuronRange sources, std::vector<Edge>& edges) const;
  // As Network::SplitSources.
  std::vector<NeuronId> SplitSources(uint64_t connection_count, uint32_t neuron_count) const;

 private:
  std::vector<SortedPart> parts_;
};

}  // namespace neurocut::model
