#pragma once

#include "training/checkpoint_planner.h"
#include "training/recovery.h"
#include "wire/messages.pb.h"

namespace neurocut::training {

// Answers an export's CHECK_SCRUB: whether a step up to its version may have read corrupt memory.
// While that is open, the servers scrub without pacing. `head` is the coordinator's newest record.
wire::Envelope AnswerScrubQuery(const wire::ExportRequest& query, const wire::Record& head,
                                const Recovery& recovery, CheckpointPlanner& checkpoints);

}  // namespace neurocut::training
