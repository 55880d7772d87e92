// Sliced work that the workers of a ThreadPool continue while its owner does other things.
// journal/shared-work.md compares it with a fork and a join for each slice.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "base/status.h"
#include "base/thread_pool.h"

namespace neurocut {

// The work has independent parts, each of which one thread at a time advances, lowest index first.
// On the workers it is background work, so a BackgroundPause stops it. Only the thread that calls
// the pool's methods may use this object. It may outlive the pool.
class SharedWork {
 public:
  // Computes one slice of a part, and returns true once that part is complete.
  using PartFunction = std::function<StatusOr<bool>(size_t part_index)>;

  // The workers start at once, unless there is only one part.
  SharedWork(ThreadPool& threads, size_t part_count, PartFunction compute_part_slice);
  SharedWork(const SharedWork&) = delete;
  SharedWork& operator=(const SharedWork&) = delete;
  // Drops the remaining work, and waits for the running slices.
  ~SharedWork();

  // Computes one slice, or waits for one if the workers have all remaining parts. Returns true once
  // all parts are complete, or the first error of a part. No slice runs after either result.
  StatusOr<bool> ComputeSlice();

 private:
  class State;

  std::shared_ptr<State> state_;
};

}  // namespace neurocut
