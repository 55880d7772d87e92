#include "training/commit_quorum.h"

#include <gtest/gtest.h>

namespace neurocut::training {
namespace {

// Character i of each argument describes member i: its failure domain as a digit, or 'x' if it is
// in the set.
bool HasQuorum(std::string_view domains, std::string_view prepared, std::string_view scorers = "") {
  const auto parse_set = [](std::string_view flags) {
    runtime::ServerSet servers;
    for (uint32_t index = 0; index < flags.size(); ++index) {
      if (flags[index] == 'x') servers.Insert(NodeId(index));
    }
    return servers;
  };
  const runtime::Topology topology{.groups = {1, static_cast<uint32_t>(domains.size())},
                                   .failure_domains = {domains.begin(), domains.end()}};
  return HasCommitQuorum(topology, topology.ListGroupMembers(PartitionId(0)), parse_set(prepared),
                         parse_set(scorers));
}

TEST(CommitQuorumTest, NeedsTwoReplicasUnlessTheGroupHasOne) {
  EXPECT_FALSE(HasQuorum("0", "-"));
  EXPECT_TRUE(HasQuorum("0", "x"));
  EXPECT_FALSE(HasQuorum("00", "x-"));
  EXPECT_TRUE(HasQuorum("00000", "x---x"));
}

TEST(CommitQuorumTest, NeedsTwoDomainsIfTheGroupHasThem) {
  EXPECT_FALSE(HasQuorum("0001", "xxx-"));
  EXPECT_TRUE(HasQuorum("0012", "x-x-"));
}

TEST(CommitQuorumTest, NeedsHalfOfTheScorers) {
  EXPECT_FALSE(HasQuorum("012345", "--xxxx", "xxx---"));
  EXPECT_TRUE(HasQuorum("012345", "-xx---", "xxxx--"));
}

TEST(SingleLargeBatchTest, IgnoresRejectedAndEmptyBatches) {
  const runtime::Tuning tuning;
  const auto make_batch = [](uint32_t row_count, std::string rejection = "") {
    LoggedBatch batch = {.size = row_count, .rejection = std::move(rejection)};
    batch.header.set_row_count(row_count);
    return batch;
  };
  const uint32_t pass_size = tuning.steps.max_training_pass_size;
  const LoggedBatch large_batch = make_batch(pass_size + 1);
  EXPECT_TRUE(IsSingleLargeBatch(std::vector{large_batch}, tuning));
  EXPECT_TRUE(IsSingleLargeBatch(std::vector{make_batch(5, "costly"), large_batch}, tuning));
  EXPECT_TRUE(IsSingleLargeBatch(std::vector{large_batch, make_batch(0)}, tuning));
  EXPECT_FALSE(IsSingleLargeBatch(std::vector{large_batch, make_batch(5)}, tuning));
  EXPECT_FALSE(IsSingleLargeBatch(std::vector{make_batch(pass_size)}, tuning));
  EXPECT_FALSE(IsSingleLargeBatch(std::vector{make_batch(pass_size + 1, "costly")}, tuning));
}

}  // namespace
}  // namespace neurocut::training
