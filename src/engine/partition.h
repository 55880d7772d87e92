// One partition's parameters in memory, at its newest version and a few earlier ones.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "model/network.h"

namespace neurocut {

// Position of a parameter in its partition. It is the same on every replica of the partition.
using ParameterIndex = uint32_t;

struct Change {
  ParameterIndex index = 0;
  float value = 0;
};

// Which parameters a snapshot holds.
enum class SnapshotScope {
  kSinceLoad,     // Every parameter that differs from the initial network.
  kSinceLastCut,  // Every parameter that changed between the last two calls of CutIncrement.
};

struct SnapshotChunk {
  std::string bytes;
  uint64_t next_cursor = 0;
  bool is_last = false;
};

// Const methods may run concurrently with each other, but not with any other method.
class Partition {
 public:
  // The result is at settings().initial_version. `network` must outlive it. Fails with kOutOfRange
  // if the partition has more parameters than ParameterIndex can number.
  static StatusOr<std::unique_ptr<Partition>> Load(const Network& network, PartitionId partition,
                                                   uint32_t partition_count, ThreadPool& threads);

  Version newest_version() const;
  uint64_t connection_count() const;
  uint64_t GetMemoryBytes() const;

  // This partition's share of the newest version's digest, computed from every parameter.
  Digest ComputeDigest(ThreadPool& threads) const;

  // Makes `version`, which exceeds newest_version(), the newest. The previous one stays readable.
  // `changes` names each parameter at most once. Fails, changing nothing, on an index or a value
  // that is out of range.
  Status ApplyChanges(Version version, std::span<const Change> changes);
  // The changes that made `version`. The version before it must still be readable.
  std::vector<Change> GetChanges(Version version) const;
  // Makes the versions before `version`, which must be readable, unreadable and frees their memory.
  void DropVersionsBefore(Version version);

  // Starts a new increment at the readable `version`; see SnapshotScope::kSinceLastCut.
  void CutIncrement(Version version);
  // Reads the next chunk, in about half a millisecond and at most about 256 KiB, of the values at
  // the readable `version`. The first cursor is 0. The partition may change between calls. A
  // snapshot may hold more parameters than `scope` asks for.
  SnapshotChunk ReadSnapshotChunk(Version version, SnapshotScope scope, uint64_t cursor) const;
  // Overwrites parameters; no version is readable until FinishRestore. Fails on a malformed chunk.
  Status RestoreSnapshotChunk(std::string_view bytes);
  // Declares that the parameters now are those of `version`, the only readable version.
  void FinishRestore(Version version);
};

}  // namespace neurocut
