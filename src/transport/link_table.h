#pragma once

#include <map>
#include <memory>
#include <vector>

#include "transport/link.h"

namespace neurocut::transport {

// All links of one node, and the accepted connections that belong to no link yet. Not thread-safe.
class LinkTable {
 public:
  LinkTable(LinkContext& context, std::unique_ptr<Listener> listener);

  Link& GetLink(NodeId peer);
  void FlushLinks();
  void UpdateAddresses(std::vector<Address> addresses);
  // Call it when a replacement count has risen. Each peer gets the counts before any later message,
  // so it refuses a replaced process even if its own cluster file is outdated.
  void ApplyReplacementCounts();
  // Call it when the topology has advanced from `old_number`. Each peer gets the changes before any
  // later message, so no message names a node that its receiver does not know.
  void ApplyConfiguration(uint64_t old_number);
  // Call it when LinkContext::cluster_version has risen.
  void ApplyClusterVersion();
  bool IsSending(NodeId peer, const wire::Envelope& message) const;
  std::optional<uint32_t> FindMaxClusterVersion(NodeId peer) const;
  // Applies timeouts and starts some KeepConnected dials. Call it a few times a second.
  void CheckHealth(TimePoint now);
  void KeepConnected(std::span<const NodeId> peers);

 private:
  struct PendingConnection {
    std::unique_ptr<Stream> stream;
    TimePoint deadline;
    bool is_superseded = false;  // Its handshake was valid, but the link kept another connection.
  };

  void Accept(std::unique_ptr<Stream> stream);
  // Returns the link that took the stream, or null.
  Link* HandleHandshakeData(uint64_t id, std::string_view& input);
  void LogRefusal(const Stream& stream, const Status& cause);

  LinkContext& context_;
  std::unique_ptr<Listener> listener_;
  std::vector<std::unique_ptr<Link>> links_;       // By node id; null until first used.
  std::map<uint64_t, PendingConnection> pending_;  // By id, so the oldest is first.
  uint64_t accepted_count_ = 0;
  size_t dial_quota_;  // KeepConnected dials that may start before the next CheckHealth.
  size_t dial_cursor_;
};

}  // namespace neurocut::transport
