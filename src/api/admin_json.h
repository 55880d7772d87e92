// The JSON bodies of the admin paths.
#pragma once

#include <string>

#include "base/status.h"
#include "runtime/gateway_service.h"
#include "wire/status.pb.h"

namespace neurocut::api {

// Parses the body of POST /v1/admin/actions. Only the capacity of `body` changes.
StatusOr<runtime::AdminCall> ParseAdminRequest(std::string& body);

// Appends one line. Only the reply to a READ_STATE lists the earlier actions.
void AppendAdminReply(const wire::AdminReply& reply, std::string& output);

}  // namespace neurocut::api
