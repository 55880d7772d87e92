// The kBroadcast payload, which holds the active neurons of one layer by ascending row. Every
// partition decodes every payload, so no field's position depends on the previous record.
//
//   payload = varint(count) varint(last row) varint(base) uint8(neuron width) uint8(value width)
//             rows codes
//   rows    = count + last row bits, in which bit (i + row of record i) is set
//   codes   = for each record, (neuron - base) and then (bits of the cap - bits of the activation)
//
// Bits fill each byte from its lowest, and both bit arrays are padded to whole bytes. A payload
// without records is empty.
#pragma once

#include <cstdint>
#include <optional>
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
  model::NeuronId neuron;
  float activation;
};

struct CodeFormat {
  uint32_t width() const { return neuron_width + value_width; }

  uint64_t base;
  uint32_t neuron_width;
  uint32_t value_width;
};

struct CodedRecord {
  uint32_t row;
  uint64_t code;
};

// The rows of `records` must not decrease.
std::string EncodeActivations(std::span<const ActivationRecord> records, float activation_cap);

// Appends the records of a non-empty `payload`. Returns nullopt if its sizes or rows are malformed;
// codes are copied unchecked.
std::optional<CodeFormat> AppendCodedRecords(std::string_view payload, uint32_t row_count,
                                             ScratchArray<CodedRecord>& records);

// Replaces outputs[k] with a payload of the records i for which destinations[i] & filters[k] is not
// 0.
void EncodeSelections(CodeFormat format, std::span<const CodedRecord> records,
                      std::span<const uint64_t> destinations, std::span<const uint64_t> filters,
                      std::span<std::string> outputs);

// Both of the above in turn. Returns false if `payload` is malformed.
bool SplitActivations(std::string_view payload, uint32_t row_count,
                      std::span<const uint64_t> destinations, std::span<const uint64_t> filters,
                      std::span<std::string> outputs);

// Replaces `sources` with the records of all `inputs`, by row. Fails with kDataLoss on a malformed
// payload.
Status DecodeActivations(std::span<const StageInput> inputs, const model::LayerSettings& layer,
                         float activation_cap, uint32_t row_count, RowLists<Source>& sources,
                         ThreadPool& threads);

}  // namespace neurocut::engine
