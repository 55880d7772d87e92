#include "tools/cli/bench_command.h"

#include <unistd.h>

#include <CLI/Validators.hpp>
#include <bit>
#include <csignal>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <random>

#include "base/replace_file.h"
#include "tools/bench/benchmark.h"
#include "tools/bench/report.h"
#include "tools/cli/client_options.h"
#include "tools/cli/command.h"
#include "tools/cli/file_options.h"
#include "tools/history/history.h"

namespace neurocut::tools {
namespace {

struct BenchArguments {
  ClientOptions client;
  BenchmarkOptions benchmark;
  double load = 1;
  std::optional<double> score_rate;
  std::optional<double> train_rate;
  uint32_t duration_seconds = 60;
  uint32_t warmup_seconds = 5;
  uint32_t drain_seconds = 30;
  uint32_t process_index = 0;
  uint32_t process_count = 1;
  std::optional<uint64_t> seed;
  std::string history_path;
  std::string json_path;
  std::vector<std::string> merge_paths;
  bool is_quiet = false;
  // Off by default, because the gates are defined for an even load without hedges. Turn it on to
  // see what the shipped clients get, which have fewer late scores (journal/client-hedging.md).
  bool is_hedging = false;
  double explain_share = 0;
};

uint64_t ChooseSeed(const BenchArguments& arguments) {
  if (arguments.seed) return *arguments.seed;
  // The processes of one run share the start time, and so the seed.
  if (const std::optional<double> start = arguments.benchmark.start_wall_time) {
    return MixBits(std::bit_cast<uint64_t>(*start));
  }
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

// Detects an unusable output path before the run instead of after it.
Status CheckWritable(const std::string& path) {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::absolute(path, error).parent_path();
  if (std::filesystem::is_directory(path, error) ||
      !std::filesystem::is_directory(directory, error) || access(directory.c_str(), W_OK) != 0) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not a file in a writable directory",
                     path);
  }
  return OkStatus();
}

// Fails unless the run passed.
Status PublishReport(std::span<const history::History> histories, const std::string& json_path) {
  ASSIGN_OR_RETURN(const Report report, BuildReport(histories));
  std::fputs((json_path == "-" ? report.dump(2) + "\n" : FormatReport(report)).c_str(), stdout);
  std::fflush(stdout);
  if (!json_path.empty() && json_path != "-" &&
      !(std::ofstream(json_path) << report.dump(2) << '\n'
                                 << std::flush)) {
    return MakeError(StatusCode::kInternal, "cannot write {}", json_path);
  }
  if (report.at("passed").get<bool>()) return OkStatus();
  return MakeError(StatusCode::kUnknown, "the run did not pass gates 1 and 2");
}

Status MergeHistories(const BenchArguments& arguments) {
  std::vector<history::History> histories;
  ASSIGN_OR_RETURN(const std::vector<std::string> paths, ListHistoryFiles(arguments.merge_paths));
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(histories.emplace_back(), ReadHistory(path));
  }
  const uint32_t process_count = histories.front().settings().process_count();
  if (histories.size() != process_count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the run has --process-count {}, but --merge got {} histories", process_count,
                     histories.size());
  }
  return PublishReport(histories, arguments.json_path);
}

Status RunBench(const BenchArguments& arguments) {
  if (!arguments.merge_paths.empty()) return MergeHistories(arguments);
  BenchmarkOptions options = arguments.benchmark;
  history::RunSettings& settings = options.settings;
  settings.set_score_rate(arguments.score_rate.value_or(arguments.load * kBaseScoreRate));
  settings.set_train_rate(arguments.train_rate.value_or(arguments.load * kBaseTrainRate));
  settings.set_warmup_seconds(arguments.warmup_seconds);
  settings.set_duration_seconds(arguments.duration_seconds);
  settings.set_process_index(arguments.process_index);
  settings.set_process_count(arguments.process_count);
  settings.set_is_hedging(arguments.is_hedging);
  settings.set_explain_share(arguments.explain_share);
  settings.set_seed(ChooseSeed(arguments));
  options.drain_timeout = 1s * arguments.drain_seconds;
  if (!arguments.is_quiet) {
    options.on_message = [](std::string_view line) {
      std::fputs(fmt::format("{}\n", line).c_str(), stderr);
    };
  }
  const std::string history_path =
      arguments.history_path.empty()
          ? fmt::format("bench-{}-{}.history", std::time(nullptr), getpid())
          : arguments.history_path;
  ASSIGN_OR_RETURN(const std::filesystem::path history_file, ResolveReplaceableFile(history_path));
  RETURN_IF_ERROR(CheckWritable(history_file));
  if (!arguments.json_path.empty() && arguments.json_path != "-") {
    RETURN_IF_ERROR(CheckWritable(arguments.json_path));
  }
  ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, ResolveEndpoints(arguments.client));

  // A closed output pipe must neither lose the history nor leave a node paused.
  std::signal(SIGPIPE, SIG_IGN);
  ASSIGN_OR_RETURN(history::History history, RunBenchmark(endpoints, options));
  const int pause_count = history.pauses_size();
  const Status verdict = PublishReport({&history, 1}, arguments.json_path);
  RETURN_IF_ERROR(WriteHistory(history_path, std::move(history)));
  options.on_message(fmt::format("Wrote the history to {}", history_path));
  RETURN_IF_ERROR(verdict);
  if (!options.pause_data_directory.empty() && pause_count != 2) {
    return MakeError(StatusCode::kUnknown, "--pause-nodes paused {} of 2 nodes", pause_count);
  }
  return OkStatus();
}

}  // namespace

void AddBenchCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "bench", "Run open-loop load against a cluster, report on it and record the history");
  const auto arguments = std::make_shared<BenchArguments>();
  BenchmarkOptions& benchmark = arguments->benchmark;
  AddClientOptions(command, arguments->client);
  command
      .add_option("--load", arguments->load,
                  "Multiple of 25,000 scores and 40,000 training rows a second")
      ->capture_default_str();
  command.add_option("--score-rate", arguments->score_rate, "Scores a second; overrides --load");
  command.add_option("--train-rate", arguments->train_rate,
                     "Training rows a second; overrides --load");
  command.add_option("--duration", arguments->duration_seconds, "Measured seconds")
      ->capture_default_str();
  command.add_option("--warmup", arguments->warmup_seconds, "Seconds of load before --duration")
      ->capture_default_str();
  command
      .add_option("--drain-timeout", arguments->drain_seconds,
                  "Seconds to wait for replies after the schedule ends")
      ->capture_default_str();
  command.add_option("--threads", benchmark.thread_count, "Load threads (default: from the rates)");
  command.add_option("--seed", arguments->seed, "Seed of the traffic (default: a new one)");
  command.add_option("--history", arguments->history_path,
                     "History file (default: bench-TIME-PID.history)");
  command.add_option("--json", arguments->json_path,
                     "File for the JSON report with the timeline; - is standard output");
  command.add_flag("--hedge", arguments->is_hedging,
                   "Send late scores to a second --url, as the clients do; reported separately");
  command
      .add_option("--explain-share", arguments->explain_share,
                  "Share of the scores that ask for reasons, from 0 to 1")
      ->check(CLI::Range(0.0, 1.0));
  command.add_flag("--quiet", arguments->is_quiet, "Print only the report");
  CLI::Option* rows = command.add_option(
      "--rows", benchmark.rows_path, "CSV or JSON Lines file to send instead of generated rows");
  AddLabelOptions(command, benchmark.table)->required(false)->needs(rows);
  AddWeightOption(command, benchmark.table)->needs(rows);
  AddNumberFormatOptions(command, benchmark.table);
  command.add_option("--process-index", arguments->process_index, "This process, counted from 0");
  command.add_option("--process-count", arguments->process_count, "Processes that share the load");
  command.add_option("--start-time", benchmark.start_wall_time,
                     "Start of the load, in seconds since the Unix epoch");
  command
      .add_option("--pause-nodes", benchmark.pause_data_directory,
                  "Data directory of a local cluster: pause its busiest server, then its "
                  "coordinator, for 2 s each")
      ->check(CLI::ExistingDirectory);
  command.add_flag("--train-user-model", benchmark.may_train_user_model,
                   "Also train a model that has learned from other rows; this cannot be undone");
  command.add_option("--merge", arguments->merge_paths,
                     "Send no load; report on the histories of all processes of one run: files, "
                     "or directories of *.history files");
  SetCommandAction(command, [arguments] { return RunBench(*arguments); });
}

}  // namespace neurocut::tools
