#pragma once

#include <string>

#include "wire/log.pb.h"

namespace neurocut::replication {

// The admin actions that the admin state no longer lists, by ascending request_id. They are kept
// for ever, so that no request_id takes effect twice.
using ExpiredActions = google::protobuf::RepeatedPtrField<wire::AdminAction>;

// Adds the actions with a request_id that `old_state` lists and `new_state` does not.
void AddExpiredActions(const wire::AdminState& old_state, const wire::AdminState& new_state,
                       ExpiredActions& actions);
// Returns nullptr if no action has `request_id`.
const wire::AdminAction* FindExpiredAction(const ExpiredActions& actions,
                                           const std::string& request_id);

}  // namespace neurocut::replication
