#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/bytes.h"
#include "engine/checked_array.h"
#include "model/arithmetic.h"

namespace neurocut::engine {

// A set of 32-bit ids that maps each member to its rank, the number of smaller members, with one
// memory access. It takes 2 bits for each possible id. Const methods are thread-safe.
class RankBitmap {
 public:
  static constexpr uint32_t kIdsPerWord = 32;
  static constexpr uint32_t kParityBit = 1U << 31;  // Of Word::rank; see InsertWithParity.

  struct Lookup {
    bool is_member;
    uint32_t rank;  // Meaningful only for a member.
  };
  struct Word {
    // `id` must belong to this word.
    Lookup Find(model::NeuronId id) const {
      // Keeps the bits up to that of `id`, which becomes the sign.
      const uint32_t lower_bits = bits << (~id % kIdsPerWord);
      return {static_cast<int32_t>(lower_bits) < 0, rank + std::popcount(lower_bits) - 1};
    }

    uint32_t bits;
    uint32_t rank;  // Of the word's first member. An empty word is never written.
  };

  // Every id that is passed to a method must be below `id_count`.
  explicit RankBitmap(uint64_t id_count) : words_((id_count + kIdsPerWord - 1) / kIdsPerWord) {}

  const Word* words() const { return words_.data(); }
  size_t word_count() const { return words_.size(); }
  size_t size_bytes() const { return words_.size_bytes(); }
  std::string_view bytes() const { return ViewBytes(words_.span()); }

  // Faults in the pages of an empty set.
  void TouchMemory() { std::fill_n(words_.data(), words_.size(), Word{}); }

  // `id` must exceed every member.
  void Append(model::NeuronId id) { Insert(id, member_count_++); }
  // An alternative to Append for a caller that counts the members. `id` must exceed every member in
  // its word. Calls for different words may run concurrently.
  void Insert(model::NeuronId id, uint32_t rank) {
    Word& word = words_[id / kIdsPerWord];
    word.rank = rank - std::popcount(word.bits);
    word.bits |= GetMask(id);
  }

  // Insert for a set that changes between reads. It uses kParityBit to keep the word's parity,
  // which is therefore odd only after a memory error. `rank` must be below that bit, and readers
  // must mask it.
  void InsertWithParity(model::NeuronId id, uint32_t rank) {
    Word& word = words_[id / kIdsPerWord];
    const uint32_t parity = ComputeParity(word);
    Insert(id, rank);
    word.rank ^= (parity ^ ComputeParity(word)) * kParityBit;
  }
  static uint32_t ComputeParity(Word word) { return std::popcount(word.bits ^ word.rank) & 1; }

  // Empties the set, all of whose members must be in `members`.
  void Clear(std::span<const model::NeuronId> members) {
    for (const model::NeuronId id : members) words_[id / kIdsPerWord] = {};
    member_count_ = 0;
  }

  void Prefetch(model::NeuronId id) const { PrefetchLine(&words_[id / kIdsPerWord]); }
  Lookup Find(model::NeuronId id) const { return words_[id / kIdsPerWord].Find(id); }

  // The first `word_count` words, with empty ones after the last, for a set that no longer changes.
  CheckedArray<Word> CopyWords(size_t word_count) const {
    CheckedArray<Word> words;
    words.Grow(word_count);
    for (size_t index = 0; index < std::min(word_count, words_.size()); ++index) {
      words[index] = words_[index];
    }
    words.ComputeChecksums();
    return words;
  }

 private:
  static uint32_t GetMask(model::NeuronId id) { return uint32_t{1} << (id % kIdsPerWord); }

  HugePageArray<Word> words_;
  uint32_t member_count_ = 0;
};

}  // namespace neurocut::engine
