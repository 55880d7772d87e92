#pragma once

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "runtime/configuration.h"
#include "runtime/environment.h"
#include "tests/simulation/scheduler.h"
#include "tests/simulation/simulated_cpu.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut::simulation {

// What outlasts a node's processes.
struct Machine {
  SimulatedDisk disk;
  std::unique_ptr<SimulatedCpu> cpu;  // Null without a cost model.
  // What the running process knows. Null if the nodes never change, so that all share the host's.
  std::unique_ptr<runtime::Topology> topology;
  Duration clock_offset{};
  // After this many further readings within events, the clock advances by clock_jump. To the node,
  // that is a pause between two readings of one event.
  std::optional<uint64_t> reads_until_clock_jump;
  Duration clock_jump{};
  Duration slice_duration = 100us;  // Of an Advance call that asks to be called again at once.
  Duration max_disk_job_duration = 4ms;
  int cpu_slowdown = 1;
  int disk_slowdown = 1;
  TimePoint stall_end_time = kDistantPast;  // The host runs no event loop until then.
  // Disk jobs hang until these times.
  TimePoint write_resume_time = kDistantPast;
  TimePoint read_resume_time = kDistantPast;
  TimePoint compute_resume_time = kDistantPast;  // Compute jobs read the model's files.
};

// The effects of a process that reach beyond its machine.
class ProcessHost {
 public:
  virtual ~ProcessHost() = default;

  virtual const runtime::Topology& topology() const = 0;
  virtual const runtime::Tuning& tuning() const = 0;
  virtual void Transmit(NodeId sender, std::span<const NodeId> receivers,
                        const wire::Envelope& message) = 0;
  virtual void KeepConnected(NodeId node, std::span<const NodeId> peers) = 0;
  virtual void HandleLog(NodeId node, std::string_view message) = 0;
  virtual void HandleHalt(NodeId node, const Status& error) = 0;
};

// One run of one node: its event loop and its job threads. It must be owned by a shared_ptr.
class SimulatedProcess final : public runtime::Environment,
                               public std::enable_shared_from_this<SimulatedProcess> {
 public:
  // The reference arguments must outlive every call of this object.
  SimulatedProcess(Scheduler& scheduler, ProcessHost& host, Machine& machine, NodeId self)
      : scheduler_(scheduler), host_(host), machine_(machine), self_(self) {}

  runtime::Node& node() { return *node_; }
  bool is_dead() const { return is_dead_; }
  bool is_paused() const { return scheduler_.now() < resume_time_; }
  // The true time that the node's thread has reached. With a cost model it is ahead of the
  // scheduler by the cost of the present iteration so far.
  TimePoint GetEventLoopTime() const;

  void Start(std::unique_ptr<runtime::Node> node);
  // Runs `event` on the node's thread, followed by Advance.
  void Post(runtime::Callback event);
  // Stops all threads. Events queue up, and the clock goes on.
  void Pause(Duration duration);
  // May be called from within the node. A disk job under way gets part of its writes done.
  void Kill();

  NodeId self() const override { return self_; }
  const runtime::Topology& topology() const override {
    return machine_.topology ? *machine_.topology : host_.topology();
  }
  void AdoptConfiguration(const wire::Configuration& changes) override {
    if (is_dead_) return;
    NEUROCUT_CHECK(machine_.topology != nullptr);
    Status status = runtime::ApplyConfiguration(changes, *machine_.topology);
    if (!status.ok()) Halt(std::move(status));
  }
  TimePoint GetTime() const override;
  const runtime::Tuning& tuning() const override { return host_.tuning(); }
  uint64_t DrawRandomBits() override { return scheduler_.random().DrawBits(); }
  void Multicast(std::span<const NodeId> peers, const wire::Envelope& message) override;
  void KeepConnected(std::span<const NodeId> peers) override { host_.KeepConnected(self_, peers); }
  void RunJob(runtime::JobQueue queue, runtime::Callback job, runtime::Callback on_done) override;
  void Log(runtime::Severity severity, std::string_view message) override;
  void Halt(Status error) override;

 private:
  struct Job {
    runtime::Callback job;
    runtime::Callback on_done;
  };

  // `callback` runs only if the process is still alive.
  template <typename Function>
  void ScheduleWhileAlive(TimePoint time, Function callback);
  runtime::WorkCounters GetUnchargedWork() const;
  // Requires a cost model.
  void ChargeWork();
  void RequestIteration();
  void RunIteration();
  void CheckNodeInvariants() const;
  void ArmTimer();
  void ScheduleJob(runtime::JobQueue queue);
  void FinishJob(runtime::JobQueue queue);

  Scheduler& scheduler_;
  ProcessHost& host_;
  Machine& machine_;
  const NodeId self_;
  std::unique_ptr<runtime::Node> node_;
  std::vector<runtime::Callback> events_;
  std::array<std::deque<Job>, 3> jobs_;  // By JobQueue. The first of each is under way.

  runtime::WorkCounters charged_work_;
  bool is_dead_ = false;
  bool is_in_iteration_ = false;
  bool is_iteration_requested_ = false;
  TimePoint resume_time_ = kDistantPast;
  TimePoint idle_time_ = kDistantPast;     // When the last iteration's CPU time ends.
  TimePoint deadline_ = kDistantFuture;    // What Advance last returned, in true time.
  TimePoint timer_time_ = kDistantFuture;  // Of the earliest scheduled timer event.
};

}  // namespace neurocut::simulation
