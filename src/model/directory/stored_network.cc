#include "model/directory/stored_network.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstdlib>

#include "base/bytes.h"
#include "model/directory/destination_file.h"
#include "model/directory/network_writer.h"
#include "model/directory/sorted_parts.h"
#include "model/parameter_checks.h"
#include "model/settings_checks.h"

namespace neurocut::model {
namespace {

namespace fs = std::filesystem;

struct Parameters {
  SortedParts parts;
  std::vector<NeuronParameters> neurons;  // By id.
};

using SharedParameters = std::shared_ptr<const Parameters>;

StatusOr<SharedParameters> OpenAllParts(const fs::path& directory, const ModelFile& model) {
  ThreadPool threads(std::min(CountAvailableCores(), model.contents->part_digests.size() + 1));
  ASSIGN_OR_RETURN(SortedParts parts, SortedParts::Open(directory, model, threads));
  std::vector<NeuronParameters> neurons(model.settings.neuron_count());
  for (const SortedPart& part : parts.parts()) {
    std::vector<NeuronRecord> records;
    RETURN_IF_ERROR(part.reader().ReadNeurons(0, part.reader().neuron_count(), records));
    for (const NeuronRecord& record : records) neurons.at(record.id) = record.parameters;
  }
  return std::make_shared<const Parameters>(Parameters{std::move(parts), std::move(neurons)});
}

struct SliceData {
  std::shared_ptr<const SortedParts> parts;
  std::vector<NeuronId> neuron_ids;
  std::vector<NeuronParameters> neurons;  // One for each of neuron_ids.
  std::vector<uint64_t> destinations;     // The same, or empty if they are unknown.
  // Selects the targets by neuron id, and is empty if all connections of `parts` belong to the
  // slice.
  std::vector<bool> is_member;
  SourceLayers source_layers;
};

class StoredSlice final : public NetworkSlice {
 public:
  explicit StoredSlice(SliceData data) : data_(std::move(data)) {}

  std::span<const NeuronId> GetNeuronIds() const override { return data_.neuron_ids; }
  NeuronParameters GetNeuron(uint32_t index) const override { return data_.neurons[index]; }
  uint64_t GetDestinations(uint32_t index) const override {
    return data_.destinations.empty() ? NetworkSlice::GetDestinations(index)
                                      : data_.destinations[index];
  }

  SourceLayers GetSourceLayers() const override { return data_.source_layers; }

  Status ReadConnections(NeuronId begin, NeuronId end, SourceRows& rows) const override {
    std::vector<Edge> edges;
    RETURN_IF_ERROR(data_.parts->ReadEdges({begin, end}, edges));
    rows.sources.clear();
    rows.connection_counts.clear();
    rows.connections.clear();
    for (const Edge& edge : edges) {
      if (!data_.is_member.empty() && !data_.is_member[edge.target]) continue;
      if (rows.sources.empty() || rows.sources.back() != edge.source) {
        rows.sources.push_back(edge.source);
        rows.connection_counts.push_back(0);
      }
      ++rows.connection_counts.back();
      rows.connections.push_back({edge.target, edge.weight});
    }
    return OkStatus();
  }

 private:
  SliceData data_;
};

class StoredNetwork final : public Network {
 public:
  // `parameters` is nullptr if only slices may be read.
  StoredNetwork(fs::path directory, ModelFile model, SharedParameters parameters)
      : directory_(std::move(directory)),
        model_(std::move(model)),
        parameters_(std::move(parameters)) {}

  const ModelSettings& settings() const override { return model_.settings; }
  uint64_t GetFingerprint() const override {
    return CombineHashes(HashSettings(settings()), model_.contents->SumPartDigests());
  }
  uint64_t GetPartitionedFingerprint() const override {
    return HashBytes(ViewBytes(model_.contents->part_digests), GetFingerprint());
  }
  uint64_t EstimateConnectionCount() const override { return model_.contents->connection_count; }

  NeuronParameters GetNeuron(NeuronId neuron) const override {
    return GetParameters().neurons[neuron];
  }

  void GetConnections(NeuronId source, std::vector<Connection>& connections) const override {
    std::vector<Edge> edges;
    const Status status = GetParameters().parts.ReadEdges({source, source + 1}, edges);
    if (!status.ok()) AbortOnFailedCheck(status.ToString().c_str(), __FILE__, __LINE__);
    connections.clear();
    for (const Edge& edge : edges) connections.push_back({edge.target, edge.weight});
  }

  std::vector<NeuronId> SplitSources(uint64_t connection_count) const override {
    return GetParameters().parts.SplitSources(connection_count, settings().neuron_count());
  }

  StatusOr<std::unique_ptr<NetworkSlice>> OpenSlice(
      PartitionId partition, const LayerAssignment& assignment) const override {
    RETURN_IF_ERROR(CheckPartition(settings(), partition, assignment));
    const uint32_t partition_count = assignment.partition_count;
    const DirectoryContents& contents = *model_.contents;
    if (contents.is_partitioned && contents.part_digests.size() == partition_count) {
      return OpenPartitionPart(partition, assignment);
    }
    SharedParameters parameters = parameters_;
    if (parameters == nullptr) {
      ASSIGN_OR_RETURN(parameters, OpenAllParts(directory_, model_));
    }
    SliceData data{.parts = std::shared_ptr<const SortedParts>(parameters, &parameters->parts)};
    data.is_member.resize(partition_count == 1 ? 0 : settings().neuron_count());
    for (const NeuronRange range : ListDefaultRanges(settings(), partition, assignment)) {
      for (NeuronId id = range.begin; id < range.end; ++id) {
        data.neuron_ids.push_back(id);
        data.neurons.push_back(parameters->neurons[id]);
        if (partition_count > 1) data.is_member[id] = true;
      }
    }
    return std::make_unique<StoredSlice>(std::move(data));
  }

 private:
  const Parameters& GetParameters() const {
    NEUROCUT_CHECK(parameters_ != nullptr);
    return *parameters_;
  }

  StatusOr<std::unique_ptr<NetworkSlice>> OpenPartitionPart(
      PartitionId partition, const LayerAssignment& assignment) const {
    ASSIGN_OR_RETURN(SortedPart part, SortedPart::Open(directory_, model_, partition.value()));
    std::vector<NeuronRecord> records;
    RETURN_IF_ERROR(part.reader().ReadNeurons(0, part.reader().neuron_count(), records));
    SliceData data{.source_layers = part.source_layers()};
    for (const auto& [id, parameters] : records) {
      if (const uint32_t layer = FindLayerIndex(settings(), id);
          !assignment.HasLayer(partition, layer)) {
        return MakeError(StatusCode::kInvalidArgument,
                         "{} has neuron {} in partition {}, but the placement does not assign its "
                         "layer {} to that partition",
                         directory_.string(), id, partition.value(), layer);
      }
      data.neuron_ids.push_back(id);
      data.neurons.push_back(parameters);
    }
    ASSIGN_OR_RETURN(data.destinations, ReadDestinationFile(directory_, *model_.contents,
                                                            partition.value(), records.size()));
    std::vector<SortedPart> parts;
    parts.push_back(std::move(part));
    data.parts = std::make_shared<const SortedParts>(std::move(parts));
    return std::make_unique<StoredSlice>(std::move(data));
  }

  fs::path directory_;
  ModelFile model_;  // Has contents.
  SharedParameters parameters_;
};

// Names the first invalid element of a part that is in no particular order.
Status CopyPart(const fs::path& path, const ModelSettings& settings, NetworkWriter& writer) {
  ASSIGN_OR_RETURN(const PartReader reader, PartReader::Open(path));
  return reader.VisitChunks(
      [&](std::span<const NeuronRecord> neurons) {
        std::vector sorted(neurons.begin(), neurons.end());
        std::ranges::sort(sorted, {}, &NeuronRecord::id);
        RETURN_IF_ERROR(PartChecker(settings).AddNeurons(sorted));
        return writer.AddNeurons(sorted);
      },
      [&](std::span<const Edge> edges) {
        for (const Edge& edge : edges) {
          const Status status = ValidateEdge(edge, settings);
          if (status.ok()) continue;
          return AddContext(status, fmt::format("connection {} -> {}", edge.source, edge.target));
        }
        return writer.AddEdges(edges);
      });
}

// The sorted copies are unlinked once they are open.
StatusOr<std::unique_ptr<Network>> LoadUnsortedDirectory(const fs::path& directory,
                                                         const ModelFile& model) {
  ASSIGN_OR_RETURN(const std::vector<fs::path> paths, ListPartPaths(directory));
  if (paths.empty()) {
    return MakeError(StatusCode::kNotFound, "{} has no part-*.safetensors file",
                     directory.string());
  }
  std::string sorted_directory = GetTemporaryDirectory() / "neurocut-XXXXXX";
  if (mkdtemp(sorted_directory.data()) == nullptr) {
    return MakeSystemError("create", sorted_directory);
  }
  const absl::Cleanup remove_sorted_directory = [&] {
    std::error_code ignored;
    fs::remove_all(sorted_directory, ignored);
  };
  NetworkWriter writer(sorted_directory, model);
  for (const fs::path& path : paths) RETURN_IF_ERROR(CopyPart(path, model.settings, writer));
  StatusOr<ModelFile> sorted_model = writer.Finish();
  if (!sorted_model.ok()) return AddContext(sorted_model.status(), directory.native());
  ASSIGN_OR_RETURN(SharedParameters parameters, OpenAllParts(sorted_directory, *sorted_model));
  return std::make_unique<StoredNetwork>(directory, *std::move(sorted_model),
                                         std::move(parameters));
}

}  // namespace

StatusOr<std::unique_ptr<Network>> LoadNetworkDirectory(const fs::path& directory,
                                                        ParameterAccess access) {
  ASSIGN_OR_RETURN(ModelFile model, ReadModelFile(directory));
  if (!model.contents) return LoadUnsortedDirectory(directory, model);
  RETURN_IF_ERROR(AddContext(CheckDigest(model), directory.native()));
  SharedParameters parameters;
  if (access == ParameterAccess::kWholeNetwork) {
    ASSIGN_OR_RETURN(parameters, OpenAllParts(directory, model));
  }
  return std::make_unique<StoredNetwork>(directory, std::move(model), std::move(parameters));
}

}  // namespace neurocut::model
