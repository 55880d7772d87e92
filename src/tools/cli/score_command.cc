#include "tools/cli/score_command.h"

#include <CLI/CLI.hpp>

#include "tools/cli/command.h"
#include "tools/cli/file_options.h"
#include "tools/client/score_file.h"
#include "tools/client/score_writer.h"

namespace neurocut::tools {
namespace {

Status RunScore(const FileOptions& file, bool has_verbatim_ids) {
  ScoreFileOptions options{.path = file.path, .table = file.table};
  options.on_note = [](const std::string& note) { fmt::print(stderr, "{}\n", note); };
  ScoreWriter writer(file.table.id_columns, /*escapes_formulas=*/!has_verbatim_ids);
  options.on_ids = [&](std::span<const std::string> ids) { writer.AddRow(ids); };
  options.on_scores = [&](std::span<const float> scores, uint64_t version) {
    writer.AddScores(scores, version);
    return WriteOutput(writer.TakeText());
  };
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ConnectToCluster(file, options.on_note));
  RETURN_IF_ERROR(ScoreFile(*cluster.client, cluster.model, options));
  if (writer.escaped_cell_count() > 0) {
    options.on_note(
        fmt::format("Prefixed {} ids with ', so that spreadsheets do not evaluate them; "
                    "--verbatim-ids keeps them",
                    writer.escaped_cell_count()));
  }
  return WriteOutput(writer.TakeText());
}

}  // namespace

void AddScoreCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("score", "Print the score and version for each row of a file, as CSV");
  const auto file = std::make_shared<FileOptions>();
  const auto has_verbatim_ids = std::make_shared<bool>();
  command
      .add_option("--id-column", file->table.id_columns,
                  "Column to copy to the output, before the score; may be repeated")
      ->allow_extra_args(false);
  command.add_flag("--verbatim-ids", *has_verbatim_ids,
                   "Do not prefix ' to an id that a spreadsheet would evaluate as a formula");
  AddFileOptions(command, *file);
  SetCommandAction(command,
                   [file, has_verbatim_ids] { return RunScore(*file, *has_verbatim_ids); });
}

}  // namespace neurocut::tools
