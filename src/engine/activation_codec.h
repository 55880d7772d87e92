// The kBroadcast payload, which holds the active neurons of one layer by ascending row. Every
// partition decodes every payload, so no field's position depends on the previous record.
//
//   payload = varint(count) varint(base) uint8(width) varint(last row) rows neurons values
//   rows    = count + last row bits, in which bit (i + row of record i) is set
//   neurons = for each record, width bits of (neuron - base) << 1 | (activation == cap)
//   values  = float32(activation) for each record whose activation is not the cap
//
// Bits fill each byte from its lowest, and both bit arrays are padded to whole bytes. A payload
// without records is empty.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "engine/pass_evaluator.h"
#include "engine/pass_state.h"
#include "model/settings.h"

namespace neurocut::engine {

struct ActivationRecord {
  uint32_t row;
  NeuronId neuron;
  float activation;
};

// The rows of `records` must not decrease.
std::string EncodeActivations(std::span<const ActivationRecord> records, float activation_cap);

// Replaces `sources` with the records of all `inputs`, by row. Fails with kDataLoss on a malformed
// payload.
Status DecodeActivations(std::span<const StageInput> inputs, const LayerSettings& layer,
                         float activation_cap, uint32_t row_count, RowLists<Source>& sources);

}  // namespace neurocut::engine
