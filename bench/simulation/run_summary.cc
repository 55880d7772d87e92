#include "bench/simulation/run_summary.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "wire/step_trace.pb.h"

namespace neurocut::simulation {
namespace {

struct Column {
  std::string title;
  std::function<double(const RunSummary&)> get_value;
  int precision = 0;
};

void PrintTable(std::string_view title, const std::vector<Column>& columns,
                std::span<const RunSummary> runs, size_t group_size) {
  constexpr size_t kNameWidth = 22;
  const auto get_width = [](const Column& column) {
    return std::max<size_t>(6, column.title.size()) + 2;
  };
  const auto print_mean = [&](std::string_view name, std::span<const RunSummary> group) {
    fmt::print("\n{:{}}", name, kNameWidth);
    for (const Column& column : columns) {
      double sum = 0;
      for (const RunSummary& run : group) sum += column.get_value(run);
      fmt::print("{:{}.{}f}", sum / static_cast<double>(group.size()), get_width(column),
                 column.precision);
    }
  };
  fmt::print("\n{:{}}", title, kNameWidth);
  for (const Column& column : columns) fmt::print("{:>{}}", column.title, get_width(column));
  for (size_t index = 0; index < runs.size(); ++index) {
    print_mean(runs[index].name, runs.subspan(index, 1));
    if (group_size > 1 && (index + 1) % group_size == 0) {
      print_mean("  mean", runs.subspan(index + 1 - group_size, group_size));
    }
  }
  fmt::print("\n");
}

// One column for each value of `descriptor`, which indexes `times`.
std::vector<Column> ListEnumColumns(const google::protobuf::EnumDescriptor& descriptor,
                                    std::vector<double> RunSummary::* times) {
  std::vector<Column> columns;
  columns.reserve(descriptor.value_count());
  for (int index = 0; index < descriptor.value_count(); ++index) {
    columns.push_back({absl::AsciiStrToLower(descriptor.value(index)->name()),
                       [=](const RunSummary& run) { return (run.*times).at(index); }});
  }
  return columns;
}

}  // namespace

void PrintSummaries(std::span<const RunSummary> runs, size_t group_size) {
  PrintTable("noise, seed; ms",
             {{"rows/s", &RunSummary::applied_rows_per_second},
              {"rows/step", &RunSummary::rows_per_step},
              {"step", &RunSummary::step_time},
              {"max gap", &RunSummary::max_commit_gap},
              {"evictions/min", &RunSummary::evictions_per_minute},
              {"evicted", &RunSummary::evicted_server_count},
              {"discarded %", &RunSummary::discarded_attempt_percent},
              {"busy %", &RunSummary::median_server_busy_percent, 1},
              {"ack p99", &RunSummary::acknowledgement_p99},
              {"score p50", &RunSummary::score_p50},
              {"p99", &RunSummary::score_p99},
              {"miss %", &RunSummary::miss_percent, 1},
              {"refused %", &RunSummary::refused_percent, 1}},
             runs, group_size);
  PrintTable("ms a step, by phase",
             ListEnumColumns(*wire::AttemptTrace::Phase_descriptor(), &RunSummary::phase_times),
             runs, group_size);
  PrintTable("of those, for one node",
             ListEnumColumns(*wire::Wait::Kind_descriptor(), &RunSummary::delay_times), runs,
             group_size);
}

}  // namespace neurocut::simulation
