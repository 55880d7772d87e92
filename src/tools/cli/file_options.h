// What the commands that read a file of rows share.
#pragma once

#include <CLI/App.hpp>
#include <memory>
#include <string>

#include "tools/client/blocking_client.h"
#include "tools/client/model_description.h"
#include "tools/tables/request_rows.h"

namespace neurocut::tools {

struct FileOptions {
  ClientOptions client;
  std::string path;
  TableOptions table;
  uint32_t retry_seconds = 120;
};

// `table` and `options` must outlive the parsing of `command`.
void AddNumberFormatOptions(CLI::App& command, TableOptions& table);
// Returns the --label option, which is required.
CLI::Option* AddLabelOptions(CLI::App& command, TableOptions& table);
CLI::Option* AddWeightOption(CLI::App& command, TableOptions& table);
void AddFileOptions(CLI::App& command, FileOptions& options);
// All of those but the path.
void AddReadingOptions(CLI::App& command, FileOptions& options);

struct ClusterConnection {
  ModelDescription model;
  std::unique_ptr<BlockingClient> client;
};

// Fails at once if no gateway answers. The client then retries, and tells `on_note` why.
StatusOr<ClusterConnection> ConnectToCluster(const FileOptions& options, NoteHandler on_note);

}  // namespace neurocut::tools
