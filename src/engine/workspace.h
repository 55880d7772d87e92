#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/thread_pool.h"

namespace neurocut::engine {

struct LayerScratch;

// The threads and scratch memory that all passes of one server share. Not thread-safe, except that
// each thread may use its own scratch memory and its own thread workspace.
class Workspace {
 public:
  // `threads` must outlive it.
  explicit Workspace(ThreadPool& threads);
  ~Workspace();

  ThreadPool& threads() { return threads_; }
  LayerScratch& GetScratch(size_t thread_index);

  // A workspace with one thread, for a request that the thread `thread_index` computes alone.
  Workspace& GetThreadWorkspace(size_t thread_index);
  // The index, among all threads of the server, of this workspace's first thread.
  size_t first_thread_index() const { return first_thread_index_; }

  // Adds the connections that this workspace's threads have visited to the server's visit_count().
  void CollectVisitCounts();
  // Connections visited since construction. Thread-safe.
  uint64_t visit_count() const { return root_.visit_count_; }

 private:
  Workspace(Workspace& root, size_t thread_index);

  Workspace& root_;
  ThreadPool calling_thread_{1};
  ThreadPool& threads_;
  size_t first_thread_index_ = 0;
  std::vector<LayerScratch> scratch_;                          // One for each thread.
  std::vector<std::unique_ptr<Workspace>> thread_workspaces_;  // Empty if there is one thread.
  std::atomic<uint64_t> visit_count_ = 0;
};

}  // namespace neurocut::engine
