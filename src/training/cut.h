// The executions whose gradients, totals and logits an attempt uses: one of each pass.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "dataflow/replica_weights.h"
#include "training/pass_plan.h"
#include "training/step.h"
#include "wire/passes.pb.h"

namespace neurocut::training {

struct Cut {
  Cut(size_t server_count, size_t layer_count)
      : backward_counts(server_count), retained_task_ids(server_count) {
    summary.totals.active_counts.resize(layer_count);
  }

  // Also copies the execution's logits into `batches`. `report` must be COMPLETED, and match
  // `slices`.
  void AddExecution(const PassPlan& slices, const wire::PassReport& report, bool is_retained,
                    std::span<LoggedBatch> batches);

  StepSummary summary;
  uint64_t work = 0;
  // By server: the number of its backward requests, and those of them that it keeps separately.
  std::vector<uint32_t> backward_counts;
  std::vector<std::vector<uint64_t>> retained_task_ids;
  std::map<NodeId, dataflow::LatencySum> forward_latencies;
};

}  // namespace neurocut::training
