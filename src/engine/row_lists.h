#pragma once

#include <cstddef>
#include <span>

#include "engine/scratch_array.h"

namespace neurocut::engine {

// One list for each of a run of rows, in one array.
template <typename T>
struct RowLists {
  size_t row_count() const { return offsets.size() - 1; }
  std::span<const T> GetRow(size_t row) const {
    return {items.data() + offsets[row], items.data() + offsets[row + 1]};
  }
  std::span<T> GetRow(size_t row) {
    return {items.data() + offsets[row], items.data() + offsets[row + 1]};
  }
  // The items appended since the previous call become the next row.
  void FinishRow() { offsets.push_back(items.size()); }
  void Clear() {
    items.clear();
    offsets.resize(1);
  }

  ScratchArray<T> items;
  ScratchVector<size_t> offsets = {0};
};

}  // namespace neurocut::engine
