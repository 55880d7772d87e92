#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "engine/cell_store.h"

namespace neurocut::engine {

struct CellAddress {
  ParameterIndex index = 0;
  // Only for a connection: its source, and the first cell of that source.
  model::NeuronId source = 0;
  ParameterIndex source_begin = 0;
};

// Lists the cells of a bitmap by ascending index, in slices. Not thread-safe.
class CellScanner {
 public:
  static constexpr size_t kCellsPerWord = 64;

  // `store` must outlive this object.
  explicit CellScanner(const CellStore& store) : store_(store) {}

  bool is_complete() const {
    return bits_ == 0 && next_word_index_ * kCellsPerWord >= store_.cell_count();
  }
  // Does about 0.1 ms of the work, and may return no cell. `get_word` gives a word of the bitmap.
  std::vector<CellAddress> ScanSlice(absl::FunctionRef<uint64_t(size_t word_index)> get_word);

 private:
  struct SourceRange {
    model::NeuronId source;
    ParameterIndex begin;
    ParameterIndex end;
  };

  // Leaves the source of the connection `index` at the end of sources_, or else reads one more word
  // of the source index and returns false.
  bool SeekSource(ParameterIndex index);

  const CellStore& store_;
  size_t next_word_index_ = 0;
  uint64_t bits_ = 0;  // The unlisted cells of the word before next_word_index_.
  size_t next_source_word_index_ = 0;
  std::vector<SourceRange> sources_;  // The rest of the word before that, descending.
};

}  // namespace neurocut::engine
