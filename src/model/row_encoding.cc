// Encodes, decodes and splits rows. rows.h defines the format.
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/integer_column.h"
#include "model/rows.h"

namespace neurocut::model {
namespace {

// A larger block takes longer to sort, and is hardly smaller for each row.
constexpr size_t kMaxRowsPerBlock = 256;

// In both classes, row r of a block has the inputs [offsets[r], offsets[r + 1]) of its batch.

class BlockEncoder {
 public:
  explicit BlockEncoder(std::string& output) : output_(output) {}

  void AppendBlock(std::span<const uint32_t> offsets, std::span<const Input> batch_inputs) {
    const auto inputs = batch_inputs.subspan(offsets.front(), offsets.back() - offsets.front());
    AppendVarint(output_, offsets.size() - 1);
    if (offsets.size() == 2) {
      neurons_.resize(inputs.size());
      std::ranges::transform(inputs, neurons_.begin(), &Input::neuron);
      AppendNeurons();
    } else {
      RankNeurons(inputs);
      AppendNeurons();
      AppendRanks(offsets);
    }
    AppendValues(inputs);
  }

 private:
  static void ReplaceWithGaps(std::span<uint64_t> ascending_values) {
    uint64_t next = 0;
    for (uint64_t& value : ascending_values) value -= std::exchange(next, value + 1);
  }

  // Sets neurons_ to the distinct neurons in ascending order, and ranks_ to each input's position
  // among them.
  void RankNeurons(std::span<const Input> inputs) {
    neurons_.resize(inputs.size());
    ranks_.resize(inputs.size());
    for (size_t position = 0; position < inputs.size(); ++position) {
      neurons_[position] = uint64_t{inputs[position].neuron} << 32 | position;
    }
    hwy::Sorter()(neurons_.data(), neurons_.size(), hwy::SortAscending());
    size_t count = 0;
    uint64_t previous_neuron = UINT64_MAX;
    for (const uint64_t key : neurons_) {
      count += key >> 32 != previous_neuron ? 1 : 0;
      previous_neuron = key >> 32;
      neurons_[count - 1] = previous_neuron;
      ranks_[static_cast<uint32_t>(key)] = count - 1;
    }
    neurons_.resize(count);
  }

  void AppendNeurons() {
    AppendVarint(output_, neurons_.size());
    ReplaceWithGaps(neurons_);
    AppendColumn(output_, neurons_);
  }

  void AppendRanks(std::span<const uint32_t> offsets) {
    std::vector<uint64_t> size_changes(offsets.size() - 1);
    int64_t previous_size = 0;
    for (size_t row = 0; row < size_changes.size(); ++row) {
      const uint32_t size = offsets[row + 1] - offsets[row];
      size_changes[row] = EncodeZigzag(size - std::exchange(previous_size, size));
      ReplaceWithGaps(std::span(ranks_).subspan(offsets[row] - offsets.front(), size));
    }
    AppendColumn(output_, size_changes);
    AppendColumn(output_, ranks_);
  }

  void AppendValues(std::span<const Input> inputs) {
    std::vector<uint64_t> positions;
    for (size_t position = 0; position < inputs.size(); ++position) {
      if (inputs[position].value != 1) positions.push_back(position);
    }
    AppendVarint(output_, positions.size());
    for (const uint64_t position : positions) AppendValue(output_, inputs[position].value);
    ReplaceWithGaps(positions);
    AppendColumn(output_, positions);
  }

  std::string& output_;
  std::vector<uint64_t> neurons_;
  std::vector<uint64_t> ranks_;
};

// Each method returns false if the bytes are malformed or break the invariant of RowBatch.
class BlockDecoder {
 public:
  BlockDecoder(ByteReader& reader, std::vector<uint32_t>& offsets, std::vector<Input>& inputs)
      : reader_(reader), offsets_(offsets), inputs_(inputs) {}

  bool AppendBlock(uint32_t input_neuron_count) {
    const uint64_t row_count = reader_.ReadVarint();
    if (row_count == 0 || row_count > kMaxRowsPerBlock ||
        !ReadIntegers(reader_.ReadVarint(), neurons_)) {
      return false;
    }
    const bool has_inputs = row_count == 1 ? AppendSingleRow(input_neuron_count)
                                           : AppendRankedRows(row_count, input_neuron_count);
    return has_inputs && ReadValues(std::span(offsets_).last(row_count + 1));
  }

 private:
  // Calls visit(value) for the ascending values that `gaps` encode, which must be below `end`.
  template <typename Visitor>
  static bool VisitValues(std::span<const uint64_t> gaps, uint64_t end, Visitor visit) {
    uint64_t remaining_count = end;
    for (const uint64_t gap : gaps) {
      if (gap >= remaining_count) return false;
      remaining_count -= gap + 1;
      visit(end - 1 - remaining_count);
    }
    return true;
  }

  bool ReadIntegers(uint64_t count, std::vector<uint64_t>& values) {
    // An integer takes at least one bit.
    if (count > 8 * reader_.remaining().size()) return false;
    values.resize(count);
    return ReadColumn(reader_, values);
  }

  // Returns the first input of the rows that were added to offsets_.
  Input* AllocateInputs() {
    const size_t first = inputs_.size();
    inputs_.resize(offsets_.back());
    return inputs_.data() + first;
  }

  bool AppendOffset(uint64_t row_size) {
    if (row_size > std::min(kMaxInputsPerRow, UINT32_MAX - offsets_.back())) return false;
    offsets_.push_back(offsets_.back() + row_size);
    return true;
  }

  bool AppendSingleRow(uint32_t input_neuron_count) {
    if (!AppendOffset(neurons_.size())) return false;
    Input* input = AllocateInputs();
    return VisitValues(neurons_, input_neuron_count,
                       [&](uint64_t neuron) { *input++ = {static_cast<NeuronId>(neuron), 1}; });
  }

  bool AppendRankedRows(size_t row_count, uint32_t input_neuron_count) {
    unit_inputs_.resize(neurons_.size());
    Input* input = unit_inputs_.data();
    if (!VisitValues(neurons_, input_neuron_count,
                     [&](uint64_t neuron) { *input++ = {static_cast<NeuronId>(neuron), 1}; }) ||
        !ReadIntegers(row_count, integers_)) {
      return false;
    }
    uint64_t row_size = 0;
    for (const uint64_t size_change : integers_) {
      row_size += DecodeZigzag(size_change);
      if (!AppendOffset(row_size)) return false;
    }
    if (!ReadIntegers(offsets_.back() - inputs_.size(), integers_)) return false;
    input = AllocateInputs();
    const Input* const unit_inputs = unit_inputs_.data();
    const std::span offsets = std::span(offsets_).last(row_count + 1);
    for (size_t row = 0; row < row_count; ++row) {
      const std::span gaps = std::span(integers_).subspan(offsets[row] - offsets.front(),
                                                          offsets[row + 1] - offsets[row]);
      if (!VisitValues(gaps, neurons_.size(),
                       [&](uint64_t rank) { *input++ = unit_inputs[rank]; })) {
        return false;
      }
    }
    return true;
  }

  bool ReadValues(std::span<const uint32_t> offsets) {
    const std::span inputs = std::span(inputs_).subspan(offsets.front());
    const uint64_t count = reader_.ReadVarint();
    static_assert(kMaxInputsPerRow <= kMaxInputMass);
    if (count == 0) return reader_.ok();
    ByteReader values(reader_.ReadBytes(count * sizeof(float)));
    if (!ReadIntegers(count, integers_) ||
        !VisitValues(integers_, inputs.size(), [&](uint64_t position) {
          inputs[position].value = values.ReadValue<float>();
        })) {
      return false;
    }
    for (size_t row = 0; row + 1 < offsets.size(); ++row) {
      double mass = 0;
      for (size_t index = offsets[row]; index < offsets[row + 1]; ++index) {
        if (inputs_[index].value == 0) return false;
        mass += std::abs(inputs_[index].value);
      }
      if (!(mass <= kMaxInputMass)) return false;
    }
    return true;
  }

  ByteReader& reader_;
  std::vector<uint32_t>& offsets_;
  std::vector<Input>& inputs_;
  std::vector<uint64_t> neurons_;   // The gaps between the block's neurons.
  std::vector<Input> unit_inputs_;  // The block's neurons, with the value 1.
  std::vector<uint64_t> integers_;
};

Status MakeMalformedBlockError(uint32_t first_row) {
  return MakeError(StatusCode::kDataLoss, "the encoded block from row {} on is malformed",
                   first_row);
}

}  // namespace

std::string RowBatch::Encode() const {
  std::string bytes;
  bytes.reserve(16 + inputs_.size() * 3);
  BlockEncoder encoder(bytes);
  for (size_t row = 0; row < row_count(); row += kMaxRowsPerBlock) {
    const size_t block_row_count = std::min(kMaxRowsPerBlock, row_count() - row);
    encoder.AppendBlock(std::span(offsets_).subspan(row, block_row_count + 1), inputs_);
  }
  return bytes;
}

Status RowBatch::AppendEncodedBlocks(std::string_view& bytes, uint32_t min_row_count,
                                     uint32_t input_neuron_count) {
  // An input of a large model takes 1.6 to 2.6 bytes.
  if (inputs_.empty()) inputs_.reserve(bytes.size() * 2 / 3);
  ByteReader reader(bytes);
  BlockDecoder decoder(reader, offsets_, inputs_);
  while (!reader.empty() && row_count() < min_row_count) {
    if (const uint32_t first_row = row_count(); !decoder.AppendBlock(input_neuron_count)) {
      return MakeMalformedBlockError(first_row);
    }
  }
  bytes = reader.remaining();
  return OkStatus();
}

StatusOr<std::vector<EncodedRows>> SplitEncodedRows(std::string_view bytes, uint32_t min_row_count,
                                                    uint32_t input_neuron_count) {
  ByteReader reader(bytes);
  std::vector<uint32_t> offsets;
  std::vector<Input> inputs;
  BlockDecoder decoder(reader, offsets, inputs);
  std::vector<EncodedRows> parts;
  for (uint32_t first_row = 0; !reader.empty(); first_row += parts.back().row_count) {
    EncodedRows& part = parts.emplace_back(EncodedRows{reader.remaining()});
    // A block does not store its size, so only decoding finds its end.
    do {
      offsets.assign(1, 0);
      inputs.clear();
      if (!decoder.AppendBlock(input_neuron_count)) {
        return MakeMalformedBlockError(first_row + part.row_count);
      }
      part.row_count += offsets.size() - 1;
    } while (!reader.empty() && part.row_count < min_row_count);
    part.bytes.remove_suffix(reader.remaining().size());
  }
  return parts;
}

}  // namespace neurocut::model
