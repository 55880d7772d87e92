#pragma once

#include <cstddef>
#include <functional>

#include "roles/controller_channel.h"
#include "roles/probe_relay.h"
#include "roles/server_compute.h"
#include "roles/server_storage.h"

namespace neurocut::roles {

// The server role. It owns the replica, and connects the subsystems that work on it to each other
// and to the controllers.
class ServerNode final : public runtime::Node {
 public:
  // The reference arguments must outlive this object. `on_loaded` is called on the node's thread
  // after each load of the initial network, before the server uses it. `seen_record` is from before
  // a restart.
  ServerNode(runtime::Environment& environment, const model::Network& network,
             runtime::Directory& checkpoints, size_t thread_count,
             std::function<void()> on_loaded = {}, wire::RecordId seen_record = {});

  void HandleMessage(NodeId sender, wire::Envelope& message) override;
  void HandleLinkFailure(NodeId peer) override;
  TimePoint Advance() override;
  runtime::WorkCounters GetWorkCounters() const override { return compute_.GetWorkCounters(); }
  void CheckInvariants() const override { replica_.CheckInvariants(); }

  // Tells the controllers that the process was asked to exit, so that no batch is blamed for it.
  void AnnounceExit() { SendStatus(/*is_exiting=*/true); }

  const wire::RecordId& seen_record() const { return channel_.seen_record(); }

  // For tests that inject memory errors.
  state::Replica& replica() { return replica_; }

 private:
  void HandleDesiredState(NodeId sender, const wire::DesiredState& desired_state);
  void HandleLossNotice(const wire::LossNotice& notice);
  void SendStatus(bool is_exiting = false);

  dataflow::FailureDetector environment_;  // Every part must use it, and not the base environment.
  ControllerChannel channel_;
  ProbeRelay probes_{environment_, channel_.incarnation()};
  ThreadPool threads_;
  state::Replica replica_;
  ServerCompute compute_;
  ServerStorage storage_;
  TimePoint next_cleanup_time_ = kDistantPast;
};

}  // namespace neurocut::roles
