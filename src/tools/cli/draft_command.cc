#include "tools/cli/draft_command.h"

#include <CLI/CLI.hpp>

#include "base/notes.h"
#include "tools/cli/command.h"
#include "tools/cli/file_options.h"
#include "tools/inspect/model_draft.h"

namespace neurocut::tools {
namespace {

struct DraftOptions {
  std::string path;
  TableOptions table;
};

Status RunDraft(const DraftOptions& options) {
  ASSIGN_OR_RETURN(const TableProfile profile, ProfileTable(options.path, options.table));
  for (const std::string& note : profile.notes) PrintNote(note);
  ASSIGN_OR_RETURN(const ModelDraft draft, DraftModel(profile));
  for (const std::string& warning : draft.warnings) PrintNote("Warning: " + warning);
  return WriteOutput(draft.toml_text);
}

}  // namespace

void AddDraftCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("draft", "Print a model file for the columns of a labelled file");
  const auto options = std::make_shared<DraftOptions>();
  command.add_option("FILE", options->path, "CSV or JSON Lines file, or - for standard input")
      ->required();
  AddLabelOptions(command, options->table);
  AddWeightOption(command, options->table);
  AddNumberFormatOptions(command, options->table);
  SetCommandAction(command, [options] { return RunDraft(*options); });
}

}  // namespace neurocut::tools
