#include "tools/cli/train_command.h"

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/notes.h"
#include "model/rows.h"
#include "tools/cli/command.h"
#include "tools/cli/file_options.h"
#include "tools/file_training/train_file.h"

namespace neurocut::tools {
namespace {

// Writes notes to standard error and, if that is a terminal, a progress bar below them.
class ProgressDisplay {
 public:
  ~ProgressDisplay() { EraseBar(); }

  void PrintNote(const std::string& note) {
    EraseBar();
    neurocut::PrintNote(note);
  }

  void Update(const TrainSummary& summary) {
    constexpr uint64_t kBarWidth = 24;
    const TimePoint now = BootClock::now();
    started_at_ = std::min(started_at_, now);
    if (!is_terminal_ || now - drawn_at_ < 100ms) return;
    drawn_at_ = now;
    const uint64_t done_count = summary.applied_row_count + summary.skipped_row_count;
    std::string line = fmt::format("[{:<{}}] {}/{} rows",
                                   std::string(kBarWidth * done_count / summary.row_count, '#'),
                                   kBarWidth, done_count, summary.row_count);
    if (summary.applied_weight > 0) {
      line += fmt::format(", {:.0f}/s, log loss {:.4f}",
                          summary.applied_row_count / ToSeconds(now - started_at_),
                          summary.log_loss_sum / summary.applied_weight);
    }
    std::fputs(fmt::format("\r{}\033[K", line).c_str(), stderr);
  }

  void EraseBar() {
    if (std::exchange(drawn_at_, kDistantPast) != kDistantPast) std::fputs("\r\033[K", stderr);
  }

 private:
  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  TimePoint started_at_ = kDistantFuture;
  TimePoint drawn_at_ = kDistantPast;
};

std::string FormatMetrics(std::string_view name, std::span<const Prediction> predictions) {
  const std::optional<double> log_loss = ComputeMeanLogLoss(predictions);
  if (!log_loss) return "";
  const std::optional<double> auc = ComputeAuc(predictions);
  return fmt::format("Score before learn, {:<12} log loss {:.4f}, AUC {}\n", name, *log_loss,
                     auc ? fmt::format("{:.4f}", *auc) : "undefined (all labels are equal)");
}

void PrintSummary(const TrainSummary& summary, TimePoint start_time) {
  // These sort the predictions, which is part of the elapsed time.
  const std::string metrics =
      FormatMetrics("all rows:", summary.predictions) +
      FormatMetrics("second half:",
                    std::span(summary.predictions).subspan(summary.second_half_index));
  fmt::print("Read {} rows, {} positive{}{}\n", summary.row_count, summary.positive_count,
             summary.producer_id.empty() ? "" : ", as producer ", summary.producer_id);
  if (const uint64_t count = summary.skipped_row_count - summary.changed_row_count; count > 0) {
    fmt::print("Skipped {} rows that were already applied\n", count);
  }
  if (summary.changed_row_count > 0) {
    fmt::print("Left out {} changed rows; the model keeps their earlier values\n",
               summary.changed_row_count);
  }
  fmt::print("Applied {} rows in {:.1f} s; the model is at version {}\n{}",
             summary.applied_row_count, ToSeconds(BootClock::now() - start_time), summary.version,
             metrics);
}

Status RunTrain(const FileOptions& file, TrainOptions options) {
  const TimePoint start_time = BootClock::now();
  ProgressDisplay display;
  options.table = file.table;
  options.on_note = [&](const std::string& note) { display.PrintNote(note); };
  std::optional<uint64_t> done_count;
  options.on_progress = [&](const TrainSummary& summary) {
    done_count = summary.applied_row_count + summary.skipped_row_count;
    display.Update(summary);
  };
  options.on_conflict = [](int conflict_count) {
    // The other run is ahead, so searching at once would only find the next conflict.
    std::this_thread::sleep_for(std::min(conflict_count - 1, 10) * 200ms);
  };
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ConnectToCluster(file, options.on_note));
  const StatusOr<TrainSummary> summary = TrainFiles(*cluster.client, cluster.model, options);
  display.EraseBar();
  if (summary.ok()) {
    PrintSummary(*summary, start_time);
  } else if (done_count) {
    display.PrintNote(fmt::format(
        "Stopped after {} acknowledged rows; running the same command again applies no row twice",
        *done_count));
  }
  return summary.status();
}

}  // namespace

void AddTrainCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("train", "Train on the labelled rows of files");
  const auto file = std::make_shared<FileOptions>();
  const auto options = std::make_shared<TrainOptions>();
  command.add_option("FILE", options->paths, "CSV or JSON Lines files, or - for standard input")
      ->required();
  AddLabelOptions(command, file->table);
  CLI::Option* weight_column =
      AddWeightOption(command, file->table)
          ->description(
              "Column with the factor of each row's loss (default: that of an earlier run)");
  command
      .add_flag("--no-weight-column", options->omits_weight_column,
                "Do not use the weight column of an earlier run")
      ->excludes(weight_column);
  CLI::Option* id_column =
      command.add_option("--id-column", options->id_column,
                         "Column that identifies each event (default: that of an earlier run)");
  CLI::Option* time_column =
      command.add_option("--time-column", options->time_column,
                         "Column with each event's time (default: that of an earlier run)");
  command
      .add_flag("--no-id-column", options->omits_id_column,
                "Do not use the id column of an earlier run")
      ->excludes(id_column);
  command
      .add_flag("--no-time-column", options->omits_time_column,
                "Do not use the time column of an earlier run")
      ->excludes(time_column);
  command
      .add_option("--assume", options->statements,
                  "Where the cluster cannot tell which rows are new: new, learned-rows=N or "
                  "learned-until=TIME. Also corrected, which skips known ids with other values, "
                  "stale-labels, which also skips those with another label, "
                  "complete, for whole traffic whose labels look like a backlog, "
                  "exact-ids, for long ids that only look rounded, and disjoint-files, for files "
                  "whose equal rows are different events")
      ->type_name("STATEMENT")
      ->allow_extra_args(false);
  file->table.row_order = RowOrder::kFileUnlessGrouped;
  CLI::Option* shuffle = command.add_flag_callback(
      "--shuffle", [file] { file->table.row_order = RowOrder::kShuffled; },
      "Train in a fixed pseudorandom order");
  command
      .add_flag_callback(
          "--keep-order", [file] { file->table.row_order = RowOrder::kFile; },
          "Train in the given order, even if it is grouped by label or is not that of the time "
          "column")
      ->excludes(shuffle);
  command.add_flag("--merge-spellings", options->merges_spellings,
                   "Accept categories such as 1.1 and 1.10 as one value, whatever their labels");
  command.add_option("--producer-id", options->source_name,
                     "Name under which a file may grow (default: its base name)");
  command
      .add_option("--batch-rows", options->batch_rows,
                  "Rows in each batch (default: those of a step)")
      ->check(CLI::Range(1U, model::kMaxRowsPerRequest));
  CLI::Option* step_rows =
      command
          .add_option(
              "--step-rows", options->step_rows,
              "Rows in each step: fewer learn better, and more finish sooner (default: by the "
              "file's size and labels)")
          ->check(CLI::Range(1U, model::kMaxRowsPerStep));
  command
      .add_option("--max-rows-in-flight", options->max_rows_in_flight,
                  "Like --step-rows, but send no rows ahead for the next step")
      ->check(CLI::Range(1U, model::kMaxRowsPerStep))
      ->excludes(step_rows);
  AddReadingOptions(command, *file);
  SetCommandAction(command, [file, options] { return RunTrain(*file, *options); });
}

}  // namespace neurocut::tools
