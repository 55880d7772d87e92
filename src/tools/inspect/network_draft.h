// Sizes the network of a drafted model. journal/model-draft.md has the measurements.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "tools/inspect/encoding_draft.h"

namespace neurocut::tools {

struct NetworkDraft {
  uint32_t connected_input_count = 0;
  uint32_t linear_input_count = 0;
  uint32_t dense_neuron_count = 0;
  std::string warning;  // Empty unless the file's own values take too many of the inputs.
};

NetworkDraft DraftNetwork(std::span<const DraftedField> fields, bool has_crosses);

}  // namespace neurocut::tools
