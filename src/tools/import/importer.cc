#include "tools/import/importer.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "model/directory/network_writer.h"
#include "model/directory/sorted_parts.h"
#include "model/settings_checks.h"
#include "tools/import/layering.h"
#include "tools/import/number_table.h"

namespace neurocut::tools {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
constexpr uint32_t kUnusedId = UINT32_MAX;

// Limits the neurons that no connection mentions, so that the output follows the input's size.
uint64_t GetMaxPaddedCount(uint64_t used_count) { return (1 << 22) + 8 * used_count; }

class Importer {
 public:
  Importer(const ImportOptions& options, RandomAccessFile spool_file)
      : options_(options),
        edges_(std::move(spool_file)),
        table_(options.has_layer_files ? options.edge_files.size() + 1 : 1) {}

  StatusOr<model::ModelFile> Run(const std::filesystem::path& directory) {
    for (uint32_t index = 0; index < options_.edge_files.size(); ++index) {
      RETURN_IF_ERROR(ReadEdgeFile(index));
    }
    if (edges_.edge_count() == 0) return MakeError(kInvalid, "the files have no connections");
    if (!options_.has_layer_files) RETURN_IF_ERROR(ComputeLayers(edges_, table_));
    ASSIGN_OR_RETURN(const model::ModelFile model, NumberNeurons());
    RETURN_IF_ERROR(ReadNeuronParameters(model.settings));
    RETURN_IF_ERROR(WriteNeuronIds(directory / kNeuronIdFileName));
    StatusOr<model::ModelFile> result = WriteNetwork(directory, model);
    const std::optional<model::Edge> duplicate = model::GetDuplicateEdge(result.status());
    if (!duplicate) return result;
    return MakeError(kInvalid, "the connection from neuron {} to neuron {} is listed twice",
                     table_.DescribeNeuron(indices_[duplicate->source]),
                     table_.DescribeNeuron(indices_[duplicate->target]));
  }

 private:
  Status ReadEdgeFile(uint32_t file_index) {
    const std::string& path = options_.edge_files[file_index];
    // By column.
    std::array<uint32_t, 2> layers{};
    if (options_.has_layer_files) layers = {file_index, file_index + 1};
    NumberTableOptions table_options{{"source", "target", "weight"}, options_.declarations};
    if (options_.is_transposed) {
      std::swap(layers[0], layers[1]);
      std::swap(table_options.columns[0], table_options.columns[1]);
    }
    // Rows wait in a batch, so that the cache misses of their look-ups overlap.
    constexpr size_t kBatchSize = 32;
    std::vector<NumberRow> batch;
    const auto add_batch = [&]() -> Status {
      for (const NumberRow& row : batch) {
        model::Edge edge{.weight = row.value};
        ASSIGN_OR_RETURN(edge.source, table_.AddNeuron({row.ids[0], layers[0]}));
        ASSIGN_OR_RETURN(edge.target, table_.AddNeuron({row.ids[1], layers[1]}));
        if (options_.is_transposed) std::swap(edge.source, edge.target);
        RETURN_IF_ERROR(edges_.AppendEdge(edge));
      }
      batch.clear();
      return OkStatus();
    };
    ASSIGN_OR_RETURN(const auto shape,
                     ReadNumberTable(path, table_options, [&](const NumberRow& row) {
                       table_.Prefetch({row.ids[0], layers[0]});
                       table_.Prefetch({row.ids[1], layers[1]});
                       batch.push_back(row);
                       return batch.size() == kBatchSize ? add_batch() : OkStatus();
                     }));
    RETURN_IF_ERROR(add_batch());
    return shape ? AddContext(AddMatrixNeurons(*shape, layers), path) : OkStatus();
  }

  // A row or column without entries is still a neuron, which may have a bias and an output weight.
  Status AddMatrixNeurons(MatrixShape shape, std::array<uint32_t, 2> layers) {
    if (!options_.has_layer_files && shape.row_count != shape.column_count) {
      return MakeError(kInvalid,
                       "the matrix is {} by {}, but that of a whole network is square; pass "
                       "--per-layer if it connects two layers",
                       shape.row_count, shape.column_count);
    }
    const uint64_t max_count = GetMaxPaddedCount(edges_.edge_count());
    for (const auto& [count, layer_index] :
         {std::pair(shape.row_count, layers[0]), std::pair(shape.column_count, layers[1])}) {
      RETURN_IF_ERROR(model::CheckRange("the size of the matrix", count, 1, max_count));
      if (const uint64_t stated = stated_sizes_.try_emplace(layer_index, count).first->second;
          options_.has_layer_files && stated != count) {
        return MakeError(kInvalid,
                         "the matrix is {} by {}, so layer {} has {} neurons, but the previous "
                         "file gives it {}; check the files' order and --transpose",
                         shape.row_count, shape.column_count, layer_index, count, stated);
      }
      for (uint64_t id = 1; id <= count; ++id) {
        RETURN_IF_ERROR(table_.AddNeuron({id, layer_index}).status());
      }
    }
    return OkStatus();
  }

  // Orders the neurons by layer, and then by the user's id.
  StatusOr<model::ModelFile> NumberNeurons() {
    const std::vector<UserNeuron>& neurons = table_.neurons();
    std::vector<uint32_t> order(neurons.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](uint32_t index) {
      return std::pair(neurons[index].layer_index, neurons[index].id);
    });
    std::vector<uint64_t> sizes(neurons[order.back()].layer_index + 1);
    for (const UserNeuron& neuron : neurons) ++sizes[neuron.layer_index];
    const uint64_t used_input_count = sizes[0];
    if (!options_.renumbers_inputs) {
      const uint64_t last_input_id = neurons[order[used_input_count - 1]].id;
      if (last_input_id >= GetMaxPaddedCount(neurons.size())) {
        return MakeError(kInvalid,
                         "input id {} is too large for a network of {} neurons; the limit is {}. "
                         "Pass --renumber-inputs, and take the request indices from {}",
                         last_input_id, neurons.size(), GetMaxPaddedCount(neurons.size()) - 1,
                         kNeuronIdFileName);
      }
      sizes[0] = last_input_id + 1;
    }
    sizes[0] = std::max<uint64_t>(sizes[0], options_.min_input_count);

    // Parsing gives the training settings their defaults.
    ASSIGN_OR_RETURN(
        model::ModelFile model,
        model::ParseModelFile(fmt::format("defaults.version = {}\nnetwork.layer_sizes = [{}]",
                                          model::kLatestDefaultsVersion, fmt::join(sizes, ","))));
    model.settings.activation_cap = options_.activation_cap;
    model.settings.initial_output_bias.value = options_.output_bias;
    RETURN_IF_ERROR(model::ValidateSettings(model.settings));

    neuron_ids_.resize(neurons.size());
    indices_.assign(model.settings.neuron_count(), kUnusedId);
    for (uint64_t rank = 0; rank < order.size(); ++rank) {
      const uint64_t input_id = options_.renumbers_inputs ? rank : neurons[order[rank]].id;
      const model::NeuronId id =
          rank < used_input_count ? input_id : rank - used_input_count + sizes[0];
      neuron_ids_[order[rank]] = id;
      indices_[id] = order[rank];
    }
    return model;
  }

  Status ReadNeuronParameters(const model::ModelSettings& settings) {
    parameters_.resize(settings.neuron_count());
    for (model::NeuronId id = settings.input_count(); id < settings.neuron_count(); ++id) {
      parameters_[id].bias = options_.hidden_bias;
      if (id < settings.layers.back().begin) continue;
      parameters_[id].output_weight.value = options_.last_layer_output_weight;
    }
    RETURN_IF_ERROR(
        ReadNeuronFile(options_.bias_file, "bias", [&](model::NeuronId id, float value) {
          if (id < settings.input_count() && value != 0) {
            return MakeError(
                kInvalid,
                "neuron {} is an input, so its bias must be 0; if it is a hidden neuron, "
                "give it an incoming connection of weight 0",
                table_.DescribeNeuron(indices_[id]));
          }
          parameters_[id].bias = value;
          return OkStatus();
        }));
    return ReadNeuronFile(options_.output_weight_file, "weight",
                          [&](model::NeuronId id, float value) {
                            parameters_[id].output_weight.value = value;
                            return OkStatus();
                          });
  }

  Status ReadNeuronFile(const std::string& path, std::string_view value_name,
                        absl::FunctionRef<Status(model::NeuronId, float)> set_value) {
    if (path.empty()) return OkStatus();
    NumberTableOptions table_options{{"id", value_name}, options_.declarations};
    if (options_.has_layer_files) table_options.columns = {"layer", "id", value_name};
    std::vector<bool> is_listed(neuron_ids_.size());
    const auto add_row = [&](const NumberRow& row) {
      const uint64_t id = row.ids[options_.has_layer_files ? 1 : 0];
      const auto index = table_.FindNeuron(options_.has_layer_files ? row.ids[0] : 0, id);
      if (!index) {
        return MakeError(kInvalid,
                         "neuron {} is in no connection; check that the files count ids alike, or "
                         "give it an incoming connection of weight 0",
                         id);
      }
      if (is_listed[*index]) {
        return MakeError(kInvalid, "neuron {} is listed twice", table_.DescribeNeuron(*index));
      }
      is_listed[*index] = true;
      return set_value(neuron_ids_[*index], row.value);
    };
    return ReadNumberTable(path, table_options, add_row).status();
  }

  Status WriteNeuronIds(const std::filesystem::path& path) {
    constexpr size_t kBufferBytes = 1 << 20;
    ASSIGN_OR_RETURN(const auto file, RandomAccessFile::Create(path));
    std::string text = "neuron_id,layer,original_id\n";
    uint64_t offset = 0;
    for (model::NeuronId id = 0; id < indices_.size(); ++id) {
      if (indices_[id] == kUnusedId) continue;
      const UserNeuron& neuron = table_.neurons()[indices_[id]];
      text += fmt::format("{},{},{}\n", id, neuron.layer_index, neuron.id);
      if (text.size() < kBufferBytes) continue;
      RETURN_IF_ERROR(file.WriteBytes(offset, text));
      offset += std::exchange(text, {}).size();
    }
    RETURN_IF_ERROR(file.WriteBytes(offset, text));
    return file.Sync();
  }

  StatusOr<model::ModelFile> WriteNetwork(const std::filesystem::path& directory,
                                          const model::ModelFile& model) {
    model::NetworkWriter writer(directory, model);
    for (model::NeuronId id = 0; id < parameters_.size(); ++id) {
      RETURN_IF_ERROR(writer.AddNeurons(std::array{model::NeuronRecord{id, parameters_[id]}}));
    }
    std::vector<bool> is_target(parameters_.size());
    RETURN_IF_ERROR(edges_.VisitChunks(/*is_reversed=*/false, [&](std::span<model::Edge> edges) {
      for (model::Edge& edge : edges) {
        edge = {neuron_ids_[edge.source], neuron_ids_[edge.target], edge.weight};
        is_target[edge.target] = true;
      }
      return writer.AddEdges(edges);
    }));
    const auto hidden_begin = is_target.begin() + model.settings.input_count();
    if (const auto first = std::find(hidden_begin, is_target.end(), false);
        first != is_target.end()) {
      options_.on_note(fmt::format(
          "Warning: {} hidden neurons have no incoming connection, such as neuron {}. Check the "
          "order of the files, or pass --global-ids if ids are unique in the whole network.",
          std::count(first, is_target.end(), false),
          table_.DescribeNeuron(indices_[first - is_target.begin()])));
    }
    return writer.Finish();
  }

  const ImportOptions& options_;
  EdgeSpool edges_;  // Their sources and targets are indices into table_.
  NeuronTable table_;
  std::map<uint32_t, uint64_t> stated_sizes_;        // By layer, from the matrices so far.
  std::vector<model::NeuronId> neuron_ids_;          // By index into table_.
  std::vector<uint32_t> indices_;                    // By neuron id; kUnusedId for padding.
  std::vector<model::NeuronParameters> parameters_;  // By neuron id.
};

}  // namespace

StatusOr<model::ModelFile> ImportNetwork(const ImportOptions& options,
                                         const std::filesystem::path& directory) {
  for (const auto& [name, value] :
       {std::pair("--bias", options.hidden_bias),
        std::pair("--last-layer-output-weight", options.last_layer_output_weight),
        std::pair("--output-bias", options.output_bias)}) {
    RETURN_IF_ERROR(model::CheckRange(name, value, -model::kMaxParameter, model::kMaxParameter));
  }
  RETURN_IF_ERROR(model::CheckRange("--activation-cap", options.activation_cap,
                                    model::kMinActivationCap, model::kMaxActivationCap));
  if (options.has_layer_files) {
    RETURN_IF_ERROR(model::CheckRange("the number of layer files", options.edge_files.size(), 1,
                                      model::kMaxLayerCount - 1));
  }
  ASSIGN_OR_RETURN(RandomAccessFile spool_file, RandomAccessFile::CreateTemporary(directory));
  return Importer(options, std::move(spool_file)).Run(directory);
}

}  // namespace neurocut::tools
