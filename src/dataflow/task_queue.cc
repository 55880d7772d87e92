#include "dataflow/task_queue.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

namespace neurocut::dataflow {
namespace {

// A scoring request that needs more goes to the end of its queue, so that it delays no other much.
// A full pass of standard rows takes up to 14, and must not wait behind later passes for its last.
constexpr size_t kSlicesPerTurn = 16;

// With this many threads, the node's thread computes only first slices and small live requests. A
// thread that mostly sleeps gets a core sooner when a message arrives.
constexpr size_t kMinDelegatingThreadCount = 4;

constexpr double kWorkSmoothingDivisor = 8;

// A hand-off to a worker and back would delay it by two wake-ups (journal/full-size.md).
bool IsSmallLiveRequest(wire::PassClass pass_class, const StageTask& task) {
  return pass_class == wire::LIVE_SCORING && task.range_count == 1;
}

// A backward request frees its trace, and is costly for another server to take over.
auto GetOrder(const StageTask& task) { return std::pair(!task.is_backward, task.rank); }

}  // namespace

TaskQueue::TaskQueue(const plan::StageGraph& graph, engine::Workspace& workspace,
                     std::function<void()> on_finished, uint64_t min_range_work)
    : graph_(graph),
      workspace_(workspace),
      threads_(workspace.threads()),
      is_delegating_(threads_.thread_count() >= kMinDelegatingThreadCount),
      on_finished_(std::move(on_finished)),
      min_range_work_(min_range_work),
      work_per_byte_(graph.stage_count()),
      schedulers_(threads_.thread_count()) {
  threads_.SetBackgroundWork(
      [this](size_t thread_index) { return ComputeWorkerSlice(thread_index); });
}

TaskQueue::~TaskQueue() { threads_.SetBackgroundWork(nullptr); }

bool TaskQueue::IsEmpty() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(entries_, std::ranges::empty);
}

bool TaskQueue::Contains(wire::PassClass pass_class, const StageTask::Key& key,
                         bool is_backward) const {
  const auto matches = [&](const StageTask& task) {
    return task.key == key && task.is_backward == is_backward;
  };
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(entries_[pass_class], matches, &Entry::task) ||
         std::ranges::any_of(finished_tasks_, matches);
}

std::optional<TimePoint> TaskQueue::GetArrivalTime(wire::PassClass pass_class) const {
  const std::lock_guard lock(mutex_);
  if (entries_[pass_class].empty()) return std::nullopt;
  return entries_[pass_class].front().task.arrival_time;
}

size_t TaskQueue::ChooseRangeCount(wire::PassClass pass_class, const StageTask& task) const {
  if (task.forward_hop) return std::max<size_t>(1, task.forward_hop->range_count());
  // Each range costs CPU time and reply bytes. A live request is split for all threads to lower its
  // latency, and the others only for the idle threads.
  const size_t other_count = pass_class == wire::LIVE_SCORING ? 0 : entries_[pass_class].size();
  const size_t thread_count = threads_.thread_count() - (is_delegating_ ? 1 : 0);
  size_t count = thread_count / (other_count + 1);
  if (const uint32_t stage_index = std::get<2>(task.key);
      !task.is_backward && stage_index < work_per_byte_.size() && work_per_byte_[stage_index]) {
    const double work = *work_per_byte_[stage_index] * task.request_bytes;
    count = std::min<double>(count, work / min_range_work_);
  }
  return std::max<size_t>(1, count);
}

void TaskQueue::ObserveWork(const StageTask& task) {
  if (task.is_backward || !task.status.ok()) return;
  const double sample = static_cast<double>(task.evaluator->work()) / task.request_bytes;
  std::optional<double>& mean = work_per_byte_[task.evaluator->stage_index()];
  mean = mean ? *mean + (sample - *mean) / kWorkSmoothingDivisor : sample;
}

void TaskQueue::Insert(wire::PassClass pass_class, StageTask task) {
  std::unique_lock lock(mutex_);
  Entries& entries = entries_[pass_class];
  task.request_bytes = task.payload.size();
  task.range_count = ChooseRangeCount(pass_class, task);
  const bool needs_worker = !entries.empty() || !IsSmallLiveRequest(pass_class, task);
  auto position = entries.end();
  while (position != entries.begin() && GetOrder(std::prev(position)->task) > GetOrder(task)) {
    --position;
  }
  entries.insert(position, {std::move(task)});
  lock.unlock();
  if (needs_worker) threads_.WakeWorkers(1);
}

void TaskQueue::CancelTask(const StageTask::Key& key, bool is_backward) {
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_[wire::TRAINING], [&](const Entry& entry) {
    // Merged sums could not be taken back.
    return entry.task.key == key && entry.task.is_backward == is_backward &&
           entry.running_count == 0 && (!is_backward || entry.task.retained_task_id);
  });
}

void TaskQueue::SetOverdueWork(OverdueWork overdue) {
  overdue_work_.store(overdue, std::memory_order_relaxed);
}

size_t TaskQueue::CountParts() const {
  size_t count = 0;
  for (const Entry& entry : std::views::join(entries_)) {
    count += entry.ready_parts.size() + entry.running_count;
  }
  return count;
}

TaskQueue::Entries::iterator TaskQueue::FindReadyEntry(wire::PassClass pass_class) {
  Entries& entries = entries_[pass_class];
  auto entry = entries.begin();
  while (entry != entries.end() && (entry->ready_parts.empty() || entry->task.IsExpired(now_))) {
    entry = entry->running_count == 0 ? entries.erase(entry) : std::next(entry);
  }
  return entry;
}

bool TaskQueue::ComputeSlice(wire::PassClass pass_class, TimePoint now) {
  std::unique_lock lock(mutex_);
  now_ = now;
  const auto entry = FindReadyEntry(pass_class);
  if (entry == entries_[pass_class].end()) return false;
  if (entry->slice_count != 0 && !IsSmallLiveRequest(pass_class, entry->task) &&
      (is_delegating_ || CountParts() < threads_.thread_count())) {
    return false;
  }
  ComputePart(pass_class, entry, /*thread_index=*/0, lock);
  return true;
}

bool TaskQueue::ComputeWorkerSlice(size_t thread_index) {
  const auto compute_slice = [&](wire::PassClass pass_class) {
    // The node's thread shares work only to prepare steps.
    if (pass_class == wire::TRAINING && threads_.JoinTasks(thread_index)) return true;
    std::unique_lock lock(mutex_);
    const auto entry = FindReadyEntry(pass_class);
    if (entry == entries_[pass_class].end()) return false;
    ComputePart(pass_class, entry, thread_index, lock);
    return true;
  };
  const auto start_time = std::chrono::steady_clock::now();
  SliceScheduler& scheduler = schedulers_[thread_index];
  if (!scheduler.ComputeSlice(overdue_work_, compute_slice)) return false;
  scheduler.ObserveSliceDuration(std::chrono::steady_clock::now() - start_time);
  return true;
}

void TaskQueue::ComputePart(wire::PassClass pass_class, Entries::iterator entry,
                            size_t thread_index, std::unique_lock<std::mutex>& lock) {
  auto& [task, ready_parts, running_count, slice_count] = *entry;
  const size_t part = ready_parts.back();
  ready_parts.pop_back();
  ++running_count;
  if (task.is_training) ++training_slice_count_;
  const bool ends_turn = ++slice_count % (kSlicesPerTurn * task.range_count) == 0;
  lock.unlock();
  engine::Workspace& workspace = workspace_.GetThreadWorkspace(thread_index);
  const bool is_complete = part == kSerialPart ? task.ComputeSlice(graph_, workspace)
                                               : task.evaluator->ComputeRangeSlice(part, workspace);
  lock.lock();
  --running_count;
  Entries& entries = entries_[pass_class];
  if (part == kSerialPart && is_complete) {
    finished_tasks_.push_back(std::move(task));
    entries.erase(entry);
    lock.unlock();
    if (thread_index != 0) on_finished_();
    return;
  }
  // A worker goes on with one of the new parts itself.
  const size_t served_count = ready_parts.size() + (thread_index != 0 ? 1 : 0);
  if (part == kSerialPart) {
    for (size_t range = task.evaluator->GetPendingRangeCount(); range-- > 0;) {
      ready_parts.push_back(range);
    }
  } else if (!is_complete) {
    ready_parts.push_back(part);
  }
  if (ready_parts.empty() && running_count == 0) ready_parts.push_back(kSerialPart);
  if (ends_turn && !task.is_training) entries.splice(entries.end(), entries, entry);
  const size_t worker_count = ready_parts.size() - std::min(ready_parts.size(), served_count);
  lock.unlock();
  threads_.WakeWorkers(worker_count);
}

std::vector<StageTask> TaskQueue::TakeFinishedTasks() {
  const std::lock_guard lock(mutex_);
  for (const StageTask& task : finished_tasks_) ObserveWork(task);
  return std::exchange(finished_tasks_, {});
}

void TaskQueue::DiscardAll() {
  const ThreadPool::BackgroundPause pause(threads_);
  const std::lock_guard lock(mutex_);
  for (Entries& entries : entries_) entries.clear();
  finished_tasks_.clear();
}

}  // namespace neurocut::dataflow
