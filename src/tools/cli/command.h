// Registration of the subcommands of `neurocut`.
#pragma once

#include <CLI/App.hpp>
#include <functional>

#include "base/status.h"

namespace neurocut::tools {

// Runs `action` if `command` is chosen. If it fails, the program prints the message and exits
// with 1, or with 78 for a replaced node, which a service manager must not restart.
void SetCommandAction(CLI::App& command, std::function<Status()> action);

// After this call, SIGINT and SIGTERM only set HasStopSignal. A second one ends the process.
void CatchStopSignals();
bool HasStopSignal();

// Writes `text` to standard output and flushes it.
Status WriteOutput(const std::string& text);

}  // namespace neurocut::tools
