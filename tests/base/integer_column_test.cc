#include "base/integer_column.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/random.h"

namespace neurocut {
namespace {

TEST(IntegerColumnTest, HasTheDocumentedLayout) {
  std::string bytes;
  AppendColumn(bytes, std::array<uint64_t, 3>{5, 2, 27});
  // Order 2. From the lowest bit, the prefixes are 01 1 0001 and the suffixes are 10 01 1101.
  EXPECT_EQ(bytes, "\x02\x01\x46\xb9");
}

TEST(IntegerColumnTest, RoundTripsAnyWidthsAndRefusesTruncation) {
  Random random(1);
  for (int trial = 0; trial < 3000; ++trial) {
    std::vector<uint64_t> values(1 + random.DrawBelow(100));
    const uint64_t typical_shift = random.DrawBelow(64);
    for (uint64_t& value : values) {
      value = random.DrawBits() >> (random.DrawBool(0.8) ? typical_shift : random.DrawBelow(64));
    }
    std::string bytes;
    AppendColumn(bytes, values);
    const std::string truncated = bytes.substr(0, random.DrawBelow(bytes.size()));
    const std::string trailer(random.DrawBelow(12), '\xff');
    bytes += trailer;

    std::vector<uint64_t> decoded(values.size());
    ByteReader reader(bytes);
    ASSERT_TRUE(ReadColumn(reader, decoded));
    ASSERT_EQ(decoded, values);
    ASSERT_EQ(reader.remaining(), trailer);
    ByteReader truncated_reader(truncated);
    ASSERT_FALSE(ReadColumn(truncated_reader, decoded));
  }
}

TEST(IntegerColumnTest, EveryInstructionSetWritesAndReadsTheSameBytes) {
  Random random(2);
  const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  for (int trial = 0; trial < 400; ++trial) {
    std::vector<uint64_t> values(1 + random.DrawBelow(3000));
    const uint64_t min_shift = 28 + random.DrawBelow(36);
    for (uint64_t& value : values) {
      const uint64_t bits = random.DrawBool(0.1) ? UINT64_MAX : random.DrawBits();
      value = bits >> min_shift >> random.DrawBelow(1 + trial % 20);
    }
    std::string expected;
    for (const int64_t target : targets) {
      hwy::SetSupportedTargetsForTest(target);
      std::string bytes;
      AppendColumn(bytes, values);
      if (expected.empty()) expected = bytes;
      std::vector<uint64_t> decoded(values.size());
      ByteReader reader(bytes);
      EXPECT_TRUE(bytes == expected && ReadColumn(reader, decoded) && decoded == values)
          << hwy::TargetName(target) << ", trial " << trial;
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(IntegerColumnTest, RefusesAWrongCountAndValuesOver64Bits) {
  for (const std::string& header :
       {std::string{0, 1, 3}, {0, 1, 0}, {64, 1, 1}, {48, 3, 0, 0, 2}}) {
    const std::string bytes = header + std::string(20, 0);
    ByteReader reader(bytes);
    uint64_t value = 0;
    EXPECT_FALSE(ReadColumn(reader, {&value, 1}));
  }
}

}  // namespace
}  // namespace neurocut
