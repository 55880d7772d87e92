// The description of a cluster that all its nodes share (docs/operations.md).
#pragma once

#include <cstdint>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "model/settings.h"
#include "plan/placement.h"
#include "runtime/topology.h"
#include "runtime/tuning.h"
#include "transport/address.h"
#include "transport/replacements.h"
#include "wire/configuration.pb.h"

namespace neurocut::cluster {

using runtime::kMaxNodeCount;
using runtime::kMaxThreadCount;
inline constexpr uint16_t kDefaultHttpPort = 8470;
inline constexpr const char* kDefaultModelName = "fraud";
inline constexpr uint32_t kDefaultCheckpointIntervalMs = 10'000;
inline constexpr uint32_t kDefaultSnapshotIntervalMs = 3'600'000;
inline constexpr uint32_t kDefaultRepairDelayMs = 300'000;
inline constexpr uint32_t kDefaultScoreLatencyTargetMs =
    runtime::Tuning().scoring.score_latency_target / 1ms;
inline constexpr uint32_t kMaxScoreLatencyTargetMs = 1000;

struct NodeConfig {
  std::string name;
  runtime::Role role = runtime::Role::kServer;
  std::string host;
  std::string zone;
  uint16_t port = 0;          // For links between nodes.
  uint16_t http_port = 0;     // Gateways only.
  uint16_t etcd_port = 0;     // Controllers only: the first of kEtcdPortCount ports.
  uint32_t thread_count = 0;  // 0 divides the available cores among the nodes of the host.
  PartitionId partition;      // Servers only.
  // For each replacement of the node, the serial number of the certificate that it revoked.
  std::vector<std::string> replaced_certificates;
  // See runtime::Member.
  runtime::NodeState state = runtime::NodeState::kActive;
  uint64_t change_number = 0;

  bool is_present() const { return state != runtime::NodeState::kRemoved; }
  uint32_t replacement_count() const { return replaced_certificates.size(); }
  // The ports that the node listens on.
  std::vector<uint16_t> ListPorts() const;

  bool operator==(const NodeConfig&) const = default;
};

struct PartitionConfig {
  std::vector<uint32_t> layers;  // Ascending. Empty stands for a slice of every layer.
  uint32_t cost = 1;  // Relative to the other partitions. It weighs default thread counts.

  bool operator==(const PartitionConfig&) const = default;
};

struct ClusterConfig {
  std::string cluster_id;
  // Paths are relative to the directory of the cluster file.
  std::string model_path;
  std::string credentials_path;  // Empty turns off TLS and tokens, which requires loopback.
  std::string model_name = kDefaultModelName;  // In the Open Inference Protocol.
  std::vector<PartitionConfig> partitions;
  uint32_t checkpoint_interval_ms = kDefaultCheckpointIntervalMs;
  // See training::SnapshotOptions for the meaning of 0.
  uint32_t snapshot_interval_ms = kDefaultSnapshotIntervalMs;
  uint32_t snapshot_budget_mb = 0;
  uint32_t score_latency_target_ms = kDefaultScoreLatencyTargetMs;
  uint32_t repair_delay_ms = kDefaultRepairDelayMs;  // 0 turns repairs off.
  // Whether `neurocut up` may move a gateway whose http_port is taken.
  bool has_automatic_http_ports = false;
  // Indexed by NodeId: the first configuration's servers, controllers and gateways, and then the
  // added nodes. Removed nodes stay.
  std::vector<NodeConfig> nodes;
  uint64_t configuration_number = 0;
  uint32_t added_node_count = 0;

  bool is_secure() const { return !credentials_path.empty(); }
  uint32_t partition_count() const { return partitions.size(); }
  auto ListPresentNodes() const { return nodes | std::views::filter(&NodeConfig::is_present); }
  // Without the removed ones.
  uint32_t CountNodes(runtime::Role role) const;
  bool HasName(std::string_view name) const;
  // The last id with that name, which may be removed. A moved server has had several.
  StatusOr<NodeId> FindNode(std::string_view name) const;
  NodeId FindFirstId(NodeId node) const;
  std::string GetUrl(const NodeConfig& gateway) const;
  // Of the gateways that take clients.
  std::vector<std::string> ListUrls() const;

  bool operator==(const ClusterConfig&) const = default;
};

StatusOr<runtime::Role> ParseRole(std::string_view name);

// Returns a node named "<role>-<index>", without ports.
NodeConfig MakeNode(runtime::Role role, size_t index, std::string host, std::string zone);

// Replaces the partitions and the servers of `config`, which becomes a first configuration. The new
// servers are on `host`, without ports.
void SetPlacement(const plan::Placement& placement, const std::string& host, ClusterConfig& config);

StatusOr<std::string> GenerateClusterId();

// Fails with kInvalidArgument, naming the key and the node.
Status ValidateClusterConfig(const ClusterConfig& config);

// The remaining functions require a valid `config`.

// Undoes every change of the configuration.
ClusterConfig GetFirstConfig(ClusterConfig config);
// See runtime::ApplyConfiguration. A moved server keeps its address and its certificate.
Status ApplyConfiguration(const wire::Configuration& changes, ClusterConfig& config);

runtime::Tuning BuildTuning(const ClusterConfig& config);
// The topology's assignment has no layers, since it depends on the model.
runtime::Topology BuildTopology(const ClusterConfig& config);
// Fails with kInvalidArgument unless the partitions hold exactly the layers of `settings`.
StatusOr<model::LayerAssignment> BuildLayerAssignment(const ClusterConfig& config,
                                                      const model::ModelSettings& settings);
// Of the partitions' layers and the servers' partitions in a first configuration. Returns nullopt
// for the uniform placement with equal groups, which its two counts identify.
std::optional<uint64_t> HashPlacement(const ClusterConfig& config);
// The default for `node`, if the nodes of its host get `mean_thread_count` each. The servers there
// divide their threads in proportion to their work.
size_t ChooseThreadCount(const ClusterConfig& config, const NodeConfig& node,
                         size_t mean_thread_count);
std::vector<transport::Address> ListNodeAddresses(const ClusterConfig& config);
std::vector<transport::Address> ListEtcdAddresses(const ClusterConfig& config);
transport::ReplacementCounts ListReplacementCounts(const ClusterConfig& config);
// The cluster id and a hash of the first topology. Nodes can work together only if it is equal.
std::string GetLayoutId(const ClusterConfig& config);

}  // namespace neurocut::cluster
