#include "runtime/configuration.h"

#include <gmock/gmock.h>

#include "tests/transport/test_node.h"

namespace neurocut::transport {
namespace {

using State = wire::ConfiguredNode;
using testing::ElementsAre;

// Configuration 1 adds the server node-3. Configuration 2 removes node-0, the first server.
wire::Configuration MakeConfiguration(uint64_t number) {
  wire::Configuration configuration;
  configuration.set_number(number);
  configuration.set_node_count(4);
  for (const uint32_t id : {0, 3}) {
    if (id == 0 && number == 1) continue;
    wire::ConfiguredNode& node = *configuration.add_nodes();
    node.set_id(id);
    node.set_name(fmt::format("node-{}", id));
    node.set_host("127.0.0.1");
    node.set_change_number(number);
    node.set_state(id == 0 ? State::REMOVED : number == 1 ? State::JOINING : State::ACTIVE);
  }
  return configuration;
}

// Records the configuration number at each message in place of the payload.
class NumberingNode : public TestNode {
 public:
  using TestNode::TestNode;
  ~NumberingNode() override { Stop(); }

  void HandleMessage(NodeId sender, wire::Envelope& message) override {
    message.set_bootstrap_protocol(std::to_string(loop().topology().configuration_number));
    TestNode::HandleMessage(sender, message);
  }
};

class ConfigurationTest : public testing::Test {
 protected:
  EventLoopOptions MakeOptions(uint32_t id, uint64_t number = 0) {
    EventLoopOptions options = MakeLoopOptions(id);
    if (number != 0) {
      EXPECT_EQ(runtime::ApplyConfiguration(MakeConfiguration(number), options.topology),
                OkStatus());
      options.addresses.push_back(options.addresses.front());
    }
    options.tls = directory_.WriteTlsFiles(authority_, authority_, options.topology.names[id]);
    return options;
  }

  static void SendPayload(TestNode& sender, TestNode& receiver) {
    sender.SetPeerAddress(receiver.loop().listen_address());
    sender.Send(receiver.loop().self().value(), {"payload"});
  }

  ScratchDirectory directory_;
  const Credential authority_ = CreateCertificateAuthority("test").value();
};

// Node 1 stands for a controller that was restored from before the addition.
TEST_F(ConfigurationTest, UnknownSenderIsAcceptedAndItsConfigurationPrecedesLaterMessages) {
  NumberingNode first(MakeOptions(1));
  NumberingNode second(MakeOptions(2));
  TestNode added(MakeOptions(3, 1));
  first.Start();
  second.Start();
  added.Start();
  SendPayload(first, second);
  second.WaitForEvents(1);
  SendPayload(added, first);
  EXPECT_THAT(first.WaitForEvents(1).payloads, ElementsAre("1"));
  first.Send(2, {"payload"});
  EXPECT_THAT(second.WaitForEvents(2).payloads, ElementsAre("0", "1"));
}

TEST_F(ConfigurationTest, RemovedNodeLearnsOfItsRemovalFromTheRefusal) {
  TestNode removed(MakeOptions(0));
  TestNode peer(MakeOptions(1, 2));
  peer.Start();
  SendPayload(removed, peer);
  EXPECT_TRUE(IsReplacedError(removed.loop().Run(removed)));
  EXPECT_THAT(peer.WaitForEvents(0).payloads, ElementsAre());
}

TEST_F(ConfigurationTest, RemovedKeyCannotBringItselfBackUnderANewId) {
  EventLoopOptions options = MakeOptions(0, 2);
  wire::Configuration configuration = MakeConfiguration(2);
  configuration.set_number(3);
  configuration.set_node_count(5);
  wire::ConfiguredNode& node = *configuration.add_nodes() = configuration.nodes(1);
  node.set_id(4);
  node.set_name("node-0");
  ASSERT_EQ(runtime::ApplyConfiguration(configuration, options.topology), OkStatus());
  options.self = NodeId(4);
  options.addresses.push_back(options.addresses.front());
  TestNode claimant(std::move(options));
  NumberingNode peer(MakeOptions(1, 2));
  TestNode member(MakeOptions(2, 2));
  claimant.Start();
  peer.Start();
  member.Start();
  SendPayload(claimant, peer);
  EXPECT_EQ(claimant.WaitForEvents(1).failure_count, 1);
  SendPayload(member, peer);
  EXPECT_THAT(peer.WaitForEvents(1).payloads, ElementsAre("2"));
}

TEST(ApplyConfigurationTest, ConflictingOrMalformedChangesChangeNothing) {
  const std::vector<std::function<void(wire::Configuration&)>> damages = {
      [](auto& changes) { changes.set_base_number(2); },
      [](auto& changes) { changes.set_node_count(5); },
      [](auto& changes) { changes.mutable_nodes(1)->set_id(7); },
      [](auto& changes) { changes.mutable_nodes(1)->set_name("other"); },
      [](auto& changes) { changes.mutable_nodes(1)->set_partition(1); },
      [](auto& changes) { changes.mutable_nodes(1)->set_is_gateway(true); },
      [](auto& changes) { changes.mutable_nodes(1)->set_state(State::DRAINING); },
      [](auto& changes) { changes.mutable_nodes(1)->set_state(static_cast<State::State>(9)); },
      [](auto& changes) { changes.mutable_nodes(1)->set_change_number(3); }};
  for (const auto& damage : damages) {
    runtime::Topology topology = MakeLoopOptions(0).topology;
    ASSERT_EQ(runtime::ApplyConfiguration(MakeConfiguration(1), topology), OkStatus());
    const std::string before = runtime::ListChanges(topology).DebugString();
    wire::Configuration changes = MakeConfiguration(2);
    damage(changes);
    EXPECT_FALSE(runtime::ApplyConfiguration(changes, topology).ok()) << changes.DebugString();
    EXPECT_EQ(runtime::ListChanges(topology).DebugString(), before);
  }
}

}  // namespace
}  // namespace neurocut::transport
