#include "cli/verify_command.h"

#include <CLI/Validators.hpp>
#include <cstdio>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "cli/command.h"
#include "verify/verify.h"

namespace neurocut {
namespace {

constexpr Duration kProgressInterval = 10s;

struct VerifyArguments {
  std::vector<std::string> history_paths;
  uint64_t cache_gib = Reference::kDefaultCacheLimitBytes >> 30;
  VerifyOptions options;
};

Status RunVerify(const VerifyArguments& arguments) {
  std::vector<NamedHistory> histories;
  for (const std::string& path : arguments.history_paths) {
    ASSIGN_OR_RETURN(history::History content, ReadHistory(path));
    histories.push_back({path, std::move(content)});
  }
  VerifyOptions options = arguments.options;
  options.replay.cache_limit_bytes = arguments.cache_gib << 30;
  TimePoint last_progress_time = BootClock::now();
  options.replay.report_progress = [&](uint64_t replayed_row_count, uint64_t total_row_count) {
    if (BootClock::now() - last_progress_time < kProgressInterval) return;
    last_progress_time = BootClock::now();
    fmt::print(stderr, "Replayed {} of {} rows\n", replayed_row_count, total_row_count);
  };
  ASSIGN_OR_RETURN(const VerificationReport report, VerifyHistories(histories, options));
  fmt::print("{}", FormatReport(report));
  if (report.HasPassed()) {
    fmt::print("Verification passed.\n");
    return OkStatus();
  }
  std::fflush(stdout);
  return MakeError(StatusCode::kFailedPrecondition, "verification failed");
}

}  // namespace

void AddVerifyCommand(CLI::App& app) {
  const auto arguments = std::make_shared<VerifyArguments>();
  CLI::App& command = *app.add_subcommand(
      "verify", "Check recorded histories against the reference. Needs no running cluster.");
  command
      .add_option("HISTORY", arguments->history_paths,
                  "The history of every `neurocut bench` process since the cluster was created")
      ->required();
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

}  // namespace neurocut
