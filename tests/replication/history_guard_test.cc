#include "replication/history_guard.h"

#include <gmock/gmock.h>

#include "replication/lineage.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut::replication {
namespace {

using testing::HasSubstr;

// Each record starts an epoch.
wire::Record MakeSuccessor(const wire::Record& previous, uint64_t epoch_id) {
  wire::Record record = previous;
  record.set_version(previous.version() + 1);
  record.set_epoch(previous.epoch() + 1);
  record.set_previous_record_hash(HashRecord(previous));
  record.set_arithmetic_version(model::kArithmeticVersion);
  AppendEpochStart(epoch_id, record);
  return record;
}

wire::AcceptedLoss MakeLossAfter(const wire::Record& record) {
  wire::AcceptedLoss loss;
  loss.set_epoch(1'000'000);
  loss.set_cluster_id("accepted");
  loss.set_first_version(record.version() + 1);
  return loss;
}

class HistoryGuardTest : public testing::Test, public runtime::ConsensusRegister {
 protected:
  HistoryGuardTest() {
    environment_.RunAllJobs();
    log_.AddRecord(head_);
  }

  void CompareAndSwap(int64_t expected_revision, std::string /*bytes*/, Handler on_done) override {
    EXPECT_EQ(expected_revision, kImpossibleRevision);
    on_read_ = std::move(on_done);
  }

  void AdvanceGuard(Duration duration) {
    environment_.AdvanceTime(duration);
    guard_.Advance(/*has_recent_commit=*/false);
  }

  void FinishRead(const wire::Record& record, const wire::AcceptedLoss& loss = {}) {
    ASSERT_TRUE(on_read_);
    wire::Decision decision;
    *decision.mutable_record() = record;
    *decision.mutable_accepted_loss() = loss;
    std::exchange(on_read_, nullptr)(runtime::RegisterValue{1, decision.SerializeAsString()});
  }

  const runtime::Topology topology_{
      .controller_count = 2, .names = {"server-0", "controller-0", "controller-1", "gateway-0"}};
  const NodeId gateway_ = topology_.GetGateway(0);
  const Duration timeout_ = runtime::Tuning().GetStatusTimeout(topology_);
  FakeEnvironment environment_{topology_, topology_.GetController(0)};
  simulation::SimulatedDisk disk_;
  LogReplica log_{environment_, disk_, AppliedBatchTable(Version())};
  LineageChecker lineage_{topology_, log_};
  HistoryGuard guard_{environment_, *this, log_, lineage_, disk_, {"cluster"}};
  const wire::Record head_ = MakeSuccessor({}, 1);
  Handler on_read_;
};

TEST_F(HistoryGuardTest, ConfirmsWhenEveryNodeHasReported) {
  EXPECT_TRUE(guard_.CheckGateway(gateway_, MakeRecordId(head_)));
  AdvanceGuard(0s);
  EXPECT_FALSE(guard_.is_confirmed());
  EXPECT_TRUE(guard_.CheckServer(NodeId(0), {}));
  AdvanceGuard(0s);
  EXPECT_TRUE(guard_.is_confirmed());
}

TEST_F(HistoryGuardTest, ConfirmsWithoutSilentNodesAfterTheTimeout) {
  AdvanceGuard(0s);
  AdvanceGuard(timeout_ - 1ms);
  EXPECT_FALSE(guard_.is_confirmed());
  AdvanceGuard(1ms);
  EXPECT_TRUE(guard_.is_confirmed());
}

TEST_F(HistoryGuardTest, LaggingLogAndClaimAfterTheReadAreNoLoss) {
  const wire::Record next = MakeSuccessor(head_, 2);
  EXPECT_FALSE(guard_.CheckGateway(gateway_, MakeRecordId(next)));
  AdvanceGuard(timeout_);
  wire::ServerStatus status;
  *status.mutable_seen_record() = MakeRecordId(MakeSuccessor(next, 3));
  EXPECT_FALSE(guard_.CheckServer(NodeId(0), status));
  FinishRead(next);
  EXPECT_FALSE(guard_.lost_commit());

  AdvanceGuard(timeout_);
  EXPECT_FALSE(guard_.is_confirmed());
  FinishRead(next);
  EXPECT_THAT(guard_.lost_commit().value().error(),
              HasSubstr("server-0 has seen version 3, but their log ends at version 2"));
}

TEST_F(HistoryGuardTest, FailsOnAControllerOfAnotherHistory) {
  wire::Heartbeat heartbeat;
  *heartbeat.mutable_head() = MakeSuccessor(head_, 2);
  guard_.CheckController(topology_.GetController(1), heartbeat);
  EXPECT_FALSE(guard_.lost_commit());
  *heartbeat.mutable_head() = MakeSuccessor(MakeSuccessor({}, 3), 4);
  guard_.CheckController(topology_.GetController(1), heartbeat);
  EXPECT_THAT(guard_.lost_commit().value().error(), HasSubstr("controller-1 has seen version 2"));
}

TEST_F(HistoryGuardTest, DefersARecordThatPrecedesTheLineageUntilTheTableHasIt) {
  const wire::Record old_record = MakeSuccessor(head_, 2);
  wire::Record record = old_record;
  for (int index = 0; index < kMaxLineageSize; ++index) record = MakeSuccessor(record, 3 + index);
  EXPECT_EQ(record.lineage_size(), kMaxLineageSize);
  EXPECT_EQ(FindEpochStart(record, old_record.version()), nullptr);
  log_.AddRecord(record);
  AdvanceGuard(0s);
  AdvanceGuard(timeout_);
  ASSERT_TRUE(guard_.is_confirmed());
  EXPECT_FALSE(guard_.CheckGateway(gateway_, MakeRecordId(old_record)));
  EXPECT_FALSE(guard_.is_stopped());
  EXPECT_TRUE(environment_.TakeMessages().empty());
  EXPECT_FALSE(HaveDiverged(old_record, record));
}

TEST_F(HistoryGuardTest, ChecksAnOlderRecordByTheFullLineage) {
  const wire::Record old_record = MakeSuccessor(head_, 2);
  wire::Record record = old_record;
  AppliedBatchTable table{Version()};
  for (int index = 0; index < kMaxLineageSize; ++index) {
    record = MakeSuccessor(record, 3 + index);
    table.ApplyRecord(record, {});
  }
  log_.InstallAppliedBatchTable(table.MakeSnapshot());
  log_.AddRecord(record);
  EXPECT_TRUE(guard_.CheckGateway(gateway_, MakeRecordId(old_record)));
  EXPECT_FALSE(guard_.CheckGateway(gateway_, MakeRecordId(MakeSuccessor(head_, 99))));
  EXPECT_TRUE(guard_.lost_commit());
}

TEST_F(HistoryGuardTest, NamesALostStateThatPrecedesTheLogByItsAttemptNumber) {
  constexpr uint64_t kKeptEpochId = uint64_t{1} << 60;
  constexpr uint64_t kLostEpochId = uint64_t{1} << 61;
  const wire::Record old_record = MakeSuccessor(head_, kKeptEpochId);
  wire::Record record = old_record;
  AppliedBatchTable table{Version()};
  for (int index = 0; index < kMaxLineageSize; ++index) {
    record = MakeSuccessor(record, 3 + index);
    table.ApplyRecord(record, {});
  }
  log_.InstallAppliedBatchTable(table.MakeSnapshot());
  log_.AddRecord(record);

  wire::ServerStatus status;
  wire::AcceptedLoss& loss = *status.mutable_seen_record()->mutable_accepted_loss();
  loss.set_epoch(1'000'000);
  loss.set_first_version(record.version() + 1);
  guard_.ObserveAcceptedLoss(loss);
  wire::StateId& state = *status.mutable_storage()->add_checkpoints()->mutable_state();
  state.set_version(old_record.version());
  state.mutable_attempt()->set_epoch(old_record.epoch());
  const auto is_kept = [&](uint64_t attempt_number) {
    state.mutable_attempt()->set_number(attempt_number);
    return guard_.CheckServer(NodeId(0), status);
  };
  EXPECT_TRUE(is_kept(GetFirstAttemptNumber(kKeptEpochId)));
  EXPECT_TRUE(is_kept(GetFirstAttemptNumber(kKeptEpochId) + 7));
  EXPECT_TRUE(is_kept(7));  // As an earlier release numbered it.
  EXPECT_FALSE(is_kept(GetFirstAttemptNumber(kLostEpochId) + 7));
  EXPECT_FALSE(is_kept(GetFirstAttemptNumber(0) + 7));
  EXPECT_FALSE(guard_.lost_commit());
}

TEST_F(HistoryGuardTest, AcceptedLossInTheRegisterAloneDoesNotHalt) {
  const wire::Record next = MakeSuccessor(head_, 2);
  log_.AddRecord(next);
  guard_.CheckGateway(gateway_, MakeRecordId(MakeSuccessor(next, 3)));
  AdvanceGuard(timeout_);
  FinishRead(head_, MakeLossAfter(head_));
  EXPECT_EQ(environment_.halt_error(), OkStatus());
  EXPECT_EQ(guard_.accepted_loss().epoch(), 0);
}

TEST_F(HistoryGuardTest, RejectsAnAcceptedLossThatARestoredRegisterHasDropped) {
  wire::Heartbeat heartbeat;
  *heartbeat.mutable_head() = head_;
  *heartbeat.mutable_accepted_loss() = MakeLossAfter(head_);
  wire::Record next = MakeSuccessor(head_, 2);
  next.set_epoch(heartbeat.accepted_loss().epoch() + 1001);
  log_.AddRecord(next);
  EXPECT_FALSE(guard_.CheckController(topology_.GetController(1), heartbeat));
  EXPECT_EQ(guard_.accepted_loss().epoch(), 0);
}

TEST_F(HistoryGuardTest, HaltsForOneControllersAcceptedLossOnceMostOtherNodesReportIt) {
  log_.AddRecord(MakeSuccessor(head_, 2));
  wire::Heartbeat heartbeat;
  *heartbeat.mutable_head() = head_;
  *heartbeat.mutable_accepted_loss() = MakeLossAfter(head_);
  wire::ServerStatus status;
  *status.mutable_seen_record()->mutable_accepted_loss() = heartbeat.accepted_loss();
  guard_.CheckGateway(gateway_, status.seen_record());
  guard_.CheckController(topology_.GetController(1), heartbeat);
  guard_.CheckServer(NodeId(0), status);
  EXPECT_EQ(environment_.halt_error(), OkStatus());
  guard_.CheckController(topology_.GetController(1), heartbeat);
  EXPECT_TRUE(absl::IsDataLoss(environment_.halt_error()));
}

TEST_F(HistoryGuardTest, ReportsOfNodesThatAreDownDoNotHalt) {
  log_.AddRecord(MakeSuccessor(head_, 2));
  wire::Heartbeat heartbeat;
  *heartbeat.mutable_head() = head_;
  *heartbeat.mutable_accepted_loss() = MakeLossAfter(head_);
  wire::ServerStatus status;
  *status.mutable_seen_record()->mutable_accepted_loss() = heartbeat.accepted_loss();
  guard_.CheckServer(NodeId(0), status);
  environment_.AdvanceTime(timeout_);
  guard_.CheckGateway(gateway_, status.seen_record());
  guard_.CheckController(topology_.GetController(1), heartbeat);
  EXPECT_EQ(environment_.halt_error(), OkStatus());
}

// Two restores of one backup, whose acceptances have the same epoch.
TEST_F(HistoryGuardTest, AcceptanceNeedsTheHistoryToKeepInAnyOrderOfReports) {
  for (const bool is_reversed : {false, true}) {
    for (const std::string kept_id : {"", "unknown", "cluster", "second"}) {
      HistoryGuard guard(environment_, *this, log_, lineage_, disk_, {"cluster", "first", kept_id});
      wire::RecordId id;
      *id.mutable_accepted_loss() = MakeLossAfter(head_);
      for (const bool is_first : {!is_reversed, is_reversed}) {
        id.mutable_accepted_loss()->set_cluster_id(is_first ? "first" : "second");
        guard.CheckGateway(gateway_, id);
      }
      EXPECT_THAT(guard.DescribeStop(),
                  testing::AllOf(HasSubstr("History cluster"), HasSubstr("History first"),
                                 HasSubstr("History second"), HasSubstr("commits first --keep")));
      guard.Advance(/*has_recent_commit=*/false);
      environment_.AdvanceTime(timeout_);
      environment_.Halt(OkStatus());
      guard.Advance(/*has_recent_commit=*/false);
      EXPECT_EQ(guard.is_acceptance_requested(), kept_id == "cluster");
      EXPECT_EQ(guard.is_stopped(), kept_id != "cluster");
      EXPECT_EQ(absl::IsDataLoss(environment_.halt_error()), kept_id == "second");
    }
  }
}

TEST_F(HistoryGuardTest, GivesUpOnlyTheAcceptancesThatTheOwnOneReplaces) {
  const auto make_loss = [&](wire::AcceptedLoss loss, uint64_t epoch, const std::string& id) {
    loss.set_epoch(epoch);
    loss.set_cluster_id(id);
    loss.set_first_version(head_.version() + 1);
    return loss;
  };
  const auto report_loss = [&](const wire::AcceptedLoss& loss) {
    wire::RecordId id;
    *id.mutable_accepted_loss() = loss;
    guard_.CheckGateway(gateway_, id);
  };
  std::vector losses = {make_loss({}, 10, "first")};
  guard_.ObserveAcceptedLoss(losses.back());
  for (const uint64_t epoch : {20, 30, 40, 60}) {
    losses.push_back(make_loss(guard_.MakeNextLoss(), epoch, std::to_string(epoch)));
    guard_.ObserveAcceptedLoss(losses.back());
  }
  std::ranges::for_each(losses, report_loss);
  EXPECT_FALSE(guard_.is_stopped());

  const wire::AcceptedLoss foreign_loss = make_loss({}, 50, "foreign");
  report_loss(foreign_loss);
  ASSERT_TRUE(guard_.is_stopped());
  EXPECT_THAT(guard_.DescribeStop(), HasSubstr("History foreign"));
  guard_.ObserveAcceptedLoss(make_loss(guard_.MakeNextLoss(), 70, "last"));
  AdvanceGuard(0s);
  report_loss(foreign_loss);
  EXPECT_FALSE(guard_.is_stopped());
}

// Before log format 5, an acceptance has no replaced_cluster_ids.
TEST_F(HistoryGuardTest, AcceptanceOfAnEarlierReleaseReplacesOnlyItsProvenAncestors) {
  const auto accept_loss = [](const wire::Record& previous, uint64_t epoch, uint64_t epoch_id) {
    wire::Record record = MakeSuccessor(previous, epoch_id);
    record.set_epoch(epoch);
    record.mutable_accepted_loss()->set_epoch(epoch);
    record.mutable_accepted_loss()->set_cluster_id(std::to_string(epoch_id));
    record.mutable_accepted_loss()->set_first_version(record.version());
    return record;
  };
  const wire::Record ancestor = accept_loss(head_, 10, 2);
  log_.AddRecord(ancestor);
  log_.AddRecord(accept_loss(ancestor, 20, 3));
  wire::Record lost_record = ancestor;
  lost_record.set_version(100);

  // Accepted later, on a backup from before `ancestor`, and so with a lower epoch.
  const wire::Record foreign = accept_loss(head_, 10, 99);
  wire::RecordId id_without_record;
  *id_without_record.mutable_accepted_loss() = foreign.accepted_loss();
  wire::RecordId id_with_common_record = MakeRecordId(head_);
  id_with_common_record.MergeFrom(id_without_record);

  for (const auto& [id, expects_stop] :
       {std::pair(MakeRecordId(ancestor), false), std::pair(MakeRecordId(lost_record), false),
        std::pair(MakeRecordId(foreign), true), std::pair(id_without_record, true),
        std::pair(id_with_common_record, true)}) {
    SCOPED_TRACE(id.ShortDebugString());
    simulation::SimulatedDisk disk;
    HistoryGuard guard(environment_, *this, log_, lineage_, disk, {"cluster"});
    guard.ObserveAcceptedLoss(log_.head()->accepted_loss());
    EXPECT_FALSE(guard.CheckGateway(gateway_, id));
    guard.Advance(/*has_recent_commit=*/false);
    environment_.RunAllJobs();
    ASSERT_EQ(guard.is_stopped(), expects_stop);
    if (!expects_stop) continue;
    EXPECT_THAT(guard.DescribeStop(),
                testing::AllOf(HasSubstr("History 99"), HasSubstr("--keep-history")));
  }
}

TEST_F(HistoryGuardTest, FailsOnAHeadWithoutALineageFromAfterTheUpgrade) {
  wire::Heartbeat heartbeat;
  heartbeat.mutable_head()->set_version(head_.version() + 1000);
  EXPECT_FALSE(guard_.CheckController(topology_.GetController(1), heartbeat));
  EXPECT_TRUE(guard_.is_stopped());
}

TEST_F(HistoryGuardTest, CopiedDirectoryNeedsAnOriginalOrAConfirmedPeer) {
  for (const auto& [origin, is_peer_confirmed, expected] :
       {std::tuple(wire::COPIED_DIRECTORY, false, false),
        std::tuple(wire::UNKNOWN_ORIGIN, false, false),
        std::tuple(wire::ORIGINAL_DIRECTORY, false, true),
        std::tuple(wire::COPIED_DIRECTORY, true, true)}) {
    HistoryGuard guard(environment_, *this, log_, lineage_, disk_,
                       {.cluster_id = "cluster", .directory_origin = wire::COPIED_DIRECTORY});
    guard.CheckGateway(gateway_, {});
    guard.CheckServer(NodeId(0), {});
    guard.Advance(/*has_recent_commit=*/false);
    EXPECT_FALSE(guard.is_confirmed() || guard.is_stopped()) << "the peer has yet to report";
    wire::Heartbeat heartbeat;
    heartbeat.set_directory_origin(origin);
    heartbeat.set_has_lost_coordinator(is_peer_confirmed);
    guard.CheckController(topology_.GetController(1), heartbeat);
    guard.Advance(/*has_recent_commit=*/false);
    EXPECT_EQ(guard.is_confirmed(), expected);
    EXPECT_EQ(guard.is_stopped(), !expected);
  }
}

// A controller whose history continues `record` for `election_count` epochs.
struct LaterController {
  LaterController(const runtime::Topology& topology, wire::Record record, int election_count)
      : environment(topology, topology.GetController(1)) {
    environment.RunAllJobs();
    for (int index = 0; index < election_count; ++index) {
      record = MakeSuccessor(record, 100 + index);
      table.ApplyRecord(record, {});
    }
    log.AddRecord(record);
  }

  void InstallTable() { log.InstallAppliedBatchTable(table.MakeSnapshot()); }

  wire::Heartbeat AnswerHeartbeat(const wire::Record& peer_head) {
    wire::Heartbeat heartbeat;
    *heartbeat.mutable_head() = peer_head;
    lineage.CompareHeartbeat(environment.topology().GetController(0), heartbeat);
    *heartbeat.mutable_head() = *log.head();
    lineage.FillHeartbeat(heartbeat);
    return heartbeat;
  }

  FakeEnvironment environment;
  simulation::SimulatedDisk disk;
  AppliedBatchTable table{Version()};
  LogReplica log{environment, disk, AppliedBatchTable(Version())};
  LineageChecker lineage{environment.topology(), log};
};

TEST_F(HistoryGuardTest, AcceptsAMuchLaterHeadOnlyIfItsAncestorIsTheOwnHead) {
  LaterController peer(topology_, head_, 2 * kMaxLineageSize);
  EXPECT_FALSE(guard_.CheckController(peer.environment.self(), peer.AnswerHeartbeat(head_)));
  peer.InstallTable();
  EXPECT_TRUE(guard_.CheckController(peer.environment.self(), peer.AnswerHeartbeat(head_)));

  log_.AddRecord(MakeSuccessor(head_, 2));
  EXPECT_FALSE(guard_.CheckController(peer.environment.self(), peer.AnswerHeartbeat(head_)));
  EXPECT_FALSE(guard_.lost_commit());
  EXPECT_EQ(lineage_.CompareRecord(*peer.log.head()), HistoryRelation::kUnknown);

  EXPECT_FALSE(guard_.CheckController(peer.environment.self(), peer.AnswerHeartbeat(*log_.head())));
  EXPECT_TRUE(guard_.lost_commit());
  EXPECT_EQ(lineage_.CompareRecord(*peer.log.head()), HistoryRelation::kDiverged);
  EXPECT_EQ(lineage_.CompareRecords(head_, *peer.log.head()), HistoryRelation::kUnknown);
}

TEST_F(HistoryGuardTest, ComparesAHeadThatTheLaterLogLacksByItsNextRecord) {
  LaterController peer(topology_, head_, 2 * kMaxLineageSize);
  peer.log.AddRecord(*LaterController(topology_, head_, 1).log.head());
  EXPECT_EQ(peer.lineage.CompareRecord(head_), HistoryRelation::kSame);
  EXPECT_EQ(peer.lineage.CompareRecord(MakeSuccessor({}, 99)), HistoryRelation::kDiverged);
  EXPECT_TRUE(guard_.CheckController(peer.environment.self(), peer.AnswerHeartbeat(head_)));
}

TEST_F(HistoryGuardTest, RefusesAHeadBeyondTheFullLineageWithoutStopping) {
  LaterController peer(topology_, head_, kMaxFullLineageSize);
  peer.InstallTable();
  EXPECT_EQ(peer.lineage.CompareRecord(head_), HistoryRelation::kUnknown);
  EXPECT_FALSE(guard_.CheckController(peer.environment.self(), peer.AnswerHeartbeat(head_)));
  EXPECT_FALSE(guard_.lost_commit());
}

TEST_F(HistoryGuardTest, RefusesANodeWhoseEpochTheFullLineageHasDropped) {
  const wire::Record kept_record = MakeSuccessor(head_, 2);
  const LaterController present(topology_, kept_record, kMaxFullLineageSize);
  log_.InstallAppliedBatchTable(present.table.MakeSnapshot());
  log_.AddRecord(*present.log.head());
  guard_.Advance(/*has_recent_commit=*/true);
  wire::ServerStatus status;
  *status.mutable_seen_record() = MakeRecordId(MakeSuccessor(head_, 99));
  EXPECT_FALSE(guard_.CheckGateway(gateway_, status.seen_record()));
  EXPECT_FALSE(guard_.CheckServer(NodeId(0), status));
  EXPECT_FALSE(guard_.is_stopped());
  const auto messages = environment_.TakeMessages();
  ASSERT_EQ(messages.size(), 2);
  for (const auto& [receiver, message] : messages) {
    EXPECT_THAT(message.loss_notice().refusal(), HasSubstr(topology_.GetName(receiver)));
  }

  // An empty node passes, and so does a current one that holds a snapshot of that age.
  EXPECT_TRUE(guard_.CheckGateway(gateway_, {}));
  *status.mutable_seen_record() = MakeRecordId(*present.log.head());
  wire::StateId& state = *status.mutable_storage()->add_checkpoints()->mutable_state();
  state.set_version(kept_record.version());
  state.mutable_attempt()->set_epoch(kept_record.epoch());
  EXPECT_TRUE(guard_.CheckServer(NodeId(0), status));

  // The full lineage still has the epoch of the next version.
  EXPECT_FALSE(guard_.CheckGateway(gateway_, MakeRecordId(MakeSuccessor(kept_record, 99))));
  EXPECT_TRUE(guard_.lost_commit());
}

TEST_F(HistoryGuardTest, RefusesAHeadIfAnEarlierReleaseDroppedItsEpoch) {
  wire::Record lost_record = MakeSuccessor({}, 99);
  ASSERT_TRUE(HaveDiverged(head_, lost_record));
  // An earlier release kept no full lineage during these elections.
  for (int index = 0; index < kMaxLineageSize; ++index) {
    lost_record = MakeSuccessor(lost_record, 2 + index);
  }
  LaterController peer(topology_, lost_record, 1);
  peer.InstallTable();
  EXPECT_FALSE(guard_.CheckController(peer.environment.self(), peer.AnswerHeartbeat(head_)));
  EXPECT_EQ(peer.lineage.CompareRecord(head_), HistoryRelation::kUnknown);
  EXPECT_FALSE(guard_.lost_commit());
}

TEST_F(HistoryGuardTest, AcceptedLossProvesThatAMuchLaterRecordHasDiverged) {
  const LaterController peer(topology_, head_, 2 * kMaxLineageSize);
  wire::Record record = MakeSuccessor(head_, 2);
  record.mutable_accepted_loss()->set_epoch(1'000'000);
  record.mutable_accepted_loss()->set_first_version(record.version());
  log_.AddRecord(record);
  EXPECT_EQ(lineage_.CompareRecord(*peer.log.head()), HistoryRelation::kDiverged);
}

TEST_F(HistoryGuardTest, VersionIsInTheHistoryIfTheLogHasReachedItsEpoch) {
  wire::VersionId id = MakeVersionId(MakeRecordId(head_));
  EXPECT_TRUE(lineage_.IsInHistory(id));
  id.set_version(id.version() + 1);
  EXPECT_TRUE(lineage_.IsInHistory(id));
  log_.AddRecord(MakeSuccessor(head_, 2));
  EXPECT_FALSE(lineage_.IsInHistory(id));
}

TEST(LineageTest, FullLineageHasEachOfTheNewestEpochsOnce) {
  Lineage lineage;
  wire::Record record;
  for (int epoch_id = 1; epoch_id <= kMaxFullLineageSize + 1; ++epoch_id) {
    record = MakeSuccessor(record, epoch_id);
    ExtendFullLineage(record, lineage);
    ExtendFullLineage(record, lineage);
  }
  EXPECT_EQ(lineage.size(), kMaxFullLineageSize);
  EXPECT_EQ(FindEpochStart(lineage, 1), nullptr);
  EXPECT_EQ(FindEpochStart(lineage, 2)->id(), 2);

  record.clear_lineage();  // As in the first record after an export of this version.
  AppendEpochStart(7, record);
  ExtendFullLineage(record, lineage);
  EXPECT_EQ(FindEpochStart(lineage, record.version())->id(), 7);
}

}  // namespace
}  // namespace neurocut::replication
