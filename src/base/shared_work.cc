#include "base/shared_work.h"

#include <condition_variable>
#include <mutex>
#include <numeric>
#include <utility>
#include <vector>

namespace neurocut {

class SharedWork::State : public ThreadPool::SliceSource {
 public:
  State(size_t part_count, PartFunction compute_part_slice)
      : compute_part_slice_(std::move(compute_part_slice)), ready_parts_(part_count) {
    std::iota(ready_parts_.rbegin(), ready_parts_.rend(), 0);
  }

  bool TryComputeSlice() override {
    std::unique_lock lock(mutex_);
    if (ready_parts_.empty()) return false;
    const size_t part_index = ready_parts_.back();
    ready_parts_.pop_back();
    ++running_count_;
    lock.unlock();
    const StatusOr<bool> is_complete = compute_part_slice_(part_index);
    lock.lock();
    status_.Update(is_complete.status());
    if (!status_.ok()) {
      ready_parts_.clear();
    } else if (!*is_complete) {
      ready_parts_.push_back(part_index);
    }
    --running_count_;
    ++slice_count_;
    slice_ended_.notify_one();
    return true;
  }

  StatusOr<bool> ComputeSlice() {
    const bool has_computed = TryComputeSlice();
    std::unique_lock lock(mutex_);
    slice_ended_.wait(lock, [&, previous_count = slice_count_] {
      return running_count_ == 0 || (status_.ok() && (has_computed || !ready_parts_.empty() ||
                                                      slice_count_ != previous_count));
    });
    RETURN_IF_ERROR(status_);
    return ready_parts_.empty() && running_count_ == 0;
  }

  void Cancel() {
    std::unique_lock lock(mutex_);
    status_.Update(absl::CancelledError(""));
    ready_parts_.clear();
    slice_ended_.wait(lock, [this] { return running_count_ == 0; });
  }

 private:
  const PartFunction compute_part_slice_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable slice_ended_;
  std::vector<size_t> ready_parts_;  // The next one is last. Empty unless status_ is ok.
  size_t running_count_ = 0;
  uint64_t slice_count_ = 0;
  Status status_;
};

SharedWork::SharedWork(ThreadPool& threads, size_t part_count, PartFunction compute_part_slice)
    : state_(std::make_shared<State>(part_count, std::move(compute_part_slice))) {
  if (part_count <= 1) return;
  threads.SetSliceSource(state_);
  threads.WakeWorkers(part_count - 1);
}

SharedWork::~SharedWork() { state_->Cancel(); }

StatusOr<bool> SharedWork::ComputeSlice() { return state_->ComputeSlice(); }

}  // namespace neurocut
