#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <thread>
#include <vector>

#include "base/status.h"

namespace neurocut {

// Fork-join parallelism. The calling thread is one of the `thread_count` threads, so a pool of one
// starts no thread. One thread at a time may call RunTasks, and calls may not nest.
class ThreadPool {
 public:
  using Task = absl::FunctionRef<void(size_t task_index, size_t thread_index)>;

  explicit ThreadPool(size_t thread_count);
  ~ThreadPool();

  size_t thread_count() const { return workers_.size() + 1; }

  // Calls `task` once for each task_index in [0, task_count), and returns when all have returned.
  // It does not wait for a worker that wakes too late to get a task.
  void RunTasks(size_t task_count, Task task);

 private:
  void RunWorker(size_t thread_index);
  void ClaimTasks(size_t thread_index);

  // Set in `participants_` while workers may not join.
  static constexpr uint32_t kClosed = 1U << 31;

  // Written only while `participants_` is exactly kClosed.
  const Task* task_ = nullptr;
  size_t task_count_ = 0;

  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> next_task_index_ = 0;
  std::atomic<uint32_t> generation_ = 0;
  std::atomic<uint32_t> participants_ = kClosed;  // The number of workers that have joined.
  std::vector<std::jthread> workers_;
};

// Like ThreadPool::RunTasks. After a task has failed it starts no others, and returns that error.
Status RunFallibleTasks(ThreadPool& threads, size_t task_count,
                        absl::FunctionRef<Status(size_t task_index, size_t thread_index)> task);

// The number of cores that this process may use, given its affinity mask and its CPU quota.
size_t CountAvailableCores();

}  // namespace neurocut
