#pragma once

#include <map>
#include <optional>
#include <span>
#include <utility>

#include "runtime/environment.h"

namespace neurocut::training {

// Takes one attempt's gradients and deltas around a stalled link, through a third member of the
// group (journal/second-half.md). A burst of them often ends in a TCP retransmission timeout.
//
//   destination -> member -> origin      a ShardRelay without a body
//   destination <- member <- origin      the same, with the origin's message
class ShardRelay {
 public:
  // `environment` must outlive this object. `start_time` is that of Prepare.
  ShardRelay(runtime::Environment& environment, const wire::AttemptId& attempt,
             TimePoint start_time)
      : environment_(environment), attempt_(attempt), start_time_(start_time) {}

  // Forwards `message` and returns true, unless this server is its origin or destination.
  static bool ForwardMessage(runtime::Environment& environment, const wire::Envelope& message);

  // These keep a message that this server has just sent, unless it is large.
  void RetainGradients(NodeId owner, wire::ShardGradients gradients);
  void RetainDelta(wire::ShardDelta delta);
  // Call it while the message of `origin` is the only one missing. Returns when to call it again.
  TimePoint AwaitMessage(NodeId origin, bool is_delta, std::span<const NodeId> members);
  void AnswerRequest(NodeId member, const wire::ShardRelay& request) const;

 private:
  runtime::Environment& environment_;
  const wire::AttemptId attempt_;
  const TimePoint start_time_;
  std::map<NodeId, wire::ShardGradients> gradients_;  // By owner.
  std::optional<wire::ShardDelta> delta_;
  TimePoint gradients_time_;
  TimePoint delta_time_;
  std::optional<std::pair<NodeId, bool>> awaited_message_;  // The last arguments of AwaitMessage.
  TimePoint request_time_;
  size_t request_count_ = 0;
};

}  // namespace neurocut::training
