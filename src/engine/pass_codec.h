// The payloads that the partitions of a pass exchange, other than activations. Decoders fail with
// kDataLoss.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "engine/pass_result.h"
#include "engine/scratch_array.h"
#include "model/settings.h"

namespace neurocut::engine {

// A part of the error sum of a hidden neuron.
struct ErrorRecord {
  uint32_t row;
  model::NeuronId neuron;
  model::Fixed sum;
};

// A kScatter payload holds records in any order, and is smallest if their rows ascend:
//
//   errors = [varint(count) column(zigzag(row - previous row))
//             column(zigzag(neuron - previous neuron)) column(zigzag(sum))]*
void AppendErrors(std::string& payload, std::span<const ErrorRecord> records);
// Appends to `records`. Each neuron must be in [neuron_begin, neuron_end).
Status DecodeErrors(std::string_view payload, uint32_t row_count, model::NeuronId neuron_begin,
                    model::NeuronId neuron_end, ScratchArray<ErrorRecord>& records);

// One partition's share of a row.
struct RowTotals {
  model::Fixed logit_sum = 0;
  uint64_t visit_count = 0;
  uint32_t active_hidden_count = 0;
};

// The kSum payload of a training pass, and the kResult payload of a scoring pass:
//
//   totals = (int64(logit sum) uint32(active hidden count) uint32(visit count))[row count]
//            [uint64(further visits)[row count]]
//
// A partition writes at most (2^32 - 1) / partition_count in the 32-bit visit count, so that the
// sum cannot overflow. The last array holds the remainders, and is omitted if all are 0.
std::string EncodeRowTotals(std::span<const RowTotals> rows, uint32_t partition_count);
// Decodes the sum of all partitions' payloads.
StatusOr<std::vector<RowResult>> DecodeRowTotals(const model::ModelSettings& settings,
                                                 float output_bias, uint32_t row_count,
                                                 std::string_view sum);

// The kResult payload of a training pass. Only partition 0 appends the summed totals.
//
//   result = uint64(visit count) uint64(active count)[layer count] [totals]
std::string EncodeTrainingResult(uint64_t visit_count, std::span<const uint64_t> active_counts,
                                 std::string_view summed_totals);

}  // namespace neurocut::engine
