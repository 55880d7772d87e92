#include "tools/cli/score_command.h"

#include <CLI/CLI.hpp>

#include "api/data_metrics.h"
#include "base/files.h"
#include "base/notes.h"
#include "model/settings_checks.h"
#include "tools/archive/archived_scores.h"
#include "tools/cli/command.h"
#include "tools/cli/file_options.h"
#include "tools/file_scoring/score_file.h"
#include "tools/file_scoring/score_writer.h"

namespace neurocut::tools {
namespace {

struct ScoreOptions {
  FileOptions file;
  bool has_verbatim_ids = false;
  std::optional<std::string> archive_path;
  uint64_t version = 0;
  uint32_t reason_count = 0;
};

Status FinishOutput(ScoreWriter& writer) {
  if (writer.escaped_cell_count() > 0) {
    PrintNote(
        fmt::format("Prefixed {} ids with ', so that spreadsheets do not evaluate them; "
                    "--verbatim-ids keeps them",
                    writer.escaped_cell_count()));
  }
  return WriteOutput(writer.TakeText());
}

Status ScoreOnCluster(const ScoreOptions& command) {
  const FileOptions& file = command.file;
  ScoreFileOptions options{.path = file.path,
                           .table = file.table,
                           .reason_count = command.reason_count,
                           .on_note = PrintNote};
  ScoreWriter writer(file.table.id_columns, /*escapes_formulas=*/!command.has_verbatim_ids,
                     ListReasonColumns(command.reason_count));
  options.on_ids = [&](std::span<const std::string> ids) { writer.AddRow(ids); };
  options.on_scores = [&](std::span<const float> scores, uint64_t version) {
    writer.AddScores(scores, version);
    return WriteOutput(writer.TakeText());
  };
  options.on_explained_scores = [&](const ParsedReply& reply) {
    for (size_t index = 0; index < reply.scores.size(); ++index) {
      writer.AddReasons(reply.scores[index], reply.version, reply.reasons[index],
                        command.reason_count);
    }
    return WriteOutput(writer.TakeText());
  };
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ConnectToCluster(file, options.on_note));
  RETURN_IF_ERROR(ScoreFile(*cluster.client, cluster.model, options));
  return FinishOutput(writer);
}

Status ScoreFromArchive(const ScoreOptions& command) {
  const FileOptions& file = command.file;
  // The file is read only after the replay, which may take minutes.
  if (file.path != "-" && !PathExists(file.path)) return MakeSystemError("read", file.path);
  ASSIGN_OR_RETURN(const Archive archive, Archive::Open(*command.archive_path));
  ASSIGN_OR_RETURN(const auto version, ArchivedVersion::Replay(archive, command.version));
  PrintNote(fmt::format("Reproduced version {} of cluster {}, with digest {:016x}", command.version,
                        archive.manifest.cluster_id(), version->reference().GetDigest()));
  std::vector<std::string> columns = {"logit"};
  for (const std::string& name : api::ListFieldNames(version->settings())) {
    columns.push_back("contribution_" + name);
  }
  ScoreWriter writer(file.table.id_columns, /*escapes_formulas=*/!command.has_verbatim_ids,
                     columns);
  const auto write_scores = [&](std::span<const ExplainedScore> scores) {
    for (const ExplainedScore& score : scores) {
      std::vector<float> values = {score.logit};
      values.insert(values.end(), score.contributions.begin(), score.contributions.end());
      writer.AddRow(score.ids);
      writer.AddScore(model::ComputeScore(score.logit), command.version, values);
    }
    return WriteOutput(writer.TakeText());
  };
  RETURN_IF_ERROR(ExplainFile(*version, file.path, file.table, PrintNote, write_scores));
  return FinishOutput(writer);
}

}  // namespace

void AddScoreCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("score", "Print the score and version for each row of a file, as CSV");
  const auto options = std::make_shared<ScoreOptions>();
  command
      .add_option("--id-column", options->file.table.id_columns,
                  "Column to copy to the output, before the score; may be repeated")
      ->allow_extra_args(false);
  command.add_flag("--verbatim-ids", options->has_verbatim_ids,
                   "Do not prefix ' to an id that a spreadsheet would evaluate as a formula");
  CLI::Option* archive = command.add_option(
      "--archive", options->archive_path,
      "Score offline from this directory of `neurocut archive`, with each field's contribution");
  archive->needs(command.add_option("--at-version", options->version, "The past version to use")
                     ->check(CLI::NonNegativeNumber)
                     ->needs(archive));
  command
      .add_option("--explain", options->reason_count,
                  "Add this many fields with the largest contributions to each score")
      ->check(CLI::Range(1U, model::kMaxFieldCount))
      ->excludes(archive);
  AddFileOptions(command, options->file);
  SetCommandAction(command, [options] {
    return options->archive_path ? ScoreFromArchive(*options) : ScoreOnCluster(*options);
  });
}

}  // namespace neurocut::tools
