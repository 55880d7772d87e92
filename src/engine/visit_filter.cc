#include "engine/visit_filter.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/visit_filter.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using simd::HWY_NAMESPACE::StoreSelected;

// Arrays have this many spare elements, so that whole vectors can be loaded and stored.
constexpr uint32_t kMaxLaneCount = 16;
using WideTag = hn::CappedTag<uint32_t, kMaxLaneCount>;
using LineTag = hn::CappedTag<uint32_t, kCellsPerLine>;

// A term is scaled so that the row's sum_bound becomes kScaledBound, and is limited to that. Adding
// kRoundingConstant leaves the nearest integer plus 1 in the low bits, which exceeds the term by at
// least 0.5. That covers the error of the float32 products and, if sum_bound >= kMinSumBound, that
// of ComputeTerm.
constexpr int32_t kScaledBound = 63;
constexpr float kRoundingConstant = 0x1p23F + 1;
constexpr Fixed kMinSumBound = Fixed{8} * kScaledBound;
constexpr int kTermBits = 8;
static_assert((kScaledBound + 1) * kMaxVisitLimit <= std::numeric_limits<int32_t>::max());

constexpr int kMaxBucketBits = 20;

void AppendLines(const Cell* cells, std::span<Cursor> cursors, size_t first_cursor,
                 LocalIndex target_end, LineList& lines) {
  // A search has serial cache misses, so it pays only where it can spare many lines.
  constexpr uint32_t kMinSearchedCellCount = 1024;
  const WideTag tag;
  const auto offsets = hn::Mul(hn::Iota(tag, 0), hn::Set(tag, kCellsPerLine));
  size_t size = lines.size();
  size_t max_size = size + kMaxLaneCount;
  for (const Cursor& cursor : cursors.subspan(first_cursor)) {
    max_size += (cursor.end - cursor.begin) / kCellsPerLine + 2;
  }
  lines.first_cells.resize(max_size);
  lines.cursor_indices.resize(max_size);
  ParameterIndex* const first_cells = lines.first_cells.data();
  uint32_t* const cursor_indices = lines.cursor_indices.data();
  for (size_t index = first_cursor; index < cursors.size(); ++index) {
    const ParameterIndex begin = cursors[index].begin;
    ParameterIndex last = cursors[index].end - 1;
    if (last - begin >= kMinSearchedCellCount && cells[last].key >= target_end) [[unlikely]] {
      last =
          std::ranges::lower_bound(cells + begin, cells + last, target_end, {}, &Cell::key) - cells;
    }
    const uint32_t first_line = begin / kCellsPerLine;
    const uint32_t line_count = last / kCellsPerLine - first_line + 1;
    uint32_t line = 0;
    do {
      hn::StoreU(hn::Add(hn::Set(tag, (first_line + line) * kCellsPerLine), offsets), tag,
                 first_cells + size + line);
      hn::StoreU(hn::Set(tag, index), tag, cursor_indices + size + line);
      line += hn::Lanes(tag);
    } while (line < line_count);
    cursors[index].line_count = line_count;
    size += line_count;
  }
  lines.first_cells.resize(size);
  lines.cursor_indices.resize(size);
}

// Lists all visits in filter.selected_visits and, if kIsBounded, their buckets and positive terms.
template <bool kIsBounded>
void ScanLines(const RowVisits& row, int bucket_bits, VisitFilter& filter) {
  const LineTag tag;
  const hn::RebindToSigned<LineTag> signed_tag;
  const hn::RebindToFloat<LineTag> float_tag;
  const size_t line_count = row.line_end - row.line_begin;
  const ParameterIndex* const first_cells = row.lines.first_cells.data() + row.line_begin;
  const uint32_t* const cursor_indices = row.lines.cursor_indices.data() + row.line_begin;
  const Cell* const cells = row.cells;
  const Cursor* const cursors = row.cursors;
  uint32_t* const visits = filter.selected_visits.data();
  uint32_t* const visit_offsets = filter.visit_offsets.data();
  uint32_t* const buckets = filter.buckets.data();
  uint32_t* const positive_terms = filter.positive_terms.data();

  // Local indices and cursor lengths are below 2^31, so signed comparisons are correct.
  const auto target_end = hn::Set(signed_tag, row.target_end);
  const auto scale = hn::Set(float_tag, kIsBounded ? kScaledBound / ToFloat(row.sum_bound) : 0);
  const auto max_weight_change = hn::Set(float_tag, row.max_weight_change);
  const auto hash_multiplier = hn::Set(tag, kGoldenRatio64 >> 32);
  auto visit = hn::Iota(tag, 0);
  size_t visit_count = 0;
  size_t positive_count = 0;
  for (size_t line = 0; line < line_count; ++line) {
    visit_offsets[line] = visit_count;
    const Cursor& cursor = cursors[cursor_indices[line]];
    const ParameterIndex first_cell = first_cells[line];
    const auto begin = hn::Set(signed_tag, static_cast<int32_t>(cursor.begin - first_cell));
    const auto end = hn::Set(signed_tag, static_cast<int32_t>(cursor.end - first_cell));
    const auto activation = hn::Mul(hn::Set(float_tag, cursor.source.activation), scale);
    for (uint32_t offset = 0; offset < kCellsPerLine; offset += hn::Lanes(tag)) {
      hn::Vec<LineTag> targets;
      hn::Vec<LineTag> weights;
      hn::LoadInterleaved2(tag, &cells[first_cell + offset].key, targets, weights);
      const auto offsets = hn::Iota(signed_tag, offset);
      const auto is_visit = hn::RebindMask(
          tag, hn::AndNot(hn::Lt(offsets, begin),
                          hn::And(hn::Lt(offsets, end),
                                  hn::Lt(hn::BitCast(signed_tag, targets), target_end))));
      StoreSelected(tag, visit, is_visit, visits + visit_count);
      visit = hn::Add(visit, hn::Set(tag, hn::Lanes(tag)));
      if constexpr (kIsBounded) {
        const auto bucket = hn::ShiftRightSame(hn::Mul(targets, hash_multiplier), 32 - bucket_bits);
        StoreSelected(tag, bucket, is_visit, buckets + visit_count);
        const auto term = hn::Mul(activation, hn::Add(hn::BitCast(float_tag, weights),
                                                      hn::CopySign(max_weight_change, activation)));
        const auto is_positive =
            hn::And(is_visit, hn::RebindMask(tag, hn::Gt(term, hn::Zero(float_tag))));
        const auto rounded_term =
            hn::BitCast(tag, hn::Add(hn::Min(term, hn::Set(float_tag, kScaledBound)),
                                     hn::Set(float_tag, kRoundingConstant)));
        StoreSelected(tag,
                      hn::OrAnd(hn::ShiftLeft<kTermBits>(bucket), rounded_term,
                                hn::Set(tag, (1 << kTermBits) - 1)),
                      is_positive, positive_terms + positive_count);
        positive_count += hn::CountTrue(tag, is_positive);
      }
      visit_count += hn::CountTrue(tag, is_visit);
    }
  }
  visit_offsets[line_count] = visit_count;
  filter.selected_visits.resize(visit_count);
  filter.positive_terms.resize(positive_count);
}

// Keeps the visits whose bucket's bound exceeds kScaledBound.
void SelectVisits(VisitFilter& filter) {
  const WideTag tag;
  const hn::RebindToSigned<WideTag> signed_tag;
  const size_t visit_count = filter.selected_visits.size();
  filter.selected_visits.resize(visit_count + kMaxLaneCount);
  uint32_t* const visits = filter.selected_visits.data();
  uint32_t* const buckets = filter.buckets.data();
  int32_t* const bounds = filter.bucket_bounds.data();

  constexpr size_t kTermsPerBlock = 8;
  const size_t positive_count = filter.positive_terms.size();
  filter.positive_terms.resize(positive_count + kTermsPerBlock);
  uint32_t* const terms = filter.positive_terms.data();
  std::fill_n(terms + positive_count, kTermsPerBlock, 0);
  for (size_t first = 0; first < positive_count; first += kTermsPerBlock) {
#pragma GCC unroll 8
    for (size_t offset = 0; offset < kTermsPerBlock; ++offset) {
      const uint32_t term = terms[first + offset];
      bounds[term >> kTermBits] += static_cast<int32_t>(term % (1 << kTermBits));
    }
  }

  hn::StoreU(hn::Zero(tag), tag, buckets + visit_count);
  size_t selected_count = 0;
  for (size_t first = 0; first < visit_count; first += hn::Lanes(tag)) {
    const auto bound = hn::GatherIndex(signed_tag, bounds,
                                       hn::BitCast(signed_tag, hn::LoadU(tag, buckets + first)));
    const auto is_selected =
        hn::And(hn::RebindMask(tag, hn::Gt(bound, hn::Set(signed_tag, kScaledBound))),
                hn::FirstN(tag, std::min<size_t>(visit_count - first, kMaxLaneCount)));
    StoreSelected(tag, hn::LoadU(tag, visits + first), is_selected, visits + selected_count);
    selected_count += hn::CountTrue(tag, is_selected);
  }
  filter.selected_visits.resize(selected_count);
}

void FilterVisits(const RowVisits& row, VisitFilter& filter) {
  const size_t line_count = row.line_end - row.line_begin;
  const size_t capacity = line_count * kCellsPerLine + kMaxLaneCount;
  filter.visit_offsets.resize(line_count + 1);
  filter.selected_visits.resize(capacity);
  if (row.sum_bound < kMinSumBound) return ScanLines<false>(row, 0, filter);

  const int bucket_bits = std::min<int>(std::bit_width(capacity * 3 / 2), kMaxBucketBits);
  filter.buckets.resize(capacity);
  filter.positive_terms.resize(capacity);
  ScanLines<true>(row, bucket_bits, filter);
  filter.bucket_bounds.resize(size_t{1} << bucket_bits);
  std::ranges::fill(filter.bucket_bounds, 0);
  SelectVisits(filter);
}

void SortNeurons(ScratchArray<LocalIndex>& neurons, ScratchArray<uint32_t>& order) {
  const hn::RebindToSigned<WideTag> tag;
  const size_t count = neurons.size();
  order.resize(count);
  // Counting the smaller neurons is quadratic, but has no unpredictable branch.
  if (count > 64 * hn::Lanes(tag)) {
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](uint32_t position) { return neurons[position]; });
    return;
  }
  neurons.resize(count + kMaxLaneCount);
  const auto* keys = reinterpret_cast<const int32_t*>(neurons.data());
  for (size_t first = 0; first < count; first += hn::Lanes(tag)) {
    const auto block = hn::LoadU(tag, keys + first);
    auto ranks = hn::Zero(tag);
    for (size_t other = 0; other < count; ++other) {
      ranks = hn::Sub(ranks, hn::VecFromMask(tag, hn::Lt(hn::Set(tag, keys[other]), block)));
    }
    int32_t block_ranks[kMaxLaneCount];
    hn::StoreU(ranks, tag, block_ranks);
    for (size_t lane = 0; lane < std::min(hn::Lanes(tag), count - first); ++lane) {
      order[block_ranks[lane]] = first + lane;
    }
  }
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(AppendLines);
HWY_EXPORT(FilterVisits);
HWY_EXPORT(SortNeurons);

void AppendLines(const Cell* cells, std::span<Cursor> cursors, size_t first_cursor,
                 LocalIndex target_end, LineList& lines) {
  HWY_DYNAMIC_DISPATCH(AppendLines)(cells, cursors, first_cursor, target_end, lines);
}

void FilterVisits(const RowVisits& row, VisitFilter& filter) {
  HWY_DYNAMIC_DISPATCH(FilterVisits)(row, filter);
}

void SortNeurons(ScratchArray<LocalIndex>& neurons, ScratchArray<uint32_t>& order) {
  HWY_DYNAMIC_DISPATCH(SortNeurons)(neurons, order);
}

}  // namespace neurocut::engine
#endif
