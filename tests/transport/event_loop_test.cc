#include <gmock/gmock.h>

#include <future>

#include "base/bytes.h"
#include "base/random.h"
#include "tests/transport/test_node.h"
#include "transport/frame.h"

namespace neurocut::transport {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The parameter selects TLS.
class LinkTest : public testing::TestWithParam<bool> {
 protected:
  EventLoopOptions MakeOptions(uint32_t index) {
    EventLoopOptions options = MakeLoopOptions(index);
    if (GetParam()) {
      options.tls = directory_.WriteTlsFiles(authority_, authority_, options.topology.names[index]);
    }
    return options;
  }

  static void Introduce(TestNode& first, TestNode& second) {
    first.SetPeerAddress(second.loop().listen_address());
    second.SetPeerAddress(first.loop().listen_address());
  }

  void ExpectRefusal(EventLoopOptions dialer_options, const std::string& cause,
                     uint32_t receiver = 1) {
    testing::internal::CaptureStderr();
    {
      TestNode dialer(std::move(dialer_options));
      TestNode acceptor(MakeOptions(1));
      Introduce(dialer, acceptor);
      dialer.Send(receiver, {"payload"});
      acceptor.Start();
      dialer.Start();
      EXPECT_EQ(dialer.WaitForEvents(1).failure_count, 1);
      // The handler that sends a TLS alert posts the handler that logs the refusal.
      acceptor.WaitForQueuedHandlers();
      acceptor.WaitForQueuedHandlers();
      EXPECT_TRUE(acceptor.WaitForEvents(0).payloads.empty());
    }
    EXPECT_THAT(testing::internal::GetCapturedStderr(),
                testing::ContainsRegex("refused a connection[^\n]*" + cause));
  }

  ScratchDirectory directory_;
  Credential authority_ = CreateCertificateAuthority("authority").value();
};

INSTANTIATE_TEST_SUITE_P(PlainAndTls, LinkTest, testing::Bool());

TEST_P(LinkTest, DeliversLargeFramesInOrderInBothDirections) {
  Random random(1);
  std::vector<std::string> payloads;
  for (int index = 0; index < 300; ++index) {
    payloads.emplace_back(index % 100 == 7 ? 12 << 20 : random.DrawBelow(40'000), '\0');
    for (char& byte : payloads.back()) byte = static_cast<char>(random.DrawBits());
  }
  TestNode first(MakeOptions(0));
  TestNode second(MakeOptions(1));
  Introduce(first, second);
  first.Send(1, payloads);
  second.Send(0, payloads);
  first.Start();
  second.Start();
  EXPECT_TRUE(first.WaitForEvents(payloads.size()).payloads == payloads);
  EXPECT_TRUE(second.WaitForEvents(payloads.size()).payloads == payloads);
}

TEST_P(LinkTest, OtherMessagesOvertakeBulkOnesAndSmallBulkOnesOvertakeLargeOnes) {
  Random random(1);
  std::string large_payload(8 << 20, '\0');
  for (char& byte : large_payload) byte = static_cast<char>(random.DrawBits());
  const std::string second_payload(runtime::kMinLargeMessageBytes, 'x');
  TestNode sender(MakeOptions(0));
  TestNode receiver(MakeOptions(1));
  Introduce(sender, receiver);
  sender.loop().Post([&] {
    for (const std::string& payload : {std::string("first"), large_payload, second_payload}) {
      sender.SendBulk(1, payload);
    }
    sender.SendBulk(1, "last");
    sender.loop().Send(NodeId(1), MakeEnvelope("heartbeat"));
  });
  sender.Start();
  receiver.Start();
  const std::vector<std::string> expected_payloads = {"heartbeat", "first", "last", large_payload,
                                                      second_payload};
  EXPECT_TRUE(receiver.WaitForEvents(5).payloads == expected_payloads);
}

TEST_P(LinkTest, MessageOvertakesAPartlySentBulkMessage) {
  TestNode sender(MakeOptions(0));
  TestNode receiver(MakeOptions(1));
  Introduce(sender, receiver);
  sender.Start();
  receiver.Start();
  sender.Send(1, {"open"});
  ASSERT_EQ(receiver.WaitForEvents(1).payloads.size(), 1);
  const auto message =
      std::make_shared<const wire::Envelope>(MakeEnvelope(std::string(8 << 20, 'x')));
  const std::array peers = {NodeId(1)};
  sender.loop().Post([&] {
    sender.loop().MulticastBulk(peers, message);
    sender.loop().FlushMessages();
    EXPECT_TRUE(sender.loop().IsSending(peers[0], *message));
    sender.loop().Send(peers[0], MakeEnvelope("heartbeat"));
  });
  const std::vector<std::string> expected_payloads = {"open", "heartbeat",
                                                      message->bootstrap_protocol()};
  EXPECT_TRUE(receiver.WaitForEvents(3).payloads == expected_payloads);
  std::promise<bool> is_sending;
  sender.loop().Post([&] { is_sending.set_value(sender.loop().IsSending(peers[0], *message)); });
  EXPECT_FALSE(is_sending.get_future().get());
}

TEST(DeadPeerTest, IsLoggedLessAndLessOften) {
  testing::internal::CaptureStderr();
  {
    TestNode dialer(MakeLoopOptions(0));
    dialer.SetPeerAddress(TestNode(MakeLoopOptions(1)).loop().listen_address());
    dialer.Start();
    // The first five dials are too early for a warning.
    for (size_t count = 1; count <= 5 + 7; ++count) {
      dialer.Send(1, {"payload"});
      ASSERT_GE(dialer.WaitForEvents(1, count).failure_count, count);
    }
  }
  EXPECT_EQ(std::ranges::count(testing::internal::GetCapturedStderr(), '\n'), 3);
}

TEST_P(LinkTest, SimultaneousDialsLoseNothing) {
  for (int round = 0; round < 200; ++round) {
    TestNode first(MakeOptions(0));
    TestNode second(MakeOptions(1));
    Introduce(first, second);
    first.Start();
    second.Start();
    for (size_t count = 1; count <= 3; ++count) {
      first.Send(1, {"first"});
      second.Send(0, {"second"});
      for (TestNode* node : {&first, &second}) {
        const TestNode::Events events = node->WaitForEvents(count);
        ASSERT_EQ(events.payloads.size(), count);
        ASSERT_EQ(events.failure_count, 0);
      }
    }
  }
}

TEST_P(LinkTest, ReconnectsToRestartedPeerAtNewAddress) {
  TestNode sender(MakeOptions(0));
  sender.Start();
  for (size_t restart_count = 1; restart_count <= 3; ++restart_count) {
    {
      TestNode receiver(MakeOptions(1));
      receiver.Start();
      sender.SetPeerAddress({"localhost", receiver.loop().listen_address().port});
      sender.Send(1, {"payload"});
      EXPECT_THAT(receiver.WaitForEvents(1).payloads, ElementsAre("payload"));
    }
    EXPECT_EQ(sender.WaitForEvents(1, restart_count).failure_count, restart_count);
  }
}

TEST_P(LinkTest, DropsLinkToPausedPeerWithFullQueue) {
  TestNode sender(MakeOptions(0));
  TestNode receiver(MakeOptions(1));
  Introduce(sender, receiver);
  sender.Start();
  receiver.Start();
  sender.Send(1, {std::string(70 << 20, 'x'), "behind a frame above the queue limit"});
  ASSERT_EQ(receiver.WaitForEvents(2).payloads.size(), 2);

  std::promise<void> resume;
  receiver.loop().Post([resumed = resume.get_future()] { resumed.wait(); });
  sender.Send(1, {std::string(120 << 20, 'x')});
  for (int attempt = 0; attempt < 600 && sender.WaitForEvents(1, 1, 100ms).failure_count == 0;
       ++attempt) {
    sender.Send(1, {"probe"});
  }
  EXPECT_EQ(sender.WaitForEvents(0).failure_count, 1);
  resume.set_value();
}

TEST_P(LinkTest, RefusesMismatchedHandshakes) {
  EventLoopOptions options = MakeOptions(0);
  options.cluster_id = "other";
  ExpectRefusal(options, "cluster id");
  options = MakeOptions(0);
  options.model_fingerprint = 7;
  ExpectRefusal(options, "model fingerprint");
  options = MakeOptions(0);
  options.topology = {.controller_count = 2, .gateway_count = 0, .names = options.topology.names};
  ExpectRefusal(options, "topology");
  ExpectRefusal(MakeOptions(0), "receiver id", 2);
  options = MakeOptions(0);
  options.cluster_versions = {.min = 100, .max = 101};
  ExpectRefusal(options, "protocol versions");
}

class ClusterVersionTest : public LinkTest {
 protected:
  EventLoopOptions MakeReleaseOptions(uint32_t index, runtime::VersionRange versions) {
    EventLoopOptions options = MakeOptions(index);
    options.cluster_versions = versions;
    return options;
  }

  template <typename Function>
  static auto CallOnLoop(TestNode& node, Function function) {
    return boost::asio::post(node.loop().io_context(), boost::asio::use_future(function)).get();
  }
};
INSTANTIATE_TEST_SUITE_P(PlainAndTls, ClusterVersionTest, testing::Bool());

TEST_P(ClusterVersionTest, PrecedesTheMessagesThatFollowItsAdoption) {
  TestNode first(MakeReleaseOptions(0, {4, 6}));
  TestNode second(MakeReleaseOptions(1, {4, 7}));
  Introduce(first, second);
  first.Start();
  second.Start();
  // The first version travels in the handshake, and the second on the open link.
  for (const uint32_t version : {5, 6}) {
    CallOnLoop(first, [&] { first.loop().AdoptClusterVersion(version); });
    first.Send(1, {"payload"});
    ASSERT_EQ(second.WaitForEvents(version - 4).payloads.size(), version - 4);
    EXPECT_EQ(CallOnLoop(second, [&] { return second.loop().GetClusterVersion(); }), version);
  }
  EXPECT_EQ(CallOnLoop(first, [&] { return first.loop().FindMaxClusterVersion(NodeId(1)); }), 7);
  EXPECT_FALSE(CallOnLoop(first, [&] { return first.loop().FindMaxClusterVersion(NodeId(2)); }));
}

TEST_P(ClusterVersionTest, ClosesTheOpenLinkOfAnOlderRelease) {
  TestNode newer(MakeReleaseOptions(0, {4, 5}));
  TestNode older(MakeReleaseOptions(1, {4, 4}));
  Introduce(newer, older);
  newer.Send(1, {"payload"});
  newer.Start();
  older.Start();
  ASSERT_EQ(older.WaitForEvents(1).payloads.size(), 1);
  CallOnLoop(newer, [&] { newer.loop().AdoptClusterVersion(5); });
  EXPECT_EQ(older.WaitForEvents(2).failure_count, 1);
}

TEST_P(ClusterVersionTest, RefusesAReleaseThatSkipsAFinalization) {
  TestNode member(MakeReleaseOptions(0, {4, 5}));
  TestNode newer(MakeReleaseOptions(1, {5, 6}));
  Introduce(member, newer);
  member.loop().AdoptClusterVersion(4);
  member.Send(1, {"payload"});
  member.Start();
  newer.Start();
  EXPECT_EQ(member.WaitForEvents(1).failure_count, 1);
  EXPECT_TRUE(newer.WaitForEvents(0).payloads.empty());
}

class TlsLinkTest : public LinkTest {};
INSTANTIATE_TEST_SUITE_P(Tls, TlsLinkTest, testing::Values(true));

TEST_P(TlsLinkTest, DeliversMessageAboveFrameLimit) {
  constexpr size_t kPayloadBytes = 600 << 20;
  TestNode sender(MakeOptions(0));
  TestNode receiver(MakeOptions(1));
  Introduce(sender, receiver);
  std::vector<std::string> payloads = {"before", "", "after"};
  payloads[1].resize(kPayloadBytes, 'x');
  const uint64_t expected_hash = HashBytes(payloads[1]);
  sender.Start();
  receiver.Start();
  // The link opens first, because copying the payload can block the loop beyond kHandshakeTimeout.
  sender.Send(1, {"open"});
  ASSERT_EQ(receiver.WaitForEvents(1).payloads.size(), 1);
  // Its fragments must not mix with those of a partly sent bulk message.
  const std::string bulk_payload(8 << 20, 'b');
  sender.loop().Post([&] {
    sender.SendBulk(1, bulk_payload);
    sender.loop().FlushMessages();
    for (std::string& payload : payloads) {
      sender.loop().Send(NodeId(1), MakeEnvelope(std::move(payload)));
    }
  });
  const TestNode::Events events = receiver.WaitForEvents(5);
  ASSERT_EQ(events.payloads.size(), 5);
  EXPECT_TRUE(events.payloads[2] == bulk_payload);
  EXPECT_EQ(HashBytes(events.payloads[3]), expected_hash);
  EXPECT_TRUE(events.payloads[4] == "after");
}

TEST_P(TlsLinkTest, RefusesWrongOrMissingCertificate) {
  EventLoopOptions options = MakeLoopOptions(0);
  ExpectRefusal(options, "TLS failed");
  options.tls = directory_.WriteTlsFiles(authority_, authority_, "node-2");
  ExpectRefusal(options, "certificate name");
  options.tls =
      directory_.WriteTlsFiles(authority_, CreateCertificateAuthority("other").value(), "node-0");
  ExpectRefusal(options, "certificate is invalid");
}

TEST(EventLoopTest, RefusesToListenBeyondLoopbackWithoutTls) {
  EventLoopOptions options = MakeLoopOptions(0);
  options.listen_address.host = "0.0.0.0";
  EXPECT_THAT(EventLoop::Create(options).status().ToString(), HasSubstr("requires TLS"));
}

TEST(EventLoopTest, PollingLoopHandlesPostedWorkAndStops) {
  TestNode node(MakeLoopOptions(0));
  node.loop().SetPollingDuration(1h);
  node.Start();
  for (size_t count = 1; count <= 3; ++count) {
    node.Send(0, {"payload"});
    EXPECT_EQ(node.WaitForEvents(count).payloads.size(), count);
  }
}

TEST(EventLoopTest, RunsJobsAndReturnsHaltError) {
  TestNode node(MakeLoopOptions(0));
  EventLoop& loop = node.loop();
  loop.Send(NodeId(0), MakeEnvelope("before"));
  runtime::RunJobWithResult(
      loop, runtime::JobQueue::kCompute, [] { return absl::DataLossError("job"); },
      [&](Status status) {
        loop.Halt(status);
        loop.Send(NodeId(0), MakeEnvelope("after"));
      });
  EXPECT_EQ(loop.Run(node), absl::DataLossError("job"));
  EXPECT_THAT(node.WaitForEvents(0).payloads, testing::Not(testing::Contains("after")));
}

TEST(FrameTest, WaitsForTruncatedFrameAndDetectsDamage) {
  const std::string frame = EncodeFrame(MakeEnvelope("payload"), true).value();
  for (size_t index = 0; index < frame.size(); ++index) {
    std::string_view input = std::string_view(frame).substr(0, index);
    EXPECT_EQ(ParseFrame(input, 100, true).value(), std::nullopt);
    std::string damaged = frame + std::string(100, 'x');
    damaged[index] ^= 2;
    input = damaged;
    EXPECT_FALSE(ParseFrame(input, 100, true).ok());
  }
}

}  // namespace
}  // namespace neurocut::transport
