#include "model/directory/network_writer.h"

#include <algorithm>

#include "model/directory/sorted_parts.h"
#include "model/settings_checks.h"

namespace neurocut {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

// Reads the parts back, which also finds the connections that are in two of them.
Status CheckWrittenParts(const std::filesystem::path& directory, const ModelFile& model) {
  constexpr uint64_t kConnectionsPerTask = 1 << 18;
  constexpr size_t kMaxThreadCount = 8;
  ThreadPool threads(std::min(CountAvailableCores(), kMaxThreadCount));
  ASSIGN_OR_RETURN(const SortedParts parts, SortedParts::Open(directory, model, threads));
  const std::vector<NeuronId> boundaries =
      parts.SplitSources(kConnectionsPerTask, model.settings.neuron_count());
  std::vector<std::vector<Edge>> buffers(threads.thread_count());
  return RunFallibleTasks(threads, boundaries.size() - 1, [&](size_t index, size_t thread_index) {
    return parts.ReadEdges({boundaries[index], boundaries[index + 1]}, buffers[thread_index]);
  });
}

}  // namespace

NetworkWriter::NetworkWriter(std::filesystem::path directory, ModelFile model, size_t part_bytes)
    : directory_(std::move(directory)),
      model_(std::move(model)),
      part_bytes_(part_bytes),
      is_neuron_added_(model_.settings.neuron_count()) {
  model_.contents.emplace();
  for (LayerSettings& layer : model_.settings.layers) layer.has_outgoing_connections = false;
}

Status NetworkWriter::AddNeurons(std::span<const NeuronRecord> neurons) {
  for (const NeuronRecord& neuron : neurons) {
    RETURN_IF_ERROR(CheckRange("neuron_id", neuron.id, 0, is_neuron_added_.size() - 1));
    if (is_neuron_added_[neuron.id]) {
      return MakeError(kInvalid, "neuron {} is listed twice", neuron.id);
    }
    is_neuron_added_[neuron.id] = true;
    neurons_.push_back(neuron);
    RETURN_IF_ERROR(WritePartIfFull());
  }
  return OkStatus();
}

Status NetworkWriter::AddEdges(std::span<const Edge> edges) {
  for (const Edge& edge : edges) {
    edges_.push_back(edge);
    RETURN_IF_ERROR(WritePartIfFull());
  }
  return OkStatus();
}

Status NetworkWriter::WritePartIfFull() {
  const size_t byte_count = neurons_.size() * sizeof(NeuronRecord) + edges_.size() * sizeof(Edge);
  return byte_count >= part_bytes_ ? WritePart() : OkStatus();
}

Status NetworkWriter::WritePart() {
  if (!std::ranges::is_sorted(neurons_, {}, &NeuronRecord::id)) {
    std::ranges::sort(neurons_, {}, &NeuronRecord::id);
  }
  SortEdges(edges_);
  PartChecker checker(model_.settings);
  RETURN_IF_ERROR(checker.AddNeurons(neurons_));
  RETURN_IF_ERROR(checker.AddEdges(edges_));

  DirectoryContents& contents = *model_.contents;
  ASSIGN_OR_RETURN(PartWriter writer,
                   PartWriter::Create(GetPartPath(directory_, contents.part_digests.size()),
                                      neurons_.size(), edges_.size()));
  RETURN_IF_ERROR(writer.AppendNeurons(neurons_));
  RETURN_IF_ERROR(writer.AppendEdges(edges_));
  RETURN_IF_ERROR(writer.Finish());

  contents.part_digests.push_back(checker.digest());
  contents.connection_count += edges_.size();
  for (size_t index = 0; index < model_.settings.layers.size(); ++index) {
    model_.settings.layers[index].has_outgoing_connections |= checker.IsSourceLayer(index);
  }
  neurons_.clear();
  edges_.clear();
  return OkStatus();
}

StatusOr<ModelFile> NetworkWriter::Finish() {
  if (!neurons_.empty() || !edges_.empty()) RETURN_IF_ERROR(WritePart());
  neurons_.shrink_to_fit();
  edges_.shrink_to_fit();
  const auto missing = std::find(is_neuron_added_.begin(), is_neuron_added_.end(), false);
  if (missing != is_neuron_added_.end()) {
    return MakeError(kInvalid, "neuron {} is in no part; the parts must list all {} neurons",
                     missing - is_neuron_added_.begin(), is_neuron_added_.size());
  }
  RETURN_IF_ERROR(CheckWrittenParts(directory_, model_));
  RETURN_IF_ERROR(CheckDigest(model_));
  RETURN_IF_ERROR(WriteModelFile(directory_, model_));
  return model_;
}

Status WriteNetworkDirectory(const Network& network, const std::filesystem::path& directory,
                             size_t part_bytes) {
  NetworkWriter writer(directory, {.settings = network.settings()}, part_bytes);
  std::vector<Connection> connections;
  std::vector<Edge> edges;
  for (NeuronId id = 0; id < network.settings().neuron_count(); ++id) {
    RETURN_IF_ERROR(writer.AddNeurons(std::array{NeuronRecord{id, network.GetNeuron(id)}}));
    network.GetConnections(id, connections);
    edges.clear();
    for (const auto& [target, weight] : connections) edges.push_back({id, target, weight});
    RETURN_IF_ERROR(writer.AddEdges(edges));
  }
  return writer.Finish().status();
}

}  // namespace neurocut
