// The number of flipped bits that the checksums always detect.
#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <vector>

#include "base/random.h"
#include "engine/checksum.h"

namespace neurocut::engine {
namespace {

// Returns the syndrome of each one-bit error in `Data`: the change of its checksum. For a linear
// checksum, which this verifies on random data, the syndrome of any error is the exclusive or of
// those of its bits, and 0 means a miss.
template <typename Data, typename Checksum>
std::vector<uint32_t> ListSyndromes(Checksum (*compute_checksum)(Data)) {
  using Bytes = std::array<uint8_t, sizeof(Data)>;
  std::vector<uint32_t> syndromes;
  for (size_t bit_index = 0; bit_index < 8 * sizeof(Data); ++bit_index) {
    Bytes bytes{};
    bytes[bit_index / 8] = 1 << bit_index % 8;
    syndromes.push_back(compute_checksum(std::bit_cast<Data>(bytes)));
  }
  Random random(1);
  for (int count = 0; count < 1000; ++count) {
    Bytes bytes{};
    uint32_t expected_checksum = 0;
    for (size_t bit_index = 0; bit_index < syndromes.size(); ++bit_index) {
      if (random.DrawBelow(2) == 0) continue;
      bytes[bit_index / 8] |= 1 << bit_index % 8;
      expected_checksum ^= syndromes[bit_index];
    }
    EXPECT_EQ(compute_checksum(std::bit_cast<Data>(bytes)), expected_checksum);
  }
  return syndromes;
}

// Returns the syndromes of the errors of up to `max_bit_count` bits, 1 or 2, and of no error.
std::vector<uint32_t> CombineSyndromes(const std::vector<uint32_t>& syndromes, int max_bit_count) {
  std::vector<uint32_t> combined = {0};
  for (size_t first = 0; first < syndromes.size(); ++first) {
    combined.push_back(syndromes[first]);
    for (size_t second = 0; max_bit_count == 2 && second < first; ++second) {
      combined.push_back(syndromes[first] ^ syndromes[second]);
    }
  }
  return combined;
}

// Whether no error of up to three bits has the syndrome 0.
bool DetectsThreeBitErrors(const std::vector<uint32_t>& syndromes) {
  const std::vector<uint32_t> single_bit_list = CombineSyndromes(syndromes, /*max_bit_count=*/1);
  const absl::flat_hash_set<uint32_t> single_bit_set(single_bit_list.begin(),
                                                     single_bit_list.end());
  return single_bit_set.size() == single_bit_list.size() &&
         std::ranges::count_if(CombineSyndromes(syndromes, /*max_bit_count=*/2),
                               [&](uint32_t syndrome) {
                                 return single_bit_set.contains(syndrome);
                               }) == std::ssize(single_bit_list);
}

TEST(ChecksumDistanceTest, LineChecksumDetectsEveryErrorOfUpToFiveBits) {
  using Line = std::array<uint8_t, kCacheLineBytes>;
  const std::vector<uint32_t> syndromes =
      ListSyndromes(+[](Line line) { return ComputeLineSyndrome(line.data(), /*seed=*/0); });
  EXPECT_TRUE(DetectsThreeBitErrors(syndromes));
  // A missed error of four bits would be two errors of two bits with one syndrome.
  const std::vector<uint32_t> combined = CombineSyndromes(syndromes, /*max_bit_count=*/2);
  EXPECT_EQ(absl::flat_hash_set<uint32_t>(combined.begin(), combined.end()).size(),
            combined.size());
  // The exclusive or of an odd number of these then has odd parity too, and so is not 0.
  for (const uint32_t syndrome : syndromes) ASSERT_EQ(std::popcount(syndrome) % 2, 1);
}

TEST(ChecksumDistanceTest, WordChecksumDetectsEveryErrorOfUpToThreeBits) {
  std::vector<uint32_t> syndromes = ListSyndromes(ComputeWordChecksum);
  // The errors in the stored checksum.
  for (size_t bit_index = 0; bit_index < 8 * sizeof(WordChecksum); ++bit_index) {
    syndromes.push_back(1U << bit_index);
  }
  EXPECT_TRUE(DetectsThreeBitErrors(syndromes));
}

TEST(ChecksumDistanceTest, HalfOfTheLineChecksumMissesErrorsOfThreeBits) {
  using Line = std::array<uint8_t, kCacheLineBytes>;
  EXPECT_FALSE(DetectsThreeBitErrors(ListSyndromes(
      +[](Line line) { return static_cast<uint16_t>(ComputeLineSyndrome(line.data(), 0)); })));
}

}  // namespace
}  // namespace neurocut::engine
