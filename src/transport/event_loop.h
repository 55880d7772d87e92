#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "runtime/environment.h"
#include "transport/address.h"
#include "transport/credentials.h"
#include "transport/replacements.h"
#include "transport/stream.h"

namespace neurocut::transport {

struct EventLoopOptions {
  NodeId self;
  runtime::Topology topology;
  runtime::Tuning tuning;
  std::vector<Address> addresses;  // One for each node.
  Address listen_address;          // Port 0 picks a free port.
  std::optional<TlsFiles> tls;     // Required unless listen_address is loopback.
  // Peers with other values are refused.
  std::string cluster_id;
  uint64_t model_fingerprint = 0;
  // Peers are refused if they cannot speak the cluster version.
  runtime::VersionRange cluster_versions = runtime::GetSupportedClusterVersions();
  bool stop_on_signals = true;  // SIGTERM and SIGINT, while Run runs.
  // Runs on the node's thread before such a signal stops the loop. Its messages are sent once,
  // without waiting. May be null.
  std::function<void()> on_stop_signal;
  // The replacements that are known at the start; a missing count is 0. Peers add to them. A peer
  // with a lower count of its own is refused, and a higher count for `self` ends Run with
  // MakeReplacedError.
  ReplacementCounts replacement_counts;
  // Runs on the node's thread whenever a count has risen or the topology has changed, and gets all
  // counts. May be null.
  std::function<void(const ReplacementCounts&)> on_replacement;
  // Runs on the node's thread whenever the topology has changed. If that has removed `self`, Run
  // then ends with MakeRemovedError. May be null.
  std::function<void(const runtime::Topology&)> on_configuration;
  // Returns the newest record that this node has seen, for its handshakes. May be null.
  std::function<wire::RecordId()> get_seen_record;
  // Gets the name and that record of an authenticated peer which is refused because its
  // configuration conflicts with the topology. May be null.
  std::function<void(const std::string&, const wire::RecordId&)> on_conflicting_peer;
  // Gets Run's result if a job still runs 3 s after the loop has stopped, as on a hung disk. Run
  // cannot return before that job does, so it may end the process. May be null.
  std::function<void(const Status&)> on_shutdown_timeout;
};

// Totals over the links to other nodes.
struct TransportCounters : StreamCounters {
  uint64_t sent_frames = 0;
  uint64_t received_frames = 0;
  uint64_t link_failures = 0;
};

// The Environment of a real process: one thread that runs a Node, its links and an io_context.
// Messages to one peer arrive in order unless HandleLinkFailure reports that peer. A message
// without a body is not sent to other nodes.
//
// Environment methods may be called before Run, and afterwards only on the thread that calls Run.
// The loop must outlive the Node and everything that uses io_context().
class EventLoop : public runtime::Environment {
 public:
  // Loads the credentials, binds the listen address and raises the open file limit.
  static StatusOr<std::unique_ptr<EventLoop>> Create(EventLoopOptions options);

  // Runs `node` until Stop or a signal (OK) or Halt (its error). On return all links are closed and
  // no job is running. Call it once.
  virtual Status Run(runtime::Node& node) = 0;

  // Thread-safe. If Run has not started yet, it returns at once.
  virtual void Stop() = 0;

  // Thread-safe. Runs `callback` on the node's thread, in order, followed by Node::Advance. Makes
  // no system call while the loop is awake. Once Run ends, callbacks are destroyed without a call.
  virtual void Post(runtime::Callback callback) = 0;

  // Thread-safe. `addresses` replace those of the first node ids. A dial to an old address is
  // closed.
  virtual void UpdateAddresses(std::vector<Address> addresses) = 0;

  // Thread-safe. Merges `counts` into EventLoopOptions::replacement_counts.
  virtual void AddReplacementCounts(ReplacementCounts counts) = 0;

  // While events are less than `duration` apart, the loop polls for that long before it sleeps.
  // Call it before Run.
  virtual void SetPollingDuration(Duration duration) = 0;

  // Its handlers run on the node's thread, and Node::Advance follows each group of them.
  virtual boost::asio::io_context& io_context() = 0;

  // Thread-safe. Has the port that was bound.
  virtual const Address& listen_address() const = 0;

  // Thread-safe. The values are from the end of the loop's last iteration.
  virtual TransportCounters GetCounters() const = 0;
};

}  // namespace neurocut::transport
