#include "replication/expired_actions.h"

#include <algorithm>

namespace neurocut::replication {
namespace {

const std::string& GetRequestId(const wire::AdminAction& action) {
  return action.request().request_id();
}

}  // namespace

void AddExpiredActions(const wire::AdminState& old_state, const wire::AdminState& new_state,
                       ExpiredActions& actions) {
  for (const wire::AdminAction& action : old_state.actions()) {
    const std::string& request_id = GetRequestId(action);
    if (request_id.empty() || std::ranges::binary_search(new_state.actions(), action.version(), {},
                                                         &wire::AdminAction::version)) {
      continue;
    }
    const auto index =
        std::ranges::upper_bound(actions, request_id, {}, GetRequestId) - actions.begin();
    *actions.Add() = action;
    std::rotate(actions.pointer_begin() + index, actions.pointer_end() - 1, actions.pointer_end());
  }
}

const wire::AdminAction* FindExpiredAction(const ExpiredActions& actions,
                                           const std::string& request_id) {
  const auto found = std::ranges::lower_bound(actions, request_id, {}, GetRequestId);
  return found != actions.end() && GetRequestId(*found) == request_id ? &*found : nullptr;
}

}  // namespace neurocut::replication
