#include "model/directory/network_writer.h"

#include <algorithm>

namespace neurocut::model {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

// Reads the parts back, which also finds the connections that are in two of them.
Status CheckWrittenParts(const std::filesystem::path& directory, const ModelFile& model,
                         size_t max_thread_count) {
  constexpr uint64_t kConnectionsPerTask = 1 << 18;
  ThreadPool threads(std::min(CountAvailableCores(), max_thread_count));
  ASSIGN_OR_RETURN(const SortedParts parts, SortedParts::Open(directory, model, threads));
  // A second copy of a connection would change the digest.
  if (model.digest) return CheckDigest(model);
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
  ClearSourceLayers(model_.settings);
}

Status NetworkWriter::AddNeurons(std::span<const NeuronRecord> neurons) {
  for (const NeuronRecord& neuron : neurons) {
    neurons_.push_back(neuron);
    RETURN_IF_ERROR(FlushIfFull());
  }
  return OkStatus();
}

Status NetworkWriter::AddEdges(std::span<const Edge> edges) {
  for (const Edge& edge : edges) {
    edges_.push_back(edge);
    RETURN_IF_ERROR(FlushIfFull());
  }
  return OkStatus();
}

Status NetworkWriter::FlushIfFull() {
  const size_t byte_count = neurons_.size() * sizeof(NeuronRecord) + edges_.size() * sizeof(Edge);
  return byte_count >= part_bytes_ ? Flush() : OkStatus();
}

Status NetworkWriter::Flush() {
  RETURN_IF_ERROR(WritePart(neurons_, edges_));
  neurons_.clear();
  edges_.clear();
  return OkStatus();
}

Status NetworkWriter::WritePart(std::span<NeuronRecord> neurons, std::span<Edge> edges) {
  if (!std::ranges::is_sorted(neurons, {}, &NeuronRecord::id)) {
    std::ranges::sort(neurons, {}, &NeuronRecord::id);
  }
  SortEdges(edges);
  PartChecker checker(model_.settings);
  RETURN_IF_ERROR(checker.AddNeurons(neurons));
  RETURN_IF_ERROR(checker.AddEdges(edges));
  ASSIGN_OR_RETURN(const size_t part_index, RegisterPart(neurons, edges.size(), checker));
  ASSIGN_OR_RETURN(PartWriter writer, PartWriter::Create(GetPartPath(directory_, part_index),
                                                         neurons.size(), edges.size()));
  RETURN_IF_ERROR(writer.AppendNeurons(neurons));
  RETURN_IF_ERROR(writer.AppendEdges(edges));
  return writer.Finish();
}

StatusOr<size_t> NetworkWriter::RegisterPart(std::span<const NeuronRecord> neurons,
                                             size_t edge_count, const PartChecker& checker) {
  const std::scoped_lock lock(mutex_);
  for (const NeuronRecord& neuron : neurons) {
    if (is_neuron_added_[neuron.id]) {
      return MakeError(kInvalid, "neuron {} is listed twice", neuron.id);
    }
    is_neuron_added_[neuron.id] = true;
  }
  AddSourceLayers(checker.source_layers(), model_.settings);
  DirectoryContents& contents = *model_.contents;
  contents.connection_count += edge_count;
  contents.part_digests.push_back(checker.digest());
  return contents.part_digests.size() - 1;
}

StatusOr<ModelFile> NetworkWriter::Finish(size_t max_thread_count) {
  if (!neurons_.empty() || !edges_.empty()) RETURN_IF_ERROR(Flush());
  neurons_.shrink_to_fit();
  edges_.shrink_to_fit();
  const auto missing = std::find(is_neuron_added_.begin(), is_neuron_added_.end(), false);
  if (missing != is_neuron_added_.end()) {
    return MakeError(kInvalid, "neuron {} is in no part; the parts must list all {} neurons",
                     missing - is_neuron_added_.begin(), is_neuron_added_.size());
  }
  RETURN_IF_ERROR(CheckWrittenParts(directory_, model_, max_thread_count));
  RETURN_IF_ERROR(WriteModelFile(directory_, model_));
  return model_;
}

}  // namespace neurocut::model
