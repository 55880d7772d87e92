// The options that all client commands share.
#pragma once

#include <CLI/App.hpp>

#include "tools/client/endpoint.h"

namespace neurocut::tools {

// Adds --url, --ca-file and --token-file. `options` must outlive the parsing of `command`.
void AddClientOptions(CLI::App& command, ClientOptions& options);

}  // namespace neurocut::tools
