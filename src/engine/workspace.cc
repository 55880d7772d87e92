#include "engine/workspace.h"

#include "engine/layer_scratch.h"

namespace neurocut::engine {

Workspace::Workspace(ThreadPool& threads) : threads_(threads), scratch_(threads.thread_count()) {}

Workspace::~Workspace() = default;

LayerScratch& Workspace::GetScratch(size_t thread_index) { return scratch_[thread_index]; }

uint64_t Workspace::visit_count() const {
  uint64_t count = 0;
  for (const LayerScratch& scratch : scratch_) count += scratch.visit_count;
  return count;
}

}  // namespace neurocut::engine
