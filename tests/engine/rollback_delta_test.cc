#include "engine/rollback_delta.h"

#include <gtest/gtest.h>

#include <map>

#include "base/bytes.h"
#include "engine/range_digests.h"
#include "model/load_network.h"
#include "tests/engine/engine_cluster.h"
#include "tests/support/random_network.h"

namespace neurocut::engine {
namespace {

// The last of `partition_count` partitions, and a snapshot of it in a chain of three files.
class SnapshottedPartition {
 public:
  SnapshottedPartition(const model::Network& network, uint32_t partition_count, uint64_t seed)
      : random_(seed) {
    const PartitionId id(partition_count - 1);
    const model::LayerAssignment assignment = MakeUniformAssignment(network, partition_count);
    partition_ = Partition::Load(network, id, assignment, threads_).value();
    slice_ = network.OpenSlice(id, assignment).value();
    for (int file_index = 0; file_index < 3; ++file_index) {
      ApplyRandomChanges();
      partition_->CutIncrement(partition_->newest_version());
      for (StateChunk chunk; !chunk.is_last; chunks_.push_back(chunk.bytes)) {
        chunk = partition_->ReadStateChunk(partition_->newest_version(), ChunkScope::kSinceLastCut,
                                           chunk.next_cursor);
      }
    }
    snapshot_cells_ = CopyLinesWithoutWriteCounts();
  }

  size_t pass_count() const { return pass_count_; }

  void ApplyRandomChanges(size_t max_count = 20'000) {
    const size_t cell_count = partition_->store().cell_count();
    std::map<ParameterIndex, float> values;
    for (size_t count = random_.DrawBelow(std::min(cell_count, max_count) + 1); count > 0;
         --count) {
      // Few distinct values make some cells return to an earlier one.
      values[random_.DrawBelow(cell_count)] = static_cast<float>(random_.DrawBelow(3)) / 4;
    }
    std::vector<Change> changes;
    changes.reserve(values.size());
    for (const auto& [index, value] : values) changes.push_back({index, value});
    EXPECT_TRUE(ApplyChanges(*partition_, partition_->newest_version().GetNext(), changes).ok());
  }

  Status RollBack(uint64_t max_bytes) {
    RollbackDelta delta(*partition_, max_bytes);
    for (bool needs_pass = true; needs_pass; ++pass_count_) {
      for (const std::string& chunk : chunks_)
        RETURN_IF_ERROR(delta.SetSnapshotValues(DecodeStateChunk(chunk).value()));
      ASSIGN_OR_RETURN(needs_pass, delta.FinishSnapshot());
    }
    while (!delta.has_all_values()) {
      ASSIGN_OR_RETURN(
          const std::vector<Change> values,
          ReadInitialValues(*slice_, partition_->connection_count(), delta.ListOmittedCells()));
      RETURN_IF_ERROR(delta.SetValues(values));
    }
    while (!delta.EncodeSlice()) {
    }
    std::vector<model::Digest> digests = ComputeRangeDigests(partition_->store(), threads_);
    std::ranges::transform(digests, delta.digest_changes(), digests.begin(), std::plus());
    RETURN_IF_ERROR(
        partition_->ApplyDeltas(partition_->newest_version().GetNext(), {delta.TakeDelta()}));
    EXPECT_TRUE(CopyLinesWithoutWriteCounts() == snapshot_cells_);
    EXPECT_EQ(ComputeRangeDigests(partition_->store(), threads_), digests);
    EXPECT_TRUE(std::ranges::equal(partition_->overwritten_hashes(), delta.overwritten_hashes()));
    return OkStatus();
  }

 private:
  std::string CopyLinesWithoutWriteCounts() const {
    const CellStore& store = partition_->store();
    std::vector<CellLine> lines(store.lines.span().begin(), store.lines.span().end());
    for (size_t index = 0; index < lines.size(); ++index) {
      lines[index].AddToSyndrome(store.write_counts[index]);
    }
    return std::string(ViewBytes(lines));
  }

  ThreadPool threads_{1};
  Random random_;
  std::unique_ptr<Partition> partition_;
  std::unique_ptr<model::NetworkSlice> slice_;
  std::vector<std::string> chunks_;
  std::string snapshot_cells_;
  size_t pass_count_ = 0;
};

TEST(RollbackDeltaTest, RestoresEveryCellOfRandomNetworks) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    const auto network = MakeRandomNetwork(seed, {.max_layer_size = seed % 10 == 0 ? 300U : 24U});
    SnapshottedPartition partition(*network, 1 + seed % 3, seed);
    for (int round = 0; round < 2; ++round) {
      partition.ApplyRandomChanges();
      partition.ApplyRandomChanges();
      EXPECT_EQ(partition.RollBack(UINT64_MAX), OkStatus());
    }
  }
}

TEST(RollbackDeltaTest, RestoresSeveralRangesOfCellsUnlessTheMemoryLimitIsExceeded) {
  const auto network = model::ParseGeneratedNetwork(
                           "[features]\ncategorical = ['a']\n[network]\nneurons = 80_000\n"
                           "fan_out = 100\nseed = 1\n")
                           .value();
  ASSERT_GT(network->EstimateConnectionCount(), kCellsPerRange);
  SnapshottedPartition partition(*network, 1, 1);
  partition.ApplyRandomChanges();
  EXPECT_TRUE(absl::IsOutOfRange(partition.RollBack(10'000)));
  EXPECT_EQ(partition.RollBack(10'000'000), OkStatus());
}

TEST(RollbackDeltaTest, ValuesThatLaterFilesOverrideDoNotCountAgainstTheMemoryLimit) {
  const auto network =
      model::ParseGeneratedNetwork(
          "[features]\ncategorical = ['a']\n[network]\nneurons = 2_000\nseed = 1\n")
          .value();
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    SnapshottedPartition partition(*network, 1, seed);
    partition.ApplyRandomChanges(/*max_count=*/10);
    EXPECT_EQ(partition.RollBack(/*max_bytes=*/1000), OkStatus());
    EXPECT_EQ(partition.pass_count(), 2);
  }
}

}  // namespace
}  // namespace neurocut::engine
