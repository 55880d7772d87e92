#include "tests/simulation/simulated_register.h"

#include <algorithm>

namespace neurocut::simulation {
namespace {

constexpr Duration kCallTimeout = 300ms;

}  // namespace

SimulatedRegister::SimulatedRegister(Scheduler& scheduler, SimulatedNetwork& network,
                                     const runtime::Topology& topology, WriteHandler on_write)
    : scheduler_(scheduler),
      network_(network),
      topology_(topology),
      on_write_(std::move(on_write)),
      members_(topology.controller_count) {
  RunBootstrapProtocol();
}

runtime::ConsensusRegister& SimulatedRegister::Connect(
    const std::shared_ptr<SimulatedProcess>& process) {
  Member& member = members_[topology_.GetControllerIndex(process->self())];
  member.owner = this;
  member.node = process->self();
  member.process = process;
  member.is_voter = false;
  return member;
}

void SimulatedRegister::Member::CompareAndSwap(int64_t expected_revision, std::string bytes,
                                               Handler on_done) {
  if (process.lock()->is_dead()) return;
  owner->Call(*this, expected_revision, std::move(bytes), std::move(on_done));
}

bool SimulatedRegister::Member::IsRunning() const {
  const auto locked = process.lock();
  return locked && !locked->is_dead() && !locked->is_paused();
}

size_t SimulatedRegister::CountReachable(const Member& member, bool counts_voters_only) const {
  return std::ranges::count_if(members_, [&](const Member& peer) {
    return peer.IsRunning() && (peer.is_voter || !counts_voters_only) &&
           network_.IsConnected(member.node, peer.node);
  });
}

bool SimulatedRegister::HasQuorum(const Member& member) const {
  return CountReachable(member, true) >= topology_.majority();
}

void SimulatedRegister::RunBootstrapProtocol() {
  const size_t cold_start_count = std::min(topology_.controller_count, topology_.majority() + 1);
  for (Member& member : members_) {
    if (member.is_voter || !member.IsRunning()) continue;
    member.is_voter = HasQuorum(member) || CountReachable(member, false) >= cold_start_count;
  }
  scheduler_.Schedule(scheduler_.DrawDuration(50ms, 800ms), [this] { RunBootstrapProtocol(); });
}

void SimulatedRegister::Execute(int64_t expected_revision, const std::string& bytes, bool is_late) {
  if (expected_revision != value_.revision) return;
  value_ = {value_.revision + 1 + static_cast<int64_t>(scheduler_.random().DrawBelow(3)), bytes};
  on_write_(bytes, is_late);
}

void SimulatedRegister::Call(Member& member, int64_t expected_revision, std::string bytes,
                             runtime::ConsensusRegister::Handler on_done) {
  auto reply = [this, process = member.process, on_done = std::move(on_done)](
                   Duration delay, StatusOr<runtime::RegisterValue> result) mutable {
    scheduler_.Schedule(
        delay, [process, on_done = std::move(on_done), result = std::move(result)]() mutable {
          if (const auto locked = process.lock()) {
            locked->Post([on_done = std::move(on_done), result = std::move(result)]() mutable {
              on_done(std::move(result));
            });
          }
        });
  };
  const Duration sync_duration = scheduler_.DrawDuration(200us, 3ms);
  const Duration delay = 2 * network_.DrawDelay() + sync_duration;
  const auto process = member.process.lock();
  const TimePoint call_time = process ? process->GetEventLoopTime() : scheduler_.now();
  scheduler_.ScheduleAt(call_time + delay, [this, &member, was_voter = member.is_voter,
                                            expected_revision, bytes = std::move(bytes),
                                            reply = std::move(reply)]() mutable {
    Random& random = scheduler_.random();
    if (was_voter && HasQuorum(member) && !random.DrawBool(timeout_probability_)) {
      Execute(expected_revision, bytes, false);
      return reply(network_.DrawDelay(), value_);
    }
    reply(kCallTimeout, absl::DeadlineExceededError("the register did not answer"));
    if (!was_voter || random.DrawBool(0.3)) return;
    const Duration write_delay = scheduler_.DrawDuration(10ms, 5s);
    scheduler_.Schedule(write_delay, [this, expected_revision, bytes, write_delay] {
      if (std::ranges::any_of(members_, [this](const Member& peer) { return HasQuorum(peer); })) {
        Execute(expected_revision, bytes, write_delay > kCallTimeout);
      }
    });
  });
}

}  // namespace neurocut::simulation
