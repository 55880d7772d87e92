#pragma once

#include "tools/cli/command.h"

namespace neurocut::tools {

// Adds `ok-to-stop` and `finalize-upgrade` to `cluster`.
void AddUpgradeCommands(CLI::App& cluster);

}  // namespace neurocut::tools
