// Runs a range of seeds on several threads (docs/promises.md).
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <map>
#include <mutex>

#include "base/thread_pool.h"
#include "tests/simulation/random_run.h"

namespace neurocut::simulation {
namespace {

// A signal handler can reach nothing else.
thread_local std::array<char, 64> crash_message;

void ReportCrash(int signal_number) {
  std::ignore = write(STDERR_FILENO, crash_message.data(), std::strlen(crash_message.data()));
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

int RunSeeds(uint64_t first_seed, uint64_t seed_count, size_t thread_count,
             const RunOptions& options) {
  std::mutex mutex;
  uint64_t failure_count = 0;
  RunResult total;
  std::pair<Duration, uint64_t> slowest_recovery;      // With its seed.
  std::vector<std::pair<Duration, uint64_t>> outages;  // Under partial faults, with their seeds.
  BranchCounts seed_counts = {};
  std::map<std::string_view, uint64_t> admin_seed_counts;
  ThreadPool threads(thread_count);
  threads.RunTasks(seed_count, [&](size_t index, size_t /*thread_index*/) {
    const uint64_t seed = first_seed + index;
    *fmt::format_to(crash_message.data(), "seed {} crashed\n", seed) = '\0';
    const RunResult result = RunSeed(seed, options);
    const std::lock_guard lock(mutex);
    if (!result.failure.empty()) {
      ++failure_count;
      fmt::print("seed {} ({}) failed {}\n", seed, result.description, result.failure);
      std::fflush(stdout);
    }
    slowest_recovery = std::max(slowest_recovery, {result.recovery_time, seed});
    if (result.partial_fault_outage) outages.emplace_back(*result.partial_fault_outage, seed);
    for (const std::string_view branch : result.admin_branches) ++admin_seed_counts[branch];
    total.run_hash += result.run_hash;
    total.event_count += result.event_count;
    total.simulated_time += result.simulated_time;
    for (size_t branch = 0; branch < kBranchCount; ++branch) {
      seed_counts[branch] += result.branch_counts[branch] != 0 ? 1 : 0;
    }
  });
  for (size_t branch = 0; branch < kBranchCount; ++branch) {
    fmt::print("{:8} seeds reached: {}\n", seed_counts[branch], GetBranchName(branch));
  }
  for (const auto& [branch, count] : admin_seed_counts) {
    fmt::print("{:8} seeds logged: {}\n", count, branch);
  }
  fmt::print("the slowest return to health took {:.1f} s, in seed {}\n",
             ToSeconds(slowest_recovery.first), slowest_recovery.second);
  if (!outages.empty()) {
    std::ranges::sort(outages);
    fmt::print(
        "{} seeds had partial faults; outages without replay: p90 {:.1f} s, p99 {:.1f} s, "
        "longest {:.1f} s in seed {}\n",
        outages.size(), ToSeconds(outages[outages.size() * 9 / 10].first),
        ToSeconds(outages[outages.size() * 99 / 100].first), ToSeconds(outages.back().first),
        outages.back().second);
  }
  fmt::print("{} of {} seeds failed; {:.0f} simulated seconds, {} events, hash {:016x}\n",
             failure_count, seed_count, ToSeconds(total.simulated_time), total.event_count,
             total.run_hash);
  return failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace neurocut::simulation

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  namespace simulation = neurocut::simulation;
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t thread_count = neurocut::CountAvailableCores();
  bool is_tracing = false;
  simulation::RunOptions options;
  CLI::App app("Runs the whole cluster in a deterministic simulation, once for each seed.");
  app.add_option("--seed", first_seed, "The first seed");
  CLI::Option* count = app.add_option("--count", seed_count, "The number of seeds");
  app.add_option("--threads", thread_count, "Seeds to run at once")->check(CLI::Range(1, 1024));
  app.add_option("--shape", options.shape, "The numbers of partitions and replicas")
      ->check(CLI::Range(1, 1000));
  app.add_flag("--admin", options.has_admin_actions, "Add random admin actions");
  app.add_flag("--node-changes", options.has_node_changes, "Add, remove and repair nodes");
  app.add_flag("--ranges", options.has_ranges, "Add batches that claim ranges of sequences");
  const std::map<std::string, simulation::NoiseExtent> noise_extents = {
      {"faults", simulation::NoiseExtent::kFaults}, {"always", simulation::NoiseExtent::kAlways}};
  app.add_option_function<std::string>(
         "--noise", [&](const std::string& name) { options.noise = noise_extents.at(name); },
         "Stall hosts and links beside the random faults, or during the whole run")
      ->check(CLI::IsMember(noise_extents));
  CLI::Option* trace =
      app.add_flag("--trace", is_tracing, "Print faults, logs, commits and replies")
          ->excludes(count);
  app.add_flag("--trace-messages", options.traces_messages, "Also print messages")->needs(trace);
  CLI11_PARSE(app, argc, argv);
  if (is_tracing) options.trace_file = stdout;
  for (const int signal_number : {SIGABRT, SIGFPE, SIGSEGV}) {
    std::signal(signal_number, simulation::ReportCrash);
  }
  return simulation::RunSeeds(first_seed, seed_count, thread_count, options);
}
