#pragma once

#include "base/status.h"
#include "engine/pass_evaluator.h"
#include "wire/messages.pb.h"

namespace neurocut {

// The validated arguments of a PassEvaluator.
struct PassInput {
  GlobalParameters parameters;
  RowBatch rows;
  TrainingInput training;  // Empty for a scoring pass.
};

StatusOr<PassInput> ParsePassInput(const ModelSettings& settings, const wire::PassStart& start,
                                   bool is_training);

}  // namespace neurocut
