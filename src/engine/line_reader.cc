#include "engine/line_reader.h"

#include <algorithm>
#include <utility>

namespace neurocut {

void LineReader::FetchLines(std::span<const LineIndex> indices, FetchedLines& lines) const {
  lines.addresses.resize(indices.size());
  std::ranges::transform(
      indices, lines.addresses.begin(),
      [first_line = store().lines()](LineIndex index) { return first_line + index; });
  for (size_t step = old_lines_.size(); step-- > 0;) {
    old_lines_[step].FindCopies(indices, lines.addresses.data());
  }
#pragma GCC unroll 4
  for (const CellLine* line : lines.addresses) PrefetchLine(line);
  if (searched_step_count() > 0) ReconstructLines(indices, lines);
}

void LineReader::ReconstructLines(std::span<const LineIndex> indices, FetchedLines& lines) const {
  ScratchArray<ParameterIndex> first_cells;
  first_cells.resize(indices.size());
  std::ranges::transform(indices, first_cells.begin(),
                         [](LineIndex index) { return index * kCellsPerLine; });
  values_.PrefetchOldValues(first_cells);
  lines.copies.resize(indices.size());
  for (size_t position = 0; position < indices.size(); ++position) {
    CellLine& copy = lines.copies[position];
    copy = *std::exchange(lines.addresses[position], &copy);
    const size_t end =
        std::min(size_t{first_cells[position]} + kCellsPerLine, store().cells.size());
    values_.VisitOldValues(first_cells[position], end, [&](Change change) {
      copy[change.index % kCellsPerLine].value = change.value;
    });
  }
}

}  // namespace neurocut
