#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/thread_pool.h"

namespace neurocut::engine {

struct LayerScratch;

// The threads and scratch memory that all passes of one server share. Not thread-safe, except that
// each thread may use its own scratch memory.
class Workspace {
 public:
  // `threads` must outlive it.
  explicit Workspace(ThreadPool& threads);
  ~Workspace();

  ThreadPool& threads() { return threads_; }
  LayerScratch& GetScratch(size_t thread_index);

  // Connections visited since construction.
  uint64_t visit_count() const;

 private:
  ThreadPool& threads_;
  std::vector<LayerScratch> scratch_;  // One for each thread.
};

}  // namespace neurocut::engine
