#include "engine/sum_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace neurocut::engine {
namespace {

TEST(SumTableTest, GivesEachKeyOneRepresentativeWithTheSumOfItsTerms) {
  std::mt19937 random(1);
  SumTable table;
  for (const size_t term_count : {20'000, 0, 1, 2, 300}) {
    for (const uint32_t key_count : {1U, 100U, 10'000U, 1U << 31}) {
      SCOPED_TRACE(testing::Message()
                   << "term_count " << term_count << ", key_count " << key_count);
      std::map<uint32_t, model::Fixed> expected_sums;
      const SumTable::Writer writer = table.ResetTerms(term_count);
      for (size_t position = 0; position < term_count; ++position) {
        const auto key = static_cast<uint32_t>(MixBits(random() % key_count));
        const model::Fixed value = static_cast<int32_t>(random());
        writer.SetTerm(position, key, value);
        expected_sums[key] += value;
      }
      constexpr model::Fixed kSumBound = -1'000'000'000;
      table.SumTerms(kSumBound);
      auto expected_selection = expected_sums;
      std::erase_if(expected_selection,
                    [](const auto& entry) { return entry.second <= kSumBound; });

      std::map<uint32_t, model::Fixed> sums;
      for (const uint32_t position : table.sum_positions()) {
        ASSERT_TRUE(sums.emplace(table.keys()[position], table.sums()[position]).second);
      }
      ASSERT_EQ(sums, expected_selection);
      for (size_t position = 0; position < term_count; ++position) {
        ASSERT_EQ(table.sums()[table.representatives()[position]],
                  expected_sums[table.keys()[position]]);
      }
    }
  }
}

}  // namespace
}  // namespace neurocut::engine
