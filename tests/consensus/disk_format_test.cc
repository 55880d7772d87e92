#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "consensus/bolt_reader.h"
#include "consensus/copy_reader.h"
#include "consensus/etcd_wal.h"
#include "consensus/member_storage.h"
#include "consensus/naming.h"
#include "tests/consensus/test_cluster.h"

namespace neurocut::consensus {
namespace {

namespace fs = std::filesystem;

std::string ReadFile(const fs::path& path) {
  return (std::ostringstream() << std::ifstream(path, std::ios::binary).rdbuf()).str();
}

StatusOr<int> CountEntries(std::string_view content) {
  int entry_count = 0;
  RETURN_IF_ERROR(ParseWalFile(content, {[&](const auto&) { ++entry_count; }, [](const auto&) {}}));
  return entry_count;
}

std::string EncodeLongWal() {
  gate::Generation generation;
  for (int count = 0; count < 3; ++count) generation.add_peer_urls(std::string(2000, 'u'));
  return EncodeFounderWal("cluster", generation, 0);
}

TEST(EtcdWalTest, IgnoresAPartlyWrittenFinalRecord) {
  std::string content = EncodeLongWal();
  EXPECT_EQ(CountEntries(content).value_or(-1), 3);
  content.resize(5120);
  EXPECT_EQ(CountEntries(content).value_or(-1), 2);
  content.resize(10'000);
  EXPECT_EQ(CountEntries(content).value_or(-1), 2);
}

TEST(EtcdWalTest, DetectsAChangedByte) {
  std::string content = EncodeLongWal();
  content[3000] ^= 1;
  EXPECT_EQ(CountEntries(content).status().code(), StatusCode::kDataLoss);
}

TEST(EtcdWalTest, DetectsAZeroedSectorUnlessTheFileIsTheLast) {
  const WalVisitor visitor{[](const auto&) {}, [](const auto&) {}};
  EXPECT_EQ(ParseWalFile(EncodeLongWal(), visitor, /*is_last_file=*/false), OkStatus());
  for (const size_t offset : {0, 3072}) {
    const std::string content = EncodeLongWal().replace(offset, 512, 512, '\0');
    EXPECT_EQ(ParseWalFile(content, visitor, /*is_last_file=*/false).code(), StatusCode::kDataLoss);
  }
}

// 700 values of 100 KB fill more than one WAL file, and need branch and overflow pages.
TEST(CopyReaderTest, ReadsTheValueFromTheDatabaseAndTheLog) {
  constexpr int64_t kWriteCount = 700;
  const auto make_value = [](int64_t revision) {
    return std::to_string(revision) + std::string(100'000, '.');
  };
  TestCluster cluster(1);
  cluster.Start(0);
  for (int64_t revision = 0; revision < kWriteCount; ++revision) {
    ASSERT_TRUE(WaitUntil(
        [&] { return cluster.CompareAndSwap(0, revision, make_value(revision + 1)).ok(); }));
  }
  cluster.Kill(0);
  gate::StateFile state;
  ASSERT_TRUE(state.ParseFromString(*StripChecksum(ReadFile(cluster.GetDirectory(0) / "gate"))));
  const fs::path member = cluster.GetDirectory(0) / state.member_directory();
  const auto expect_last_value = [&] {
    const auto copy = ReadCopy(member, state.generation());
    ASSERT_TRUE(copy.ok()) << copy.status();
    EXPECT_EQ(copy->value().revision(), kWriteCount);
    EXPECT_TRUE(copy->value().content() == make_value(kWriteCount));
  };
  expect_last_value();

  const fs::path database = member / "member/snap/db";
  std::string content = ReadFile(database);
  const auto visit = [](std::string_view bytes) {
    return VisitBoltBucket(bytes, "key", [](auto, auto) {}).code();
  };
  EXPECT_EQ(visit(content), StatusCode::kOk);
  EXPECT_EQ(visit(content.substr(0, content.size() / 4)), StatusCode::kDataLoss);
  content[40] ^= 1;  // One meta page is enough.
  EXPECT_EQ(visit(content), StatusCode::kOk);
  content[getpagesize() + 40] ^= 1;
  EXPECT_EQ(visit(content), StatusCode::kDataLoss);

  // A crash just after etcd starts a new WAL file must not lower the position.
  const uint64_t last_index = ReadCopy(member, state.generation())->index();
  std::ofstream(member / "member/wal/0000000000000002-0000000000000001.wal").put('\0');
  EXPECT_EQ(ReadCopy(member, state.generation())->index(), last_index);

  fs::remove(database);
  expect_last_value();
  fs::remove(member / "member/wal" / kFirstWalFileName);
  EXPECT_EQ(ReadCopy(member, state.generation()).status().code(), StatusCode::kDataLoss);
}

TEST(CopyReaderTest, DetectsAVersionThatIsTooHigh) {
  TestCluster cluster(1);
  cluster.Start(0);
  ASSERT_EQ(cluster.WriteSequence(0, 5), 5);
  gate::StateFile state;
  ASSERT_TRUE(state.ParseFromString(*StripChecksum(ReadFile(cluster.GetDirectory(0) / "gate"))));
  const fs::path member = cluster.GetDirectory(0) / state.member_directory();
  const fs::path database = member / "member/snap/db";
  const auto has_last_write = [&] {
    etcd::KeyValue pair;
    VisitBoltBucket(ReadFile(database), "key", [&](auto, std::string_view value) {
      pair.ParseFromString(std::string(value));
    }).IgnoreError();
    return pair.version() == 5;
  };
  ASSERT_TRUE(WaitUntil(has_last_write));
  cluster.Kill(0);
  ASSERT_TRUE(ReadCopy(member, state.generation()).ok());

  // The KeyValue's field `version`, and the tag of `value`.
  const std::string content =
      absl::StrReplaceAll(ReadFile(database), {{"\x20\x05\x2a", "\x20\x07\x2a"}});
  std::ofstream(database, std::ios::binary) << content;
  EXPECT_EQ(ReadCopy(member, state.generation()).status().code(), StatusCode::kDataLoss);
}

TEST(MemberStorageTest, KeepsTheOldCopyUntilTheLearnerHasANewerOne) {
  TestCluster cluster(1);
  cluster.Start(0);
  ASSERT_EQ(cluster.WriteSequence(0, 5), 5);
  cluster.Kill(0);
  const fs::path path = cluster.GetDirectory(0);
  gate::StateFile state;
  ASSERT_TRUE(state.ParseFromString(*StripChecksum(ReadFile(path / "gate"))));
  for (const uint64_t learner_id : {1, 2, 3}) {
    const auto storage = MemberStorage::Open(path, state.cluster_id()).value();
    EXPECT_EQ(storage->Promise(0).value().copy().value().revision(), 5);
    ASSERT_TRUE(storage->ReplaceMember(state.generation(), 0, learner_id).ok());
  }
}

TEST(MemberStorageTest, DistinguishesMissingFilesFromAnEmptyDisk) {
  TestCluster cluster(1);
  const fs::path path = cluster.GetDirectory(0);
  const auto read_disk = [&] {
    return (*MemberStorage::Open(path, "cluster"))->Promise(1).value();
  };
  for (const char* name : {"gate", "member-a"}) {
    fs::remove_all(path);
    EXPECT_FALSE(read_disk().is_damaged() || read_disk().has_copy());
    ASSERT_TRUE((*MemberStorage::Open(path, "cluster"))->ReplaceMember({}, 0).ok());
    EXPECT_TRUE(read_disk().has_copy());
    fs::remove_all(path / name);
    EXPECT_TRUE(read_disk().is_damaged());
    EXPECT_TRUE(read_disk().is_damaged()) << "the first read stored a promise";
  }
}

TEST(MemberStorageTest, RestoresAKeptStateFileWithLaterPromisesUnlessAMemberHasStarted) {
  for (const bool starts_member : {false, true}) {
    TestCluster cluster(1);
    const fs::path path = cluster.GetDirectory(0);
    const auto storage = MemberStorage::Open(path, "cluster").value();
    ASSERT_TRUE(storage->Promise(1).ok());
    ASSERT_TRUE(storage->ReplaceMember({}, 0).ok());
    const std::string content = ReadFile(path / "gate");
    fs::remove(path / "gate");
    std::ofstream kept_file(path / "gate.unreadable", std::ios::binary);
    EXPECT_TRUE(storage->Promise(7).value().is_damaged());
    if (starts_member) {
      ASSERT_TRUE(storage->ReplaceMember({}, 0).ok());
      fs::remove(path / "gate");
    }

    kept_file << content << std::flush;
    const gate::DiskState disk = storage->Promise(0).value();
    EXPECT_EQ(disk.is_damaged(), starts_member);
    EXPECT_EQ(disk.has_copy(), !starts_member);
    EXPECT_EQ(disk.promised_ballot(), starts_member ? 0 : 7);
    EXPECT_FALSE(fs::exists(path / "gate.unreadable"));
  }
}

}  // namespace
}  // namespace neurocut::consensus
