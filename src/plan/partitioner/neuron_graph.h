// The neighbors of every neuron, in both directions, in temporary files.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "base/files.h"
#include "base/thread_pool.h"
#include "model/network.h"
#include "plan/partitioner/row_stream.h"

namespace neurocut::plan {

struct Neighborhood {
  model::NeuronId neuron = 0;
  uint32_t layer_index = 0;
  std::span<const model::NeuronId> sources;
  std::span<const model::NeuronId> targets;
  size_t thread_index = 0;
};

// Memory is proportional to the neurons. The files take 8 bytes for each connection, and 10 while
// they are built.
class NeuronGraph {
 public:
  // `network` and `threads` must outlive the graph. `source_weights` has the weight of each
  // neuron's outgoing connections, or is empty if all weights are 1.
  static StatusOr<NeuronGraph> Build(const model::Network& network,
                                     std::vector<uint16_t> source_weights,
                                     const std::filesystem::path& temporary_directory,
                                     ThreadPool& threads);

  const std::vector<model::LayerSettings>& layers() const { return settings_.layers; }
  uint32_t neuron_count() const { return settings_.neuron_count(); }
  uint64_t connection_count() const { return connection_count_; }
  size_t thread_count() const { return threads_.thread_count(); }

  uint32_t GetSourceWeight(model::NeuronId source) const {
    return source_weights_.empty() ? 1 : source_weights_[source];
  }
  // The weight of the neuron's incoming connections, which its partition stores; at least 1.
  int64_t GetLoad(model::NeuronId neuron) const { return loads_[neuron]; }
  int64_t GetLayerLoad(size_t layer_index) const { return layer_loads_[layer_index]; }
  bool IsIsolated(model::NeuronId neuron) const {
    return source_counts_[neuron] == 0 && target_counts_[neuron] == 0;
  }

  // One pass over the files. Calls `visit` concurrently, once for each neuron.
  Status VisitNeurons(absl::FunctionRef<void(const Neighborhood&)> visit) const;

 private:
  // Consecutive neurons of one layer, whose lists are read together. Offsets count ids.
  struct Block {
    model::NeuronId begin = 0;
    model::NeuronId end = 0;
    uint32_t layer_index = 0;
    uint64_t source_offset = 0;
    uint64_t source_count = 0;
    uint64_t target_offset = 0;
    uint64_t target_count = 0;
  };

  NeuronGraph(const model::ModelSettings& settings, ThreadPool& threads,
              RandomAccessFile source_file, RandomAccessFile target_file)
      : settings_(settings),
        threads_(threads),
        source_file_(std::move(source_file)),
        target_file_(std::move(target_file)) {}

  Status CountNeighbors(const RowStream& stream);
  void DivideIntoBlocks(uint64_t ids_per_block);
  Status DistributeConnections(const RowStream& stream, const RandomAccessFile& position_file);
  Status GroupSourcesByTarget(const RandomAccessFile& position_file);

  const model::ModelSettings& settings_;
  ThreadPool& threads_;
  RandomAccessFile source_file_;
  RandomAccessFile target_file_;
  uint64_t connection_count_ = 0;
  std::vector<Block> blocks_;
  std::vector<int64_t> layer_loads_;
  // By neuron id.
  std::vector<uint16_t> source_weights_;
  std::vector<uint32_t> source_counts_;
  std::vector<uint32_t> target_counts_;
  std::vector<int64_t> loads_;
};

}  // namespace neurocut::plan
