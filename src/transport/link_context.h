#pragma once

#include <spdlog/logger.h>

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "base/random.h"
#include "transport/event_loop.h"
#include "transport/handshake.pb.h"

namespace neurocut::transport {

inline constexpr Duration kHandshakeTimeout = 10s;

uint32_t GetReplacementCount(const wire::Handshake& handshake, NodeId node);
runtime::VersionRange GetClusterVersions(const wire::Handshake& handshake);

// What the links of one node share. Used only on the node's thread.
struct LinkContext {
  LinkContext(boost::asio::io_context& io_context, EventLoopOptions options,
              std::optional<TlsContext> tls, uint64_t incarnation);

  bool has_checksums() const { return !tls; }
  bool is_replaced() const {
    return options.replacement_counts[options.self.value()] > own_replacement_count;
  }

  // Appends this node's handshake to `stream`. A reply may carry a `refusal`.
  void AppendHandshake(Stream& stream, NodeId receiver, const Status& refusal = OkStatus());
  // Removes a handshake from `input`, which came from `stream`; nullopt while it is incomplete.
  // Without TLS, it first requires Stream::CheckPeerUser.
  StatusOr<std::optional<wire::Handshake>> ParseHandshake(Stream& stream,
                                                          std::string_view& input) const;
  // On success, the sender is the newest known process of another node of this cluster and, with
  // TLS, authenticated. Passes such a sender's configuration and counts to on_configuration and
  // on_replacement_counts, also if it refuses.
  Status VerifyHandshake(const wire::Handshake& handshake, const Stream& stream);
  // Takes the cluster version that an authenticated peer knows of. Fails if this node cannot speak
  // the highest known one.
  Status AdoptPeerVersion(uint32_t version);
  // Logs at most a burst of 10 lines, and then one a second.
  void LogWarning(std::string_view message);

  boost::asio::io_context& io_context;
  EventLoopOptions options;
  const std::optional<TlsContext> tls;
  const uint64_t incarnation;
  const uint32_t own_replacement_count;
  spdlog::logger logger;  // Writes to stderr, with the node's name.
  Random random;
  TransportCounters counters;
  uint64_t handshake_count = 0;
  uint32_t cluster_version = 0;  // 0 while it is unknown, and then in options.cluster_versions.
  TimePoint warning_quota_time = kDistantPast;

  std::move_only_function<void(NodeId sender, wire::Envelope& message)> on_message;
  // May close the open links of replaced peers, and halt this node.
  std::move_only_function<void(const ReplacementCounts& counts)> on_replacement_counts;
  // Likewise for removed nodes. Fails if the changes conflict with the topology.
  std::move_only_function<Status(const wire::Configuration& changes)> on_configuration;
  // Raises cluster_version. May close open links, and halt this node.
  std::move_only_function<void(uint32_t version)> on_cluster_version;
  std::vector<NodeId> failed_peers;     // Not reported to the node yet.
  std::vector<NodeId> unflushed_peers;  // Their links have new output.

 private:
  Status VerifySender(const wire::Handshake& handshake, const Stream& stream);
  Status VerifyVersions(const wire::Handshake& handshake);
  Status AdoptConfiguration(const wire::Handshake& handshake, const std::string& certificate_name);
};

}  // namespace neurocut::transport
