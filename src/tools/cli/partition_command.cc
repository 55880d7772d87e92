#include "tools/cli/partition_command.h"

#include <CLI/CLI.hpp>
#include <chrono>
#include <memory>

#include "base/notes.h"
#include "cluster/files.h"
#include "model/load_network.h"
#include "plan/layer_cut.h"
#include "plan/partitioner/partitioner.h"
#include "plan/partitioner/quality.h"
#include "tools/cli/command.h"
#include "tools/inspect/sample_activity.h"

namespace neurocut::tools {
namespace {

struct PartitionArguments {
  std::string directory;
  uint32_t partition_count = 1;
  plan::PartitionOptions options;
  std::string assignment_file;
  SampleOptions sample{.max_row_count = 100'000};
  uint32_t thread_count = CountAvailableCores();
};

Status RunPartition(const PartitionArguments& arguments) {
  if (std::error_code ignored; !std::filesystem::is_directory(arguments.directory, ignored)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is not a network directory; a generated model needs no assignment",
                     arguments.directory);
  }
  plan::PartitionOptions options = arguments.options;
  options.report_phase = [start = std::chrono::steady_clock::now()](std::string_view phase) {
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
    PrintNote(fmt::format("{:7.1f} s  {}", elapsed.count(), phase));
  };
  options.report_phase("checking the network");
  ASSIGN_OR_RETURN(const auto network, model::LoadNetwork(arguments.directory));
  ThreadPool threads(arguments.thread_count);
  std::vector<float> activity;
  if (!arguments.sample.path.empty()) {
    options.report_phase("measuring activity");
    SampleOptions sample = arguments.sample;
    sample.thread_count = arguments.thread_count;
    sample.on_note = PrintNote;
    ASSIGN_OR_RETURN(activity, MeasureNeuronActivity(*network, sample));
  }
  options.activity = activity;
  ASSIGN_OR_RETURN(
      const plan::Assignment assignment,
      arguments.assignment_file.empty()
          ? plan::PartitionNetwork(
                *network,
                plan::AssignLayers(plan::ProfileNetwork(*network), arguments.partition_count),
                options, threads)
          : plan::ReadAssignment(arguments.assignment_file, network->settings().neuron_count(),
                                 arguments.partition_count));
  const auto path = plan::GetAssignmentPath(arguments.directory, arguments.partition_count);
  RETURN_IF_ERROR(cluster::WriteFileAtomically(path, plan::FormatAssignment(assignment)));

  options.report_phase("measuring the assignment");
  ASSIGN_OR_RETURN(const auto stored, plan::MeasureAssignment(*network, assignment, {}, threads));
  fmt::print("Stored: {}", plan::FormatQuality(stored));
  if (!activity.empty()) {
    ASSIGN_OR_RETURN(const auto visited,
                     plan::MeasureAssignment(*network, assignment, activity, threads));
    fmt::print("Visited by the mean row: {}", plan::FormatQuality(visited));
  }
  fmt::print("Wrote {}, which a new cluster of {} partitions uses.\n", path.string(),
             arguments.partition_count);
  return OkStatus();
}

}  // namespace

void AddPartitionCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("partition", "Assign the neurons of a network directory to partitions.");
  const auto arguments = std::make_shared<PartitionArguments>();
  plan::PartitionOptions& options = arguments->options;
  command.add_option("DIRECTORY", arguments->directory, "The network directory")->required();
  command.add_option("--partitions", arguments->partition_count, "The number of partitions")
      ->required()
      ->check(CLI::Range(1U, plan::kMaxPartitionCount));
  command
      .add_option("--imbalance", options.imbalance,
                  "How far a partition may exceed the mean in each layer, as a share of it")
      ->capture_default_str();
  command.add_option("--sample", arguments->sample.path,
                     "Rows as for `neurocut score`, of which the first 100,000 are read; active "
                     "neurons then weigh more");
  command.add_option(
      "--assignment", arguments->assignment_file,
      "Check, measure and store this assignment: one partition on each line, by neuron id");
  command.add_option("--threads", arguments->thread_count, "Threads (default: the cores)")
      ->check(CLI::Range(1U, 1024U));
  command.add_option("--temp-dir", options.temporary_directory,
                     "For 10 bytes for each connection (default: $TMPDIR or /var/tmp)");
  SetCommandAction(command, [arguments] { return RunPartition(*arguments); });
}

}  // namespace neurocut::tools
