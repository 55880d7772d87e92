#include "engine/source_index.h"

#include "engine/prefetched_loop.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {
namespace {

// With more ids for each source, ranges for all ids would take about 7 bytes a source or more.
constexpr size_t kMaxIdsPerSource = 6;

}  // namespace

SourceIndex::SourceIndex(const RankBitmap& sources, std::span<const uint32_t> offsets,
                         size_t max_unranked_bytes)
    : word_count_(sources.word_count()) {
  while (word_count_ > 0 && sources.words()[word_count_ - 1].bits == 0) --word_count_;
  const size_t id_count = word_count_ * RankBitmap::kIdsPerWord;
  const size_t source_count = offsets.size() - 1;
  if (id_count <= source_count * kMaxIdsPerSource ||
      RangeTable::EstimateBytes(id_count) <= max_unranked_bytes) {
    for (size_t id = 0, rank = 0; id < id_count; ++id) {
      const uint32_t begin = offsets[rank];
      rank += sources.Find(id).is_member ? 1 : 0;
      ranges_.AppendRange(offsets[rank] - begin);
    }
  } else {
    for (size_t rank = 0; rank < source_count; ++rank) {
      ranges_.AppendRange(offsets[rank + 1] - offsets[rank]);
    }
    ranks_ = sources.CopyWords(word_count_ + 1);
  }
  ranges_.FinishRanges();
}

bool SourceIndex::FindRanges(std::span<uint32_t> ids, uint32_t* sizes) const {
  uint32_t syndromes = 0;
  if (is_keyed_by_rank()) {
    const auto get_word = [&](size_t position) -> const RankBitmap::Word& {
      return ranks_[std::min<size_t>(ids[position] / RankBitmap::kIdsPerWord, word_count_)];
    };
    VisitWithPrefetch(
        ids.size(), [&](size_t position) { PrefetchLine(&get_word(position)); },
        [&](size_t position) {
          const RankBitmap::Word& word = get_word(position);
          syndromes |= CheckedArray<RankBitmap::Word>::ComputeSyndrome(word);
          const auto [is_member, rank] = word.Find(ids[position]);
          ids[position] = SelectValue(is_member, rank, UINT32_MAX);
        });
  }
  return ranges_.FindRanges(ids, sizes) && syndromes == 0;
}

}  // namespace neurocut::engine
