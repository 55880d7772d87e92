// The server and gateway roles together with their WitnessFile. The reference arguments of each
// constructor must outlive the object.
#pragma once

#include <filesystem>
#include <optional>

#include "replication/commit_token_checker.h"
#include "replication/witness_file.h"
#include "roles/gateway_node.h"
#include "roles/server_node.h"
#include "transport/event_loop.h"

namespace neurocut::roles {

class WitnessingServer final : public runtime::Node {
 public:
  // It also serves the files of `model`; see part_transfer.h.
  WitnessingServer(runtime::Environment& environment, runtime::Directory& directory,
                   ServerNode& server, std::filesystem::path model);

  void HandleMessage(NodeId sender, wire::Envelope& message) override;
  void HandleLinkFailure(NodeId peer) override { server_.HandleLinkFailure(peer); }
  TimePoint Advance() override;

 private:
  runtime::Environment& environment_;
  ServerNode& server_;
  const std::filesystem::path model_;
  replication::WitnessFile file_;
};

// A gateway's connections and state belong to one history, so it stops its loop when it learns of
// an accepted loss. Its owner then starts another.
class WitnessingGateway final : public runtime::Node {
 public:
  // `cluster_id` is the public one.
  WitnessingGateway(transport::EventLoop& loop, runtime::Directory& directory, GatewayNode& gateway,
                    std::string cluster_id);

  void HandleMessage(NodeId sender, wire::Envelope& message) override;
  void HandleLinkFailure(NodeId peer) override { gateway_.HandleLinkFailure(peer); }
  TimePoint Advance() override;

  runtime::CommitTokens& tokens() { return tokens_; }
  // The loss for which the loop was stopped, if any.
  const std::optional<wire::AcceptedLoss>& new_accepted_loss() const { return new_accepted_loss_; }

 private:
  transport::EventLoop& loop_;
  GatewayNode& gateway_;
  replication::WitnessFile file_;
  replication::CommitTokenChecker tokens_;
  std::optional<wire::AcceptedLoss> new_accepted_loss_;
};

}  // namespace neurocut::roles
