// The sets of buckets in which visit_filter.cc looks up every cell. Like all Highway code, it is
// included once for each instruction set.
#if defined(NEUROCUT_ENGINE_BUCKET_SET_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef NEUROCUT_ENGINE_BUCKET_SET_INL_H_
#undef NEUROCUT_ENGINE_BUCKET_SET_INL_H_
#else
#define NEUROCUT_ENGINE_BUCKET_SET_INL_H_
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <limits>
#include <span>

#include "engine/line_scanner-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

// A set's FindTerms reads two vectors of cell terms, and returns the lanes whose bucket may be in
// the set.
using MaskPair = std::array<hn::Mask<WideTag>, 2>;

// The buckets whose bound exceeds kScaledBound, with no false positive. Its gathers are slow.
struct MemoryBucketSet {
  HWY_INLINE MaskPair FindTerms(const uint32_t* terms) const {
    return {FindVector(terms), FindVector(terms + hn::Lanes(WideTag()))};
  }
  HWY_INLINE hn::Mask<WideTag> FindVector(const uint32_t* terms) const {
    const WideTag tag;
    const auto offsets = hn::ShiftLeft<1>(hn::ShiftRight<kTermBits>(hn::Load(tag, terms)));
    const auto pairs = hn::GatherOffset(tag, reinterpret_cast<const uint32_t*>(bounds),
                                        hn::BitCast(hn::RebindToSigned<WideTag>(), offsets));
    return hn::Gt(hn::And(pairs, hn::Set(tag, std::numeric_limits<uint16_t>::max())),
                  hn::Set(tag, kScaledBound));
  }

  const uint16_t* bounds;
};

// RegisterBucketSet is a Bloom filter with two tables. It cuts a bitmap of the buckets into blocks
// of a table's size. The plain table is the union of the blocks. So is the other, but with each
// word rotated by its block's index.
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3

// A table is two vectors of 16-bit words. Highway 1.0 has no lookup in those.
class RegisterBucketSet {
 public:
  HWY_INLINE explicit RegisterBucketSet(std::span<const uint32_t> bitmap) {
    for (const uint32_t* word = bitmap.data() + bitmap.size(); word != bitmap.data();) {
#pragma GCC unroll 2
      for (int half = 1; half >= 0; --half) {
        word -= kMaxLaneCount;
        const auto words = hn::BitCast(WordTag(), hn::LoadU(WideTag(), word));
        plain_[half] = hn::Or(plain_[half], words);
        rotated_[half] =
            hn::Or3(hn::ShiftLeft<1>(rotated_[half]), hn::ShiftRight<15>(rotated_[half]), words);
      }
    }
  }

  HWY_INLINE hn::Vec<WideTag> GetSampleBits() const { return hn::BitCast(WideTag(), plain_[0]); }

  // Reads one byte past the two vectors.
  HWY_INLINE MaskPair FindTerms(const uint32_t* terms) const {
    const WordTag tag;
    const hn::Repartition<uint8_t, WordTag> byte_tag;
    const uint8_t* const bytes = reinterpret_cast<const uint8_t*>(terms) + kTermBits / 8;
    const auto buckets =
        hn::ConcatEven(tag, hn::BitCast(tag, hn::LoadU(byte_tag, bytes + hn::Lanes(byte_tag))),
                       hn::BitCast(tag, hn::LoadU(byte_tag, bytes)));
    const auto words = hn::ShiftRight<4>(buckets);
    const __mmask32 mask = TestBits(plain_, words, buckets) &
                           TestBits(rotated_, words, hn::Add(buckets, hn::ShiftRight<10>(buckets)));
    return {{{static_cast<__mmask16>(mask)}, {static_cast<__mmask16>(_kshiftri_mask32(mask, 16))}}};
  }

 private:
  using WordTag = hn::Repartition<uint16_t, WideTag>;
  using Words = hn::Vec<WordTag>;
  using Table = std::array<Words, 2>;

  // Both kinds of index wrap around.
  HWY_INLINE __mmask32 TestBits(const Table& table, Words word_indices, Words bit_indices) const {
    return _mm512_test_epi16_mask(
        _mm512_permutex2var_epi16(table[0].raw, word_indices.raw, table[1].raw),
        _mm512_permutexvar_epi16(bit_indices.raw, single_bits_.raw));
  }

  Table plain_{};
  Table rotated_{};
  Words single_bits_ =
      hn::Shl(hn::Set(WordTag(), 1), hn::And(hn::Iota(WordTag(), 0), hn::Set(WordTag(), 15)));
};

#else

// A table is one vector of 32-bit words.
class RegisterBucketSet {
 public:
  HWY_INLINE explicit RegisterBucketSet(std::span<const uint32_t> bitmap)
      : plain_(hn::Zero(WideTag())), rotated_(plain_) {
    for (size_t block = bitmap.size() / kLaneCount; block-- > 0;) {
      const auto words = hn::LoadU(WideTag(), &bitmap[block * kLaneCount]);
      plain_ = hn::Or(plain_, words);
      rotated_ = hn::Or(hn::RotateRight<31>(rotated_), words);
    }
  }

  HWY_INLINE hn::Vec<WideTag> GetSampleBits() const { return plain_; }

  HWY_INLINE MaskPair FindTerms(const uint32_t* terms) const {
    return {FindVector(terms), FindVector(terms + kLaneCount)};
  }

 private:
  static constexpr size_t kLaneCount = hn::MaxLanes(WideTag());

  HWY_INLINE hn::Mask<WideTag> FindVector(const uint32_t* terms) const {
    const WideTag tag;
    const auto buckets = hn::ShiftRight<kTermBits>(hn::Load(tag, terms));
    const auto lanes =
        hn::IndicesFromVec(tag, hn::And(hn::ShiftRight<5>(buckets), hn::Set(tag, kLaneCount - 1)));
    const auto blocks = hn::ShiftRight<5 + std::countr_zero(kLaneCount)>(buckets);
    // Each shift moves the bucket's bit to the sign.
    const auto last_bit = hn::Set(tag, 31);
    const auto signs =
        hn::And(hn::Shl(hn::TableLookupLanes(plain_, lanes), hn::AndNot(buckets, last_bit)),
                hn::Shl(hn::TableLookupLanes(rotated_, lanes),
                        hn::AndNot(hn::Add(buckets, blocks), last_bit)));
    const hn::RebindToSigned<WideTag> signed_tag;
    return hn::RebindMask(tag, hn::Lt(hn::BitCast(signed_tag, signs), hn::Zero(signed_tag)));
  }

  hn::Vec<WideTag> plain_;
  hn::Vec<WideTag> rotated_;
};

#endif

// Whether at most 5 bits in 8 are set. A fuller set has too many false positives to save time.
HWY_INLINE bool IsSelective(const RegisterBucketSet& set) {
  const WideTag tag;
  return hn::GetLane(hn::SumOfLanes(tag, hn::PopulationCount(set.GetSampleBits()))) <=
         hn::Lanes(tag) * 32 * 5 / 8;
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
