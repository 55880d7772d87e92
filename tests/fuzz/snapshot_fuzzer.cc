// The snapshot chunks in checkpoints and in transfers between servers.
#include "engine/partition.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/support/random_network.h"

namespace neurocut {

void TestInput(std::string_view input) {
  static const auto kNetwork = MakeRandomNetwork(1, {.min_layer_count = 3});
  ThreadPool threads(1);
  const auto load_partition = [&] {
    return engine::Partition::Load(*kNetwork, PartitionId(0), MakeUniformAssignment(*kNetwork, 1),
                                   threads)
        .value();
  };
  const auto partition = load_partition();
  const auto copy = load_partition();
  const bool is_restored = partition->RestoreStateChunk(input).ok();
  const Version version(1);
  partition->FinishRestore(version);
  // A refused chunk changes nothing, and an accepted one gives a state that can be copied.
  for (engine::StateChunk chunk; is_restored && !chunk.is_last;) {
    chunk = partition->ReadStateChunk(version, engine::ChunkScope::kSinceLoad, chunk.next_cursor);
    NEUROCUT_CHECK(copy->RestoreStateChunk(chunk.bytes).ok());
  }
  copy->FinishRestore(version);
  NEUROCUT_CHECK(copy->ComputeDigest(threads) == partition->ComputeDigest(threads));
}

}  // namespace neurocut
