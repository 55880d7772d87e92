#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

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
  std::span<const T> GetRows(size_t begin, size_t end) const {
    return {items.data() + offsets[begin], items.data() + offsets[end]};
  }
  // Appends the rows [row_begin, row_end), each with the `new_items` whose source is in that row.
  void AppendRows(std::span<const T> new_items, uint32_t row_begin, uint32_t row_end) {
    offsets.resize(offsets.size() + row_end - row_begin);
    const std::span<size_t> ends = std::span(offsets).last(row_end - row_begin);
    for (const T& item : new_items) ++ends[item.source.row - row_begin];
    for (size_t end = items.size(); size_t& size : ends) end += std::exchange(size, end);
    items.resize(items.size() + new_items.size());
    for (const T& item : new_items) items[ends[item.source.row - row_begin]++] = item;
  }
  // Clear and AppendRows, with no copy if `new_items` ascend by row.
  void AssignRows(ScratchArray<T> new_items, uint32_t row_begin, uint32_t row_end) {
    const auto get_row = [](const T& item) { return item.source.row; };
    Clear();
    if (!std::ranges::is_sorted(new_items, {}, get_row)) {
      return AppendRows(new_items, row_begin, row_end);
    }
    items = std::move(new_items);
    for (uint32_t row = row_begin; row < row_end; ++row) {
      const T* const end = std::find_if(items.begin() + offsets.back(), items.end(),
                                        [&](const T& item) { return get_row(item) != row; });
      offsets.push_back(end - items.begin());
    }
  }
  // The items appended since the previous call become the next row.
  void FinishRow() { offsets.push_back(items.size()); }
  void Clear() {
    items.clear();
    offsets.resize(1);
  }

  ScratchArray<T> items;
  std::vector<size_t> offsets = {0};
};

}  // namespace neurocut::engine
