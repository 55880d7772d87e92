#include "tools/cli/export_command.h"

#include <CLI/CLI.hpp>

#include "tools/cli/client_options.h"
#include "tools/cli/command.h"
#include "tools/export/exporter.h"
#include "tools/export/final_export.h"

namespace neurocut::tools {
namespace {

struct ExportOptions {
  ClientOptions client;
  std::string output_directory;
  ExportLimits limits;
  bool is_final = false;
};

Status RunExport(const ExportOptions& options) {
  ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, ResolveEndpoints(options.client));
  ASSIGN_OR_RETURN(const model::ModelFile model,
                   options.is_final
                       ? ExportFinalNetwork(endpoints, options.output_directory, options.limits)
                       : ExportNetwork(endpoints, options.output_directory, options.limits));
  fmt::print("Wrote {}: version {}, digest {:016x}, {} applied rows, {} neurons.\n",
             options.output_directory, model.settings.initial_version.value(),
             model.digest.value_or(0), model.settings.initial_applied_rows,
             model.settings.neuron_count());
  if (options.is_final) fmt::print("This cluster stays paused until `neurocut training resume`.\n");
  return OkStatus();
}

}  // namespace

void AddExportCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "export", "Write one committed version as a network directory, while training goes on");
  const auto options = std::make_shared<ExportOptions>();
  command.add_option("DIR", options->output_directory, "The directory to create")->required();
  command.add_flag("--final", options->is_final,
                   "First stop this cluster's training, for a new cluster that replaces it");
  command.add_option("--threads", options->limits.thread_count, "Parts to copy at a time")
      ->capture_default_str()
      ->check(CLI::Range(1, 64));
  command
      .add_option("--max-rate", options->limits.max_megabytes_per_second,
                  "The most MB a second to copy, for a cluster that is short of CPU or bandwidth")
      ->check(CLI::Range(1, 1'000'000));
  AddClientOptions(command, options->client);
  SetCommandAction(command, [options] { return RunExport(*options); });
}

}  // namespace neurocut::tools
