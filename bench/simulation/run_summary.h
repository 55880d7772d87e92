#pragma once

#include <span>
#include <string>
#include <vector>

namespace neurocut::simulation {

// The figures of one run that a table compares. Times are in milliseconds.
struct RunSummary {
  std::string name;
  double applied_rows_per_second = 0;
  double rows_per_step = 0;
  double step_time = 0;  // The measured time for each prepared attempt.
  double max_commit_gap = 0;
  double evictions_per_minute = 0;
  double evicted_server_count = 0;
  double discarded_attempt_percent = 0;
  double median_server_busy_percent = 0;  // Of the event loop.
  double acknowledgement_p99 = 0;
  double score_p50 = 0;
  double score_p99 = 0;
  double miss_percent = 0;
  double refused_percent = 0;
  // For each prepared attempt; see wire::StepDelayReport.
  std::vector<double> phase_times;
  std::vector<double> delay_times;
};

// Prints one row for each run, and the mean of each `group_size` consecutive ones.
void PrintSummaries(std::span<const RunSummary> runs, size_t group_size);

}  // namespace neurocut::simulation
