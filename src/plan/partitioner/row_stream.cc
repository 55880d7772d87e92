#include "plan/partitioner/row_stream.h"

namespace neurocut::plan {

Status RowStream::VisitChunks(
    ThreadPool& threads, absl::FunctionRef<Status(const model::SourceRows&, size_t)> visit) const {
  struct alignas(64) Buffer {
    model::SourceRows rows;
  };
  std::vector<Buffer> buffers(threads.thread_count());
  return RunFallibleTasks(threads, chunk_count(), [&](size_t index, size_t thread_index) {
    model::SourceRows& rows = buffers[thread_index].rows;
    RETURN_IF_ERROR(ReadChunk(index, rows));
    return visit(rows, thread_index);
  });
}

Status RowStream::VisitRows(
    ThreadPool& threads,
    absl::FunctionRef<void(model::NeuronId, std::span<const model::Connection>, size_t)> visit)
    const {
  return VisitChunks(threads, [&](const model::SourceRows& rows, size_t thread_index) {
    ForEachRow(rows, [&](model::NeuronId source, std::span<const model::Connection> connections) {
      visit(source, connections, thread_index);
    });
    return OkStatus();
  });
}

}  // namespace neurocut::plan
