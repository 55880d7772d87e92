#include "state/checkpoint_store.h"

#include <gmock/gmock.h>

#include "state/checkpoint_reader.h"
#include "tests/simulation/fake_environment.h"
#include "tests/storage/damage.h"

namespace neurocut::state {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

wire::StateId MakeState(uint64_t version, uint64_t epoch = 1) {
  wire::StateId state;
  state.set_version(version);
  state.mutable_attempt()->set_epoch(epoch);
  return state;
}

std::string GetName(uint64_t version) {
  wire::CheckpointHeader header;
  *header.mutable_state() = MakeState(version);
  return storage::GetCheckpointName(header);
}

// Starts with the files 10 <- 20 <- 30, which have no images, like those of format 2.
class CheckpointStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    Restart();
    ASSERT_TRUE(Write(MakeState(10), std::nullopt));
    ASSERT_TRUE(Write(MakeState(20), MakeState(10)));
    ASSERT_TRUE(Write(MakeState(30), MakeState(20)));
  }

  void Restart() {
    store_.emplace(environment_, disk_, [] {});
    environment_.RunAllJobs();
  }

  wire::Envelope TakeReply() {
    environment_.RunAllJobs();
    return environment_.TakeMessages().at(0).message;
  }

  // The file's one chunk is its version. Returns whether the write was acknowledged.
  bool Write(const wire::StateId& state, const std::optional<wire::StateId>& parent) {
    StartWrite(state, parent);
    return !TakeReply().checkpoint_ack().is_failed();
  }

  // The partition has 6 words, and the file's parent is 10 versions older.
  void WriteImage(uint64_t version, uint64_t begin, uint64_t end) {
    wire::ImageRange image;
    image.set_begin(begin);
    image.set_end(end);
    image.set_word_count(6);
    StartWrite(MakeState(version), MakeState(version - 10), image);
    EXPECT_FALSE(TakeReply().checkpoint_ack().is_failed());
  }

  // Returns a request for the second chunk of the new file of `state`.
  wire::StateTransferRequest WriteTwoChunks(const wire::StateId& state) {
    wire::CheckpointWrite write;
    *write.mutable_header()->mutable_state() = state;
    for (const bool is_last : {false, true}) {
      write.set_chunk("chunk");
      write.set_is_last(is_last);
      store_->HandleWrite(NodeId(0), write);
      TakeReply();
      write.clear_header();
    }
    CheckpointReader reader(environment_, PartitionId(0), state, std::array{0U});
    store_->HandleStateTransferRequest(NodeId(0), TakeReply().state_transfer_request());
    reader.HandleReply(*TakeReply().mutable_state_transfer_reply());
    reader.TakeChunk();
    return TakeReply().state_transfer_request();
  }

  void StartWrite(const wire::StateId& state, const std::optional<wire::StateId>& parent,
                  const std::optional<wire::ImageRange>& image = std::nullopt) {
    wire::CheckpointWrite write;
    if (image) *write.mutable_header()->mutable_image() = *image;
    write.set_stream_id(environment_.DrawRandomBits());
    *write.mutable_header()->mutable_state() = state;
    if (parent) *write.mutable_header()->mutable_parent() = *parent;
    write.set_chunk(std::to_string(state.version()));
    write.set_is_last(true);
    store_->HandleWrite(NodeId(0), write);
  }

  // Returns nothing if the store refuses any part.
  std::vector<std::string> ReadChunks(uint64_t version) {
    wire::StateTransferRequest request;
    *request.mutable_state() = MakeState(version);
    for (std::vector<std::string> chunks;;) {
      store_->HandleStateTransferRequest(NodeId(0), request);
      const wire::StateTransferReply reply = TakeReply().state_transfer_reply();
      if (!reply.has_state()) return {};
      chunks.push_back(reply.chunk());
      if (reply.is_last()) return chunks;
      request.set_cursor(reply.next_cursor());
    }
  }

  std::vector<uint64_t> ListOfferedVersions() const {
    wire::ServerStatus status;
    store_->ListCheckpoints(*status.mutable_storage()->mutable_checkpoints());
    std::vector<uint64_t> versions;
    for (const wire::HeldCheckpoint& held : status.storage().checkpoints()) {
      versions.push_back(held.state().version());
    }
    return versions;
  }

  FakeEnvironment environment_{{}, NodeId(0)};
  simulation::SimulatedDisk disk_;
  std::optional<CheckpointStore> store_;
};

TEST_F(CheckpointStoreTest, ServesAChainOldestFirstAfterARestart) {
  Restart();
  EXPECT_THAT(ListOfferedVersions(), ElementsAre(10, 20, 30));
  EXPECT_THAT(ReadChunks(30), ElementsAre("10", "20", "30"));
  EXPECT_THAT(ReadChunks(20), ElementsAre("10", "20"));
}

TEST_F(CheckpointStoreTest, EarlierFilesAreRemovedOnceTheImagesCoverEveryCell) {
  WriteImage(40, 0, 2);
  WriteImage(50, 2, 5);
  EXPECT_THAT(ReadChunks(50), ElementsAre("10", "20", "30", "40", "50"));
  WriteImage(60, 5, 6);
  WriteImage(70, 6, 7);
  WriteImage(80, 7, 8);
  Restart();
  EXPECT_THAT(ReadChunks(60), ElementsAre("40", "50", "60"));
  EXPECT_THAT(ReadChunks(70), ElementsAre("40", "50", "60", "70"));
  store_->RemoveBefore(Version(80));
  EXPECT_THAT(ReadChunks(80), ElementsAre("50", "60", "70", "80"));
  EXPECT_EQ(disk_.CopyImage().size(), 4);
}

TEST_F(CheckpointStoreTest, MissingImageWithdrawsOnlyTheCheckpointsThatNeedIt) {
  for (uint64_t index = 0; index < 5; ++index)
    WriteImage(40 + 10 * index, 3 * index, 3 * index + 3);
  ASSERT_TRUE(disk_.RemoveFile(GetName(50)).ok());
  Restart();
  EXPECT_THAT(ListOfferedVersions(), ElementsAre(10, 20, 30, 40, 70, 80));
}

TEST_F(CheckpointStoreTest, ImageOfARewrittenFileCoversNoGap) {
  WriteImage(40, 0, 2);
  WriteImage(50, 2, 4);
  WriteImage(60, 4, 6);
  WriteImage(50, 2, 3);
  EXPECT_THAT(ReadChunks(60), ElementsAre("10", "20", "30", "40", "50", "60"));
}

TEST_F(CheckpointStoreTest, MissingIncrementWithdrawsTheLaterOnes) {
  ASSERT_TRUE(disk_.RemoveFile(GetName(20)).ok());
  Restart();
  EXPECT_THAT(ListOfferedVersions(), ElementsAre(10));
  EXPECT_THAT(ReadChunks(30), IsEmpty());
  EXPECT_FALSE(Write(MakeState(40), MakeState(30)));
}

TEST_F(CheckpointStoreTest, SwappedIncrementsAreNotServed) {
  simulation::SimulatedDisk::Image image = disk_.CopyImage();
  std::swap(image.at(GetName(20)), image.at(GetName(30)));
  disk_.RestoreImage(image);
  EXPECT_THAT(ReadChunks(30), IsEmpty());
  Restart();
  EXPECT_THAT(ListOfferedVersions(), ElementsAre(10));
}

TEST_F(CheckpointStoreTest, ParentFromAnotherHistoryBreaksTheChain) {
  ASSERT_TRUE(Write(MakeState(20, 2), std::nullopt));
  EXPECT_THAT(ListOfferedVersions(), ElementsAre(10, 20));
  EXPECT_THAT(ReadChunks(30), IsEmpty());
}

TEST_F(CheckpointStoreTest, DamagedChunkWithdrawsTheCheckpointsThatNeedIt) {
  disk_.FlipBit(GetName(20), disk_.GetFileSize(GetName(20)).value() - 1);
  EXPECT_THAT(ReadChunks(30), IsEmpty());
  EXPECT_THAT(ListOfferedVersions(), ElementsAre(10));
}

TEST_F(CheckpointStoreTest, RewriteBetweenTwoReadsIsNoDamage) {
  const wire::StateTransferRequest request = WriteTwoChunks(MakeState(10));
  ASSERT_TRUE(Write(MakeState(10), std::nullopt));
  store_->HandleStateTransferRequest(NodeId(0), request);
  EXPECT_FALSE(TakeReply().state_transfer_reply().has_state());
  EXPECT_THAT(ReadChunks(30), ElementsAre("10", "20", "30"));
}

TEST_F(CheckpointStoreTest, RewriteDuringAReadIsNoDamage) {
  const wire::StateTransferRequest request = WriteTwoChunks(MakeState(10));
  StartWrite(MakeState(10), std::nullopt);
  store_->HandleStateTransferRequest(NodeId(0), request);
  TakeReply();
  EXPECT_THAT(ReadChunks(30), ElementsAre("10", "20", "30"));
}

TEST_F(CheckpointStoreTest, RewriteDuringAScrubIsNoDamage) {
  WriteTwoChunks(MakeState(10));
  store_->ScrubNextChunkIfDue();
  ASSERT_TRUE(Write(MakeState(10), std::nullopt));
  environment_.AdvanceTime(1s);
  store_->ScrubNextChunkIfDue();
  environment_.RunAllJobs();
  EXPECT_THAT(ReadChunks(30), ElementsAre("10", "20", "30"));
}

TEST_F(CheckpointStoreTest, KeepsTheAncestorsOfNeededCheckpoints) {
  ASSERT_TRUE(Write(MakeState(40), std::nullopt));
  store_->RemoveBefore(Version(30));
  environment_.RunAllJobs();
  EXPECT_THAT(ReadChunks(30), ElementsAre("10", "20", "30"));
  store_->RemoveBefore(Version(40));
  environment_.RunAllJobs();
  EXPECT_THAT(disk_.ListFiles().value(), ElementsAre(GetName(40)));
}

// (the version of the file whose reads fail, whether the error hides its header from a new
// process).
class CheckpointReadErrorTest : public CheckpointStoreTest,
                                public testing::WithParamInterface<std::tuple<uint64_t, bool>> {
 protected:
  void ToggleReadError() {
    const auto [version, hides_header] = GetParam();
    disk_.FlipBit(GetName(version),
                  hides_header ? 0 : disk_.GetFileSize(GetName(version)).value() - 1);
  }

  // Afterward only the checkpoints 30 and 40 are retained.
  void StartReadError() {
    ASSERT_TRUE(Write(MakeState(40), std::nullopt));
    ToggleReadError();
    if (std::get<bool>(GetParam())) Restart();
    EXPECT_THAT(ReadChunks(30), IsEmpty());
    store_->RemoveBefore(Version(40), {Version(30)});
    RunScrub();
    EXPECT_THAT(ListOfferedVersions(), ElementsAre(40));
  }

  void RunScrub() {
    for (int count = 0; count < 10; ++count) {
      environment_.AdvanceTime(1s);
      store_->ScrubNextChunkIfDue();
      environment_.RunAllJobs();
    }
  }
};

TEST_P(CheckpointReadErrorTest, ChainIsOfferedAgainAfterATransientError) {
  StartReadError();
  ASSERT_EQ(disk_.CopyImage().size(), 4);
  ToggleReadError();
  RunScrub();
  EXPECT_THAT(ReadChunks(30), ElementsAre("10", "20", "30"));
}

TEST_P(CheckpointReadErrorTest, ChainIsRemovedOnceItIsNotNeeded) {
  StartReadError();
  store_->RemoveBefore(Version(40));
  environment_.RunAllJobs();
  EXPECT_THAT(disk_.ListFiles().value(), ElementsAre(GetName(40)));
}

INSTANTIATE_TEST_SUITE_P(Files, CheckpointReadErrorTest,
                         testing::Combine(testing::Values(10, 20, 30), testing::Bool()));

TEST_F(CheckpointStoreTest, WithdrawnSnapshotKeepsItsAncestors) {
  store_->WithdrawAfter(PartitionId(0), Version(20));
  store_->RemoveBefore(Version(40), {Version(30)});
  environment_.AdvanceTime(1min);
  store_->ScrubNextChunkIfDue();
  environment_.RunAllJobs();
  EXPECT_THAT(ListOfferedVersions(), IsEmpty());
  Restart();
  EXPECT_THAT(ReadChunks(30), ElementsAre("10", "20", "30"));
}

TEST_F(CheckpointStoreTest, RemovesCheckpointsBetweenRetainedOnes) {
  ASSERT_TRUE(Write(MakeState(40), std::nullopt));
  store_->RemoveBefore(Version(40), {Version(20)});
  environment_.RunAllJobs();
  EXPECT_THAT(ListOfferedVersions(), ElementsAre(20, 40));
  EXPECT_THAT(disk_.ListFiles().value(), ElementsAre(GetName(10), GetName(20), GetName(40)));
}

TEST_F(CheckpointStoreTest, FullDiskIsReportedUntilAWriteSucceeds) {
  disk_.set_full(true);
  EXPECT_FALSE(Write(MakeState(40), MakeState(30)));
  EXPECT_TRUE(store_->has_disk_error());
  EXPECT_EQ(disk_.CopyImage().size(), 3);
  disk_.set_full(false);
  EXPECT_TRUE(Write(MakeState(40), MakeState(30)));
  EXPECT_FALSE(store_->has_disk_error());
  EXPECT_TRUE(environment_.halt_error().ok());
}

TEST_F(CheckpointStoreTest, NewerFormatHaltsTheServer) {
  storage::SetNewerFormat(disk_, GetName(30), storage::kCheckpointFormatVersion);
  Restart();
  EXPECT_TRUE(absl::IsUnimplemented(environment_.halt_error()));
}

TEST_F(CheckpointStoreTest, ScrubReturnsToOldFilesWhileNewOnesArriveFaster) {
  for (uint64_t version = 40; version < 80; version += 2) {
    if (version == 50) disk_.FlipBit(GetName(10), disk_.GetFileSize(GetName(10)).value() - 1);
    ASSERT_TRUE(Write(MakeState(version), std::nullopt));
    ASSERT_TRUE(Write(MakeState(version + 1), std::nullopt));
    store_->ScrubNextChunkIfDue();
    environment_.RunAllJobs();
    environment_.AdvanceTime(1s);
  }
  EXPECT_FALSE(store_->Holds(PartitionId(0), MakeState(10)));
}

}  // namespace
}  // namespace neurocut::state
