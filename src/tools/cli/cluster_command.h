#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <string>

#include "base/status.h"

namespace neurocut::tools {

// `cluster resize`, `add`, `drain`, `restore` and `remove`.
void AddClusterCommand(CLI::App& app);

// `neurocut replace`. It asks the cluster where repairs have moved the host's servers, and works
// without an answer too.
Status ReplaceDeployedHost(const std::filesystem::path& directory, const std::string& old_host,
                           const std::string& new_host);

}  // namespace neurocut::tools
