#include "tools/cli/verify_command.h"

#include <CLI/Validators.hpp>
#include <cstdio>
#include <iostream>
#include <memory>
#include <string>
#include <vector>

#include "base/notes.h"
#include "base/time.h"
#include "model/load_network.h"
#include "model/toml_reader.h"
#include "tools/cli/command.h"
#include "tools/verify/verify.h"

namespace neurocut::tools {
namespace {

constexpr Duration kProgressInterval = 10s;

struct VerifyArguments {
  std::vector<std::string> history_paths;
  std::string model_path;
  bool follows_input = false;
  uint64_t cache_gib = reference::Reference::kDefaultCacheLimitBytes >> 30;
  VerifyOptions options;
};

// The rate and the remaining time are those of the last interval.
auto CreateProgressPrinter() {
  return [previous_time = BootClock::now(), previous_row_count = uint64_t{0}](
             uint64_t replayed_row_count, uint64_t total_row_count) mutable {
    const TimePoint now = BootClock::now();
    if (replayed_row_count == 0) {  // Leaves the setup out of the first rate.
      previous_time = now;
      previous_row_count = 0;
    }
    if (now - previous_time < kProgressInterval || replayed_row_count == previous_row_count ||
        replayed_row_count == total_row_count) {
      return;
    }
    const double rate = (replayed_row_count - previous_row_count) / ToSeconds(now - previous_time);
    PrintNote(fmt::format("Replayed {} of {} rows ({}%) at {:.0f} rows/s; about {:.0f} s left",
                          replayed_row_count, total_row_count,
                          100 * replayed_row_count / total_row_count, rate,
                          (total_row_count - replayed_row_count) / rate));
    previous_time = now;
    previous_row_count = replayed_row_count;
  };
}

Status AppendHistories(std::span<const std::string> paths, std::vector<NamedHistory>& histories) {
  ASSIGN_OR_RETURN(const std::vector<std::string> files, ListHistoryFiles(paths));
  for (const std::string& path : files) {
    ASSIGN_OR_RETURN(history::History content, ReadHistory(path));
    histories.push_back({path, std::move(content)});
  }
  return OkStatus();
}

void PrintReport(const VerificationReport& report) {
  fmt::print("{}", FormatReport(report));
  if (report.HasPassed()) {
    fmt::print("Verification passed{}.\n",
               report.totals.skipped_score_row_count > 0 ? " on a sample of the scores" : "");
  }
  std::fflush(stdout);
}

Status RunVerify(const VerifyArguments& arguments) {
  std::vector<NamedHistory> histories;
  RETURN_IF_ERROR(AppendHistories(arguments.history_paths, histories));
  VerifyOptions options = arguments.options;
  options.replay.cache_limit_bytes = arguments.cache_gib << 30;
  options.replay.report_progress = CreateProgressPrinter();
  std::unique_ptr<model::Network> network;
  if (!arguments.model_path.empty()) {
    ASSIGN_OR_RETURN(model::TomlReader recorded_model,
                     model::TomlReader::Parse(histories.front().content.model_toml()));
    ASSIGN_OR_RETURN(network,
                     model::LoadNetwork(
                         arguments.model_path, model::ParameterAccess::kWholeNetwork,
                         model::ReadDefaultsVersion(recorded_model, model::kFirstDefaultsVersion)));
    options.network = network.get();
  }
  Verifier verifier(options);
  while (true) {
    ASSIGN_OR_RETURN(const VerificationReport report, verifier.VerifyHistories(histories));
    PrintReport(report);
    std::string path;
    if (!arguments.follows_input || !std::getline(std::cin >> std::ws, path)) {
      return report.HasPassed() ? OkStatus()
                                : MakeError(StatusCode::kFailedPrecondition, "verification failed");
    }
    fmt::print("\nWith {}:\n", path);
    RETURN_IF_ERROR(AppendHistories({&path, 1}, histories));
  }
}

}  // namespace

void AddVerifyCommand(CLI::App& app) {
  const auto arguments = std::make_shared<VerifyArguments>();
  CLI::App& command = *app.add_subcommand(
      "verify", "Check recorded histories against the reference. Needs no running cluster.");
  command
      .add_option("HISTORY", arguments->history_paths,
                  "The history of every `neurocut bench` process since the cluster was created: "
                  "files, or directories of *.history files")
      ->required();
  command.add_option(
      "--model", arguments->model_path,
      "The model that the cluster was created from; required for a network directory");
  command.add_flag("--follow", arguments->follows_input,
                   "Then read the path of each later run from a line of standard input, and "
                   "continue the replay with that run");
  ScoreSample& sample = arguments->options.replay.score_sample;
  CLI::Option* fraction =
      command.add_option("--sample-scores", sample.version_fraction,
                         "Check the scores of only this fraction of the versions; "
                         "all training and digests are still checked");
  command.add_option("--sample-seed", sample.seed, "Seed that selects those versions")
      ->needs(fraction)
      ->capture_default_str();
  command.add_flag("--require-learning", arguments->options.require_learning,
                   "Fail unless the log loss is below that of logistic regression, also if the run "
                   "is shorter than 5 minutes");
  command.add_option("--threads", arguments->options.replay.thread_count, "Threads for the replay")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command.add_option("--cache-gib", arguments->cache_gib, "Memory limit for cached connections")
      ->check(CLI::Range(0, 1 << 20))
      ->capture_default_str();
  SetCommandAction(command, [arguments] { return RunVerify(*arguments); });
}

}  // namespace neurocut::tools
