#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <vector>

#include "dataflow/slice_scheduler.h"
#include "dataflow/stage_task.h"

namespace neurocut::dataflow {

// The stage requests that a server's threads compute. Each thread takes one slice at a time, of a
// request or of a range of its rows, and waits for no other thread. The node's thread takes only
// what the workers cannot, since it also has the messages to handle (journal/worker-threads.md).
//
// Only the node's thread may call the methods.
class TaskQueue {
 public:
  // About one slice. A smaller range takes less time than a worker's wake-up in a virtual machine.
  static constexpr uint64_t kMinRangeWork = 50'000;

  // The references must outlive this object. A worker calls `on_finished` after each task that it
  // has finished. A request is split only into ranges with an estimated `min_range_work`.
  TaskQueue(const plan::StageGraph& graph, engine::Workspace& workspace,
            std::function<void()> on_finished, uint64_t min_range_work);
  ~TaskQueue();

  bool IsEmpty() const;
  // Also looks among the finished tasks.
  bool Contains(wire::PassClass pass_class, const StageTask::Key& key, bool is_backward) const;
  // Of the first task of the class.
  std::optional<TimePoint> GetArrivalTime(wire::PassClass pass_class) const;
  // On all threads, since construction.
  uint64_t training_slice_count() const { return training_slice_count_; }

  void Insert(wire::PassClass pass_class, StageTask task);
  // Drops the training request with `key`, unless a thread is computing it.
  void CancelTask(const StageTask::Key& key, bool is_backward);
  // See SliceScheduler.
  void SetOverdueWork(OverdueWork overdue);
  // Returns false if the class has no work for the node's thread. All threads drop the tasks that
  // have expired at `now`.
  bool ComputeSlice(wire::PassClass pass_class, TimePoint now);
  std::vector<StageTask> TakeFinishedTasks();
  // No worker reads the partition afterwards.
  void DiscardAll();

 private:
  // A part is the index of a range of rows, or this value for the work before and after the ranges.
  static constexpr size_t kSerialPart = SIZE_MAX;

  struct Entry {
    StageTask task;
    std::vector<size_t> ready_parts = {kSerialPart};
    size_t running_count = 0;  // The entry may be removed only while this is 0.
    size_t slice_count = 0;
  };
  using Entries = std::list<Entry>;

  size_t ChooseRangeCount(wire::PassClass pass_class, const StageTask& task) const;
  void ObserveWork(const StageTask& task);
  size_t CountParts() const;
  Entries::iterator FindReadyEntry(wire::PassClass pass_class);
  bool ComputeWorkerSlice(size_t thread_index);
  // Unlocks `lock`.
  void ComputePart(wire::PassClass pass_class, Entries::iterator entry, size_t thread_index,
                   std::unique_lock<std::mutex>& lock);

  const plan::StageGraph& graph_;
  engine::Workspace& workspace_;
  ThreadPool& threads_;
  bool is_delegating_;
  std::function<void()> on_finished_;
  const uint64_t min_range_work_;
  // By stage, of recent forward requests. Only the node's thread uses it.
  std::vector<std::optional<double>> work_per_byte_;
  std::vector<SliceScheduler> schedulers_;  // By thread index.
  std::atomic<OverdueWork> overdue_work_;
  std::atomic<uint64_t> training_slice_count_ = 0;

  mutable std::mutex mutex_;                                // Guards the members below.
  std::array<Entries, wire::PassClass_ARRAYSIZE> entries_;  // By class, and then by priority.
  std::vector<StageTask> finished_tasks_;
  TimePoint now_ = kDistantPast;
};

}  // namespace neurocut::dataflow
