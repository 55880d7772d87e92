// Workers score and train while the node's thread changes versions and abandons attempts. The
// simulation has one thread, so scripts/sanitize runs this file with ThreadSanitizer.
#include "training/attempt_participant.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <thread>

#include "dataflow/pass.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/models.h"

namespace neurocut::training {
namespace {

// Both exceed the steps that have line copies, so that passes also search the old values.
constexpr size_t kRetainedStateCount = engine::OldLines::kMaxStepCount + 2;
constexpr size_t kStepCount = kRetainedStateCount + 2;

// The only server of a cluster. This class is also its router and its coordinator.
class SingleServerRun {
 public:
  explicit SingleServerRun(size_t thread_count) : threads_(thread_count) {
    replica_.Open(
        engine::Partition::Load(*network_, PartitionId(0), graph_.assignment(), threads_).value(),
        {});
    RetainNewestState();
    for (size_t step = 0; step < kStepCount; ++step) {
      // The next attempt abandons this one while backward requests are running.
      StartAttempt();
      while (training_pass_count_ == kPassesPerAttempt) AdvanceServer();
      // The next attempt discards this one's prepared state.
      if (step % 2 == 0) PrepareAttempt();
      replica_.CommitThrough(state::CommittedStateId(PrepareAttempt()));
      RetainNewestState();
    }
    while (!passes_.empty()) ComputeSlices();
  }

  // By version.
  const std::map<uint64_t, float>& logits() const { return logits_; }
  model::Digest ComputeDigest() { return replica_.partition().ComputeDigest(threads_); }

 private:
  static constexpr uint32_t kPassesPerAttempt = 3;
  static constexpr size_t kScoringPassCount = 2;

  struct RunningPass {
    wire::StageRequest request;
    dataflow::Pass pass;
  };

  void RetainNewestState() {
    states_.push_back(replica_.newest());
    if (states_.size() > kRetainedStateCount) states_.pop_front();
    StartPass(wire::BULK_SCORING, replica_.newest()->id, /*row_count=*/1);
    environment_.AdvanceTime(2 * environment_.tuning().storage.state_retention_duration);
  }

  void StartAttempt() {
    std::erase_if(passes_, [](const auto& entry) { return entry.second.request.has_attempt(); });
    attempt_id_.set_number(attempt_id_.number() + 1);
    for (training_pass_count_ = 0; training_pass_count_ < kPassesPerAttempt;) {
      StartPass(wire::TRAINING, replica_.newest()->id, 3 + training_pass_count_++);
    }
  }

  // Returns the id of the prepared state.
  wire::StateId PrepareAttempt() {
    StartAttempt();
    while (training_pass_count_ != 0) AdvanceServer();
    wire::Envelope message;
    wire::Prepare& prepare = *message.mutable_prepare();
    *prepare.mutable_attempt() = attempt_id_;
    *prepare.mutable_base() = replica_.newest()->id;
    prepare.mutable_result()->set_version(prepare.base().version() + 1);
    *prepare.mutable_result()->mutable_attempt() = attempt_id_;
    prepare.add_members(environment_.self().value());
    prepare.add_backward_counts(kPassesPerAttempt);
    prepare.add_retained_tasks();
    prepare.set_owner_count(1);
    attempts_.HandlePrepare(message);
    while (attempts_.IsPreparing()) AdvanceServer();
    return prepare.result();
  }

  void StartPass(wire::PassClass pass_class, const wire::StateId& state, uint32_t row_count) {
    const model::ModelSettings& settings = graph_.settings();
    dataflow::PassInput input{.parameters = model::GetInitialGlobalParameters(settings)};
    for (uint32_t index = 0; index < row_count; ++index) {
      NEUROCUT_CHECK(input.rows.AppendEncoded(encoded_row_, settings.input_count()).ok());
    }
    wire::StageRequest request;
    request.set_pass_id(next_pass_id_++);
    request.set_pass_class(pass_class);
    request.set_timeout_ms(UINT32_MAX);
    *request.mutable_state() = state;
    if (pass_class == wire::TRAINING) {
      *request.mutable_attempt() = attempt_id_;
      input.labels.assign(row_count, attempt_id_.number() % 2);
      input.slice_row_counts = {row_count};
    }
    RunningPass pass{request, {graph_, std::move(input)}};
    SubmitHop(pass);
    passes_.emplace(request.pass_id(), std::move(pass));
  }

  void SubmitHop(RunningPass& running_pass) {
    auto& [request, pass] = running_pass;
    request.set_is_backward(pass.hop().is_backward);
    pass.EncodeRequest(PartitionId(0), *request.mutable_payload());
    const state::StateHandle state = replica_.FindCommitted(request.state());
    const auto gradients = request.has_attempt() ? attempts_.JoinAttempt(request) : nullptr;
    stages_.HandleRequest(
        environment_.self(), request,
        dataflow::StageContext{replica_.partition(), state->version(), state, gradients});
  }

  void HandleReply(const wire::StageReply& reply) {
    auto& [request, pass] = passes_.at(reply.pass_id());
    NEUROCUT_CHECK(pass.AddReply(PartitionId(0), reply.payload()).ok());
    pass.FinishHop();
    if (!pass.is_finished()) return SubmitHop(passes_.at(reply.pass_id()));
    const uint64_t version = request.state().version();
    for (const dataflow::RowResult& row : pass.result().rows) {
      EXPECT_EQ(row.logit, logits_.try_emplace(version, row.logit).first->second) << version;
    }
    if (request.has_attempt()) --training_pass_count_;
    passes_.erase(reply.pass_id());
  }

  void AdvanceServer() {
    while (passes_.size() < training_pass_count_ + kScoringPassCount) {
      const wire::StateId& state = states_[random_.DrawBelow(states_.size())]->id;
      StartPass(wire::LIVE_SCORING, state, 1 + random_.DrawBelow(12));
    }
    stages_.DiscardExpiredTraces();
    ComputeSlices();
    // Directly after a commit, the workers would still be paused.
    if (training_pass_count_ < kPassesPerAttempt) replica_.TrimUndoLog();
  }

  void ComputeSlices() {
    // Otherwise scoring would take most of the test's time.
    stages_.SetOverdueWork({.has_step = true});
    attempts_.ComputeSlice();
    for (const auto pass_class : {wire::LIVE_SCORING, wire::TRAINING, wire::BULK_SCORING}) {
      stages_.ComputeSlice(pass_class);
    }
    for (auto& [node, message] : environment_.TakeMessages()) {
      if (message.has_stage_reply()) HandleReply(message.stage_reply());
      if (message.has_shard_delta()) attempts_.HandleDelta(node, *message.mutable_shard_delta());
      if (message.has_shard_gradients()) {
        attempts_.HandleGradients(node, *message.mutable_shard_gradients());
      }
    }
    std::this_thread::yield();
  }

  const std::unique_ptr<model::Network> network_ = simulation::MakeDenseModel(3, 112);
  const plan::StageGraph graph_{network_->settings(), model::LayerAssignment::MakeUniform(3, 1)};
  const std::string encoded_row_ = simulation::MakeHeavyRow(graph_.settings()).Encode();
  FakeEnvironment environment_{runtime::Topology{.groups = {1, 1}}, NodeId(0)};
  dataflow::FailureDetector detector_{environment_};
  ThreadPool threads_;
  state::Replica replica_{detector_, threads_};
  StallReporter stalls_{detector_};
  AttemptParticipant attempts_{detector_, replica_, threads_, stalls_};
  dataflow::StageRunner stages_{detector_, graph_, threads_};

  Random random_{1};
  std::deque<state::StateHandle> states_;
  wire::AttemptId attempt_id_;
  uint64_t next_pass_id_ = 0;
  std::map<uint64_t, RunningPass> passes_;
  uint32_t training_pass_count_ = 0;  // Of those in passes_.
  std::map<uint64_t, float> logits_;
};

class AttemptParticipantThreadsTest : public testing::TestWithParam<size_t> {};

TEST_P(AttemptParticipantThreadsTest, ScoresAndParametersEqualThoseOfOneThread) {
  SingleServerRun expected(1);
  ASSERT_EQ(expected.logits().size(), kStepCount + 1);
  for (uint64_t version = 0; version < kStepCount; ++version) {
    ASSERT_NE(expected.logits().at(version), expected.logits().at(version + 1));
  }
  SingleServerRun actual(GetParam());
  EXPECT_EQ(actual.logits(), expected.logits());
  EXPECT_EQ(actual.ComputeDigest(), expected.ComputeDigest());
}

// With 4 threads, the node's thread computes only the first slice of each request.
INSTANTIATE_TEST_SUITE_P(ThreadCounts, AttemptParticipantThreadsTest, testing::Values(2, 4));

}  // namespace
}  // namespace neurocut::training
