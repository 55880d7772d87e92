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

}  // namespace
}  // namespace neurocut::training
