#include "tools/tables/line_reader.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <zlib.h>
#include <zstd.h>

#include <thread>

#include "base/random.h"
#include "tests/tools/client/temporary_file.h"

namespace neurocut::tools {
namespace {

std::string CompressWithGzip(const std::string& text) {
  const TemporaryFile file("");
  gzFile output = gzopen(file.path().c_str(), "wb");
  gzwrite(output, text.data(), static_cast<unsigned>(text.size()));
  gzclose(output);
  std::ifstream input(file.path(), std::ios::binary);
  return {std::istreambuf_iterator<char>(input), {}};
}

std::string CompressWithZstd(const std::string& text) {
  ZSTD_CCtx* context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_checksumFlag, 1);
  std::string bytes(ZSTD_compressBound(text.size()), '\0');
  bytes.resize(ZSTD_compress2(context, bytes.data(), bytes.size(), text.data(), text.size()));
  ZSTD_freeCCtx(context);
  return bytes;
}

StatusOr<std::string> ReadPath(const std::string& path) {
  ASSIGN_OR_RETURN(LineReader lines, LineReader::Open(path));
  for (std::string text;; text += lines.line() + (lines.has_line_feed() ? "\n" : "")) {
    ASSIGN_OR_RETURN(const bool has_line, lines.ReadLine());
    if (!has_line) return text;
  }
}

StatusOr<std::string> ReadBytes(std::string_view bytes) {
  return ReadPath(TemporaryFile(bytes).path());
}

// `value_count` distinct lines set how well the text compresses.
std::string MakeText(Random& random, size_t size, uint64_t value_count) {
  std::string text;
  while (text.size() < size) text += std::to_string(random.DrawBelow(value_count)) + "\n";
  return text.substr(0, size);
}

using CompressedInputTest = testing::TestWithParam<std::string (*)(const std::string&)>;

TEST_P(CompressedInputTest, ConcatenatedPartsOfAnySizeGiveTheText) {
  Random random(1);
  for (const size_t size : {0, 1, 65'535, 65'536, 131'072, 400'001}) {
    for (const uint64_t value_count : {uint64_t{1}, UINT64_MAX}) {
      const std::string text = MakeText(random, size, value_count);
      const std::string bytes = GetParam()(text);
      EXPECT_TRUE(ReadBytes(bytes).value() == text) << size;
      const std::string parts = fmt::format("{0}{1}{0}", bytes, GetParam()(""));
      EXPECT_TRUE(ReadBytes(parts).value() == text + text) << size;
    }
  }
}

TEST_P(CompressedInputTest, TruncatedOrDamagedInputGivesNoOtherText) {
  Random random(1);
  const std::string text = MakeText(random, 300, 1000);
  const std::string bytes = GetParam()(text);
  for (size_t size = 4; size < bytes.size(); ++size) {
    EXPECT_THAT(ReadBytes(bytes.substr(0, size)).status().ToString(),
                testing::HasSubstr("is truncated"));
    std::string damaged = bytes;
    damaged[size] ^= 1;
    EXPECT_EQ(ReadBytes(damaged).value_or(text), text) << size;
  }
  EXPECT_THAT(ReadBytes(bytes + "1,2,3\n").status().ToString(), testing::HasSubstr("is damaged"));
}

TEST_P(CompressedInputTest, PipeMayDeliverOneByteAtATime) {
  std::array<int, 2> descriptors{};
  // Each read returns the bytes of one write.
  ASSERT_EQ(pipe2(descriptors.data(), O_DIRECT), 0);
  const std::jthread writer([&] {
    for (const char byte : GetParam()("a\nb\n")) EXPECT_EQ(write(descriptors[1], &byte, 1), 1);
    close(descriptors[1]);
  });
  EXPECT_EQ(ReadPath("/dev/fd/" + std::to_string(descriptors[0])).value(), "a\nb\n");
  close(descriptors[0]);
}

INSTANTIATE_TEST_SUITE_P(Formats, CompressedInputTest,
                         testing::Values(CompressWithGzip, CompressWithZstd));

TEST(LineReaderTest, TextMayStartLikeAMagicNumber) {
  for (const char* text : {"(", "(a)\n", "P*M", "P*M,1\n"})
    EXPECT_EQ(ReadBytes(text).value(), text);
}

}  // namespace
}  // namespace neurocut::tools
