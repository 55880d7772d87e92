#include "model/directory/sorted_parts.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>

#include "model/parameter_checks.h"
#include "model/settings_checks.h"

namespace neurocut::model {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
constexpr const char* kDuplicateEdgePayload = "neurocut/duplicate-edge";

uint64_t GetEdgeKey(const Edge& edge) { return uint64_t{edge.source} << 32 | edge.target; }

Status MakeDuplicateError(const Edge& edge) {
  Status error =
      MakeError(kInvalid, "connection {} -> {} is listed twice", edge.source, edge.target);
  std::string payload;
  AppendValue(payload, edge);
  error.SetPayload(kDuplicateEdgePayload, absl::Cord(payload));
  return error;
}

}  // namespace

void SortEdges(std::span<Edge> edges) {
  if (std::ranges::is_sorted(edges, {}, GetEdgeKey)) return;
  boost::sort::pdqsort_branchless(
      edges.begin(), edges.end(),
      [](const Edge& left, const Edge& right) { return GetEdgeKey(left) < GetEdgeKey(right); });
}

std::optional<Edge> GetDuplicateEdge(const Status& status) {
  const auto payload = status.GetPayload(kDuplicateEdgePayload);
  if (!payload) return std::nullopt;
  return ByteReader(std::string(*payload)).ReadValue<Edge>();
}

Status PartChecker::AddNeurons(std::span<const NeuronRecord> neurons) {
  for (const auto& [id, parameters] : neurons) {
    RETURN_IF_ERROR(CheckRange("neuron_id", id, 0, settings_.neuron_count() - 1));
    if (id < next_neuron_id_) {
      return MakeError(kInvalid, "neuron {} is {}", id,
                       id + 1 == next_neuron_id_ ? "listed twice" : "out of order");
    }
    next_neuron_id_ = uint64_t{id} + 1;
    const Status status =
        ValidateNeuron(parameters, settings_.layers[FindLayerIndex(settings_, id)]);
    if (!status.ok()) return AddContext(status, fmt::format("neuron {}", id));
    digest_ +=
        HashParameter(ParameterKind::kBias, id, parameters.bias) +
        HashParameter(ParameterKind::kOutputWeight, id, parameters.output_weight.value) +
        HashParameter(ParameterKind::kOutputSquareSum, id, parameters.output_weight.square_sum);
  }
  return OkStatus();
}

Status PartChecker::AddEdges(std::span<const Edge> edges) {
  const uint32_t neuron_count = settings_.neuron_count();
  for (const Edge& edge : edges) {
    if (edge.source >= source_layer_end_) {
      if (edge.source >= neuron_count) return DescribeInvalidEdge(edge);
      source_layer_index_ = FindLayerIndex(settings_, edge.source);
      source_layer_end_ = settings_.layers[source_layer_index_].end;
      target_layer_ = {};
    }
    if (edge.target < source_layer_end_ || edge.target >= neuron_count ||
        !(std::abs(edge.weight) <= kMaxParameter) || GetEdgeKey(edge) <= previous_edge_key_) {
      return DescribeInvalidEdge(edge);
    }
    if (!target_layer_.Contains(edge.target)) AddTargetLayer(edge.target);
    previous_edge_key_ = GetEdgeKey(edge);
    digest_ += HashConnection(edge.source, edge.target, edge.weight);
  }
  return OkStatus();
}

void PartChecker::AddTargetLayer(NeuronId target) {
  const uint32_t index = FindLayerIndex(settings_, target);
  target_layer_ = {settings_.layers[index].begin, settings_.layers[index].end};
  std::vector<uint32_t>& sources = source_layers_[index];
  if (sources.empty() || sources.back() != source_layer_index_)
    sources.push_back(source_layer_index_);
}

Status PartChecker::DescribeInvalidEdge(const Edge& edge) const {
  Status error = ValidateEdge(edge, settings_);
  if (error.ok() && GetEdgeKey(edge) == previous_edge_key_) return MakeDuplicateError(edge);
  error.Update(MakeError(kInvalid, "it is out of order"));
  return AddContext(error, fmt::format("connection {} -> {}", edge.source, edge.target));
}

StatusOr<SortedPart> SortedPart::Open(const std::filesystem::path& directory,
                                      const ModelFile& model, size_t part_index) {
  ASSIGN_OR_RETURN(PartReader reader, PartReader::Open(GetPartPath(directory, part_index)));
  SortedPart part(std::move(reader));
  PartChecker checker(model.settings);
  uint64_t edge_index = 0;
  Status status = part.reader_.VisitChunks(
      [&](std::span<const NeuronRecord> neurons) { return checker.AddNeurons(neurons); },
      [&](std::span<const Edge> edges) {
        for (const Edge& edge : edges) {
          if (edge_index++ % kIndexStride == 0) part.sampled_sources_.push_back(edge.source);
        }
        part.last_source_ = edges.back().source;
        return checker.AddEdges(edges);
      });
  if (!status.ok() && status.code() != kInvalid) return status;
  if (checker.digest() != model.contents->part_digests[part_index]) {
    status.Update(MakeError(kInvalid, "{}: its checksum is wrong", part.reader_.name()));
  }
  part.source_layers_ = checker.source_layers();
  for (size_t index = 0; index < model.settings.layers.size(); ++index) {
    for (const uint32_t source_index : part.source_layers_[index]) {
      if (!model.settings.layers[source_index].has_outgoing_connections) {
        status.Update(MakeError(kInvalid, "{}: a connection starts in sink layer {}",
                                part.reader_.name(), source_index));
      } else if (!MayConnectLayers(model.settings, source_index, index)) {
        status.Update(MakeError(
            kInvalid, "{}: contents.connected_layers lacks a connection from layer {} to layer {}",
            part.reader_.name(), source_index, index));
      }
    }
  }
  if (status.ok()) return part;
  return MakeError(StatusCode::kDataLoss,
                   "{}. The file is damaged or does not match {}; if you changed it, delete the "
                   "[contents] table there",
                   GetMessage(status), kModelFileName);
}

Status SortedPart::AppendEdges(NeuronRange sources, std::vector<Edge>& edges) const {
  if (sources.begin > last_source_) return OkStatus();
  const auto find_sample = [&](NeuronId source) -> uint64_t {
    return std::ranges::lower_bound(sampled_sources_, source) - sampled_sources_.begin();
  };
  const uint64_t begin = (std::max<uint64_t>(find_sample(sources.begin), 1) - 1) * kIndexStride;
  const uint64_t end =
      std::min(find_sample(sources.end) * kIndexStride, reader_.connection_count());
  const auto old_size = std::ssize(edges);
  RETURN_IF_ERROR(reader_.ReadEdges(begin, end, edges));
  const auto find_edge = [&](NeuronId source) {
    return std::ranges::lower_bound(edges.begin() + old_size, edges.end(), source, {},
                                    &Edge::source);
  };
  edges.erase(find_edge(sources.end), edges.end());
  edges.erase(edges.begin() + old_size, find_edge(sources.begin));
  return OkStatus();
}

StatusOr<SortedParts> SortedParts::Open(const std::filesystem::path& directory,
                                        const ModelFile& model, ThreadPool& threads) {
  RaiseOpenFileLimit();
  std::vector<StatusOr<SortedPart>> results(model.contents->part_digests.size());
  threads.RunTasks(results.size(), [&](size_t index, size_t) {
    results[index] = SortedPart::Open(directory, model, index);
  });
  std::vector<SortedPart> parts;
  uint64_t neuron_count = 0;
  uint64_t connection_count = 0;
  for (StatusOr<SortedPart>& result : results) {
    RETURN_IF_ERROR(result.status());
    neuron_count += result->reader().neuron_count();
    connection_count += result->reader().connection_count();
    parts.push_back(*std::move(result));
  }
  ASSIGN_OR_RETURN(const auto paths, ListPartPaths(directory));
  if (paths.size() != parts.size() || neuron_count != model.settings.neuron_count() ||
      connection_count != model.contents->connection_count) {
    return MakeError(kInvalid,
                     "{} has {} parts, {} neurons and {} connections, but {} states {}, {} and {}; "
                     "if you changed the parts, delete its [contents] table",
                     directory.string(), paths.size(), neuron_count, connection_count,
                     kModelFileName, parts.size(), model.settings.neuron_count(),
                     model.contents->connection_count);
  }
  return SortedParts(std::move(parts));
}

Status SortedParts::ReadEdges(NeuronRange sources, std::vector<Edge>& edges) const {
  edges.clear();
  if (sources.begin >= sources.end) return OkStatus();
  size_t contributing_part_count = 0;
  for (const SortedPart& part : parts_) {
    const size_t old_size = edges.size();
    RETURN_IF_ERROR(part.AppendEdges(sources, edges));
    contributing_part_count += edges.size() > old_size ? 1 : 0;
  }
  if (contributing_part_count <= 1) return OkStatus();
  SortEdges(edges);
  const auto duplicate = std::ranges::adjacent_find(edges, {}, GetEdgeKey);
  return duplicate == edges.end() ? OkStatus() : MakeDuplicateError(*duplicate);
}

std::vector<NeuronId> SortedParts::SplitSources(uint64_t connection_count,
                                                uint32_t neuron_count) const {
  std::vector<NeuronId> samples;
  for (const SortedPart& part : parts_) {
    samples.insert(samples.end(), part.sampled_sources_.begin(), part.sampled_sources_.end());
  }
  std::ranges::sort(samples);
  // Reading a range costs up to one extra stride in every part. Smaller ranges would make a pass
  // over a shuffled edge list quadratic in its size.
  const size_t step =
      std::max<size_t>({1, connection_count / SortedPart::kIndexStride, parts_.size()});
  std::vector<NeuronId> boundaries = {0};
  for (size_t index = step; index < samples.size(); index += step) {
    if (samples[index] > boundaries.back()) boundaries.push_back(samples[index]);
  }
  boundaries.push_back(neuron_count);
  return boundaries;
}

}  // namespace neurocut::model
