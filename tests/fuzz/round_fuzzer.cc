// The messages of star routing. Each input replaces one message of a valid scoring pass.
#include "scoring/delegator.h"
#include "scoring/star_pass.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/models.h"
#include "training/round_runner.h"

namespace neurocut {
namespace {

// The first byte of an input is the index of the message to change, and the others are XORed onto
// it.
class MessageMutator {
 public:
  explicit MessageMutator(std::string_view input)
      : skip_count_(static_cast<uint8_t>(input.front()) % 8), mask_(input.substr(1)) {}

  wire::Envelope MutateMessage(wire::Envelope message) {
    if (skip_count_-- != 0) return message;
    std::string bytes = message.SerializeAsString();
    bytes.resize(std::max(bytes.size(), mask_.size()));
    std::ranges::transform(mask_, bytes, bytes.begin(), std::bit_xor<char>());
    return message.ParseFromString(bytes) ? message : wire::Envelope();
  }

 private:
  int skip_count_;
  std::string_view mask_;
};

void RunPass(const model::Network& network, FakeEnvironment& environment,
             const std::shared_ptr<scoring::ScoringWork>& work, MessageMutator& mutator) {
  ThreadPool threads(1);
  engine::Workspace workspace(threads);
  state::Replica replica(environment);
  replica.Open(
      engine::Partition::Load(network, PartitionId(0), MakeUniformAssignment(network, 1), threads)
          .value(),
      {});
  training::RoundRunner runner(environment, network.settings(), replica);
  scoring::StarPass pass(1, 1, work, work->version);
  for (uint64_t round_index = 1; !pass.is_finished(); ++round_index) {
    wire::Envelope request;
    request.mutable_round_request()->set_round_index(round_index);
    pass.FillRequest(PartitionId(0), /*is_holder=*/round_index % 2 == 0,
                     *request.mutable_round_request()->add_stages());
    runner.HandleRequest(environment.self(),
                         *mutator.MutateMessage(request).mutable_round_request());
    while (runner.ComputeSlice(workspace)) {
    }
    const auto replies = environment.TakeMessages();
    if (replies.empty()) return;
    const wire::RoundReply reply = mutator.MutateMessage(replies.front().message).round_reply();
    if (reply.results_size() != 1 || !pass.AddResult(reply.results(0)).ok()) return;
    pass.FinishStage(network.settings());
  }
}

}  // namespace

void TestInput(std::string_view input) {
  if (input.empty()) return;
  const google::protobuf::LogSilencer silencer;
  static const auto kNetwork = simulation::MakeDenseModel(4, 4);
  const model::ModelSettings& settings = kNetwork->settings();
  const runtime::Topology topology{.groups = {1, 1}, .controller_count = 1, .gateway_count = 2};
  FakeEnvironment environment(topology, topology.GetGateway(0));
  const replication::VersionReader versions(environment);
  std::shared_ptr<scoring::ScoringWork> work;
  scoring::Delegator delegator(environment, versions, 1,
                               [&](const auto& received) { work = received; });
  delegator.ObserveRound(1ms);

  wire::Envelope message;
  wire::DelegatedPass& pass = *message.mutable_delegated_pass();
  *pass.mutable_timestamp() = environment.TakeMessages().front().message.round_report().timestamp();
  pass.mutable_record()->mutable_thresholds()->Resize(static_cast<int>(settings.layers.size()), 0);
  pass.set_rows(simulation::MakeHeavyRow(settings).Encode());
  pass.set_row_count(1);
  MessageMutator mutator(input);
  message = mutator.MutateMessage(message);
  delegator.HandleMessage(topology.GetGateway(1), message);
  if (work) RunPass(*kNetwork, environment, work, mutator);
  // An empty mask changes no message.
  NEUROCUT_CHECK(input.size() > 1 || (work && work->results && work->results->ok()));
  delegator.Advance();
}

}  // namespace neurocut
