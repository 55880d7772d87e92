#include "roles/probe_relay.h"

#include <vector>

#include "runtime/process_probe.h"

namespace neurocut::roles {

void ProbeRelay::HandleProbe(NodeId sender, const wire::ProcessProbe& probe) {
  if (probe.relayed_servers().empty()) {
    return runtime::AnswerProcessProbe(environment_, sender, probe, incarnation_);
  }
  coordinator_ = sender;
  reply_.Clear();
  *reply_.mutable_process_probe_reply()->mutable_timestamp() = probe.timestamp();
  reply_.mutable_process_probe_reply()->set_incarnation(incarnation_);
  // The coordinator probes the others again after the poll interval.
  reply_time_ = environment_.GetTime() + environment_.tuning().GetPollInterval() / 2;
  awaited_servers_ = {};
  for (const uint32_t server : probe.relayed_servers()) {
    if (environment_.topology().IsServer(NodeId(server))) awaited_servers_.Insert(NodeId(server));
  }
  wire::Envelope message;
  *message.mutable_process_probe()->mutable_timestamp() = probe.timestamp();
  environment_.Multicast(awaited_servers_.ListServers(), message);
}

void ProbeRelay::HandleReply(NodeId server, const wire::ProcessProbeReply& reply) {
  // The answer to an earlier probe may be that of a process that has since ended.
  const wire::Timestamp& timestamp = reply_.process_probe_reply().timestamp();
  if (!awaited_servers_.Contains(server) || reply.timestamp().time_ns() != timestamp.time_ns() ||
      reply.timestamp().incarnation() != timestamp.incarnation()) {
    return;
  }
  awaited_servers_.Erase(server);
  auto& entry = *reply_.mutable_process_probe_reply()->add_relayed_replies();
  entry.set_server(server.value());
  entry.set_incarnation(reply.incarnation());
  if (awaited_servers_.ListServers().empty()) reply_time_ = environment_.GetTime();
}

TimePoint ProbeRelay::Advance() {
  if (environment_.GetTime() < reply_time_) return reply_time_;
  environment_.Send(coordinator_, reply_);
  awaited_servers_ = {};
  return reply_time_ = kDistantFuture;
}

}  // namespace neurocut::roles
