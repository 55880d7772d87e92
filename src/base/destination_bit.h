#pragma once

#include <cstdint>

#include "base/ids.h"

namespace neurocut {

// The inputs get destination masks only if this many partitions read them after the first stage.
// With fewer, returning them to the router costs more than filtering saves.
inline constexpr int kMinFilteredInputReaders = 8;

// The bit of `partition` in a destination mask. Partitions that are equal modulo 64 share a bit.
inline uint64_t GetDestinationBit(PartitionId partition) {
  return uint64_t{1} << partition.value() % 64;
}

}  // namespace neurocut
