#include "tests/simulation/simulated_process.h"

#include <algorithm>

namespace neurocut::simulation {
namespace {

constexpr Duration kEventDuration = 2us;
constexpr uint32_t kMaxWritesBeforeDeath = 10;

}  // namespace

template <typename Function>
void SimulatedProcess::ScheduleWhileAlive(TimePoint time, Function callback) {
  scheduler_.ScheduleAt(time, [weak = weak_from_this(), callback]() {
    if (const auto process = weak.lock(); process && !process->is_dead_) callback(*process);
  });
}

void SimulatedProcess::Start(std::unique_ptr<runtime::Node> node) {
  node_ = std::move(node);
  RequestIteration();
}

void SimulatedProcess::Post(runtime::Callback event) {
  events_.push_back(std::move(event));
  RequestIteration();
}

void SimulatedProcess::Pause(Duration duration) {
  resume_time_ = std::max(resume_time_, scheduler_.now() + duration);
}

void SimulatedProcess::Kill() {
  is_dead_ = true;
  std::deque<Job>& writes = jobs_[std::to_underlying(runtime::JobQueue::kDiskWrite)];
  if (writes.empty()) return;
  machine_.disk.set_remaining_write_count(scheduler_.random().DrawBelow(kMaxWritesBeforeDeath));
  writes.front().job();
  machine_.disk.set_remaining_write_count(std::nullopt);
}

TimePoint SimulatedProcess::GetEventLoopTime() const {
  return machine_.cpu ? machine_.cpu->GetEventLoopTime(GetUnchargedWork()) : scheduler_.now();
}

TimePoint SimulatedProcess::GetTime() const {
  std::optional<uint64_t>& read_count = machine_.reads_until_clock_jump;
  if (is_in_iteration_ && read_count && (*read_count)-- == 0) {
    read_count.reset();
    machine_.clock_offset += machine_.clock_jump;
  }
  return GetEventLoopTime() + machine_.clock_offset;
}

runtime::WorkCounters SimulatedProcess::GetUnchargedWork() const {
  // Otherwise the caller may be the node's constructor or destructor.
  if (!is_in_iteration_ || is_dead_) return {};
  return node_->GetWorkCounters() - charged_work_;
}

void SimulatedProcess::ChargeWork() {
  const runtime::WorkCounters work = GetUnchargedWork();
  machine_.cpu->ChargeWork(work);
  charged_work_ += work;
}

void SimulatedProcess::RequestIteration() {
  if (std::exchange(is_iteration_requested_, true)) return;
  ScheduleWhileAlive(std::max(idle_time_, resume_time_),
                     [](SimulatedProcess& process) { process.RunIteration(); });
}

void SimulatedProcess::RunIteration() {
  TimePoint start_time = machine_.stall_end_time;
  if (machine_.cpu && start_time <= scheduler_.now()) start_time = machine_.cpu->WakeEventLoop();
  if (scheduler_.now() < start_time) {
    return ScheduleWhileAlive(start_time,
                              [](SimulatedProcess& process) { process.RunIteration(); });
  }
  is_in_iteration_ = true;
  // The wakeup, and any stall, precede the node's first clock reading.
  if (machine_.cpu) machine_.cpu->ChargeTime(Thread::kEventLoop, 0ns);
  Duration duration = kEventDuration;
  if (!is_paused()) {
    for (runtime::Callback& event : std::exchange(events_, {})) {
      if (is_dead_) return;
      event();
      CheckNodeInvariants();
      duration += kEventDuration;
    }
  }
  if (is_dead_) return;
  // A pause may begin between the events and Advance.
  if (is_paused()) {
    deadline_ = scheduler_.now();
  } else {
    deadline_ = node_->Advance();  // It may change the clock offset.
    deadline_ -= machine_.clock_offset;
  }
  CheckNodeInvariants();
  const bool has_work = deadline_ <= GetEventLoopTime();
  if (has_work) duration += machine_.slice_duration;
  duration *= machine_.cpu_slowdown;
  if (machine_.cpu) {
    ChargeWork();
    idle_time_ = machine_.cpu->ChargeTime(Thread::kEventLoop, duration);
  } else {
    idle_time_ = scheduler_.now() + duration;
  }
  is_in_iteration_ = false;
  is_iteration_requested_ = false;
  if (has_work || !events_.empty()) return RequestIteration();
  ArmTimer();
}

// A node that has halted may have stopped in the middle of a transition.
void SimulatedProcess::CheckNodeInvariants() const {
  if (!is_dead_) node_->CheckInvariants();
}

// A timer that fires before the deadline calls nothing, so a missing deadline is never hidden.
void SimulatedProcess::ArmTimer() {
  if (deadline_ >= timer_time_) return;
  timer_time_ = deadline_;
  ScheduleWhileAlive(deadline_, [](SimulatedProcess& process) {
    if (process.scheduler_.now() != process.timer_time_) return;
    process.timer_time_ = kDistantFuture;
    if (process.deadline_ <= process.scheduler_.now()) return process.RequestIteration();
    process.ArmTimer();
  });
}

void SimulatedProcess::Multicast(std::span<const NodeId> peers, const wire::Envelope& message) {
  if (is_dead_) return;
  if (machine_.cpu) ChargeWork();
  host_.Transmit(self_, peers, message);
}

void SimulatedProcess::RunJob(runtime::JobQueue queue, runtime::Callback job,
                              runtime::Callback on_done) {
  std::deque<Job>& jobs = jobs_[std::to_underlying(queue)];
  jobs.push_back({std::move(job), std::move(on_done)});
  if (jobs.size() == 1) ScheduleJob(queue);
}

void SimulatedProcess::ScheduleJob(runtime::JobQueue queue) {
  const Duration duration =
      queue == runtime::JobQueue::kCompute
          ? scheduler_.DrawDuration(1ms, 300ms)
          : scheduler_.DrawDuration(100us, machine_.max_disk_job_duration) * machine_.disk_slowdown;
  TimePoint start_time = std::max(GetEventLoopTime(), resume_time_);
  if (queue == runtime::JobQueue::kDiskWrite)
    start_time = std::max(start_time, machine_.write_resume_time);
  if (queue == runtime::JobQueue::kDiskRead)
    start_time = std::max(start_time, machine_.read_resume_time);
  if (queue == runtime::JobQueue::kCompute)
    start_time = std::max(start_time, machine_.compute_resume_time);
  ScheduleWhileAlive(start_time + duration,
                     [queue](SimulatedProcess& process) { process.FinishJob(queue); });
}

void SimulatedProcess::FinishJob(runtime::JobQueue queue) {
  if (is_paused()) return ScheduleJob(queue);
  std::deque<Job>& jobs = jobs_[std::to_underlying(queue)];
  Job job = std::move(jobs.front());
  jobs.pop_front();
  job.job();
  Post(std::move(job.on_done));
  if (!jobs.empty()) ScheduleJob(queue);
}

void SimulatedProcess::Log(runtime::Severity /*severity*/, std::string_view message) {
  if (!is_dead_) host_.HandleLog(self_, message);
}

void SimulatedProcess::Halt(Status error) {
  if (!is_dead_) host_.HandleHalt(self_, error);
}

}  // namespace neurocut::simulation
