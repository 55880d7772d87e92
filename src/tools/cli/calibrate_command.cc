#include "tools/cli/calibrate_command.h"

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "base/replace_file.h"
#include "model/calibration.h"
#include "model/directory/model_file.h"
#include "model/global_parameters.h"
#include "model/load_network.h"
#include "tools/cli/command.h"

namespace neurocut::tools {
namespace {

constexpr uint32_t kCalibrationRowCount = 32;

Status RunCalibrate(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(model::ModelFile model, model::ReadModelFile(directory));
  if (model.contents && model.contents->is_partitioned) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is a cluster's copy of its model, which must not change; pass an export",
                     directory.native());
  }
  model::ModelSettings& settings = model.settings;
  if (std::ranges::none_of(settings.layers, &model::LayerSettings::is_regulated)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "no layer of {} has training.hidden.target_active", directory.native());
  }
  ASSIGN_OR_RETURN(const auto network, model::LoadNetwork(directory));
  const model::GlobalParameters old_parameters = model::GetInitialGlobalParameters(settings);
  model::CalibrateThresholds(*network, kCalibrationRowCount, settings);
  const model::GlobalParameters new_parameters = model::GetInitialGlobalParameters(settings);
  if (model.digest)
    *model.digest += model::ComputeDigest(new_parameters) - model::ComputeDigest(old_parameters);
  RETURN_IF_ERROR(ReplaceFile(directory / model::kModelFileName, model::FormatModelFile(model)));
  return WriteOutput(fmt::format("Old thresholds: {}\nNew thresholds: {}\n",
                                 old_parameters.thresholds, new_parameters.thresholds));
}

}  // namespace

void AddCalibrateCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("calibrate",
                                          "Raise an export's thresholds until typical rows meet "
                                          "target_active");
  const auto directory = std::make_shared<std::string>();
  command.add_option("DIRECTORY", *directory, "The export, whose model.toml is rewritten")
      ->required();
  SetCommandAction(command, [directory] { return RunCalibrate(*directory); });
}

}  // namespace neurocut::tools
