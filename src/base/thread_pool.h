#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/status.h"

namespace neurocut {

// Fork-join parallelism. The calling thread is one of the `thread_count` threads, so a pool of one
// starts no thread. Between tasks, the other threads, the workers, can do background work. One
// thread at a time may call the methods, and calls of RunTasks may not nest.
class ThreadPool {
 public:
  using Task = absl::FunctionRef<void(size_t task_index, size_t thread_index)>;

  // Does a short slice of work on a worker, or returns false if there is none.
  using BackgroundWork = std::function<bool(size_t thread_index)>;

  // Further background work; see SharedWork.
  class SliceSource {
   public:
    virtual ~SliceSource() = default;
    // Returns false if it has no slice for this thread. Thread-safe.
    virtual bool TryComputeSlice() = 0;
  };

  // No background work runs while an instance exists. The constructor waits for running slices.
  class BackgroundPause {
   public:
    explicit BackgroundPause(ThreadPool& threads);
    BackgroundPause(const BackgroundPause&) = delete;
    BackgroundPause& operator=(const BackgroundPause&) = delete;
    ~BackgroundPause();

   private:
    ThreadPool& threads_;
  };

  explicit ThreadPool(size_t thread_count);
  ~ThreadPool();

  size_t thread_count() const { return workers_.size() + 1; }

  // Calls `task` once for each task_index in [0, task_count), and returns when all have returned.
  // It does not wait for a worker that wakes too late to get a task.
  void RunTasks(size_t task_count, Task task);

  // `work` may be empty. The previous function has returned from its last call afterwards.
  void SetBackgroundWork(BackgroundWork work);
  // Replaces the previous source, and does not wait for its running slices.
  void SetSliceSource(std::shared_ptr<SliceSource> source);
  bool has_slice_source() const { return slice_source_ != nullptr; }
  // Makes `worker_count` idle workers, if there are as many, look for background work.
  void WakeWorkers(size_t worker_count);
  // For background work, which otherwise goes before the tasks: runs those of the present RunTasks,
  // or else one slice of the slice source, on the calling worker. Returns false if there was none.
  bool JoinTasks(size_t thread_index);

 private:
  void RunWorker(size_t thread_index);
  bool RunBackgroundSlice(size_t thread_index);
  bool JoinForkedTasks(size_t thread_index);
  bool ClaimTasks(size_t thread_index);

  // Set in `participants_` while workers may not join.
  static constexpr uint32_t kClosed = 1U << 31;

  // Written only while `participants_` is exactly kClosed.
  const Task* task_ = nullptr;
  size_t task_count_ = 0;

  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> next_task_index_ = 0;
  std::atomic<uint32_t> generation_ = 0;
  std::atomic<uint32_t> participants_ = kClosed;  // The number of workers that have joined.

  BackgroundWork background_work_;  // Written only during a BackgroundPause.
  std::mutex source_mutex_;         // Guards slice_source_.
  std::shared_ptr<SliceSource> slice_source_;
  std::atomic<uint32_t> pause_count_ = 0;
  std::atomic<uint32_t> background_worker_count_ = 0;
  std::atomic<bool> has_paused_worker_ = false;

  std::vector<std::jthread> workers_;
};

// Like ThreadPool::RunTasks. After a task has failed it starts no others, and returns that error.
Status RunFallibleTasks(ThreadPool& threads, size_t task_count,
                        absl::FunctionRef<Status(size_t task_index, size_t thread_index)> task);

// The number of cores that this process may use, given its affinity mask and its CPU quota.
size_t CountAvailableCores();

}  // namespace neurocut
