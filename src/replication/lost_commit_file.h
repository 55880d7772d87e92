// The file `lost-commit` in a controller's log directory. Both functions block.
#pragma once

#include <optional>

#include "base/status.h"
#include "runtime/directory.h"
#include "wire/messages.pb.h"

namespace neurocut::replication {

// A missing or damaged file gives no value: the other controllers and the witness have the same
// evidence. A read error is returned, because a shared volume can give it on every node at once.
StatusOr<std::optional<wire::LostCommit>> ReadLostCommit(runtime::Directory& directory);

// Removes the file if `lost_commit` is absent.
Status StoreLostCommit(runtime::Directory& directory,
                       const std::optional<wire::LostCommit>& lost_commit);

}  // namespace neurocut::replication
