#include <zstd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <memory>
#include <sstream>
#include <system_error>

#include "base/bytes.h"
#include "base/integer_column.h"
#include "base/replace_file.h"
#include "tools/history/history.h"

namespace neurocut::tools {
namespace {

constexpr std::string_view kMagic = "NCUTHIST";
constexpr uint32_t kFormatVersion = 4;  // Format 1 has no admin actions.
constexpr int kCompressionLevel = 6;
constexpr size_t kMaxMessageSize = (size_t{1} << 31) - 1;  // The limit of protobuf.

// Converts values to differences from a base, or back. All arithmetic wraps around.
class DeltaCoder {
 public:
  explicit DeltaCoder(bool is_encoding) : is_encoding_(is_encoding) {}

  // Sets `base` to the absolute value. Differences are zigzag-coded, so small ones stay short.
  uint64_t Convert(uint64_t value, uint64_t& base) const {
    if (!is_encoding_) return base += DecodeZigzag(value);
    return EncodeZigzag(value - std::exchange(base, value));
  }

 private:
  bool is_encoding_;
};

// Requires that the batches' indices are in range.
void ConvertBatches(DeltaCoder coder, history::History& history) {
  std::vector<uint64_t> sequences(history.producer_ids_size());
  std::vector<uint64_t> first_rows(history.streams_size());
  uint64_t scheduled_time = 0;
  uint64_t reply_time = 0;
  uint64_t version = 0;
  for (history::TrainingBatch& batch : *history.mutable_batches()) {
    batch.set_sequence(coder.Convert(batch.sequence(), sequences[batch.producer_index()]));
    batch.set_first_row(coder.Convert(batch.first_row(), first_rows[batch.stream_index()]));
    batch.set_scheduled_time_us(coder.Convert(batch.scheduled_time_us(), scheduled_time));
    uint64_t send_time = scheduled_time;
    for (history::TrainingAttempt& attempt : *batch.mutable_attempts()) {
      if (attempt.has_send_time_us()) {
        attempt.set_send_time_us(coder.Convert(attempt.send_time_us(), send_time));
      }
      if (attempt.has_reply_time_us()) {
        attempt.set_reply_time_us(coder.Convert(attempt.reply_time_us(), reply_time));
      }
      if (attempt.http_status() != 200) continue;
      attempt.set_version(coder.Convert(attempt.version(), version));
      uint64_t applied_version = version;
      attempt.set_applied_version(coder.Convert(attempt.applied_version(), applied_version));
    }
  }
}

bool HasValidIndices(const history::History& history) {
  const auto has_valid_stream = [&](const auto& message) {
    return message.stream_index() < static_cast<uint32_t>(history.streams_size());
  };
  return std::ranges::all_of(history.streams(),
                             [](const auto& stream) { return stream.drift_period() > 0; }) &&
         std::ranges::all_of(history.batches(),
                             [&](const auto& batch) {
                               return has_valid_stream(batch) &&
                                      batch.producer_index() <
                                          static_cast<uint32_t>(history.producer_ids_size());
                             }) &&
         std::ranges::all_of(history.scored_versions(),
                             [&](const auto& scored) {
                               return has_valid_stream(scored) && scored.row_ranges_size() % 2 == 0;
                             }) &&
         std::ranges::all_of(history.connection_regressions(), has_valid_stream);
}

std::string CompressFrame(std::string_view content) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(content.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), content.data(), content.size());
  NEUROCUT_CHECK(ZSTD_isError(size) == 0);
  frame.resize(size);
  return frame;
}

StatusOr<std::string> DecompressFrame(std::string_view frame) {
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxMessageSize) return MakeError(StatusCode::kDataLoss, "invalid zstd frame header");
  std::string content(size, '\0');
  const size_t result = ZSTD_decompress(content.data(), size, frame.data(), frame.size());
  if (ZSTD_isError(result) != 0) {
    return MakeError(StatusCode::kDataLoss, "the file is damaged: {}", ZSTD_getErrorName(result));
  }
  return content;
}

StatusOr<history::History> ParseHistory(std::string_view bytes) {
  ByteReader reader(bytes);
  if (reader.ReadBytes(kMagic.size()) != kMagic) {
    return MakeError(StatusCode::kDataLoss, "the file is not a neurocut history");
  }
  if (const auto version = reader.ReadValue<uint32_t>(); version == 0 || version > kFormatVersion) {
    return MakeError(StatusCode::kDataLoss, "the format version is {}; this program reads 1 to {}",
                     version, kFormatVersion);
  }
  ASSIGN_OR_RETURN(const std::string content, DecompressFrame(reader.remaining()));
  history::History history;
  if (!history.ParseFromString(content) || !HasValidIndices(history)) {
    return MakeError(StatusCode::kDataLoss, "the History message is malformed");
  }
  ConvertBatches(DeltaCoder(false), history);
  return history;
}

}  // namespace

Status WriteHistory(const std::filesystem::path& path, history::History history) {
  if (!HasValidIndices(history)) {
    return MakeError(StatusCode::kInvalidArgument, "the history has an index out of range");
  }
  ConvertBatches(DeltaCoder(true), history);
  if (history.ByteSizeLong() > kMaxMessageSize) {
    return MakeError(StatusCode::kOutOfRange, "the history has {} bytes; the limit is {}",
                     history.ByteSizeLong(), kMaxMessageSize);
  }
  std::string header(kMagic);
  AppendValue(header, kFormatVersion);
  return ReplaceFile(path, header + CompressFrame(history.SerializeAsString()));
}

StatusOr<history::History> ReadHistory(const std::filesystem::path& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) {
    return MakeError(StatusCode::kNotFound, "cannot open {}: {}", path.string(),
                     std::generic_category().message(errno));
  }
  std::ostringstream bytes;
  bytes << file.rdbuf();
  StatusOr<history::History> history = ParseHistory(bytes.view());
  if (!history.ok()) return AddContext(history.status(), path.string());
  return history;
}

StatusOr<std::vector<std::string>> ListHistoryFiles(std::span<const std::string> paths) {
  std::vector<std::string> files;
  for (const std::string& path : paths) {
    std::error_code error;
    if (!std::filesystem::is_directory(path, error)) {
      files.push_back(path);
      continue;
    }
    const size_t old_count = files.size();
    for (std::filesystem::recursive_directory_iterator entry(path, error), end;
         !error && entry != end; entry.increment(error)) {
      if (entry->path().extension() == ".history") files.push_back(entry->path());
    }
    if (error) return MakeError(StatusCode::kNotFound, "cannot list {}: {}", path, error.message());
    if (files.size() == old_count) {
      return MakeError(StatusCode::kNotFound, "the directory {} has no *.history file", path);
    }
    std::sort(files.begin() + old_count, files.end());
  }
  return files;
}

}  // namespace neurocut::tools
