#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "runtime/consensus_register.h"
#include "tests/simulation/simulated_network.h"
#include "tests/simulation/simulated_process.h"

namespace neurocut::simulation {

// A model of etcd behind the bootstrap protocol. It never loses a write, and it answers only a
// controller whose member is a voter and reaches a majority of voters. A restarted controller's
// member becomes a voter through such a majority, or else in a cold start of more than a bare
// majority.
class SimulatedRegister {
 public:
  using WriteHandler = std::function<void(const std::string& bytes, bool is_late)>;

  // The reference arguments must outlive this object.
  SimulatedRegister(Scheduler& scheduler, SimulatedNetwork& network,
                    const runtime::Topology& topology, WriteHandler on_write);

  // The share of calls that time out although the register is available.
  void set_timeout_probability(double probability) { timeout_probability_ = probability; }

  const runtime::RegisterValue& value() const { return value_; }
  // Models old disks on all members, which is beyond what the bootstrap protocol protects against.
  void RestoreValue(runtime::RegisterValue value) { value_ = std::move(value); }

  // Replaces the member of the controller that `process` runs. The result is valid for as long as
  // this object, and calls back through the newest process of that controller.
  runtime::ConsensusRegister& Connect(const std::shared_ptr<SimulatedProcess>& process);

 private:
  struct Member final : runtime::ConsensusRegister {
    void CompareAndSwap(int64_t expected_revision, std::string bytes, Handler on_done) override;
    bool IsRunning() const;

    SimulatedRegister* owner = nullptr;
    NodeId node;
    std::weak_ptr<SimulatedProcess> process;
    bool is_voter = false;
  };

  size_t CountReachable(const Member& member, bool counts_voters_only) const;
  bool HasQuorum(const Member& member) const;
  void RunBootstrapProtocol();
  void Execute(int64_t expected_revision, const std::string& bytes, bool is_late);
  void Call(Member& member, int64_t expected_revision, std::string bytes,
            runtime::ConsensusRegister::Handler on_done);

  Scheduler& scheduler_;
  SimulatedNetwork& network_;
  const runtime::Topology& topology_;
  WriteHandler on_write_;
  std::vector<Member> members_;
  runtime::RegisterValue value_;
  double timeout_probability_ = 0;
};

}  // namespace neurocut::simulation
