#include "cli/score_command.h"

#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/file_options.h"
#include "client/score_file.h"
#include "http/json_text.h"

namespace neurocut {
namespace {

Status RunScore(const FileOptions& file) {
  ScoreFileOptions options{.path = file.path, .table = file.table};
  options.on_note = [](const std::string& note) { fmt::print(stderr, "{}\n", note); };
  std::string text = "score,version\n";
  options.on_scores = [&](std::span<const float> scores, uint64_t version) {
    const std::string line_end = fmt::format(",{}\n", version);
    for (const float score : scores) {
      AppendFloat(score, text);
      text += line_end;
    }
    return WriteOutput(std::exchange(text, ""));
  };
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ConnectToCluster(file, options.on_note));
  RETURN_IF_ERROR(ScoreFile(*cluster.client, cluster.model, options));
  return WriteOutput(text);
}

}  // namespace

void AddScoreCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("score", "Print the score and version for each row of a file, as CSV");
  const auto file = std::make_shared<FileOptions>();
  AddFileOptions(command, *file);
  SetCommandAction(command, [file] { return RunScore(*file); });
}

}  // namespace neurocut
