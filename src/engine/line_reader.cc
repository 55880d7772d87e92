#include "engine/line_reader.h"

#include <algorithm>
#include <atomic>
#include <utility>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/line_reader.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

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

using IndexTag = hn::ScalableTag<LineIndex>;
constexpr size_t kIndicesPerBatch = 1024;

// Sets positions[i] to 1 more than the rank of line indices[i] in words[i], or to 0 if it is
// absent. Returns each word's two halves combined, which have its parity.
HWY_INLINE hn::Vec<IndexTag> ComputeRanks(const LineIndex* indices, const RankBitmap::Word* words,
                                          uint32_t* positions) {
  const IndexTag tag;
  const hn::RebindToSigned<IndexTag> signed_tag;
  hn::Vec<IndexTag> bits;
  hn::Vec<IndexTag> ranks;
  hn::LoadInterleaved2(tag, &words->bits, bits, ranks);
  // Keeps the bits up to that of the line, which becomes the sign.
  const auto lower_bits =
      hn::Shl(bits, hn::AndNot(hn::LoadU(tag, indices), hn::Set(tag, RankBitmap::kIdsPerWord - 1)));
  const auto is_saved = hn::BitCast(tag, hn::BroadcastSignBit(hn::BitCast(signed_tag, lower_bits)));
  const auto first_ranks = hn::And(ranks, hn::Set(tag, ~RankBitmap::kParityBit));
  hn::StoreU(hn::And(is_saved, hn::Add(first_ranks, hn::PopulationCount(lower_bits))), tag,
             positions);
  return hn::Xor(bits, ranks);
}

// The highest bit of each lane is the parity of that lane of `words`.
HWY_INLINE hn::Vec<IndexTag> ComputeParities(hn::Vec<IndexTag> words) {
  words = hn::Xor(words, hn::ShiftLeft<1>(words));
  words = hn::Xor(words, hn::ShiftLeft<2>(words));
  words = hn::Xor(words, hn::ShiftLeft<4>(words));
  words = hn::Xor(words, hn::ShiftLeft<8>(words));
  return hn::Xor(words, hn::ShiftLeft<16>(words));
}

// Replaces addresses[i] and write_counts[i] with those of the copy of line indices[i], if there is
// one. Returns false on a memory error in the bitmap.
bool FindCopies(const OldLines& old_lines, std::span<const LineIndex> indices,
                const CellLine** addresses, uint32_t* write_counts) {
  constexpr size_t kLaneCount = hn::MaxLanes(IndexTag());
  const IndexTag index_tag;
  const hn::ScalableTag<uint64_t> tag;
  const hn::Rebind<LineIndex, decltype(tag)> half_tag;
  const RankBitmap::Word* const all_words = old_lines.is_saved().words();
  const uint32_t* const mirrored_bits = old_lines.mirrored_bits().data();
  uint32_t errors = 0;
  const auto base = hn::Set(tag, reinterpret_cast<uint64_t>(old_lines.copies()) - sizeof(CellLine));
  HWY_ALIGN RankBitmap::Word words[kIndicesPerBatch];
  HWY_ALIGN uint32_t positions[kIndicesPerBatch];
  const auto copy_write_counts = hn::Set(index_tag, old_lines.write_count());
  auto parities = hn::Zero(index_tag);
  const size_t vector_end = indices.size() - indices.size() % kLaneCount;
  for (size_t line = vector_end; line < indices.size(); ++line) {
    old_lines.is_saved().Prefetch(indices[line]);
    PrefetchLine(&mirrored_bits[indices[line] / RankBitmap::kIdsPerWord]);
  }
  for (size_t first = 0; first < vector_end; first += kIndicesPerBatch) {
    const size_t count = std::min(kIndicesPerBatch, vector_end - first);
#pragma GCC unroll 8
    for (size_t line = first; line < first + count; ++line) {
      PrefetchLine(&all_words[indices[line] / RankBitmap::kIdsPerWord]);
      PrefetchLine(&mirrored_bits[indices[line] / RankBitmap::kIdsPerWord]);
    }
    // A gather is slower on AMD CPUs.
    for (size_t line = 0; line < count; line += kLaneCount) {
#pragma GCC unroll 16
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        const LineIndex word_index = indices[first + line + lane] / RankBitmap::kIdsPerWord;
        words[line + lane] = all_words[word_index];
        errors |= all_words[word_index].bits ^ mirrored_bits[word_index];
      }
    }
    for (size_t line = 0; line < count; line += kLaneCount) {
      parities = hn::Or(parities, ComputeParities(ComputeRanks(&indices[first + line], words + line,
                                                               positions + line)));
      uint32_t* const counts = write_counts + first + line;
      hn::StoreU(hn::IfThenElse(hn::Eq(hn::Load(index_tag, positions + line), hn::Zero(index_tag)),
                                hn::LoadU(index_tag, counts), copy_write_counts),
                 index_tag, counts);
    }
#pragma GCC unroll 2
    for (size_t line = 0; line < count; line += hn::Lanes(tag)) {
      auto* const output = reinterpret_cast<uint64_t*>(addresses + first + line);
      const auto offsets = hn::ShiftLeft<std::countr_zero(sizeof(CellLine))>(
          hn::PromoteTo(tag, hn::LoadU(half_tag, positions + line)));
      hn::StoreU(hn::IfThenElse(hn::Eq(offsets, hn::Zero(tag)), hn::LoadU(tag, output),
                                hn::Add(base, offsets)),
                 tag, output);
    }
  }
  for (size_t line = vector_end; line < indices.size(); ++line) {
    const RankBitmap::Word word = all_words[indices[line] / RankBitmap::kIdsPerWord];
    const auto [is_member, rank] = word.Find(indices[line]);
    errors |= RankBitmap::ComputeParity(word) |
              (word.bits ^ mirrored_bits[indices[line] / RankBitmap::kIdsPerWord]);
    addresses[line] = SelectValue(is_member, old_lines.copies() + (rank & ~RankBitmap::kParityBit),
                                  addresses[line]);
    write_counts[line] =
        SelectValue<uint32_t>(is_member, old_lines.write_count(), write_counts[line]);
  }
  return errors == 0 &&
         hn::AllFalse(index_tag, hn::TestBit(parities, hn::Set(index_tag, 1U << 31)));
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(ComputeAddresses);
HWY_EXPORT(FindCopies);

bool VerifyLines(std::span<const LineIndex> indices, const CellLine* const* lines,
                 const uint32_t* write_counts) {
  uint32_t syndromes = 0;
  VisitWithPrefetch(
      indices.size(), [&](size_t position) { PrefetchLine(lines[position]); },
      [&](size_t position) {
        syndromes |= lines[position]->ComputeSyndrome(indices[position], write_counts[position]);
      });
  return syndromes == 0;
}

bool CellLineReader::FindLines(std::span<const LineIndex> indices, FetchedLines& lines,
                               RestoredLineCache* cache) const {
  lines.addresses.clear();
  lines.addresses.resize(indices.size());
  HWY_DYNAMIC_DISPATCH(ComputeAddresses)(indices, store().lines.data(), lines.addresses.data());
  lines.write_counts.clear();
  lines.write_counts.resize(indices.size());
  uint32_t* const write_counts = lines.write_counts.data();
  // The count of a line that is being stored is replaced by that of its copy below.
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): atomic_ref has no const form.
  auto* const stored_counts = const_cast<WriteCount*>(store().write_counts.data());
#pragma GCC unroll 8
  for (size_t position = 0; position < indices.size(); ++position) {
    write_counts[position] =
        std::atomic_ref(stored_counts[indices[position]]).load(std::memory_order_relaxed);
  }
  for (size_t step = old_lines_.size(); step-- > 0;) {
    // Until it lists a line, a step may have the bits of the step whose memory it reuses.
    if (old_lines_[step].line_count() == 0) continue;
    if (!store().RecordCheck(HWY_DYNAMIC_DISPATCH(FindCopies)(
            old_lines_[step], indices, lines.addresses.data(), write_counts))) {
      return false;
    }
  }
  return searched_step_count() == 0 || store().RecordCheck(ReconstructLines(indices, lines, cache));
}

bool CellLineReader::ReadLines(std::span<const LineIndex> indices, FetchedLines& lines,
                               RestoredLineCache* cache) const {
  return FindLines(indices, lines, cache) &&
         store().RecordCheck(
             VerifyLines(indices, lines.addresses.data(), lines.write_counts.data()));
}

bool CellLineReader::ReconstructLines(std::span<const LineIndex> indices, FetchedLines& lines,
                                      RestoredLineCache* cache) const {
  const uint64_t step_id = values_.next_step_id();
  if (cache != nullptr) cache->Reserve(store().lines.size());
  lines.copies.resize(indices.size());
  ScratchArray<uint32_t> missing_positions;
  ScratchArray<ParameterIndex> first_cells;
  {
    Appender position_appender(missing_positions, indices.size());
    Appender cell_appender(first_cells, indices.size());
    for (uint32_t position = 0; position < indices.size(); ++position) {
      const CellLine* line =
          cache == nullptr ? nullptr : cache->FindLine(step_id, indices[position]);
      if (line == nullptr) {
        position_appender.Append(position);
        cell_appender.Append(indices[position] * kCellsPerLine);
        continue;
      }
      // A later line of this call may take its slot.
      lines.copies[position] = *line;
      lines.addresses[position] = &lines.copies[position];
      lines.write_counts[position] = RestoredLineCache::GetWriteCount(step_id);
    }
  }
  values_.PrefetchOldValues(first_cells);
  bool is_intact = true;
  VisitWithPrefetch(
      missing_positions.size(),
      [&](size_t rank) { PrefetchLine(lines.addresses[missing_positions[rank]]); },
      [&](size_t rank) {
        const size_t position = missing_positions[rank];
        CellLine& copy = lines.copies[position];
        copy = *std::exchange(lines.addresses[position], &copy);
        is_intact &= values_.RestoreLine(indices[position], copy);
        if (cache != nullptr && is_intact) {
          cache->InsertLine(step_id, indices[position], copy, lines.write_counts[position]);
        }
      });
  return is_intact;
}

}  // namespace neurocut::engine
#endif
