#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddInitCommand(CLI::App& app);
void AddReplaceCommand(CLI::App& app);
void AddCredentialsCommand(CLI::App& app);

}  // namespace neurocut::tools
