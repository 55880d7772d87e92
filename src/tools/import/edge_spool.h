#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "base/files.h"
#include "model/edge.h"

namespace neurocut::tools {

// Edges in a temporary file, appended once and then read any number of times. Not thread-safe.
class EdgeSpool {
 public:
  explicit EdgeSpool(RandomAccessFile file) : file_(std::move(file)) {}

  uint64_t edge_count() const { return written_count_ + buffer_.size(); }

  Status AppendEdge(const model::Edge& edge) {
    buffer_.push_back(edge);
    return buffer_.size() == kChunkSize ? Flush() : OkStatus();
  }

  // Passes all edges to `visit`, which may modify its copy of them, and stops at an error.
  Status VisitChunks(bool is_reversed, absl::FunctionRef<Status(std::span<model::Edge>)> visit) {
    RETURN_IF_ERROR(Flush());
    std::vector<model::Edge> edges;
    for (uint64_t done_count = 0; done_count < written_count_; done_count += edges.size()) {
      edges.resize(std::min(kChunkSize, written_count_ - done_count));
      const uint64_t first = is_reversed ? written_count_ - done_count - edges.size() : done_count;
      RETURN_IF_ERROR(file_.ReadArray(first * sizeof(model::Edge), std::span(edges)));
      if (is_reversed) std::ranges::reverse(edges);
      RETURN_IF_ERROR(visit(edges));
    }
    return OkStatus();
  }

 private:
  static constexpr uint64_t kChunkSize = 1 << 16;

  Status Flush() {
    RETURN_IF_ERROR(file_.WriteBytes(written_count_ * sizeof(model::Edge), ViewBytes(buffer_)));
    written_count_ += buffer_.size();
    buffer_.clear();
    return OkStatus();
  }

  RandomAccessFile file_;
  uint64_t written_count_ = 0;
  std::vector<model::Edge> buffer_;
};

}  // namespace neurocut::tools
