#include "tools/cli/import_command.h"

#include <CLI/CLI.hpp>
#include <memory>

#include "base/notes.h"
#include "cluster/files.h"
#include "tools/cli/command.h"
#include "tools/import/importer.h"
#include "tools/import/layer_file_order.h"

namespace neurocut::tools {
namespace {

struct ImportArguments {
  ImportOptions options;
  std::string output_directory;
  bool has_global_ids = false;
};

Status RunImport(ImportArguments arguments) {
  ImportOptions& options = arguments.options;
  const std::filesystem::path directory = arguments.output_directory;
  options.has_layer_files |= options.edge_files.size() > 1 && !arguments.has_global_ids;
  if (options.has_layer_files && SortLayerFiles(options.edge_files)) {
    PrintNote(fmt::format("Taking the layer files in the order of their numbers: {}, {}, ...",
                          options.edge_files[0], options.edge_files[1]));
  }
  options.on_note = PrintNote;
  model::ModelFile model;
  RETURN_IF_ERROR(
      cluster::CreateDirectoryAtomically(directory, [&](const std::filesystem::path& staging) {
        ASSIGN_OR_RETURN(model, ImportNetwork(options, staging));
        return OkStatus();
      }));
  const model::ModelSettings& settings = model.settings;
  fmt::print("Wrote {}: {} layers, {} neurons, {} connections, activation cap {}.\n",
             directory.string(), settings.layers.size(), settings.neuron_count(),
             model.contents->connection_count, settings.activation_cap);
  fmt::print("Request indices are {}, and below {}.\n",
             options.renumbers_inputs ? fmt::format("the neuron_id values in {}", kNeuronIdFileName)
                                      : "the input ids of the edge list",
             settings.input_count());
  if (options.output_weight_file.empty() && options.last_layer_output_weight == 0) {
    PrintNote(
        "Every output weight is 0, so all rows have the same score until the network is trained. "
        "--output-weights and --last-layer-output-weight set them.");
  }
  return OkStatus();
}

}  // namespace

void AddImportCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("import", "Turn edge lists into a network directory.");
  const auto arguments = std::make_shared<ImportArguments>();
  ImportOptions& options = arguments->options;
  command
      .add_option("FILE", options.edge_files,
                  "Rows of source, target and weight, as CSV, TSV or Matrix Market: one file for "
                  "the whole network, or one for each layer. - is standard input")
      ->required();
  command.add_option("--output", arguments->output_directory, "The directory to create")
      ->required();
  CLI::Option* per_layer = command.add_flag("--per-layer", options.has_layer_files,
                                            "Each file connects one layer to the next, and each "
                                            "layer has its own ids (default for several files)");
  command
      .add_flag(
          "--global-ids", arguments->has_global_ids,
          "Ids are unique in the whole network, and layers are computed (default for one file)")
      ->excludes(per_layer);
  command.add_flag("--transpose", options.is_transposed, "Rows are target, source and weight");
  command.add_option("--biases", options.bias_file,
                     "A file with rows of id and bias; with --per-layer, of layer, id and bias");
  command.add_option("--bias", options.hidden_bias, "The bias of every other hidden neuron")
      ->capture_default_str();
  command.add_option("--output-weights", options.output_weight_file,
                     "A file like that of --biases, with each neuron's weight in the logit");
  command
      .add_option("--last-layer-output-weight", options.last_layer_output_weight,
                  "The output weight of every other neuron of the last layer")
      ->capture_default_str();
  command.add_option("--output-bias", options.output_bias, "The constant term of the logit")
      ->capture_default_str();
  command
      .add_option("--activation-cap", options.activation_cap, "The upper limit of an activation")
      ->capture_default_str();
  command.add_option("--inputs", options.min_input_count, "Pad the input layer to this size");
  command.add_flag("--renumber-inputs", options.renumbers_inputs,
                   "Number the inputs from 0, and do not keep their ids as request indices");
  command.add_flag("--allow-missing-line-feed", options.declarations.allows_missing_line_feed,
                   "Accept a last line without a line feed, which otherwise counts as truncated");
  command.add_flag("--exact-ids", options.declarations.has_exact_ids,
                   "An id such as 1e+05 omits only zeros, and is not rounded");
  command
      .add_option_function<std::string>(
          "--index-row",
          [&options](const std::string& value) {
            options.declarations.index_row =
                value == "header" ? IndexRow::kHeader : IndexRow::kData;
          },
          "What a first line 0,1,2 is")
      ->check(CLI::IsMember({"header", "data"}));
  SetCommandAction(command, [arguments] { return RunImport(*arguments); });
}

}  // namespace neurocut::tools
