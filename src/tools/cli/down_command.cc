#include "tools/cli/down_command.h"

#include <CLI/CLI.hpp>
#include <memory>

#include "tools/cli/command.h"
#include "tools/launcher/local_cluster.h"

namespace neurocut::tools {

void AddDownCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("down", "Stop a cluster of `up`, and keep its data.");
  auto directory = std::make_shared<std::string>();
  command.add_option("--data-dir", *directory, "The cluster's directory")->required();
  SetCommandAction(command, [directory]() -> Status {
    ASSIGN_OR_RETURN(const bool was_running, StopLocalCluster(*directory));
    fmt::print("The cluster in {} {}.\n", *directory,
               was_running ? "has stopped" : "was not running");
    return OkStatus();
  });
}

}  // namespace neurocut::tools
