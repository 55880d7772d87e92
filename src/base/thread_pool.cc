#include "base/thread_pool.h"

#include <sched.h>

#include <algorithm>
#include <chrono>

#include "base/cgroup_limits.h"

namespace neurocut {
namespace {

// Returns once `value` differs from `old_value`. Waking a sleeping core takes about as long as a
// task of a pass, and calls come in bursts, so this polls briefly before it sleeps.
void WaitForChange(const std::atomic<uint32_t>& value, uint32_t old_value) {
  constexpr std::chrono::microseconds kPollDuration(50);
  const auto deadline = std::chrono::steady_clock::now() + kPollDuration;
  while (value == old_value && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::yield();
  }
  value.wait(old_value);
}

}  // namespace

ThreadPool::ThreadPool(size_t thread_count) {
  for (size_t index = 1; index < thread_count; ++index) {
    workers_.emplace_back([this, index] { RunWorker(index); });
  }
}

ThreadPool::~ThreadPool() {
  is_stopping_ = true;
  ++generation_;
  generation_.notify_all();
}

void ThreadPool::RunTasks(size_t task_count, Task task) {
  if (workers_.empty() || task_count <= 1) {
    for (size_t index = 0; index < task_count; ++index) task(index, 0);
    return;
  }
  task_ = &task;
  task_count_ = task_count;
  next_task_index_ = 0;
  participants_ = 0;
  ++generation_;
  generation_.notify_all();
  ClaimTasks(0);
  for (uint32_t state = participants_ |= kClosed; state != kClosed; state = participants_) {
    WaitForChange(participants_, state);
  }
}

void ThreadPool::SetBackgroundWork(BackgroundWork work) {
  const BackgroundPause pause(*this);
  background_work_ = std::move(work);
}

void ThreadPool::SetSliceSource(std::shared_ptr<SliceSource> source) {
  const std::lock_guard lock(source_mutex_);
  slice_source_ = std::move(source);
}

void ThreadPool::WakeWorkers(size_t worker_count) {
  for (size_t index = 0; index < std::min(worker_count, workers_.size()); ++index) {
    ++generation_;
    generation_.notify_one();
  }
}

ThreadPool::BackgroundPause::BackgroundPause(ThreadPool& threads) : threads_(threads) {
  ++threads_.pause_count_;
  while (const uint32_t count = threads_.background_worker_count_) {
    WaitForChange(threads_.background_worker_count_, count);
  }
}

ThreadPool::BackgroundPause::~BackgroundPause() {
  if (--threads_.pause_count_ == 0 && threads_.has_paused_worker_.exchange(false)) {
    threads_.WakeWorkers(threads_.workers_.size());
  }
}

void ThreadPool::RunWorker(size_t thread_index) {
  for (uint32_t generation = generation_; !is_stopping_; generation = generation_) {
    if (!RunBackgroundSlice(thread_index) && !JoinForkedTasks(thread_index)) {
      WaitForChange(generation_, generation);
    }
  }
}

bool ThreadPool::JoinTasks(size_t thread_index) {
  if (JoinForkedTasks(thread_index)) return true;
  std::unique_lock lock(source_mutex_);
  const std::shared_ptr<SliceSource> source = slice_source_;
  lock.unlock();
  return source && source->TryComputeSlice();
}

bool ThreadPool::JoinForkedTasks(size_t thread_index) {
  uint32_t state = participants_;
  while (state < kClosed && !participants_.compare_exchange_weak(state, state + 1)) {
  }
  if (state >= kClosed) return false;
  const bool has_run = ClaimTasks(thread_index);
  if (--participants_ == kClosed) participants_.notify_one();
  return has_run;
}

bool ThreadPool::RunBackgroundSlice(size_t thread_index) {
  ++background_worker_count_;
  const bool is_paused = pause_count_ != 0;
  if (is_paused) has_paused_worker_ = true;
  const bool has_run =
      !is_paused && (background_work_ ? background_work_(thread_index) : JoinTasks(thread_index));
  const bool is_last = --background_worker_count_ == 0;
  if (pause_count_ == 0) return has_run || is_paused;  // That pause may have missed this worker.
  if (is_last) background_worker_count_.notify_one();
  return has_run;
}

bool ThreadPool::ClaimTasks(size_t thread_index) {
  bool has_run = false;
  for (size_t index = next_task_index_++; index < task_count_; index = next_task_index_++) {
    (*task_)(index, thread_index);
    has_run = true;
  }
  return has_run;
}

Status RunFallibleTasks(ThreadPool& threads, size_t task_count,
                        absl::FunctionRef<Status(size_t, size_t)> task) {
  std::atomic<bool> has_failed = false;
  Status first_error;
  threads.RunTasks(task_count, [&](size_t task_index, size_t thread_index) {
    if (has_failed) return;
    Status status = task(task_index, thread_index);
    if (!status.ok() && !has_failed.exchange(true)) first_error = std::move(status);
  });
  return first_error;
}

size_t CountAvailableCores() {
  cpu_set_t cores;
  const size_t core_count = sched_getaffinity(0, sizeof(cores), &cores) == 0
                                ? CPU_COUNT(&cores)
                                : std::thread::hardware_concurrency();
  return std::min(core_count, ReadCgroupLimits().core_count);
}

}  // namespace neurocut
