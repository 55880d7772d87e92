// One batch that needs much time or memory is applied or rejected, and scores stay fresh meanwhile.
#include <map>
#include <set>

#include "runtime/guards.h"
#include "tests/simulation/admin_client.h"
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// The parameter is the replica count. No checkpoint is written, so a recovery replays every step.
class LongBatchTest : public testing::TestWithParam<uint32_t> {
 protected:
  void StartCluster(std::unique_ptr<model::Network> model, runtime::Tuning tuning) {
    run_ = std::make_unique<Simulation>(1, std::move(model),
                                        ClusterOptions{.partition_count = 1,
                                                       .replica_count = GetParam(),
                                                       .gateway_count = 1,
                                                       .checkpoint_interval = 1h,
                                                       .tuning = tuning});
    run_->clients.AddScorer(500ms);
    run_->ExpectProgress();
    run_->clients.TakeCounters();
    run_->history.TakeMaxCommitGap();
  }

  void SetSliceDuration(Duration duration) {
    for (uint32_t index = 0; index < GetParam(); ++index) {
      run_->cluster.GetMachine(NodeId(index)).slice_duration = duration;
    }
  }

  // Row i has only the input `first_input` + i, modulo the input count.
  runtime::TrainRequest MakeBatch(uint32_t row_count, uint32_t first_input = 0) {
    const uint32_t input_count = run_->model->settings().input_count();
    model::RowBatch rows;
    for (uint32_t index = 0; index < row_count; ++index) {
      model::Input input{(first_input + index) % input_count, 1};
      NEUROCUT_CHECK(rows.AppendRow({&input, 1}, input_count).ok());
    }
    return {"long", next_sequence_++, rows.Encode(), std::string(row_count, '\1')};
  }

  void SendUntilAnswered(const runtime::TrainRequest& batch) {
    run_->clients.SendBatch(batch, [this, batch](bool is_final) {
      if (!is_final) return SendUntilAnswered(batch);
      ++answer_count_;
    });
  }

  // Expects a final answer to each batch, without a gap in commits or a refused score.
  ClientCounters SendBatches(const std::vector<runtime::TrainRequest>& batches) {
    answer_count_ = 0;
    for (const runtime::TrainRequest& batch : batches) SendUntilAnswered(batch);
    EXPECT_TRUE(run_->scheduler.RunUntil([&] { return answer_count_ == batches.size(); }, 60s));
    EXPECT_LT(run_->history.TakeMaxCommitGap(), 1s);
    const ClientCounters counters = run_->clients.TakeCounters();
    EXPECT_EQ(counters.refused_score_count, 0);
    return counters;
  }

  uint64_t GetAppliedRowCount() const { return run_->cluster.decision().record().applied_rows(); }

  // The replay must need no second attempt.
  void ExpectReplay() {
    std::set<wire::AttemptId> attempts;
    run_->cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
      if (message.has_training_request()) attempts.insert(message.training_request().attempt());
      return true;
    });
    run_->LoseAllPower(100ms);
    run_->ExpectProgress();
    run_->cluster.set_interceptor(nullptr);
    EXPECT_EQ(attempts.size(), 1);
  }

  void TearDown() override { EXPECT_EQ(run_->scheduler.failure(), ""); }

  std::unique_ptr<Simulation> run_;
  uint64_t next_sequence_ = 0;
  size_t answer_count_ = 0;
};

TEST_P(LongBatchTest, PreparationOutlastsTheProgressTimeout) {
  StartCluster(MakeDenseModel(/*layer_count=*/2, /*layer_size=*/900),
               {.steps = {.progress_timeout = 1s}});
  TimePoint prepare_time;
  run_->cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
    if (message.has_prepare()) {
      SetSliceDuration(20ms);
      prepare_time = run_->scheduler.now();
    }
    return true;
  });
  SendBatches({MakeBatch(1800)});
  run_->cluster.set_interceptor(nullptr);
  EXPECT_EQ(GetAppliedRowCount(), 1800);
  EXPECT_GT(run_->scheduler.now() - prepare_time, runtime::kMaxVersionAge);
  ExpectReplay();
}

TEST_P(LongBatchTest, SlowerReplicaStaysInTheView) {
  StartCluster(MakeDenseModel(/*layer_count=*/2, /*layer_size=*/900), {});
  const std::string view = run_->cluster.decision().record().view();
  run_->cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
    if (message.has_prepare()) run_->cluster.GetMachine(NodeId(0)).slice_duration = 10ms;
    return true;
  });
  SendBatches({MakeBatch(1800)});
  run_->cluster.set_interceptor(nullptr);
  EXPECT_EQ(run_->cluster.decision().record().view(), view);
}

TEST_P(LongBatchTest, PassesOutlastSeveralSegmentLifetimes) {
  StartCluster(MakeDenseModel(/*layer_count=*/3, /*layer_size=*/24),
               {.steps = {.segment_lifetime_versions = 8}});
  // The coordinator must fetch the segment before it can renew it.
  run_->cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
    return !message.has_segment() || receiver != run_->cluster.GetCoordinator() ||
           sender == receiver;
  });
  SetSliceDuration(GetParam() * 15ms);
  const uint64_t first_version = run_->cluster.decision().record().version();
  SendBatches({MakeBatch(model::kMaxRowsPerRequest)});
  EXPECT_EQ(GetAppliedRowCount(), model::kMaxRowsPerRequest);
  EXPECT_GT(run_->cluster.decision().record().state().version(), first_version + 16);
  ExpectReplay();
}

// Whichever of the last two servers is in the view fails before the attempt can end.
TEST_P(LongBatchTest, ServersThatFailInTurnStayOutUntilTheStepCommits) {
  StartCluster(MakeDenseModel(/*layer_count=*/3, /*layer_size=*/24), {.stability_window = 1s});
  SetSliceDuration(45ms);
  SendUntilAnswered(MakeBatch(model::kMaxRowsPerRequest));
  for (uint32_t index = 0; index < 30 && answer_count_ == 0; ++index) {
    run_->scheduler.RunFor(3s);
    const NodeId server(1 + index % 2);
    if (server.value() < GetParam()) run_->cluster.Kill(server, Crash::kProcess, 100ms);
  }
  EXPECT_EQ(GetAppliedRowCount(), model::kMaxRowsPerRequest);
}

class ThreeReplicaLongBatchTest : public LongBatchTest {
 protected:
  // Pauses one server at a time, while a long batch runs.
  void PauseServersInTurn(uint32_t pause_count, Duration pause_duration) {
    StartCluster(MakeDenseModel(/*layer_count=*/3, /*layer_size=*/24), {});
    SetSliceDuration(45ms);
    SendUntilAnswered(MakeBatch(model::kMaxRowsPerRequest));
    run_->scheduler.RunFor(2s);
    for (uint32_t index = 0; index < pause_count; ++index) {
      run_->cluster.Pause(NodeId(index % 3), pause_duration);
      run_->scheduler.RunFor(pause_duration + 2s);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, ThreeReplicaLongBatchTest, testing::Values(3));

TEST_P(ThreeReplicaLongBatchTest, PausedServersScoreAgainBeforeTheStepCommits) {
  PauseServersInTurn(2, 2s);
  EXPECT_EQ(GetAppliedRowCount(), 0);
  EXPECT_EQ(runtime::ServerSet(run_->cluster.decision().record().view()).ListServers().size(), 3);
}

TEST_P(ThreeReplicaLongBatchTest, PausesInTurnStopNeitherScoresNorTheBatch) {
  PauseServersInTurn(15, 2s);
  EXPECT_EQ(GetAppliedRowCount(), model::kMaxRowsPerRequest);
  EXPECT_EQ(SendBatches({}).failed_batch_count, 0);
}

TEST_P(ThreeReplicaLongBatchTest, LongPausesInTurnRefuseNoBatch) {
  PauseServersInTurn(24, 4s);
  EXPECT_TRUE(run_->scheduler.RunUntil([&] { return GetAppliedRowCount() != 0; }, 60s));
  EXPECT_EQ(SendBatches({}).failed_batch_count, 0);
}

// A row visits 100 connections, and activates 100 neurons.
TEST_P(LongBatchTest, ActiveNeuronsCountTowardTheWorkBudget) {
  StartCluster(MakeDenseModel(/*layer_count=*/2, /*layer_size=*/100),
               {.steps = {.max_batch_visit_count = 300'000, .max_batch_work = 600'000}});
  run_->history.AllowAnyRejection();
  EXPECT_EQ(SendBatches({MakeBatch(2000), MakeBatch(100)}).rejected_batch_count, 1);
  EXPECT_EQ(GetAppliedRowCount(), 100);
}

TEST_P(LongBatchTest, BatchOverTheWorkLimitDoesNotChangeTheFeedBalance) {
  StartCluster(MakeDenseModel(/*layer_count=*/2, /*layer_size=*/100),
               {.steps = {.max_batch_visit_count = 100'000}});
  AdminClient admin(*run_);
  wire::AdminRequest request = MakeAdminRequest(wire::AdminRequest::SET_RUN_LIMITS);
  request.set_feed_burst_rows(8);
  request.set_feed_interval_rows(400);
  admin.Commit(request);
  const auto get_balance = [&] {
    return runtime::ReadFeedBalance(run_->cluster.decision().record().feed_balance());
  };
  const auto send_rows = [&](uint32_t row_count, char label) {
    runtime::TrainRequest batch = MakeBatch(row_count);
    batch.labels.assign(row_count, label);
    return SendBatches({batch});
  };
  send_rows(6, 1);
  const model::FeedBalance balance = get_balance();
  ASSERT_GT(balance.surplus_rows, 0);
  EXPECT_EQ(send_rows(2000, 0).rejected_batch_count, 1);
  EXPECT_EQ(get_balance(), balance);
  EXPECT_EQ(send_rows(2, 0).acknowledged_batch_count, 1);
  EXPECT_LT(get_balance().surplus_rows, balance.surplus_rows);
}

TEST_P(LongBatchTest, BatchOverTheMemoryBudgetIsRejected) {
  StartCluster(MakeDenseModel(/*layer_count=*/2, /*layer_size=*/400),
               {.steps = {.base_step_memory_bytes = 2'000'000}});
  run_->history.AllowAnyRejection();
  const std::string view = run_->cluster.decision().record().view();
  EXPECT_EQ(SendBatches({MakeBatch(5), MakeBatch(400), MakeBatch(7)}).rejected_batch_count, 1);
  EXPECT_EQ(GetAppliedRowCount(), 12);
  EXPECT_EQ(run_->cluster.decision().record().view(), view);
}

TEST_P(LongBatchTest, IncompleteGroupRejectsNoBatchForItsMemory) {
  StartCluster(MakeDenseModel(/*layer_count=*/2, /*layer_size=*/400),
               {.steps = {.base_step_memory_bytes = 2'000'000}});
  run_->history.AllowAnyRejection();
  run_->cluster.Kill(NodeId(0), Crash::kProcess, 10s);
  run_->scheduler.RunFor(2s);
  SendUntilAnswered(MakeBatch(400));
  run_->scheduler.RunFor(7s);
  EXPECT_EQ(answer_count_, 0);
  EXPECT_TRUE(run_->scheduler.RunUntil([&] { return answer_count_ == 1; }, 20s));
}

// A server reports that it is over the budget once it has got over 40% of the batch's 30 passes.
TEST_P(ThreeReplicaLongBatchTest, SlowReplicasGetNoBatchRejectedForItsMemory) {
  StartCluster(MakeDenseModel(/*layer_count=*/2, /*layer_size=*/100),
               {.steps = {.training_pass_size = 32, .max_training_pass_size = 32}});
  run_->history.AllowAnyRejection();
  for (const uint32_t id : {1, 2}) run_->cluster.GetMachine(NodeId(id)).slice_duration = 10ms;
  for (int index = 0; index < 20; ++index) SendBatches({MakeBatch(90)});
  run_->cluster.GetMachine(NodeId(0)).slice_duration = 2ms;
  std::map<std::pair<wire::AttemptId, NodeId>, std::set<uint32_t>> pass_numbers;
  size_t report_count = 0;
  run_->cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
    if (const wire::StageRequest& request = message.stage_request(); request.has_attempt()) {
      pass_numbers[{request.attempt(), receiver}].insert(request.rank());
    }
    if (pass_numbers[{message.server_status().attempt_progress().attempt(), sender}].size() > 12) {
      message.mutable_server_status()->mutable_attempt_progress()->set_exceeded_memory_budget(1);
      ++report_count;
    }
    return true;
  });
  const ClientCounters counters = SendBatches({MakeBatch(30 * 32)});
  run_->cluster.set_interceptor(nullptr);
  EXPECT_GT(report_count, 0);
  EXPECT_EQ(counters.acknowledged_batch_count, 1);
}

// A server reports that it is over the budget unless the replicas can have equally many passes.
TEST_P(ThreeReplicaLongBatchTest, UnevenPassCountGetsNoBatchRejectedForItsMemory) {
  StartCluster(MakeDenseModel(/*layer_count=*/2, /*layer_size=*/100), {});
  run_->history.AllowAnyRejection();
  std::map<wire::AttemptId, size_t> pass_counts;
  run_->cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
    if (message.has_training_request()) {
      pass_counts[message.training_request().attempt()] += message.training_request().passes_size();
    }
    const auto has_uneven_passes = [&](const wire::AttemptId& attempt) {
      return pass_counts[attempt] % GetParam() != 0;
    };
    if (has_uneven_passes(message.server_status().attempt_progress().attempt())) {
      message.mutable_server_status()->mutable_attempt_progress()->set_exceeded_memory_budget(1);
    }
    return !message.has_prepare() || !has_uneven_passes(message.prepare().first_attempt());
  });
  for (const uint32_t row_count : {6, 40, 100}) {
    EXPECT_EQ(SendBatches({MakeBatch(row_count)}).acknowledged_batch_count, 1) << row_count;
  }
  run_->cluster.set_interceptor(nullptr);
}

// The old values of committed steps share the memory budget.
class ConsecutiveStepsTest : public LongBatchTest {
 protected:
  static constexpr uint64_t kBaseBytes = 2'000'000;

  void SetUp() override {
    StartCluster(MakeDenseModel(/*layer_count=*/2, /*layer_size=*/400),
                 {.steps = {.base_step_memory_bytes = kBaseBytes}});
    run_->cluster.set_interceptor([this](NodeId, NodeId, wire::Envelope& message) {
      peak_bytes_ = std::max(peak_bytes_, message.server_status().report().parameter_bytes());
      is_writing_checkpoint_ |= message.server_status().storage().is_writing_checkpoint();
      return true;
    });
    run_->scheduler.RunFor(1s);
    idle_bytes_ = peak_bytes_;
  }

  void SendConsecutiveBatches(uint32_t batch_count, uint32_t row_count) {
    const uint64_t expected_row_count = GetAppliedRowCount() + batch_count * row_count;
    for (uint32_t index = 0; index < batch_count; ++index) {
      SendBatches({MakeBatch(row_count, row_count * index)});
    }
    run_->scheduler.RunFor(200ms);
    EXPECT_EQ(GetAppliedRowCount(), expected_row_count);
  }

  uint64_t idle_bytes_ = 0;
  uint64_t peak_bytes_ = 0;
  bool is_writing_checkpoint_ = false;
};
INSTANTIATE_TEST_SUITE_P(ReplicaCounts, ConsecutiveStepsTest, testing::Values(1, 3));

TEST_P(ConsecutiveStepsTest, StayWithinTheMemoryBudget) {
  SendConsecutiveBatches(/*batch_count=*/100, /*row_count=*/20);
  EXPECT_LE(peak_bytes_, idle_bytes_ * 5 / 4 + kBaseBytes);
}

TEST_P(ConsecutiveStepsTest, StayWithinTheMemoryBudgetDuringASlowCheckpoint) {
  SendConsecutiveBatches(/*batch_count=*/1, /*row_count=*/20);
  run_->cluster.GetMachine(NodeId(0)).write_resume_time = run_->scheduler.now() + 15s;
  AdminClient admin(*run_);
  admin.Start(MakeAdminRequest(wire::AdminRequest::CREATE_SNAPSHOT));
  ASSERT_TRUE(run_->scheduler.RunUntil([&] { return is_writing_checkpoint_; }, 2s));
  SendConsecutiveBatches(/*batch_count=*/40, /*row_count=*/20);
  EXPECT_TRUE(run_->scheduler.RunUntil([&] { return admin.is_idle(); }, 30s));
  EXPECT_LE(peak_bytes_, idle_bytes_ * 5 / 4 + kBaseBytes);
}

// The first server writes the checkpoint. With three replicas, another one owns the steps.
TEST_P(ConsecutiveStepsTest, HistoryIsFullFromBelowTheBudgetUntilItsMemoryIsFreed) {
  SendConsecutiveBatches(/*batch_count=*/1, /*row_count=*/20);
  run_->cluster.GetMachine(NodeId(0)).write_resume_time = run_->scheduler.now() + 15s;
  AdminClient admin(*run_);
  admin.Start(MakeAdminRequest(wire::AdminRequest::CREATE_SNAPSHOT));
  ASSERT_TRUE(run_->scheduler.RunUntil([&] { return is_writing_checkpoint_; }, 2s));
  std::optional<uint64_t> full_bytes;
  uint32_t resume_count = 0;
  run_->cluster.set_interceptor([&](NodeId sender, NodeId, wire::Envelope& message) {
    if (sender != NodeId(0) || !message.has_server_status()) return true;
    const uint64_t byte_count = message.server_status().report().parameter_bytes();
    peak_bytes_ = std::max(peak_bytes_, byte_count);
    if (message.server_status().attempt_progress().is_history_full()) {
      full_bytes = byte_count;
    } else if (full_bytes) {
      EXPECT_LT(byte_count, *std::exchange(full_bytes, std::nullopt));
      ++resume_count;
    }
    return true;
  });
  SendConsecutiveBatches(/*batch_count=*/40, /*row_count=*/20);
  EXPECT_TRUE(run_->scheduler.RunUntil([&] { return admin.is_idle(); }, 30s));
  run_->cluster.set_interceptor(nullptr);
  EXPECT_GT(resume_count, 0);
  // This equals the budget, which includes the line copies in idle_bytes_.
  EXPECT_LE(peak_bytes_, idle_bytes_ + kBaseBytes + idle_bytes_ / 10);
}

TEST_P(ConsecutiveStepsTest, BatchThatFitsAloneIsNotRejected) {
  SendConsecutiveBatches(/*batch_count=*/10, /*row_count=*/20);
  SendConsecutiveBatches(/*batch_count=*/3, /*row_count=*/60);
}

// No replayed step is dropped, so those that start before the server's next report come on top.
TEST_P(ConsecutiveStepsTest, ReplayWaitsForOldValuesToExpire) {
  SendConsecutiveBatches(/*batch_count=*/60, /*row_count=*/20);
  run_->LoseAllPower(100ms);
  run_->ExpectProgress();
  EXPECT_LE(peak_bytes_, idle_bytes_ * 5 / 4 + 2 * kBaseBytes);
}

TEST_P(LongBatchTest, StepOverTheMemoryBudgetIsSplit) {
  StartCluster(MakeDenseModel(/*layer_count=*/2, /*layer_size=*/400),
               {.steps = {.base_step_memory_bytes = 2'000'000}});
  std::vector<runtime::TrainRequest> batches;
  for (uint32_t input = 0; input < 400; input += 10) batches.push_back(MakeBatch(10, input));
  SendBatches(batches);
  EXPECT_EQ(GetAppliedRowCount(), 400);
  EXPECT_GT(run_->coverage.GetCount(Branch::kStepSplit), 0);
}

TEST_P(LongBatchTest, ReplayHasNoMemoryBudget) {
  StartCluster(MakeDenseModel(/*layer_count=*/2, /*layer_size=*/400),
               {.steps = {.base_step_memory_bytes = 0}});
  run_->cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
    if (message.has_stage_request()) message.mutable_stage_request()->set_is_replay(true);
    return true;
  });
  SendBatches({MakeBatch(400)});
  EXPECT_EQ(GetAppliedRowCount(), 400);
  SetSliceDuration(10ms);
  ExpectReplay();
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, LongBatchTest, testing::Values(1, 3));

}  // namespace
}  // namespace neurocut::simulation
