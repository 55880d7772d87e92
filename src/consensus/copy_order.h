#pragma once

#include <tuple>

#include "consensus/gate.pb.h"

namespace neurocut::consensus {

// Orders copies so that the newest one has every acknowledged write; see docs/protocol.md.
//
// The revision precedes the raft position, because the position comes from the WAL and the value
// from a database without checksums. A copy whose database has lost a write keeps its position.
inline bool IsNewerCopy(const gate::Copy& left, const gate::Copy& right) {
  const auto get_key = [](const gate::Copy& copy) {
    return std::tuple(copy.generation(), copy.value().revision(), copy.term(), copy.index());
  };
  return get_key(left) > get_key(right);
}

}  // namespace neurocut::consensus
