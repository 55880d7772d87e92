#include "transport/replacements.h"

#include <gmock/gmock.h>

#include <future>

#include "tests/transport/test_node.h"

namespace neurocut::transport {
namespace {

using testing::ElementsAre;

// A process that is expected to end by itself.
class ReplacedNode : public TestNode {
 public:
  using TestNode::TestNode;
  ~ReplacedNode() override { loop().Stop(); }

  void Start() {
    result_ = std::async(std::launch::async, [this] { return loop().Run(*this); });
  }
  bool WaitUntilReplaced() {
    return result_.wait_for(60s) == std::future_status::ready && IsReplacedError(result_.get());
  }

 private:
  std::future<Status> result_;
};

class ReplacementsTest : public testing::Test {
 protected:
  EventLoopOptions MakeOptions(uint32_t index, ReplacementCounts counts = {0, 0, 0}) {
    EventLoopOptions options = MakeLoopOptions(index);
    options.tls = directory_.WriteTlsFiles(
        authority_, authority_, GetCertificateName(options.topology.names[index], counts[index]));
    options.replacement_counts = std::move(counts);
    return options;
  }

  static void SendPayload(TestNode& sender, TestNode& receiver, std::string payload) {
    sender.SetPeerAddress(receiver.loop().listen_address());
    sender.Send(receiver.loop().self().value(), {std::move(payload)});
  }

  ScratchDirectory directory_;
  const Credential authority_ = CreateCertificateAuthority("test").value();
};

TEST_F(ReplacementsTest, ReplacedProcessEndsWhicheverSideDials) {
  for (const bool is_dialer : {false, true}) {
    ReplacedNode replaced(MakeOptions(0));
    TestNode peer(MakeOptions(1, {1, 0, 0}));
    is_dialer ? SendPayload(replaced, peer, "payload") : SendPayload(peer, replaced, "payload");
    peer.Start();
    replaced.Start();
    EXPECT_TRUE(replaced.WaitUntilReplaced());
    EXPECT_THAT(replaced.WaitForEvents(0).payloads, ElementsAre());
    EXPECT_THAT(peer.WaitForEvents(0).payloads, ElementsAre());
  }
}

TEST_F(ReplacementsTest, OldKeyCannotClaimAHigherCount) {
  EventLoopOptions options = MakeOptions(0);
  options.replacement_counts = {2, 5, 0};
  TestNode claimant(std::move(options));
  TestNode peer(MakeOptions(1, {1, 0, 0}));
  TestNode successor(MakeOptions(0, {1, 0, 0}));
  for (TestNode* node : {&claimant, &peer, &successor}) node->Start();
  SendPayload(claimant, peer, "claimant");
  EXPECT_EQ(claimant.WaitForEvents(1).failure_count, 1);
  SendPayload(successor, peer, "successor");
  EXPECT_THAT(peer.WaitForEvents(1).payloads, ElementsAre("successor"));
}

// Node 1 has no link to the successor, and only node 2 tells it of the replacement.
TEST_F(ReplacementsTest, CountsCrossAnOpenLinkBeforeLaterMessages) {
  ReplacedNode replaced(MakeOptions(0));
  TestNode first(MakeOptions(1));
  TestNode second(MakeOptions(2));
  TestNode successor(MakeOptions(0, {1, 0, 0}));
  replaced.Start();
  for (TestNode* node : {&first, &second, &successor}) node->Start();
  SendPayload(replaced, first, "before");
  first.WaitForEvents(1);
  SendPayload(second, first, "open");
  first.WaitForEvents(2);
  SendPayload(successor, second, "successor");
  second.WaitForEvents(1);
  second.Send(1, {"after"});
  first.WaitForEvents(3, 2);
  EXPECT_EQ(replaced.WaitForEvents(1).failure_count, 1);
  replaced.Send(1, {"late"});
  EXPECT_TRUE(replaced.WaitUntilReplaced());
  EXPECT_THAT(first.WaitForEvents(0).payloads, ElementsAre("before", "open", "after"));
}

}  // namespace
}  // namespace neurocut::transport
