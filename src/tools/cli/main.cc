#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "tools/cli/admin_commands.h"
#include "tools/cli/archive_command.h"
#include "tools/cli/bench_command.h"
#include "tools/cli/calibrate_command.h"
#include "tools/cli/cluster_command.h"
#include "tools/cli/code_pages.h"
#include "tools/cli/command.h"
#include "tools/cli/confirm_move_command.h"
#include "tools/cli/down_command.h"
#include "tools/cli/draft_command.h"
#include "tools/cli/evaluate_command.h"
#include "tools/cli/export_command.h"
#include "tools/cli/import_command.h"
#include "tools/cli/ingest_command.h"
#include "tools/cli/init_command.h"
#include "tools/cli/inspect_command.h"
#include "tools/cli/node_command.h"
#include "tools/cli/partition_command.h"
#include "tools/cli/score_command.h"
#include "tools/cli/status_command.h"
#include "tools/cli/train_command.h"
#include "tools/cli/up_command.h"
#include "tools/cli/verify_command.h"

namespace {

// Otherwise the next file that is opened, such as a lock, takes the place of a closed standard
// stream. Reading the input and writing the output still fail, so no result is dropped in silence.
bool OccupyStandardDescriptors() {
  for (const auto& [descriptor, flags] :
       {std::pair(STDIN_FILENO, O_WRONLY), {STDOUT_FILENO, O_RDONLY}, {STDERR_FILENO, O_WRONLY}}) {
    if (fcntl(descriptor, F_GETFD) < 0 && open("/dev/null", flags) != descriptor) return false;
  }
  return true;
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception aborts with its message.
int main(int argc, char** argv) {
  if (!OccupyStandardDescriptors()) return 1;
  CLI::App app("Trains and serves one sparse neural network on a cluster of CPU servers.",
               "neurocut");
  app.set_version_flag("--version", "neurocut " NEUROCUT_VERSION);
  app.require_subcommand(1);
  neurocut::tools::AddUpCommand(app);
  neurocut::tools::AddDownCommand(app);
  neurocut::tools::AddInitCommand(app);
  neurocut::tools::AddReplaceCommand(app);
  neurocut::tools::AddCredentialsCommand(app);
  neurocut::tools::AddClusterCommand(app);
  neurocut::tools::AddNodeCommand(app);
  neurocut::tools::AddConfirmMoveCommand(app);
  neurocut::tools::AddBenchCommand(app);
  neurocut::tools::AddTrainCommand(app);
  neurocut::tools::AddIngestCommand(app);
  neurocut::tools::AddScoreCommand(app);
  neurocut::tools::AddStatusCommand(app);
  neurocut::tools::AddAdminCommands(app);
  neurocut::tools::AddExportCommand(app);
  neurocut::tools::AddArchiveCommand(app);
  neurocut::tools::AddImportCommand(app);
  neurocut::tools::AddPartitionCommand(app);
  neurocut::tools::AddCalibrateCommand(app);
  neurocut::tools::AddDraftCommand(app);
  neurocut::tools::AddInspectCommand(app);
  neurocut::tools::AddEvaluateCommand(app);
  neurocut::tools::AddVerifyCommand(app);
  app.get_subcommand("node")->preparse_callback(
      [](size_t /*argument_count*/) { neurocut::tools::MapCodeToHugePages(); });
  CLI11_PARSE(app, argc, argv);
  return 0;
}
