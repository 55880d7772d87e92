#include "tools/tables/decompressor.h"

#define ZLIB_CONST
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <array>

namespace neurocut::tools {
namespace {

constexpr std::string_view kGzipMagicNumber = "\x1f\x8b";
// The others start a zstd frame, and the skippable frame that pzstd writes first.
constexpr auto kMagicNumbers =
    std::to_array<std::string_view>({kGzipMagicNumber, "\x28\xb5\x2f\xfd", "\x50\x2a\x4d\x18"});

class GzipDecompressor final : public Decompressor {
 public:
  GzipDecompressor() {
    constexpr int kGzipFormatFlag = 16;
    NEUROCUT_CHECK(inflateInit2(&stream_, MAX_WBITS + kGzipFormatFlag) == Z_OK);
  }
  ~GzipDecompressor() override { inflateEnd(&stream_); }

  StatusOr<size_t> Decompress(std::string_view& input, std::span<char> output) override {
    if (is_complete_ && input.empty()) return 0;
    if (is_complete_) inflateReset(&stream_);
    stream_.next_in = reinterpret_cast<const Bytef*>(input.data());
    stream_.avail_in = static_cast<uInt>(input.size());
    stream_.next_out = reinterpret_cast<Bytef*>(output.data());
    stream_.avail_out = static_cast<uInt>(output.size());
    const int result = inflate(&stream_, Z_NO_FLUSH);
    if (result != Z_OK && result != Z_STREAM_END && result != Z_BUF_ERROR) {
      return MakeError(StatusCode::kInvalidArgument, "the gzip data is damaged: {}",
                       stream_.msg != nullptr ? stream_.msg : zError(result));
    }
    is_complete_ = result == Z_STREAM_END;
    input.remove_prefix(input.size() - stream_.avail_in);
    return output.size() - stream_.avail_out;
  }

  bool IsComplete() const override { return is_complete_; }
  std::string_view GetProgramName() const override { return "gzip"; }

 private:
  z_stream stream_{};
  bool is_complete_ = false;
};

class ZstdDecompressor final : public Decompressor {
 public:
  ZstdDecompressor() {
    constexpr int kMaxWindowLog = 31;  // That of `zstd --long=31`.
    NEUROCUT_CHECK(context_ != nullptr);
    ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, kMaxWindowLog);
  }

  StatusOr<size_t> Decompress(std::string_view& input, std::span<char> output) override {
    if (is_complete_ && input.empty()) return 0;
    ZSTD_inBuffer source = {input.data(), input.size(), 0};
    ZSTD_outBuffer target = {output.data(), output.size(), 0};
    const size_t result = ZSTD_decompressStream(context_.get(), &target, &source);
    if (ZSTD_isError(result) != 0) {
      return MakeError(StatusCode::kInvalidArgument, "the zstd data is damaged: {}",
                       ZSTD_getErrorName(result));
    }
    is_complete_ = result == 0;
    input.remove_prefix(source.pos);
    return target.pos;
  }

  bool IsComplete() const override { return is_complete_; }
  std::string_view GetProgramName() const override { return "zstd"; }

 private:
  std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  bool is_complete_ = false;
};

}  // namespace

bool Decompressor::IsIncompleteMagicNumber(std::string_view start) {
  return std::ranges::any_of(kMagicNumbers, [start](std::string_view magic_number) {
    return start.size() < magic_number.size() && magic_number.starts_with(start);
  });
}

std::unique_ptr<Decompressor> Decompressor::Create(std::string_view start) {
  const auto is_at_start = [start](std::string_view bytes) { return start.starts_with(bytes); };
  if (is_at_start(kGzipMagicNumber)) return std::make_unique<GzipDecompressor>();
  if (std::ranges::any_of(kMagicNumbers, is_at_start)) return std::make_unique<ZstdDecompressor>();
  return nullptr;
}

}  // namespace neurocut::tools
