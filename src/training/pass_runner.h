#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "state/replica.h"
#include "training/round_runner.h"
#include "training/running_pass.h"

namespace neurocut::training {

enum class PassKind { kScoring, kTraining };

// The passes that are under way on one server.
class PassRunner {
 public:
  // The arguments must outlive this object.
  PassRunner(runtime::Environment& environment, const model::ModelSettings& settings,
             state::Replica& replica, ThreadPool& threads);

  uint64_t visit_count() const { return workspace_.visit_count(); }
  uint64_t scored_row_count() const { return scored_row_count_ + rounds_.scored_row_count(); }
  DelayRecorder& delays() { return delays_; }
  // Grows whenever a training pass advances.
  uint64_t training_event_count() const { return training_event_count_; }

  // Forwards the PassStart in `message` and starts the pass, or declines it if its state is not
  // readable. A training pass is declined too if `work` is null.
  void StartPass(NodeId sender, const wire::Envelope& message, std::shared_ptr<AttemptWork> work);
  void HandleFrame(NodeId sender, wire::PassFrame frame);
  void HandleRoundRequest(NodeId gateway, wire::RoundRequest& request) {
    rounds_.HandleRequest(gateway, request);
  }

  bool HasRunnablePass(PassKind kind) const { return ChoosePass(kind) != nullptr; }
  // The age of the scoring pass that would run next, or 0 if there is none.
  Duration GetScoringDelay() const;
  // Returns false if no pass of this kind can run.
  bool ComputeSlice(PassKind kind);

  // Discards the passes and frames that nobody waits for any more.
  void DiscardObsoletePasses();
  void DiscardAllPasses();

 private:
  struct EarlyFrames {
    TimePoint arrival_time;
    std::vector<std::pair<NodeId, wire::PassFrame>> frames;  // With their senders.
  };

  bool IsValid(const wire::PassStart& start) const;
  void ForwardStart(NodeId sender, const wire::Envelope& message, AttemptWork* work);
  RunningPass* ChoosePass(PassKind kind) const;
  // Removes `pass` if it has finished or failed.
  void SettlePass(RunningPass& pass, const Status& status);
  // `error` is OK if this server only lacks the state.
  void DeclinePass(NodeId client, uint64_t pass_id, const Status& error);

  runtime::Environment& environment_;
  const model::ModelSettings& settings_;
  state::Replica& replica_;
  engine::Workspace workspace_;
  DelayRecorder delays_;
  RoundRunner rounds_{environment_, settings_, replica_};
  std::vector<std::unique_ptr<RunningPass>> passes_;  // Oldest first.
  std::map<uint64_t, EarlyFrames> early_frames_;      // For passes that have not started, by id.
  uint64_t scored_row_count_ = 0;
  uint64_t training_event_count_ = 0;
};

}  // namespace neurocut::training
