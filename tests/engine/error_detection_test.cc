// Each kind of memory error, at random positions in the arrays that have checksums.
#include <gtest/gtest.h>

#include <cstring>
#include <numeric>
#include <set>

#include "base/bytes.h"
#include "tests/engine/engine_cluster.h"
#include "tests/support/random_network.h"

namespace neurocut::engine {
namespace {

using LineBytes = std::array<uint8_t, kCacheLineBytes>;
constexpr size_t kBitsPerLine = 8 * kCacheLineBytes;

enum class ErrorKind { kSingleBit, kFewBits, kManyBits, kBurst, kZeroed, kAllOnes, kMisplaced };

void FlipBit(LineBytes& line, size_t bit_index) { line[bit_index / 8] ^= 1 << bit_index % 8; }

void FlipRandomBits(LineBytes& line, size_t bit_count, Random& random) {
  std::set<size_t> bit_indices;
  while (bit_indices.size() < bit_count) bit_indices.insert(random.DrawBelow(kBitsPerLine));
  for (const size_t bit_index : bit_indices) FlipBit(line, bit_index);
}

// `other_line` is an intact line from another address.
void CorruptLine(LineBytes& line, ErrorKind kind, const LineBytes& other_line, Random& random) {
  switch (kind) {
    case ErrorKind::kSingleBit:
      return FlipRandomBits(line, 1, random);
    case ErrorKind::kFewBits:
      return FlipRandomBits(line, 2 + random.DrawBelow(4), random);
    case ErrorKind::kManyBits:
      return FlipRandomBits(line, 6 + random.DrawBelow(60), random);
    case ErrorKind::kBurst:
      for (size_t first = random.DrawBelow(kBitsPerLine - 31), offset = 0; offset < 32; ++offset) {
        if (random.DrawBelow(2) == 0) FlipBit(line, first + offset);
      }
      return;
    case ErrorKind::kZeroed:
      return line.fill(0);
    case ErrorKind::kAllOnes:
      return line.fill(UINT8_MAX);
    case ErrorKind::kMisplaced:
      line = other_line;
  }
}

class ErrorDetectionTest : public testing::TestWithParam<ErrorKind> {
 protected:
  // Corrupts one random line of `bytes` at a time. read_line(index) must read that line, and return
  // whether its checksum matches.
  static void ExpectDetection(std::string_view bytes, absl::FunctionRef<bool(size_t)> read_line) {
    const std::span lines(reinterpret_cast<LineBytes*>(const_cast<char*>(bytes.data())),
                          bytes.size() / kCacheLineBytes);
    ASSERT_GE(lines.size(), 2);
    Random random(1);
    for (int round = 0; round < 10'000; ++round) {
      const size_t index = random.DrawBelow(lines.size());
      const LineBytes original = lines[index];
      CorruptLine(lines[index], GetParam(), lines[random.DrawBelow(lines.size())], random);
      ASSERT_EQ(read_line(index), lines[index] == original) << "round " << round;
      lines[index] = original;
    }
  }
};

TEST_P(ErrorDetectionTest, CellsAndTheirCopies) {
  const auto network = MakeRandomNetwork(1, {.min_layer_count = 3});
  EngineCluster cluster(*network, {});
  Partition& partition = cluster.GetPartition(0, 0);
  const Version old_version = cluster.version();
  const Version new_version(old_version.value() + 1);
  // Line n then has the nth copy.
  std::vector<Change> changes;
  for (ParameterIndex index = 0; index < partition.connection_count(); index += 3) {
    changes.push_back({index, 0.5F});
  }
  ASSERT_TRUE(partition.ApplyDeltas(new_version, EncodeDeltas(partition, changes)).ok());
  const auto expect_detection = [&](std::string_view bytes, Version version) {
    ExpectDetection(bytes, [&](LineIndex index) {
      FetchedLines lines;
      return partition.OpenLines(version).ReadLines(std::array{index}, lines);
    });
  };
  expect_detection(ViewBytes(partition.store().lines.span()), new_version);
  const OldLines& old_lines = partition.OpenLines(old_version).old_lines().front();
  expect_detection(ViewBytes(std::span(old_lines.copies(), old_lines.line_count())), old_version);
}

TEST_P(ErrorDetectionTest, SourceIndex) {
  // The index has a bitmap of ranks, and ranges of both widths. The lookups read all of it.
  constexpr uint32_t kIdCount = 2390;
  RankBitmap sources(kIdCount);
  std::vector<uint32_t> offsets = {0};
  for (uint32_t id = 0; id < kIdCount; id += 10) {
    sources.Append(id);
    offsets.push_back(offsets.back() + 1 + id / 7);
  }
  const SourceIndex index(sources, offsets);
  std::vector<uint32_t> sizes(kIdCount / 10 + 1);
  for (const std::string_view bytes : index.ListArrays()) {
    ExpectDetection(bytes, [&](size_t) {
      std::vector<uint32_t> ids = {kIdCount};
      while (ids.size() < sizes.size()) ids.push_back(10 * (ids.size() - 1));
      return index.FindRanges(ids, sizes.data());
    });
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, ErrorDetectionTest,
                         testing::Values(ErrorKind::kSingleBit, ErrorKind::kFewBits,
                                         ErrorKind::kManyBits, ErrorKind::kBurst,
                                         ErrorKind::kZeroed, ErrorKind::kAllOnes,
                                         ErrorKind::kMisplaced));

}  // namespace
}  // namespace neurocut::engine
