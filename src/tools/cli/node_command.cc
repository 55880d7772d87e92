#include "tools/cli/node_command.h"

#include <CLI/CLI.hpp>
#include <csignal>
#include <memory>

#include "base/notes.h"
#include "cluster/cluster_config.h"
#include "roles/run_node.h"
#include "tools/cli/command.h"

namespace neurocut::tools {

void AddNodeCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("node", "Run one node of a cluster.");
  auto options = std::make_shared<roles::NodeOptions>();
  command.add_option("--cluster", options->cluster_file, "The cluster file of `neurocut init`")
      ->required();
  command.add_option("--name", options->name, "This node's name in the cluster file")->required();
  command.add_option("--data-dir", options->data_directory, "This node's own directory")
      ->required();
  command.add_option("--listen", options->listen_host,
                     "The IP address to listen on (default: the node's host if it is an IP "
                     "address, else every IPv4 and IPv6 address)");
  command
      .add_option("--threads", options->thread_count,
                  "Threads (default: from the cluster file, else this node's share of the cores)")
      ->check(CLI::Range(1U, cluster::kMaxThreadCount));
  AddBareMajorityOption(command, options->accepted_outage_id);
  AddOmittedBatchesOption(command, options->accepted_omission_version);
  AddLostFallbackOption(command, options->lost_fallback_version);
  AddLostCommitsOptions(command, options->accepted_cluster_id, options->kept_cluster_id);
  SetCommandAction(command, [options] {
    std::signal(SIGPIPE, SIG_IGN);  // The reader of the log may exit.
    return roles::RunNode(*options);
  });
}

void AddLostCommitsOptions(CLI::App& command, std::string& accepted_cluster_id,
                           std::string& kept_cluster_id) {
  const auto add_id_option = [&](const std::string& name, std::string& cluster_id,
                                 const std::string& description) {
    return command.add_option(name, cluster_id, description)
        ->type_name("CLUSTER_ID")
        ->check([](const std::string& id) { return id.empty() ? "the cluster id is empty" : ""; });
  };
  CLI::Option* acceptance =
      add_id_option("--accept-lost-commits", accepted_cluster_id,
                    "Give up the commits that the controllers lack, and draw a new cluster id. The "
                    "cluster does not start unless it has the given id");
  add_id_option("--keep-history", kept_cluster_id,
                "The history to keep, if the nodes report more than one")
      ->needs(acceptance);
}

void AddOmittedBatchesOption(CLI::App& command, uint64_t& accepted_omission_version) {
  command
      .add_option("--accept-omitted-batches", accepted_omission_version,
                  "Give up the acknowledged batches, up to this version, that a replay after a "
                  "memory error cannot compute. The blocked cluster's status names them")
      ->type_name("VERSION")
      ->check(CLI::PositiveNumber);
}

void AddLostFallbackOption(CLI::App& command, uint64_t& lost_fallback_version) {
  command
      .add_option("--accept-lost-fallback", lost_fallback_version,
                  "After a memory error, use the newest checkpoint, which may have wrong "
                  "gradients, instead of this lost one. The blocked cluster's status names it")
      ->type_name("VERSION")
      ->check(CLI::PositiveNumber);
}

void AddBareMajorityOption(CLI::App& command, std::string& accepted_outage_id) {
  // Earlier releases took no value. A service file that still has that form must start its node.
  command
      .add_option_function<std::string>(
          "--accept-bare-majority",
          [&accepted_outage_id](const std::string& outage_id) {
            accepted_outage_id = outage_id;
            if (!outage_id.empty()) return;
            PrintNote(
                "--accept-bare-majority has no effect without the id that a waiting controller "
                "logs");
          },
          "Start although only a bare majority of controllers is left, or most of their disks are "
          "empty. A waiting controller logs the id. May lose acknowledged training")
      ->type_name("OUTAGE_ID")
      ->expected(0, 1);
}

}  // namespace neurocut::tools
