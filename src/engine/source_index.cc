#include "engine/source_index.h"

#include <limits>
#include <numeric>
#include <utility>

namespace neurocut::engine {
namespace {

// With more ids for each source, blocks for all ids would take over 7 bytes a source.
constexpr size_t kMaxIdsPerSource = 6;

}  // namespace

SourceIndex::SourceIndex(RankBitmap sources, std::span<const uint32_t> offsets,
                         size_t max_flat_bytes)
    : word_count_(sources.word_count()), source_count_(offsets.size() - 1) {
  const size_t id_count = word_count_ * RankBitmap::kIdsPerWord;
  if ((id_count + 1) * sizeof(uint32_t) <= max_flat_bytes) {
    wide_offsets_.Grow(id_count + 1);
    for (size_t id = 0, rank = 0; id < id_count; ++id) {
      wide_offsets_[id] = offsets[rank];
      rank += sources.Find(id).is_member ? 1 : 0;
    }
    wide_offsets_[id_count] = offsets.back();
    return;
  }
  const bool is_keyed_by_id = id_count <= source_count_ * kMaxIdsPerSource;
  const size_t key_count = is_keyed_by_id ? id_count : source_count_;
  blocks_.Grow(key_count / kKeysPerBlock + 1);
  std::array<uint32_t, kKeysPerBlock + 1> block_offsets{};
  for (size_t key = 0, rank = 0; key <= key_count;) {
    Block& block = blocks_[key / kKeysPerBlock];
    block.base = block_offsets[0] = offsets[rank];
    for (uint32_t slot = 1; slot <= kKeysPerBlock; ++slot, ++key) {
      if (key < key_count) rank += !is_keyed_by_id || sources.Find(key).is_member ? 1 : 0;
      block_offsets[slot] = offsets[rank];
      block.offsets[slot] = offsets[rank] - block.base;
    }
    if (offsets[rank] - block.base > std::numeric_limits<uint8_t>::max()) {
      block.base = wide_offsets_.size() - 1;
      std::iota(block.offsets.begin(), block.offsets.end(), 1);
      for (const uint32_t offset : block_offsets) wide_offsets_.Append(offset);
    }
  }
  if (!is_keyed_by_id) ranks_ = std::move(sources);
}

void SourceIndex::FindRanges(std::span<uint32_t> ids, uint32_t* sizes,
                             ScratchArray<uint32_t>& buffer) const {
  if (is_keyed_by_rank()) {
    for (const model::NeuronId id : ids) ranks_.Prefetch(id);
    for (const uint32_t empty_key = source_count_; uint32_t& id : ids) {
      const auto [is_member, rank] = ranks_.Find(id);
      id = SelectValue(is_member, rank, empty_key);
    }
  }
  const uint32_t* const wide_offsets = wide_offsets_.data();
  if (is_flat()) {
    for (const uint32_t key : ids) PrefetchLine(wide_offsets + key);
    for (uint32_t& key : ids) {
      const uint32_t* const offset = wide_offsets + key;
      *sizes++ = offset[1] - offset[0];
      key = offset[0];
    }
    return;
  }
  const Block* const blocks = blocks_.data();
  for (const uint32_t key : ids) PrefetchLine(blocks + key / kKeysPerBlock);
  buffer.clear();
  {
    Appender wide_positions(buffer, ids.size());
    for (size_t position = 0; position < ids.size(); ++position) {
      const Block& block = blocks[ids[position] / kKeysPerBlock];
      const size_t slot = ids[position] % kKeysPerBlock;
      const bool is_wide = block.is_wide();
      const uint32_t offset = block.offsets[slot];
      const uint32_t size = block.offsets[slot + 1] - offset;
      ids[position] = block.base + offset;
      sizes[position] = size;
      wide_positions.AppendIf(is_wide, static_cast<uint32_t>(position));
    }
  }
  for (const uint32_t position : buffer) PrefetchLine(wide_offsets + ids[position]);
  for (const uint32_t position : buffer) {
    const uint32_t* const offset = wide_offsets + ids[position];
    sizes[position] = offset[1] - offset[0];
    ids[position] = offset[0];
  }
}

}  // namespace neurocut::engine
