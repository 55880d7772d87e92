#include "model/directory/stored_network.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstdlib>

#include "model/directory/network_writer.h"
#include "model/directory/sorted_parts.h"
#include "model/settings_checks.h"

namespace neurocut {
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

class StoredSlice final : public NetworkSlice {
 public:
  // `is_member` selects the targets, and is empty if all connections of `parts` belong to the
  // slice.
  StoredSlice(std::shared_ptr<const SortedParts> parts, std::vector<NeuronId> neuron_ids,
              std::vector<NeuronParameters> neurons, std::vector<bool> is_member)
      : parts_(std::move(parts)),
        neuron_ids_(std::move(neuron_ids)),
        neurons_(std::move(neurons)),
        is_member_(std::move(is_member)) {}

  std::span<const NeuronId> GetNeuronIds() const override { return neuron_ids_; }
  NeuronParameters GetNeuron(uint32_t index) const override { return neurons_[index]; }

  Status ReadConnections(NeuronId begin, NeuronId end, SourceRows& rows) const override {
    std::vector<Edge> edges;
    RETURN_IF_ERROR(parts_->ReadEdges({begin, end}, edges));
    rows.sources.clear();
    rows.connection_counts.clear();
    rows.connections.clear();
    for (const Edge& edge : edges) {
      if (!is_member_.empty() && !is_member_[edge.target]) continue;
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
  std::shared_ptr<const SortedParts> parts_;
  std::vector<NeuronId> neuron_ids_;
  std::vector<NeuronParameters> neurons_;
  std::vector<bool> is_member_;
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

  StatusOr<std::unique_ptr<NetworkSlice>> OpenSlice(PartitionId partition,
                                                    uint32_t partition_count) const override {
    RETURN_IF_ERROR(CheckPartition(partition, partition_count));
    const DirectoryContents& contents = *model_.contents;
    if (contents.is_partitioned && contents.part_digests.size() == partition_count) {
      return OpenPartitionPart(partition);
    }
    SharedParameters parameters = parameters_;
    if (parameters == nullptr) {
      ASSIGN_OR_RETURN(parameters, OpenAllParts(directory_, model_));
    }
    std::vector<NeuronId> neuron_ids;
    std::vector<NeuronParameters> neurons;
    std::vector<bool> is_member(partition_count == 1 ? 0 : settings().neuron_count());
    for (const LayerSettings& layer : settings().layers) {
      const NeuronRange range = GetLayerPart(layer, partition.value(), partition_count);
      for (NeuronId id = range.begin; id < range.end; ++id) {
        neuron_ids.push_back(id);
        neurons.push_back(parameters->neurons[id]);
        if (partition_count > 1) is_member[id] = true;
      }
    }
    return std::make_unique<StoredSlice>(
        std::shared_ptr<const SortedParts>(parameters, &parameters->parts), std::move(neuron_ids),
        std::move(neurons), std::move(is_member));
  }

 private:
  const Parameters& GetParameters() const {
    NEUROCUT_CHECK(parameters_ != nullptr);
    return *parameters_;
  }

  StatusOr<std::unique_ptr<NetworkSlice>> OpenPartitionPart(PartitionId partition) const {
    ASSIGN_OR_RETURN(SortedPart part, SortedPart::Open(directory_, model_, partition.value()));
    std::vector<NeuronRecord> records;
    RETURN_IF_ERROR(part.reader().ReadNeurons(0, part.reader().neuron_count(), records));
    std::vector<NeuronId> neuron_ids;
    std::vector<NeuronParameters> neurons;
    for (const auto& [id, parameters] : records) {
      neuron_ids.push_back(id);
      neurons.push_back(parameters);
    }
    std::vector<SortedPart> parts;
    parts.push_back(std::move(part));
    return std::make_unique<StoredSlice>(std::make_shared<const SortedParts>(std::move(parts)),
                                         std::move(neuron_ids), std::move(neurons),
                                         std::vector<bool>());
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
        RETURN_IF_ERROR(writer.AddNeurons(sorted));
        return PartChecker(settings).AddNeurons(sorted);
      },
      [&](std::span<const Edge> edges) {
        for (const Edge& edge : edges) {
          const Status status = ValidateEdge(edge, nullptr, settings);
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

}  // namespace neurocut
