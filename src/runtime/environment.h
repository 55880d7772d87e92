// The boundary between protocol state machines and the outside. A state machine performs no I/O and
// reads no clock of its own: events come in through Node, and effects go out through Environment.
// The event loop and the simulator both implement it.
//
// One thread, the node's thread, makes all calls in both directions. No Environment method calls
// back into the Node before it returns.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"
#include "base/time.h"
#include "runtime/release.h"
#include "runtime/topology.h"
#include "runtime/tuning.h"
#include "wire/messages.pb.h"

namespace neurocut::runtime {

using Callback = std::move_only_function<void()>;

// Each queue runs its jobs one at a time and in order, on a thread of its own.
enum class JobQueue { kDiskWrite, kDiskRead, kCompute };

enum class Severity { kInfo, kWarning };

inline constexpr size_t kMinLargeMessageBytes = 512 << 10;  // See Environment::MulticastBulk.

class Environment {
 public:
  virtual ~Environment() = default;

  virtual NodeId self() const = 0;
  // Always the same object. It changes between calls into the Node, and in AdoptConfiguration, so
  // other threads may read only its assignment. When a message arrives, the topology is at least as
  // new as its sender's was. Messages to and from removed nodes are dropped.
  virtual const Topology& topology() const = 0;
  // Applies `changes`, which must be committed, and passes them on to the peers. It halts the node
  // if they conflict with topology().
  virtual void AdoptConfiguration(const wire::Configuration& changes) = 0;
  // The version whose formats this node may write; see runtime/cluster_version.h. It never falls.
  // When a message arrives, it is at least as high as its sender's was. The defaults of these three
  // methods are those of a cluster with one release.
  virtual uint32_t GetClusterVersion() const { return GetSupportedClusterVersions().max; }
  // Passes `version`, which must be committed, on to the peers. It halts a node that lacks it.
  virtual void AdoptClusterVersion(uint32_t /*version*/) {}
  // Of the release that `node` runs, or nothing without an open link to it.
  virtual std::optional<uint32_t> FindMaxClusterVersion(NodeId /*node*/) const {
    return GetSupportedClusterVersions().max;
  }
  virtual const Tuning& tuning() const = 0;
  virtual TimePoint GetTime() const = 0;
  // The wall clock, which labels admin actions. No decision may depend on it.
  virtual int64_t GetUnixTimeMs() const { return GetTime().time_since_epoch() / 1ms; }
  // Differs between processes and between restarts.
  virtual uint64_t DrawRandomBits() = 0;

  // Delivers `message` to each of `peers` at most once. It may be lost, delayed or reordered. A
  // peer may be this node. Never blocks.
  virtual void Multicast(std::span<const NodeId> peers, const wire::Envelope& message) = 0;
  void Send(NodeId peer, const wire::Envelope& message) { Multicast({&peer, 1}, message); }
  // Like Multicast, for bulk data, which all other messages overtake. A message of at least
  // kMinLargeMessageBytes is encoded and sent in fragments, and smaller ones overtake it too.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): overrides keep the message.
  virtual void MulticastBulk(std::span<const NodeId> peers,
                             std::shared_ptr<const wire::Envelope> message) {
    Multicast(peers, *message);
  }
  void SendBulk(NodeId peer, wire::Envelope message) {
    MulticastBulk({&peer, 1}, std::make_shared<const wire::Envelope>(std::move(message)));
  }
  // Whether a message of MulticastBulk still waits in this process, so that a resend cannot help.
  virtual bool IsSending(NodeId /*peer*/, const wire::Envelope& /*message*/) const { return false; }

  // Messages otherwise leave when the call into the Node returns, so that they can share writes.
  virtual void FlushMessages() {}

  // Opens links to `peers` before their first use, and reopens them whenever they close. It
  // replaces the peers of the last call. Other links open when a message needs them.
  virtual void KeepConnected(std::span<const NodeId> peers) = 0;

  // Runs `job` off the node's thread, and then `on_done` on the node's thread. If the node stops
  // first, either may be destroyed without a call; a running job ends before the Node is destroyed.
  virtual void RunJob(JobQueue queue, Callback job, Callback on_done) = 0;

  // Asks for a call of Node::Advance. Unlike the other methods, any thread of the node may call it.
  virtual void RequestAdvance() {}

  // Bytes written to the links to other nodes, for monitoring only. 0 where they are not counted.
  virtual uint64_t GetSentByteCount() const { return 0; }

  virtual void Log(Severity severity, std::string_view message) = 0;

  // Stops the process with `error` once the present call into the Node returns. Nothing that is
  // sent after this call leaves the process.
  virtual void Halt(Status error) = 0;
};

// The computation that a node has done, by kind.
struct WorkCounters {
  uint64_t visit_count = 0;     // Connections that forward passes visited.
  uint64_t gradient_count = 0;  // Gradient sums: one for each parameter that an attempt touched.
  uint64_t change_count = 0;    // Cells that deltas overwrote.

  bool operator==(const WorkCounters&) const = default;
  WorkCounters& operator+=(const WorkCounters& other) {
    visit_count += other.visit_count;
    gradient_count += other.gradient_count;
    change_count += other.change_count;
    return *this;
  }
  WorkCounters operator-(const WorkCounters& other) const {
    return {visit_count - other.visit_count, gradient_count - other.gradient_count,
            change_count - other.change_count};
  }
};

class Node {
 public:
  virtual ~Node() = default;

  // `sender` is authenticated. The node may move data out of `message`.
  virtual void HandleMessage(NodeId sender, wire::Envelope& message) = 0;

  // A hint that messages to or from `peer` may have been lost: a link closed or did not open.
  virtual void HandleLinkFailure(NodeId peer) = 0;

  // Does the work that is due, at most about a millisecond of it, and returns the time of the next
  // call. It is also called at the start and after every group of other events. A time that is not
  // in the future asks for a call as soon as waiting events are handled.
  virtual TimePoint Advance() = 0;

  // Totals since construction, which never decrease. The simulator's cost model converts them to
  // CPU time. As an exception to the rule above, it also reads them within Environment calls.
  virtual WorkCounters GetWorkCounters() const { return {}; }

  // Aborts if an invariant of the node or of one of its parts is false. The simulator calls it
  // after every event and every Advance, so it must be cheap and have no effects.
  virtual void CheckInvariants() const {}
};

// Runs `job` on `queue`, and passes its result to `on_done` on the node's thread.
template <typename Job, typename Handler>
void RunJobWithResult(Environment& environment, JobQueue queue, Job job, Handler on_done) {
  auto result = std::make_shared<std::optional<std::invoke_result_t<Job>>>();
  environment.RunJob(
      queue, [result, job = std::move(job)]() mutable { result->emplace(job()); },
      [result, on_done = std::move(on_done)]() mutable { on_done(std::move(**result)); });
}

}  // namespace neurocut::runtime
