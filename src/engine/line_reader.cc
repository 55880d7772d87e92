#include "engine/line_reader.h"

#include <algorithm>
#include <utility>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/line_reader.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

void ComputeAddresses(std::span<const LineIndex> indices, const CellLine* first_line,
                      const CellLine** addresses) {
  const hn::ScalableTag<uint64_t> tag;
  const hn::Rebind<LineIndex, decltype(tag)> index_tag;
  const auto base = hn::Set(tag, reinterpret_cast<uint64_t>(first_line));
  size_t position = 0;
  for (; position + hn::Lanes(tag) <= indices.size(); position += hn::Lanes(tag)) {
    const auto offsets = hn::ShiftLeft<std::countr_zero(sizeof(CellLine))>(
        hn::PromoteTo(tag, hn::LoadU(index_tag, &indices[position])));
    hn::StoreU(hn::Add(base, offsets), tag, reinterpret_cast<uint64_t*>(addresses + position));
  }
  for (; position < indices.size(); ++position)
    addresses[position] = first_line + indices[position];
}

// Sets `page_lines` to the elements of `indices` that are in another page than their predecessor,
// and a few others.
void FindPageLines(std::span<const LineIndex> indices, ScratchArray<LineIndex>& page_lines) {
  // A virtual machine's TLB may hold small pages even where the guest maps huge ones.
  constexpr int kPageShift = std::countr_zero(4096 / sizeof(CellLine));
  const hn::ScalableTag<LineIndex> tag;
  page_lines.resize(indices.size());
  if (indices.empty()) return;
  size_t position = (indices.size() - 1) % hn::Lanes(tag) + 1;
  LineIndex* end = std::copy_n(indices.data(), position, page_lines.data());
  for (; position < indices.size(); position += hn::Lanes(tag)) {
    const auto lines = hn::LoadU(tag, &indices[position]);
    const auto is_new_page =
        hn::Ne(hn::ShiftRight<kPageShift>(lines),
               hn::ShiftRight<kPageShift>(hn::LoadU(tag, &indices[position - 1])));
    simd::HWY_NAMESPACE::StoreSelected(tag, lines, is_new_page, end);
    end += hn::CountTrue(tag, is_new_page);
  }
  page_lines.resize(end - page_lines.data());
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(ComputeAddresses);
HWY_EXPORT(FindPageLines);

void CellLineReader::FetchLines(std::span<const LineIndex> indices, FetchedLines& lines) const {
  FindAddresses(indices, lines);
#pragma GCC unroll 4
  for (const CellLine* line : lines.addresses) PrefetchLine(line);
  if (searched_step_count() > 0) ReconstructLines(indices, lines);
}

void CellLineReader::OpenRuns(std::span<const LineIndex> indices, FetchedLines& lines) const {
  const CellLine* const first_line = store().lines();
  constexpr size_t kMinLinesPerPage = 4;
  if (is_newest()) HWY_DYNAMIC_DISPATCH(FindPageLines)(indices, lines.page_lines);
  if (is_newest() && lines.page_lines.size() * kMinLinesPerPage <= indices.size()) {
#pragma GCC unroll 4
    for (const LineIndex index : lines.page_lines) PrefetchLine(first_line + index);
    for (const LineIndex index : indices.first(std::min(indices.size(), kPrefetchDistance))) {
      PrefetchLine(first_line + index);
    }
    FindAddresses(indices, lines);
  } else {
    FetchLines(indices, lines);
  }
  lines.addresses.resize(indices.size() + kPrefetchDistance);
  std::fill_n(&lines.addresses[indices.size()], kPrefetchDistance, first_line);
}

void CellLineReader::FindAddresses(std::span<const LineIndex> indices, FetchedLines& lines) const {
  lines.addresses.resize(indices.size());
  HWY_DYNAMIC_DISPATCH(ComputeAddresses)(indices, store().lines(), lines.addresses.data());
  for (size_t step = old_lines_.size(); step-- > 0;) {
    old_lines_[step].FindCopies(indices, lines.addresses.data());
  }
}

void CellLineReader::ReconstructLines(std::span<const LineIndex> indices,
                                      FetchedLines& lines) const {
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

}  // namespace neurocut::engine
#endif
