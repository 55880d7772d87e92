#pragma once

#include "base/status.h"
#include "engine/pass_evaluator.h"
#include "wire/messages.pb.h"

namespace neurocut::training {

// The validated arguments of a PassEvaluator.
struct PassInput {
  model::GlobalParameters parameters;
  model::RowBatch rows;
  engine::TrainingInput training;  // Empty for a scoring pass.
};

StatusOr<PassInput> ParsePassInput(const model::ModelSettings& settings,
                                   const wire::PassStart& start, bool is_training);

}  // namespace neurocut::training
