#include <CLI/CLI.hpp>

#include "cli/bench_command.h"
#include "cli/calibrate_command.h"
#include "cli/command.h"
#include "cli/down_command.h"
#include "cli/draft_command.h"
#include "cli/export_command.h"
#include "cli/import_command.h"
#include "cli/init_command.h"
#include "cli/inspect_command.h"
#include "cli/node_command.h"
#include "cli/partition_command.h"
#include "cli/score_command.h"
#include "cli/status_command.h"
#include "cli/train_command.h"
#include "cli/up_command.h"
#include "cli/verify_command.h"

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception aborts with its message.
int main(int argc, char** argv) {
  CLI::App app("Trains and serves one sparse neural network on a cluster of CPU servers.",
               "neurocut");
  app.set_version_flag("--version", "neurocut " NEUROCUT_VERSION);
  app.require_subcommand(1);
  neurocut::AddUpCommand(app);
  neurocut::AddDownCommand(app);
  neurocut::AddInitCommand(app);
  neurocut::AddReplaceCommand(app);
  neurocut::AddNodeCommand(app);
  neurocut::AddBenchCommand(app);
  neurocut::AddTrainCommand(app);
  neurocut::AddScoreCommand(app);
  neurocut::AddStatusCommand(app);
  neurocut::AddExportCommand(app);
  neurocut::AddImportCommand(app);
  neurocut::AddPartitionCommand(app);
  neurocut::AddCalibrateCommand(app);
  neurocut::AddDraftCommand(app);
  neurocut::AddInspectCommand(app);
  neurocut::AddVerifyCommand(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
}
