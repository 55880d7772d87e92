#include "engine/huge_page_array.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace neurocut::engine {
namespace {

TEST(HugePageArrayTest, StaysAlignedToCacheLinesAndKeepsItsElementsAsItGrows) {
  HugePageArray<uint8_t> bytes;
  while (bytes.size() < size_t{6} << 20) {
    const size_t old_size = bytes.size();
    bytes.Grow(old_size / 2 + 1);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(bytes.data()) % kCacheLineBytes, 0) << bytes.size();
    ASSERT_EQ(std::ranges::count(bytes.span().first(old_size), 1), old_size);
    ASSERT_EQ(std::ranges::count(bytes.span().subspan(old_size), 0), bytes.size() - old_size);
    std::fill_n(bytes.data(), bytes.size(), 1);
  }
}

}  // namespace
}  // namespace neurocut::engine
