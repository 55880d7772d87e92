// The real BootstrapProtocol and PlanMembershipChange in one seeded thread, over a model of etcd.
#include "consensus/bootstrap_protocol.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <memory>

#include "consensus/membership.h"
#include "consensus/naming.h"

namespace neurocut::consensus {
namespace {

// One etcd cluster. Each entry is copied to a random bare quorum of its running voters.
struct ModelCluster {
  std::vector<EtcdMember> members;
  uint64_t marked_member_id = 0;
  uint64_t mark_version = 0;
  gate::Copy head;
};

class Simulation {
 public:
  Simulation(uint32_t controller_count, uint64_t seed)
      : random_(seed), machines_(controller_count) {
    for (uint32_t index = 0; index < controller_count; ++index) {
      machines_[index].simulation = this;
      machines_[index].index = index;
    }
  }

  // Returns false unless all controllers vote soon after the faults stop.
  bool RunRound() {
    const uint32_t bad_index = random_.DrawBelow(machines_.size());
    const double fault_rate = random_.DrawBool(0.5) ? 0.05 : 0.005;
    for (int tick = 0; tick < 500; ++tick) {
      if (random_.DrawBool(fault_rate)) InjectFault(bad_index);
      RunTick();
    }
    return Recover();
  }

  // One controller hands over, and then keeps restarting on its present disk or on a snapshot,
  // while the links change. Returns false unless all controllers vote soon after that.
  bool RunRoundWithHandover() {
    Machine& bad_machine = machines_[random_.DrawBelow(machines_.size())];
    bad_machine.old_disk = bad_machine.disk;
    if (random_.DrawBool(0.3)) DrawCuts();
    RunTicks(random_.DrawBelow(50));
    Stop(bad_machine);
    if (random_.DrawBool(0.8)) bad_machine.old_disk = bad_machine.disk;
    for (int count = 0; count < 4; ++count) {
      Machine& machine = machines_[random_.DrawBelow(machines_.size())];
      if (random_.DrawBool(0.3)) {
        if (random_.DrawBool(0.5)) Stop(machine);
        Restart(machine);
      }
      if (random_.DrawBool(0.8)) {
        if (random_.DrawBool(0.7)) bad_machine.disk = bad_machine.old_disk;
        Restart(bad_machine);
      }
      DrawCuts();
      // This cut may interrupt a cold start or a rejoin.
      RunTicks(random_.DrawBelow(20));
      if (random_.DrawBool(0.5)) DrawCuts();
      RunTicks(random_.DrawBelow(300));
    }
    return Recover();
  }

  // One controller is down, and a second restarts after its handover. Returns whether the two
  // serve.
  bool RestartBesideDownController(bool has_old_disk) {
    const uint32_t down_index = random_.DrawBelow(3);
    Machine& restarted = machines_[(down_index + 1 + random_.DrawBelow(2)) % 3];
    const gate::DiskState snapshot = restarted.disk;
    Crash(machines_[down_index]);
    RunTicks(100);
    Stop(restarted);
    if (has_old_disk) restarted.disk = snapshot;
    Restart(restarted);
    RunTicks(1000);
    return restarted.gate->report().is_serving();
  }

  // One controller stays reachable with a hung disk. Returns whether a second one serves after a
  // restart.
  bool RestartBesideHungDisk() {
    reorders_events_ = false;  // As on a link. An outdated report can cause a second proposal.
    Machine& hung = machines_[random_.DrawBelow(3)];
    Machine& restarted = machines_[(hung.index + 1 + random_.DrawBelow(2)) % 3];
    hung.is_disk_hung = hung.is_member_cut_off = hung.status.is_stalled = true;
    RunTicks(100);
    Stop(restarted);
    RunTicks(100);
    Restart(restarted);
    RunTicks(1000);
    return restarted.gate->report().is_serving();
  }

  // Controller 2 has the handover of controller 0, and promises that one's ballot. It is cut off
  // before it hears of the generation. Controller 0 then returns to its disk of the handover.
  void HideGenerationFromHandoverReceiver() {
    Machine& restarted = machines_[0];
    Machine& survivor = machines_[2];
    Crash(machines_[1]);
    Stop(restarted);
    const gate::DiskState snapshot = restarted.disk;
    // With a disk that matches the handover, controller 2 would propose.
    restarted.disk.set_member_nonce(0);
    Restart(restarted);
    Restart(machines_[1]);
    while (survivor.gate->report().phase() == gate::VOTER) RunTick();
    restarted.cut_receivers = machines_[1].cut_receivers = 1 << survivor.index;
    RunTicks(500);
    Crash(machines_[1]);
    restarted.disk = snapshot;
    restarted.cut_receivers = 0;
    Restart(restarted);
    RunTicks(500);
  }

  // Ends all faults. Returns false unless all controllers vote soon.
  bool Recover() {
    for (Machine& machine : machines_) {
      machine.cut_receivers = 0;
      machine.is_member_cut_off = false;
      if (!machine.gate) Restart(machine);
    }
    for (int tick = 0, stable_count = 0; tick < 3000; ++tick) {
      RunTick();
      const bool is_complete = std::ranges::all_of(machines_, [&](const Machine& machine) {
        return machine.gate->report().is_serving() && HasQuorum(machine);
      });
      stable_count = is_complete ? stable_count + 1 : 0;
      if (stable_count == 50) return true;
    }
    return false;
  }

  // Restarts every controller with a state file that is unreadable until a cold start is proposed.
  void RestartWithUnreadableStateFiles() {
    for (Machine& machine : machines_) {
      machine.old_disk = std::exchange(machine.disk, {});
      machine.disk.set_is_damaged(true);
      Restart(machine);
    }
    for (int tick = 0; tick < 250; ++tick) RunTick();
    for (Machine& machine : machines_) {
      const uint64_t ballot = machine.disk.promised_ballot();
      machine.disk = machine.old_disk;
      machine.disk.set_promised_ballot(std::max(ballot, machine.disk.promised_ballot()));
    }
    for (int tick = 0; tick < 1500; ++tick) RunTick();
  }

  // After a power failure only a random bare majority returns, and an operator accepts that. The
  // option stays for good. Returns false unless those controllers serve.
  bool AcceptBareMajority(bool empties_disk) {
    std::vector<Machine*> remaining;
    for (Machine& machine : machines_) {
      Crash(machine);
      remaining.insert(remaining.begin() + random_.DrawBelow(remaining.size() + 1), &machine);
    }
    remaining.resize(machines_.size() / 2 + 1);
    if (empties_disk) remaining.front()->disk.Clear();
    for (const bool has_option : {false, true}) {
      for (Machine* machine : remaining) Restart(*machine);
      // The others have 5 s to return.
      const TimePoint earliest_start_time = now_ + 5s;
      for (int tick = 0; tick < 1000; ++tick) {
        RunTick();
        if (now_ < earliest_start_time && remaining.back()->gate->report().is_serving())
          return false;
      }
      for (const Machine* machine : remaining) {
        if (machine->gate->report().is_serving() != has_option) return false;
      }
      if (!has_option) accepted_outage_id_ = remaining.back()->gate->FindOutageId(now_);
    }
    // The others' disks are older than the acceptance, and the present ones' are not.
    for (Machine& machine : machines_) machine.old_disk = machine.disk;
    return true;
  }

  // After a power failure, only a bare majority with the oldest copies returns, and the last of
  // those disks is empty. Returns whether any of them serves.
  bool StartWithoutNewestCopy() {
    std::vector<Machine*> remaining;
    for (Machine& machine : machines_) {
      Crash(machine);
      remaining.push_back(&machine);
    }
    std::ranges::stable_sort(remaining, {}, [](const Machine* machine) {
      return machine->disk.copy().value().revision();
    });
    remaining.resize(machines_.size() / 2 + 1);
    remaining.back()->disk.Clear();
    for (Machine* machine : remaining) Restart(*machine);
    for (int tick = 0; tick < 1000; ++tick) RunTick();
    return std::ranges::any_of(
        remaining, [](const Machine* machine) { return machine->gate->report().is_serving(); });
  }

  // From now on a disk fault empties any disk, and rolls back none.
  void EnableLossOfSeveralDisks() { empties_several_disks_ = true; }

  bool has_lost_write() const { return has_lost_write_; }
  bool has_lost_all_disks() const { return has_lost_all_disks_; }
  size_t generation_count() const { return clusters_.size(); }
  int promotion_count() const { return promotion_count_; }

 private:
  struct Machine : GateHost {
    void SendReport(uint32_t receiver_index, const gate::Report& report) override {
      if ((cut_receivers >> receiver_index & 1) != 0) return;
      Machine& receiver = simulation->machines_[receiver_index];
      simulation->Schedule(receiver, [this, &receiver, report] {
        receiver.gate->HandleReport(index, report, simulation->now_);
      });
    }

    void StopMember(uint64_t ballot) override {
      member_id = 0;
      if (is_disk_hung) return;
      simulation->Schedule(*this, [this, ballot] {
        disk.set_promised_ballot(std::max(disk.promised_ballot(), ballot));
        gate->HandleStopped(disk);
      });
    }

    void StartMember(const gate::Generation& generation, const std::optional<gate::Admission>&,
                     uint64_t member_nonce) override {
      simulation->Schedule(*this, [this, generation, member_nonce] {
        disk.set_member_nonce(member_nonce);
        disk.clear_copy();
        disk.mutable_copy()->set_generation(generation.number());
        *disk.mutable_copy()->mutable_value() = generation.seed();
        simulation->AddCluster(generation, disk.copy());
        member_id = gate->report().member_id();
        gate->HandleStarted();
      });
    }

    std::vector<std::string> ListPeerUrls() const override {
      std::vector<std::string> urls(simulation->machines_.size());
      for (uint32_t each = 0; each < urls.size(); ++each) urls[each] = GetMemberName(each);
      return urls;
    }

    Simulation* simulation = nullptr;
    uint32_t index = 0;
    uint32_t cut_receivers = 0;  // A bit mask.
    bool is_member_cut_off = false;
    bool is_disk_hung = false;  // StopMember then never ends.
    TimePoint pause_end_time;
    gate::DiskState disk;
    gate::DiskState old_disk;
    // Lost in a crash.
    std::unique_ptr<BootstrapProtocol> gate;
    std::multimap<TimePoint, std::function<void()>> events;
    uint64_t member_id = 0;
    MemberStatus status;
  };

  void Schedule(Machine& machine, std::function<void()> event) {
    const Duration delay =
        (reorders_events_ ? random_.DrawBelow(random_.DrawBool(0.01) ? 1500 : 40) : 20) * 1ms;
    if (machine.gate) machine.events.emplace(now_ + delay, std::move(event));
  }

  static void Crash(Machine& machine) {
    machine.gate.reset();
    machine.events.clear();
    machine.member_id = 0;
  }

  void Stop(Machine& machine) {
    if (!machine.gate) return;
    machine.gate->BeginHandover(now_);
    while (!machine.gate->IsHandoverFinished(now_)) RunTick();
    Crash(machine);
  }

  // Cuts one controller's reports to and from some others, or cuts it off with its member.
  void DrawCuts() {
    const uint32_t cut_index = random_.DrawBelow(machines_.size());
    const bool is_cut_off = random_.DrawBool(0.6);
    const uint32_t peers = is_cut_off ? ~0U : random_.DrawBits();
    for (Machine& machine : machines_) {
      machine.is_member_cut_off = is_cut_off && machine.index == cut_index;
      machine.cut_receivers =
          machine.index == cut_index ? peers : (peers >> machine.index & 1) << cut_index;
    }
  }

  void Restart(Machine& machine) {
    Crash(machine);
    machine.gate = std::make_unique<BootstrapProtocol>(
        machine, GateOptions{machine.index, static_cast<uint32_t>(machines_.size()),
                             accepted_outage_id_, random_.DrawBits()});
  }

  void InjectFault(uint32_t bad_index) {
    Machine& machine = machines_[random_.DrawBelow(machines_.size())];
    Machine& bad_machine = machines_[bad_index];
    switch (random_.DrawBelow(10)) {
      case 0:
        machine.pause_end_time = now_ + random_.DrawBelow(4000) * 1ms;
        return;
      case 1:
        machine.cut_receivers = random_.DrawBits() & random_.DrawBits();
        return;
      case 2:
        for (Machine& each : machines_) random_.DrawBool(0.8) ? Restart(each) : Crash(each);
        return;
      case 3:
      case 4:
        if (empties_several_disks_) {
          machine.disk.Clear();
          return Restart(machine);
        }
        bad_machine.disk = random_.DrawBool(0.5) ? bad_machine.old_disk : gate::DiskState();
        return Restart(bad_machine);
      case 5:
        machine.old_disk = machine.disk;
        return;
      case 6:
        return Crash(machine);
      default:
        return Restart(machine);
    }
  }

  void RunTicks(uint64_t count) {
    for (; count > 0; --count) RunTick();
  }

  void RunTick() {
    now_ += 20ms;
    // Nothing tells this state from that before a first start.
    if (empties_several_disks_ && std::ranges::all_of(machines_, [](const Machine& machine) {
          return machine.disk.copy().value().revision() == 0;
        })) {
      has_lost_all_disks_ = true;
    }
    for (Machine& machine : machines_) {
      if (!machine.gate || now_ < machine.pause_end_time) continue;
      while (!machine.events.empty() && machine.events.begin()->first <= now_) {
        machine.events.extract(machine.events.begin()).mapped()();
      }
      machine.member_id == 0 ? void(machine.status = {}) : RunMember(machine);
      if (!machine.gate) continue;
      machine.gate->SetElectionFields(/*awaits_transaction=*/false,
                                      machine.is_disk_hung ? std::nullopt : std::optional(1ms));
      machine.gate->Advance(now_);
    }
  }

  void AddCluster(const gate::Generation& generation, const gate::Copy& head) {
    const auto [entry, is_new] = clusters_.try_emplace(generation.number());
    if (!is_new) return;
    entry->second.head = head;
    for (uint32_t index = 0; index < machines_.size(); ++index) {
      entry->second.members.push_back(
          {GetFounderId(generation.number(), index), GetMemberName(index), GetMemberName(index)});
    }
  }

  ModelCluster& GetCluster(const Machine& machine) {
    return clusters_.at(machine.disk.copy().generation());
  }

  // Returns a random bare quorum, or nothing if too few voters run.
  std::vector<Machine*> DrawQuorum(const ModelCluster& cluster) {
    std::vector<Machine*> quorum;
    size_t voter_count = 0;
    for (const EtcdMember& member : cluster.members) {
      if (member.is_learner) continue;
      ++voter_count;
      const auto machine = std::ranges::find(machines_, member.id, &Machine::member_id);
      if (machine == machines_.end() || machine->is_member_cut_off) continue;
      quorum.insert(quorum.begin() + random_.DrawBelow(quorum.size() + 1), &*machine);
    }
    EXPECT_GE(voter_count + 1, machines_.size());
    quorum.resize(quorum.size() > voter_count / 2 ? voter_count / 2 + 1 : 0);
    return quorum;
  }

  bool HasQuorum(const Machine& machine) { return !DrawQuorum(GetCluster(machine)).empty(); }

  // Commits an entry that increments the register. As in RegisterClient, the entries are reads
  // until all members have served at once.
  bool Commit(ModelCluster& cluster, bool changes_membership = false) {
    const std::vector<Machine*> quorum = DrawQuorum(cluster);
    if (quorum.empty()) return false;
    has_lost_write_ |= cluster.head.value().revision() != acknowledged_revision_;
    has_seen_all_members_ |= std::ranges::all_of(machines_, [](const Machine& machine) {
      return machine.gate && machine.gate->report().is_serving();
    });
    acknowledged_revision_ = cluster.head.value().revision() + (has_seen_all_members_ ? 1 : 0);
    cluster.head.mutable_value()->set_revision(acknowledged_revision_);
    cluster.head.set_index(cluster.head.index() + 1);
    cluster.head.set_commit_index(cluster.head.index());
    if (changes_membership) cluster.head.set_membership_index(cluster.head.index());
    for (Machine* machine : quorum) *machine->disk.mutable_copy() = cluster.head;
    return true;
  }

  void RunMember(Machine& machine) {
    ModelCluster& cluster = GetCluster(machine);
    const auto member = std::ranges::find(cluster.members, machine.member_id, &EtcdMember::id);
    if (member == cluster.members.end()) return machine.gate->HandleFailure(now_);
    machine.status.is_voter = !member->is_learner;
    if (machine.status.is_voter && random_.DrawBool(0.1) && Commit(cluster)) {
      machine.status.is_serving = true;
      PlanChange(machine, cluster);
    }
    machine.gate->HandleMemberStatus(machine.status);
  }

  // Every voter acts as a reconfiguration leader, and its requests are delayed.
  void PlanChange(Machine& reconfiguration_leader, ModelCluster& cluster) {
    MembershipView view{cluster.marked_member_id, cluster.members};
    if (!AddReports(*reconfiguration_leader.gate, reconfiguration_leader.ListPeerUrls(), now_,
                    view))
      return;
    const MembershipChange change = PlanMembershipChange(view);
    reconfiguration_leader.status.requests_cold_start =
        change.kind == MembershipChange::Kind::kColdStart;
    Schedule(reconfiguration_leader,
             [this, &reconfiguration_leader, &cluster, change,
              member_id = reconfiguration_leader.member_id, mark_version = cluster.mark_version] {
               if (reconfiguration_leader.member_id != member_id ||
                   !Commit(cluster, change.kind != MembershipChange::Kind::kNone)) {
                 return;
               }
               ApplyChange(reconfiguration_leader, cluster, change, mark_version);
             });
  }

  void ApplyChange(Machine& reconfiguration_leader, ModelCluster& cluster,
                   const MembershipChange& change, uint64_t mark_version) {
    using enum MembershipChange::Kind;
    auto& members = cluster.members;
    const auto member = std::ranges::find(members, change.member_id, &EtcdMember::id);
    const std::string& url = change.candidate.peer_url;
    if (change.kind == kMarkForRemoval && mark_version == cluster.mark_version) {
      cluster.marked_member_id = change.member_id;
      ++cluster.mark_version;
    } else if (change.kind == kRemove && member != members.end()) {
      members.erase(member);
    } else if (change.kind == kRetire && member != members.end()) {
      member->peer_url = GetRetiredPeerUrl(member->id);
    } else if (change.kind == kPromote && member != members.end()) {
      promotion_count_ += std::exchange(member->is_learner, false) ? 1 : 0;
    } else if (change.kind == kAddLearner && std::ranges::none_of(members, [&](const auto& each) {
                 return each.is_learner || each.peer_url == url;
               })) {
      members.push_back({random_.DrawBits(), "", url, true});
      reconfiguration_leader.status.admission.emplace().set_token(change.candidate.token);
      reconfiguration_leader.status.admission->set_member_id(members.back().id);
      reconfiguration_leader.gate->HandleMemberStatus(reconfiguration_leader.status);
    }
  }

  std::string accepted_outage_id_;
  Random random_;
  TimePoint now_;
  std::vector<Machine> machines_;
  std::map<uint64_t, ModelCluster> clusters_;
  int64_t acknowledged_revision_ = 0;
  bool reorders_events_ = true;
  bool has_seen_all_members_ = false;
  bool empties_several_disks_ = false;
  bool has_lost_all_disks_ = false;
  bool has_lost_write_ = false;
  int promotion_count_ = 0;
};

constexpr int kRoundCount = 4;

TEST(BootstrapProtocolTest, LosesNoWriteAndRecoversUnaided) {
  constexpr uint64_t kSeedCount = 300;
  for (const uint32_t controller_count : {3, 5}) {
    size_t generation_count = 0;
    int promotion_count = 0;
    for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
      SCOPED_TRACE(fmt::format("controller_count {}, seed {}", controller_count, seed));
      Simulation simulation(controller_count, seed);
      for (int round = 0; round < kRoundCount; ++round) ASSERT_TRUE(simulation.RunRound());
      ASSERT_FALSE(simulation.has_lost_write());
      generation_count += simulation.generation_count();
      promotion_count += simulation.promotion_count();
    }
    EXPECT_GT(generation_count, 2 * kSeedCount);
    EXPECT_GT(promotion_count, kSeedCount);
  }
}

TEST(BootstrapProtocolTest, HandoversLoseNoWrite) {
  for (uint64_t seed = 0; seed < 700; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Simulation simulation(seed % 10 == 0 ? 5 : 3, seed);
    ASSERT_TRUE(simulation.Recover());
    for (int round = 0; round < kRoundCount; ++round) {
      ASSERT_TRUE(simulation.RunRoundWithHandover());
    }
    ASSERT_FALSE(simulation.has_lost_write());
  }
}

TEST(BootstrapProtocolTest, RestartBesideADownControllerNeedsTheDiskOfTheHandover) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Simulation simulation(3, seed);
    for (const bool has_old_disk : {false, true}) {
      ASSERT_TRUE(simulation.Recover());
      ASSERT_EQ(simulation.RestartBesideDownController(has_old_disk), !has_old_disk);
    }
    ASSERT_TRUE(simulation.Recover());
    ASSERT_FALSE(simulation.has_lost_write());
  }
}

TEST(BootstrapProtocolTest, RestartBesideAHungDiskUsesTheHandover) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Simulation simulation(3, seed);
    ASSERT_TRUE(simulation.Recover());
    EXPECT_TRUE(simulation.RestartBesideHungDisk()) << "seed " << seed;
    ASSERT_FALSE(simulation.has_lost_write()) << "seed " << seed;
  }
}

TEST(BootstrapProtocolTest, PromiseToAnotherControllerEndsAHandover) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Simulation simulation(3, seed);
    ASSERT_TRUE(simulation.Recover());
    simulation.HideGenerationFromHandoverReceiver();
    ASSERT_FALSE(simulation.has_lost_write()) << "seed " << seed;
  }
}

TEST(BootstrapProtocolTest, ForksNoHistoryUnlessAllDisksAreEmpty) {
  constexpr int kSeedCount = 150;
  for (const uint32_t controller_count : {3, 5}) {
    int recovery_count = 0;
    for (int seed = 0; seed < kSeedCount; ++seed) {
      SCOPED_TRACE(fmt::format("controller_count {}, seed {}", controller_count, seed));
      Simulation simulation(controller_count, seed);
      ASSERT_TRUE(simulation.RunRound());
      simulation.EnableLossOfSeveralDisks();
      recovery_count += simulation.RunRound() ? 1 : 0;
      ASSERT_TRUE(!simulation.has_lost_write() || simulation.has_lost_all_disks());
    }
    EXPECT_GT(recovery_count, 0);
    EXPECT_LT(recovery_count, kSeedCount);
  }
}

TEST(BootstrapProtocolTest, RestoredStateFilesDoNotRepeatAGeneration) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Simulation simulation(5, seed);
    simulation.RestartWithUnreadableStateFiles();
    const size_t generation_count = simulation.generation_count();
    ASSERT_GT(generation_count, 0);
    simulation.RestartWithUnreadableStateFiles();
    EXPECT_GT(simulation.generation_count(), generation_count) << seed;
  }
}

TEST(BootstrapProtocolTest, LeftoverAcceptanceLosesNoWrite) {
  for (const uint32_t controller_count : {3, 5}) {
    for (uint64_t seed = 0; seed < 150; ++seed) {
      SCOPED_TRACE(fmt::format("controller_count {}, seed {}", controller_count, seed));
      Simulation simulation(controller_count, seed);
      ASSERT_TRUE(simulation.RunRound());
      ASSERT_TRUE(simulation.AcceptBareMajority(/*empties_disk=*/false));
      for (int round = 0; round < 2; ++round) ASSERT_TRUE(simulation.RunRound());
      ASSERT_FALSE(simulation.StartWithoutNewestCopy());
      ASSERT_FALSE(simulation.has_lost_write());
    }
  }
}

// Shows that the simulation detects a lost write, and why the option is off by default.
TEST(BootstrapProtocolTest, BareMajorityCanLoseWrites) {
  bool has_lost_write = false;
  for (uint64_t seed = 0; seed < 100 && !has_lost_write; ++seed) {
    Simulation simulation(3, seed);
    ASSERT_TRUE(simulation.RunRound());
    ASSERT_TRUE(simulation.AcceptBareMajority(/*empties_disk=*/true));
    has_lost_write = simulation.has_lost_write();
  }
  EXPECT_TRUE(has_lost_write);
}

}  // namespace
}  // namespace neurocut::consensus
