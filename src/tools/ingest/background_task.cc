#include "tools/ingest/background_task.h"

#include <utility>

namespace neurocut::tools::ingest {
namespace {

constexpr Duration kPollInterval = 200us;

thread_local BackgroundTask* current_task = nullptr;

}  // namespace

BackgroundTask::~BackgroundTask() {
  Cancel();
  if (!thread_.joinable()) return;
  SetActionRunning(true);
  thread_.join();
}

std::optional<Status> BackgroundTask::Run(std::function<Status()> action, Duration blocking_time) {
  if (is_suspended()) return can_resume_() ? ResumeAction() : std::nullopt;
  is_cancelled_ = false;
  blocking_end_time_ = BootClock::now() + blocking_time;
  action_ = std::move(action);
  if (!thread_.joinable()) thread_ = std::thread([this] { RunActions(); });
  return ResumeAction();
}

void BackgroundTask::Cancel() {
  if (!is_suspended()) return;
  is_cancelled_ = true;
  const bool has_ended = ResumeAction().has_value();
  NEUROCUT_CHECK(has_ended);
}

void BackgroundTask::RunActions() {
  current_task = this;
  while (true) {
    AwaitActionRunning(true);
    if (action_ == nullptr) return;
    result_ = action_();
    SetActionRunning(false);
  }
}

std::optional<Status> BackgroundTask::ResumeAction() {
  SetActionRunning(true);
  AwaitActionRunning(false);
  if (result_) action_ = nullptr;
  return std::exchange(result_, std::nullopt);
}

void BackgroundTask::SetActionRunning(bool is_running) {
  const std::lock_guard lock(mutex_);
  is_action_running_ = is_running;
  running_changed_.notify_all();
}

void BackgroundTask::AwaitActionRunning(bool is_running) {
  std::unique_lock lock(mutex_);
  running_changed_.wait(lock, [&] { return is_action_running_ == is_running; });
}

bool WaitUntil(TimePoint deadline, absl::FunctionRef<bool()> is_done) {
  BackgroundTask* const task = current_task;
  if (task != nullptr && task->is_cancelled_) return false;
  bool result = false;
  const auto has_ended = [&] {
    const bool is_expired = BootClock::now() >= deadline;
    result = is_done();
    return result || is_expired;
  };
  while (!has_ended()) {
    if (task != nullptr && BootClock::now() >= task->blocking_end_time_) {
      task->can_resume_ = has_ended;
      task->SetActionRunning(false);
      task->AwaitActionRunning(true);
      break;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return result;
}

}  // namespace neurocut::tools::ingest
