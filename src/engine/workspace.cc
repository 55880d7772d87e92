#include "engine/workspace.h"

#include <utility>

#include "engine/layer_scratch.h"

namespace neurocut::engine {

Workspace::Workspace(ThreadPool& threads)
    : root_(*this), threads_(threads), scratch_(threads.thread_count()) {
  for (size_t index = 0; index < scratch_.size() && scratch_.size() > 1; ++index) {
    thread_workspaces_.push_back(std::unique_ptr<Workspace>(new Workspace(*this, index)));
  }
}

Workspace::Workspace(Workspace& root, size_t thread_index)
    : root_(root), threads_(calling_thread_), first_thread_index_(thread_index), scratch_(1) {}

Workspace::~Workspace() = default;

LayerScratch& Workspace::GetScratch(size_t thread_index) { return scratch_[thread_index]; }

Workspace& Workspace::GetThreadWorkspace(size_t thread_index) {
  return thread_workspaces_.empty() ? *this : *thread_workspaces_[thread_index];
}

void Workspace::CollectVisitCounts() {
  uint64_t count = 0;
  for (LayerScratch& scratch : scratch_) count += std::exchange(scratch.visit_count, 0);
  root_.visit_count_ += count;
}

}  // namespace neurocut::engine
