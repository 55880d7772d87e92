// The vector code of the forward pass. It runs on the best instruction set of the CPU, and its
// results are the same on all.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/cell_store.h"
#include "engine/pass_state.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

inline constexpr uint32_t kCellsPerLine = kCacheLineBytes / sizeof(Cell);

// The cache lines that the cursors of a group of rows cover. With one flat list, neither the
// filter nor the prefetching has a branch that depends on the length of a cursor.
struct LineList {
  size_t size() const { return first_cells.size(); }

  ScratchArray<ParameterIndex> first_cells;  // Multiples of kCellsPerLine.
  ScratchArray<uint32_t> cursor_indices;
};

// Appends the lines of the cursors from `first_cursor` on, and sets their line_count. It may omit
// lines whose targets are all at or above `target_end`.
void AppendLines(const Cell* cells, std::span<Cursor> cursors, size_t first_cursor,
                 LocalIndex target_end, LineList& lines);

// The visits of one row in one layer: the cells of `lines` [line_begin, line_end) that are within
// their cursor and have a target below `target_end`.
struct RowVisits {
  const Cell* cells;
  const Cursor* cursors;
  const LineList& lines;
  size_t line_begin;
  size_t line_end;
  LocalIndex target_end;
  // A weight of the version that is read differs from its cell by at most this.
  float max_weight_change;
  // Only the targets whose sum exceeds this are of interest.
  Fixed sum_bound;
};

// Resolves the elements of VisitFilter::selected_visits.
class VisitDecoder {
 public:
  explicit VisitDecoder(const RowVisits& row)
      : cells_(row.cells),
        cursors_(row.cursors),
        first_cells_(row.lines.first_cells.data() + row.line_begin),
        cursor_indices_(row.lines.cursor_indices.data() + row.line_begin) {}

  ParameterIndex GetIndex(uint32_t visit) const {
    return first_cells_[visit / kCellsPerLine] + visit % kCellsPerLine;
  }
  Cell GetCell(uint32_t visit) const { return cells_[GetIndex(visit)]; }
  const Source& GetSource(uint32_t visit) const {
    return cursors_[cursor_indices_[visit / kCellsPerLine]].source;
  }

 private:
  const Cell* cells_;
  const Cursor* cursors_;
  const ParameterIndex* first_cells_;
  const uint32_t* cursor_indices_;
};

// The results and temporary memory of FilterVisits.
struct VisitFilter {
  // In ascending order, each as (line - line_begin) * kCellsPerLine + the cell's offset in it.
  ScratchArray<uint32_t> selected_visits;
  // Element i is the number of visits, selected or not, in the row's first i lines.
  ScratchArray<uint32_t> visit_offsets;

  ScratchArray<uint32_t> buckets;         // One for each visit.
  ScratchArray<uint32_t> positive_terms;  // A bucket and a rounded term in each.
  ScratchArray<int32_t> bucket_bounds;
};

// Selects every visit to a target whose sum exceeds row.sum_bound, and few others: it adds the
// positive terms, rounded up, by a hash of the target, and keeps the visits of the buckets that
// exceed the bound.
void FilterVisits(const RowVisits& row, VisitFilter& filter);

// Sets `order` to the positions of the distinct `neurons`, by ascending neuron. Overwrites
// `neurons`.
void SortNeurons(ScratchArray<LocalIndex>& neurons, ScratchArray<uint32_t>& order);

}  // namespace neurocut::engine
