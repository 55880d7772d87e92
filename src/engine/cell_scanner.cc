#include "engine/cell_scanner.h"

#include <algorithm>
#include <bit>

namespace neurocut::engine {
namespace {

// Estimated costs in nanoseconds. That of a cell includes the caller's work for it.
constexpr size_t kSliceWork = 300'000;
constexpr size_t kWordWork = 5;
constexpr size_t kSourceWordWork = 150;
constexpr size_t kCellWork = 100;

}  // namespace

std::vector<CellAddress> CellScanner::ScanSlice(absl::FunctionRef<uint64_t(size_t)> get_word) {
  std::vector<CellAddress> cells;
  for (size_t work = 0; work < kSliceWork && !is_complete();) {
    if (bits_ == 0) {
      bits_ = get_word(next_word_index_++);
      work += kWordWork;
      continue;
    }
    const ParameterIndex index = (next_word_index_ - 1) * kCellsPerWord + std::countr_zero(bits_);
    if (!store_.IsConnection(index)) {
      cells.push_back({index});
    } else if (SeekSource(index)) {
      cells.push_back({index, sources_.back().source, sources_.back().begin});
    } else {
      work += kSourceWordWork;
      continue;
    }
    bits_ &= bits_ - 1;
    work += kCellWork;
  }
  return cells;
}

bool CellScanner::SeekSource(ParameterIndex index) {
  while (!sources_.empty() && sources_.back().end <= index) sources_.pop_back();
  if (!sources_.empty()) return true;
  next_source_word_index_ =
      std::max<size_t>(next_source_word_index_, store_.range_source_words[index / kCellsPerRange]);
  NEUROCUT_CHECK(next_source_word_index_ < store_.sources.word_count());
  store_.sources.VisitWord(
      next_source_word_index_++,
      [this](model::NeuronId source, ParameterIndex begin, ParameterIndex end) {
        sources_.push_back({source, begin, end});
      });
  std::ranges::reverse(sources_);
  return false;
}

}  // namespace neurocut::engine
