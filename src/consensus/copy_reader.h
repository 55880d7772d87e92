#pragma once

#include <filesystem>

#include "base/status.h"
#include "consensus/gate.pb.h"

namespace neurocut::consensus {

// Reads the data directory of a stopped member of `generation`. Returns the end of its raft log,
// and the register's value after every entry of that log, committed or not. Damaged files give
// kDataLoss; any other error may be transient. Blocks. Thread-safe.
StatusOr<gate::Copy> ReadCopy(const std::filesystem::path& member_directory,
                              const gate::Generation& generation);

}  // namespace neurocut::consensus
