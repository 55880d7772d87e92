// Sparse input rows, and their encoding in messages and in the training log.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "model/arithmetic.h"

namespace neurocut::model {

inline constexpr uint32_t kMaxRowsPerRequest = 10'000;
inline constexpr uint32_t kMaxInputsPerRow = 65'536;

struct Input {
  NeuronId neuron = 0;
  float value = 0;

  bool operator==(const Input&) const = default;
};

// Invariant: within a row, neurons ascend strictly, values are finite and not 0, and the sum of
// their magnitudes is at most kMaxInputMass.
class RowBatch {
 public:
  uint32_t row_count() const { return offsets_.size() - 1; }
  size_t input_count() const { return inputs_.size(); }
  std::span<const Input> GetRow(uint32_t row_index) const {
    return std::span(inputs_).subspan(offsets_[row_index],
                                      offsets_[row_index + 1] - offsets_[row_index]);
  }

  // The largest root mean square of one row's values. Two fields that share an input, whose value
  // is then 2, hardly raise it.
  float GetMaxMagnitude() const;

  // Requires that the batch has those rows.
  RowBatch CopyRows(uint32_t row_begin, uint32_t row_count) const;

  // Sorts `inputs` in place, adds up the values of equal neurons and drops zeros. On an error the
  // batch is unchanged: kInvalidArgument for a non-finite value or a neuron that is not below
  // `input_neuron_count`, and kOutOfRange beyond kMaxInputsPerRow or kMaxInputMass.
  Status AppendRow(std::span<Input> inputs, uint32_t input_neuron_count);

  // The concatenation of two encodings encodes both batches. An encoding is a sequence of blocks of
  // up to 256 rows, each of which names a neuron only once:
  //   block   = varint(row count) neurons [ranks, if it has several rows] values
  //   neurons = varint(count) column(gap)
  //   ranks   = column(zigzag(row size - previous row size)) column(gap, restarting in each row)
  //   values  = varint(count of values other than 1) float32[count] column(gap of input position)
  // A gap is the difference from the previous integer (or from -1), less 1. base/integer_column.h
  // defines a column.
  std::string Encode() const;

  // Appends the rows of `bytes`. Fails with kDataLoss if they are malformed or break the invariant;
  // the batch must then be discarded.
  Status AppendEncoded(std::string_view bytes, uint32_t input_neuron_count) {
    return AppendEncodedBlocks(bytes, UINT32_MAX, input_neuron_count);
  }
  // The same, but it stops once the batch has `min_row_count` rows, and leaves the rest in `bytes`.
  Status AppendEncodedBlocks(std::string_view& bytes, uint32_t min_row_count,
                             uint32_t input_neuron_count);

  bool operator==(const RowBatch&) const = default;

 private:
  std::vector<uint32_t> offsets_ = {0};
  std::vector<Input> inputs_;
};

struct EncodedRows {
  std::string_view bytes;
  uint32_t row_count = 0;
};

// Splits an encoding at block boundaries. Each part ends with the first block that gives it at
// least `min_row_count` rows, or with `bytes`. Fails like RowBatch::AppendEncoded.
StatusOr<std::vector<EncodedRows>> SplitEncodedRows(std::string_view bytes, uint32_t min_row_count,
                                                    uint32_t input_neuron_count);

struct LabelledRows {
  RowBatch rows;
  std::vector<uint8_t> labels;  // 0 or 1 for each row.
  std::vector<float> weights;   // See model/sample_weights.h.
};

}  // namespace neurocut::model
