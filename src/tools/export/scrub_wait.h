#pragma once

#include "tools/client/blocking_client.h"
#include "wire/export.pb.h"

namespace neurocut::tools {

// Blocks until no server can still find that a step up to the version of `start`, the reply to an
// export's START, has read corrupt memory. Returns false if a correction or a rollback has replaced
// the parameters first. Fails with kUnavailable if the coordinator does not answer. A long
// wait prints its cause to standard error.
StatusOr<bool> WaitForScrub(BlockingClient& client, const wire::ExportReply& start);

}  // namespace neurocut::tools
