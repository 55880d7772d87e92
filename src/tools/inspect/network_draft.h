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
  uint32_t id_hash_count = 1;  // FieldEncoding::hash_count of each field for which IsIdField holds.
  std::string warning;         // Empty unless the file's own values take too many of the inputs.
};

// Whether the field has so many categories that new ones will keep arriving.
bool IsIdField(const DraftedField& field);

NetworkDraft DraftNetwork(std::span<const DraftedField> fields, bool has_crosses,
                          double positive_share);

}  // namespace neurocut::tools
