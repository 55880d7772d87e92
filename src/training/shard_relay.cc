#include "training/shard_relay.h"

#include <algorithm>
#include <vector>

#include "runtime/identifiers.h"

namespace neurocut::training {
namespace {

// A message is late after this time, or this fraction of the preparation so far. A younger one may
// still be in transit, so its origin does not repeat it.
constexpr Duration kMinRequestDelay = 20ms;
constexpr int kRequestDelayDivisor = 4;
// No memory budget counts the retained messages, and a larger one takes as long as a stall.
constexpr size_t kMaxRetainedBytes = 2 << 20;

}  // namespace

bool ShardRelay::ForwardMessage(runtime::Environment& environment, const wire::Envelope& message) {
  const wire::ShardRelay& relay = message.shard_relay();
  const bool is_request = relay.body_case() == wire::ShardRelay::BODY_NOT_SET;
  const NodeId receiver(is_request ? relay.origin() : relay.destination());
  if (!environment.topology().IsServer(NodeId(relay.origin())) ||
      !environment.topology().IsServer(NodeId(relay.destination()))) {
    return true;
  }
  if (receiver == environment.self()) return false;
  environment.Send(receiver, message);
  return true;
}

void ShardRelay::RetainGradients(NodeId owner, wire::ShardGradients gradients) {
  gradients_time_ = environment_.GetTime();
  if (gradients.gradients().size() <= kMaxRetainedBytes) gradients_[owner] = std::move(gradients);
}

void ShardRelay::RetainDelta(wire::ShardDelta delta) {
  delta_time_ = environment_.GetTime();
  if (delta.changes().size() <= kMaxRetainedBytes) delta_ = std::move(delta);
}

TimePoint ShardRelay::AwaitMessage(NodeId origin, bool is_delta, std::span<const NodeId> members) {
  const TimePoint now = environment_.GetTime();
  const bool is_new_wait = awaited_message_ != std::pair(origin, is_delta);
  if (!is_new_wait && now < request_time_) return request_time_;
  awaited_message_.emplace(origin, is_delta);
  request_time_ = now + std::max(kMinRequestDelay, (now - start_time_) / kRequestDelayDivisor);
  if (is_new_wait) return request_time_;
  std::vector<NodeId> relays(members.begin(), members.end());
  std::erase_if(relays,
                [&](NodeId member) { return member == origin || member == environment_.self(); });
  if (relays.empty()) return request_time_ = kDistantFuture;
  wire::Envelope message;
  wire::ShardRelay& request = *message.mutable_shard_relay();
  *request.mutable_attempt() = attempt_;
  request.set_origin(origin.value());
  request.set_destination(environment_.self().value());
  request.set_is_delta(is_delta);
  environment_.Send(relays[request_count_++ % relays.size()], message);
  return request_time_;
}

void ShardRelay::AnswerRequest(NodeId member, const wire::ShardRelay& request) const {
  const TimePoint send_time = request.is_delta() ? delta_time_ : gradients_time_;
  if (request.attempt() != attempt_ || environment_.GetTime() < send_time + kMinRequestDelay) {
    return;
  }
  wire::Envelope message;
  wire::ShardRelay& reply = *message.mutable_shard_relay() = request;
  if (request.is_delta()) {
    if (!delta_) return;
    *reply.mutable_delta() = *delta_;
  } else {
    const auto gradients = gradients_.find(NodeId(request.destination()));
    if (gradients == gradients_.end()) return;
    *reply.mutable_gradients() = gradients->second;
  }
  environment_.Send(member, message);
}

}  // namespace neurocut::training
