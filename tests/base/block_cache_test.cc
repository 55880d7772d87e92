#include "base/block_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <thread>

#include "base/random.h"

namespace neurocut {
namespace {

using Bytes = ScratchVector<uint8_t>;

// Checks and replaces random elements of `arrays`, each of which is filled with its index.
void ReplaceArrays(std::vector<Bytes>& arrays, uint64_t seed) {
  Random random(seed);
  for (int round = 0; round < 2000; ++round) {
    const size_t index = random.DrawBelow(arrays.size());
    const auto value = static_cast<uint8_t>(index);
    ASSERT_EQ(std::ranges::count(arrays[index], value), std::ssize(arrays[index]));
    arrays[index] =
        Bytes(1 + random.DrawBelow(2 * kMaxCachedBlockBytes >> random.DrawBelow(20)), value);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(arrays[index].data()) % kBlockAlignment, 0);
  }
}

TEST(BlockCacheTest, BlocksAreAlignedAndDisjointWhicheverThreadFreesThem) {
  std::vector<Bytes> arrays(600);
  for (uint64_t seed = 0; seed < 3; ++seed) {
    std::jthread(ReplaceArrays, std::ref(arrays), 2 * seed).join();
    ReplaceArrays(arrays, 2 * seed + 1);
  }
}

TEST(BlockCacheTest, FreesABlockAfterItsThreadHasDestroyedItsCache) {
  std::jthread([] {
    thread_local Bytes bytes;  // Constructed before the cache, and so destroyed after it.
    bytes.assign(100, 7);
    EXPECT_EQ(Bytes(bytes), bytes);
  }).join();
}

}  // namespace
}  // namespace neurocut
