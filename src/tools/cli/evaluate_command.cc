#include "tools/cli/evaluate_command.h"

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>

#include "base/notes.h"
#include "base/replace_file.h"
#include "base/thread_pool.h"
#include "model/rows.h"
#include "tools/cli/command.h"
#include "tools/cli/file_options.h"
#include "tools/evaluate/report.h"
#include "tools/evaluate/report_page.h"

namespace neurocut::tools {
namespace {

struct EvaluateArguments {
  EvaluationOptions options;
  std::string label_delay;
  std::optional<std::string> warmup;
  std::optional<std::string> period;
  bool prints_json = false;
  std::optional<std::string> html_path;
  std::optional<std::string> scores_path;
};

// Fails before the backtests, which may take long.
Status CheckOutputPaths(const EvaluateArguments& arguments) {
  std::vector<std::string> used_paths = arguments.options.model_paths;
  used_paths.push_back(arguments.options.path == "-" ? "/dev/stdin" : arguments.options.path);
  for (const std::optional<std::string>& path : {arguments.html_path, arguments.scores_path}) {
    if (!path) continue;
    if (path->empty()) return absl::InvalidArgumentError("--html and --scores must not be empty");
    ASSIGN_OR_RETURN(const std::filesystem::path target, ResolveReplaceableFile(*path));
    std::error_code error;
    const auto resolve = [&](const std::filesystem::path& name) {
      return std::filesystem::weakly_canonical(std::filesystem::absolute(name, error), error);
    };
    for (const std::string& used_path : used_paths) {
      if (resolve(used_path) != resolve(target)) continue;
      return MakeError(StatusCode::kInvalidArgument, "writing {} would replace {}", *path,
                       used_path);
    }
    if (access(resolve(target).parent_path().c_str(), W_OK) != 0) {
      return MakeError(StatusCode::kInvalidArgument, "cannot write {}: {}", *path,
                       std::strerror(errno));
    }
    used_paths.push_back(*path);
  }
  return OkStatus();
}

Status RunEvaluate(EvaluateArguments arguments) {
  EvaluationOptions& options = arguments.options;
  ASSIGN_OR_RETURN(options.backtest.label_delay_seconds,
                   ParseDurationSeconds("--label-delay", arguments.label_delay));
  if (arguments.warmup) {
    ASSIGN_OR_RETURN(options.warmup_seconds, ParseDurationSeconds("--warmup", *arguments.warmup));
  }
  if (arguments.period) {
    ASSIGN_OR_RETURN(options.period_seconds, ParseDurationSeconds("--period", *arguments.period));
  }
  RETURN_IF_ERROR(CheckOutputPaths(arguments));
  options.backtest.thread_count = CountAvailableCores();
  options.on_note = PrintNote;
  ASSIGN_OR_RETURN(const Evaluation evaluation, EvaluateModels(options));
  // A failure of one output does not lose the others.
  Status status;
  if (arguments.html_path) {
    status.Update(ReplaceFile(*arguments.html_path, FormatReportPage(options, evaluation)));
  }
  if (arguments.scores_path) {
    status.Update(ReplaceFile(*arguments.scores_path, FormatScores(evaluation)));
  }
  status.Update(WriteOutput(arguments.prints_json
                                ? FormatReportJson(options, evaluation)
                                : FormatReportText(MakeReport(options, evaluation))));
  return status;
}

}  // namespace

void AddEvaluateCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "evaluate", "Backtest models on a labelled file with a label delay, without a cluster");
  const auto arguments = std::make_shared<EvaluateArguments>();
  EvaluationOptions& options = arguments->options;
  command
      .add_option("FILE", options.path,
                  "CSV or JSON Lines file in time order, or - for standard input")
      ->required();
  command
      .add_option("--model", options.model_paths,
                  "Model file or network directory; repeat it to compare models")
      ->allow_extra_args(false)
      ->required();
  AddLabelOptions(command, options.table);
  AddWeightOption(command, options.table);
  command.add_option("--time-column", options.time_column, "Column with each event's time")
      ->required();
  command
      .add_option("--label-delay", arguments->label_delay,
                  "How long after its event a row can be learned, such as 0s, 15m, 12h or 7d")
      ->required();
  command.add_option("--warmup", arguments->warmup,
                     "Initial time that the main figures leave out (default: half of the rows)");
  command.add_option("--period", arguments->period,
                     "Length of the periods over time (default: by the file's time span)");
  command
      .add_option("--false-positive-rate", options.false_positive_rate,
                  "Share of the negative rows that the threshold for recall may flag")
      ->capture_default_str();
  command
      .add_option("--step-rows", options.backtest.step_rows,
                  "Rows in each step (default: as `train` chooses)")
      ->check(CLI::Range(1U, model::kMaxRowsPerRequest));
  command.add_flag("--json", arguments->prints_json, "Print JSON instead of text");
  command.add_option("--html", arguments->html_path, "Write a page of plots to this file");
  command.add_option("--scores", arguments->scores_path,
                     "Write each row's scores to this CSV file");
  command.add_flag("--merge-spellings", options.merges_spellings,
                   "Accept categories such as 1.1 and 1.10 as one value, whatever their labels");
  AddNumberFormatOptions(command, options.table);
  SetCommandAction(command, [arguments] { return RunEvaluate(*arguments); });
}

}  // namespace neurocut::tools
