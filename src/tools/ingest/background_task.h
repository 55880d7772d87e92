// Lets the main loop go on while a sequence of broker requests waits for a response.
#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "base/status.h"
#include "base/time.h"

namespace neurocut::tools::ingest {

// A stackful coroutine. Its action has a thread, but runs only while the owner is inside Run or
// Cancel, so the two share data without locks. The action is suspended only in WaitUntil. Not
// thread-safe.
class BackgroundTask {
 public:
  BackgroundTask() = default;
  BackgroundTask(const BackgroundTask&) = delete;
  ~BackgroundTask();

  // Resumes the suspended action, or else starts `action`. Returns its result, or nullopt if it is
  // suspended. In the first `blocking_time` after its start, an action waits without suspension.
  std::optional<Status> Run(std::function<Status()> action, Duration blocking_time = 0s);
  // Runs a suspended action to its end, while WaitUntil returns false at once.
  void Cancel();
  bool is_suspended() const { return action_ != nullptr; }

 private:
  friend bool WaitUntil(TimePoint deadline, absl::FunctionRef<bool()> is_done);

  void RunActions();
  std::optional<Status> ResumeAction();
  void SetActionRunning(bool is_running);
  void AwaitActionRunning(bool is_running);

  std::mutex mutex_;
  std::condition_variable running_changed_;
  bool is_action_running_ = false;  // Guarded by mutex_.
  // All actions share it. RocksDB seeds its skip lists' heights by the thread id, so a new thread
  // for each write would repeat a few low heights, and make each search linear.
  std::thread thread_;
  std::function<Status()> action_;  // Set from its start to its end.
  std::optional<Status> result_;
  TimePoint blocking_end_time_;
  std::function<bool()> can_resume_;  // Set while the action is suspended.
  bool is_cancelled_ = false;
};

// Polls `is_done`, and returns false if it does not hold by `deadline`. Inside a BackgroundTask it
// suspends the action, and elsewhere it blocks.
bool WaitUntil(TimePoint deadline, absl::FunctionRef<bool()> is_done);

}  // namespace neurocut::tools::ingest
