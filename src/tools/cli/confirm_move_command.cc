#include "tools/cli/confirm_move_command.h"

#include <CLI/CLI.hpp>
#include <memory>

#include "tools/cli/command.h"
#include "tools/launcher/recovery_checks.h"

namespace neurocut::tools {

void AddConfirmMoveCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "confirm-move", "Declare that a copied data directory has the cluster's newest commits.");
  auto directory = std::make_shared<std::string>();
  command.add_option("--data-dir", *directory, "The directory of a stopped node, or of `up`")
      ->required();
  SetCommandAction(command, [directory]() -> Status {
    RETURN_IF_ERROR(ConfirmMove(*directory));
    fmt::print(
        "{} now counts as the original. Do not start the directory that it was copied from.\n",
        *directory);
    return OkStatus();
  });
}

}  // namespace neurocut::tools
