#include "engine/line_reader.h"

namespace neurocut {

void LineReader::FetchLines(std::span<const LineIndex> indices, FetchedLines& lines) const {
  lines.addresses.resize(indices.size());
  const CellLine** address = lines.addresses.data();
  if (old_lines_ != nullptr) {
    old_lines_->FindLines(indices, store(), address);
  } else {
    const CellLine* const first_line = store().lines();
    for (const LineIndex index : indices) *address++ = first_line + index;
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
