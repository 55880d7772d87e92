#pragma once

#include <cstdint>

#include "base/time.h"

namespace neurocut::runtime {

// Training steps, from the submission of their batches. Sizes are in standard rows.
struct StepTuning {
  // A gateway writes or submits a batch again after this long without an answer.
  Duration resubmission_delay = 3s;
  uint32_t training_pass_size = 512;
  uint32_t max_training_pass_size = 1024;  // In a step with many passes.
  // From this mean number of replicas, some servers only score; see dataflow::RoleAssignment.
  uint32_t min_replica_count_for_scorers = 5;
  uint32_t max_router_count = 256;
  uint32_t max_passes_per_router = 4;  // In flight.
  // Servers keep the gradients of each pass apart, which takes more memory, in a step of up to this
  // many passes of the maximum size for each trainer.
  uint32_t max_retained_passes_per_trainer = 4;
  // In one group. Its owners all exchange gradients, but each sends its delta to the whole group,
  // so fewer owners send more bytes each (journal/scale.md).
  uint32_t max_owner_count = 24;
  // Of a step without stalls; see StepSizer.
  Duration target_step_duration = 400ms;
  // An attempt fails if no server computes any of it for this long.
  Duration progress_timeout = 5s;
  // A batch whose rows together visit more connections is rejected.
  uint64_t max_batch_visit_count = 1'000'000'000;
  // So is one whose passes do more work, which counts active neurons too; see dataflow::PassResult.
  uint64_t max_batch_work = 2'000'000'000;
  // On each server, a step and the old values of recent ones may together use this much memory plus
  // a quarter of the partition's.
  uint64_t base_step_memory_bytes = 500'000'000;
  // A step may use a segment for this many versions after it was written. The coordinator renews
  // those of a step that takes longer.
  uint64_t segment_lifetime_versions = 128;
};

}  // namespace neurocut::runtime
