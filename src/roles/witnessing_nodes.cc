#include "roles/witnessing_nodes.h"

#include <algorithm>

#include "roles/part_transfer.h"

namespace neurocut::roles {
namespace {

// Servers are many, and often share a disk.
constexpr int kServerStatusesPerSync = 10;

// Returns whether a controller has refused this node.
bool HaltIfRefused(runtime::Environment& environment, const wire::Envelope& message) {
  const std::string& refusal = message.loss_notice().refusal();
  if (!refusal.empty()) environment.Halt(absl::FailedPreconditionError(refusal));
  return !refusal.empty();
}

}  // namespace

WitnessingServer::WitnessingServer(runtime::Environment& environment, runtime::Directory& directory,
                                   ServerNode& server, std::filesystem::path model)
    : environment_(environment),
      server_(server),
      model_(std::move(model)),
      file_(environment, directory,
            kServerStatusesPerSync *
                environment.tuning().GetStatusInterval(environment.topology())) {}

void WitnessingServer::HandleMessage(NodeId sender, wire::Envelope& message) {
  if (message.has_part_request()) {
    return AnswerPartRequest(environment_, model_, sender, message.part_request());
  }
  if (!HaltIfRefused(environment_, message)) server_.HandleMessage(sender, message);
}

TimePoint WitnessingServer::Advance() {
  return std::min({server_.Advance(), file_.StoreRecordId(server_.seen_record())});
}

WitnessingGateway::WitnessingGateway(transport::EventLoop& loop, runtime::Directory& directory,
                                     GatewayNode& gateway, std::string cluster_id)
    : loop_(loop),
      gateway_(gateway),
      file_(loop, directory, loop.tuning().GetPollInterval()),
      tokens_(loop, gateway.versions(), gateway.queries(), std::move(cluster_id)) {}

void WitnessingGateway::HandleMessage(NodeId sender, wire::Envelope& message) {
  if (HaltIfRefused(loop_, message)) return;
  const wire::RecordId& seen_id = gateway_.versions().seen_record_id();
  if (const wire::AcceptedLoss& loss = message.loss_notice().accepted_loss();
      loss.epoch() > seen_id.accepted_loss().epoch() && !new_accepted_loss_) {
    new_accepted_loss_ = loss;
    loop_.Log(runtime::Severity::kWarning,
              fmt::format("lost commits were accepted; starting again with cluster id {}",
                          loss.cluster_id()));
    loop_.Stop();
  }
  const uint64_t seen_hash = seen_id.hash();
  gateway_.HandleMessage(sender, message);
  // The next message may acknowledge a batch, whose response needs this commit's token.
  if (seen_id.hash() != seen_hash) tokens_.Advance();
}

TimePoint WitnessingGateway::Advance() {
  return std::min({tokens_.Advance(), gateway_.Advance(),
                   file_.StoreRecordId(gateway_.versions().seen_record_id())});
}

}  // namespace neurocut::roles
