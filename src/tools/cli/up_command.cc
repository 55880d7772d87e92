#include "tools/cli/up_command.h"

#include <CLI/CLI.hpp>
#include <memory>

#include "tools/cli/command.h"
#include "tools/cli/load_options.h"
#include "tools/cli/node_command.h"
#include "tools/launcher/run_local_cluster.h"

namespace neurocut::tools {

void AddUpCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("up", "Start or recover a whole cluster on this machine, on loopback.");
  auto options = std::make_shared<UpOptions>();
  LocalClusterOptions& cluster = options->cluster;
  const auto add_count = [&](const std::string& name, std::optional<uint32_t>& count,
                             uint32_t max_count, const std::string& description) {
    command.add_option(name, count, description)->check(CLI::Range(1U, max_count));
  };
  command.add_option("--data-dir", cluster.data_directory, "The cluster's directory")->required();
  command.add_option("--model", cluster.model,
                     "The model file or network directory; required for a new cluster");
  add_count("--servers", cluster.server_count, cluster::kMaxNodeCount,
            "Servers (default: from the cores and the model)");
  add_count("--replicas", cluster.layout.replica_count, cluster::kMaxNodeCount,
            "Copies of each partition (default: 3, or 2 or 1 if that divides --servers)");
  add_count("--partitions", cluster.layout.partition_count, cluster::kMaxNodeCount,
            "Partitions (default: servers divided by replicas)");
  command.add_flag("--replan", cluster.replans,
                   "Resize an existing cluster to the placement that a new one would get");
  command
      .add_option("--archive", options->archive_directory,
                  "The archive to complete before a change of the partitions deletes the log")
      ->type_name("DIR");
  add_count("--gateways", cluster.gateway_count, plan::kMaxPlannedGatewayCount,
            "Gateways (default: 1, or enough for --score-rate and --train-rate)");
  AddLoadOptions(command, cluster.load);
  command.get_option("--gateways")->excludes("--score-rate", "--train-rate");
  command.add_option("--port", cluster.http_port,
                     "The first gateway's port; 0 picks free ports (default: 8470)");
  command.add_flag("--detach", options->is_detached,
                   "Return once scores are served, and leave the cluster running");
  command.add_flag("--secure", cluster.is_secure, "Create credentials, and use TLS and tokens");
  add_count("--threads", cluster.thread_count, cluster::kMaxThreadCount,
            "Threads of each node (default: the cores divided among the nodes)");
  add_count(
      "--gateway-threads", cluster.gateway_thread_count, cluster::kMaxThreadCount,
      "Threads of each gateway (default: as for other nodes, but a tenth of the cores in all)");
  add_count("--checkpoint-interval-ms", cluster.checkpoint_interval_ms, UINT32_MAX,
            "Time between checkpoints (default: 10000)");
  command.add_option("--snapshot-interval-ms", cluster.snapshot_interval_ms,
                     "Time between automatic snapshots, or 0 for none (default: 3600000)");
  add_count("--snapshot-budget-mb", cluster.snapshot_budget_mb, UINT32_MAX,
            "Disk space for snapshots on each server (default: from the partitions' size)");
  command.add_option("--repair-delay-ms", cluster.repair_delay_ms,
                     "Silence after which a server's partition gets another replica, or 0 for "
                     "never (default: 300000)");
  add_count("--score-latency-target-ms", cluster.score_latency_target_ms,
            cluster::kMaxScoreLatencyTargetMs,
            "In an overload, scores that would take longer are refused (default: 50)");
  command
      .add_option("--start-timeout", options->start_timeout_seconds,
                  "Seconds after which a cluster that is not ready is stopped")
      ->capture_default_str();
  AddBareMajorityOption(command, options->accepted_outage_id);
  AddOmittedBatchesOption(command, options->accepted_omission_version);
  AddLostFallbackOption(command, options->lost_fallback_version);
  AddLostCommitsOptions(command, cluster.accepted_cluster_id, cluster.kept_cluster_id);
  SetCommandAction(command, [options] { return RunLocalCluster(*options); });
}

}  // namespace neurocut::tools
