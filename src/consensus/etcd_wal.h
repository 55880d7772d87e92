// etcd's write-ahead log (WAL) format. No I/O; thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "consensus/etcd_formats.pb.h"
#include "consensus/gate.pb.h"

namespace neurocut::consensus {

inline constexpr std::string_view kFirstWalFileName = "0000000000000000-0000000000000000.wal";

struct WalVisitor {
  // An entry replaces all earlier entries with the same or a higher index.
  std::function<void(etcd::Entry)> on_entry;
  std::function<void(const etcd::WalSnapshot&)> on_snapshot;
  std::function<void(const etcd::HardState&)> on_hard_state = [](const etcd::HardState&) {};
};

// Visits the records of one WAL file in order. In the last file, a final record that was only
// partly written is ignored, as etcd never acknowledged it. Other damage gives kDataLoss.
Status ParseWalFile(std::string_view content, const WalVisitor& visitor, bool is_last_file = true);

// Returns the first WAL file of an initial voter of `generation`. etcd's own bootstrap writes the
// same records, but first waits up to a second for each peer.
std::string EncodeFounderWal(std::string_view cluster_id, const gate::Generation& generation,
                             uint32_t controller_index);

// Returns the first WAL file of a learner of `generation`, whose log is empty. Without a WAL, etcd
// first resolves the name of every member, and fails if one of them has no address.
std::string EncodeLearnerWal(std::string_view cluster_id, const gate::Generation& generation,
                             uint64_t member_id);

}  // namespace neurocut::consensus
