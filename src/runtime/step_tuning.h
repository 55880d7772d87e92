#pragma once

#include <cstdint>

#include "base/time.h"

namespace neurocut::runtime {

enum class TrainerMode {
  kAutomatic,  // Dedicated in a large cluster, and otherwise shared.
  kShared,     // Every server scores and trains.
  kDedicated,  // In a group of three or more, up to three fifths train and the rest score.
  // Like kDedicated, but scorers also compute the passes of large steps. That gave half as much
  // training again on 400 servers. It is not the default, because a paused scorer then costs an
  // attempt, and busy scorers stretched simulated commit gaps past 1 s. Choose it if training falls
  // behind while scorers are mostly idle (journal/many-machines.md).
  kOverflow,
};

// Training steps, from the submission of their batches. Sizes are in standard rows.
struct StepTuning {
  // A gateway writes or submits a batch again after this long without an answer.
  Duration resubmission_delay = 3s;
  uint32_t training_pass_size = 512;
  uint32_t max_training_pass_size = 1024;  // In a step with many passes.
  TrainerMode trainer_mode = TrainerMode::kAutomatic;
  uint32_t max_router_count = 256;
  uint32_t max_passes_per_router = 4;  // In flight.
  uint32_t max_owner_count = 10;       // In one group, whose owners all exchange gradients.
  // With the time to detect a paused server and to repeat a small step, this is under a second.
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
