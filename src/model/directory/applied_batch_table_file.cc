#include "model/directory/applied_batch_table_file.h"

#include <algorithm>
#include <ranges>

#include "base/files.h"

namespace neurocut::model {
namespace {

// Format 3 has no versions or rollbacks, format 2 also no pauses, and format 1 also no pages,
// producer indices or metadata.
constexpr int kFormatVersion = 5;

std::string MakeHeader(int format_version) {
  return fmt::format("neurocut applied batches, format {}\n", format_version);
}

}  // namespace

StatusOr<uint64_t> WriteAppliedBatchTableFile(const std::filesystem::path& directory,
                                              std::string_view applied_batch_table) {
  ASSIGN_OR_RETURN(const auto file,
                   RandomAccessFile::Create(directory / kAppliedBatchTableFileName));
  const std::string header = MakeHeader(kFormatVersion);
  RETURN_IF_ERROR(file.WriteBytes(0, header));
  RETURN_IF_ERROR(file.WriteBytes(header.size(), applied_batch_table));
  RETURN_IF_ERROR(file.Sync());
  return HashBytes(applied_batch_table);
}

StatusOr<std::string> ReadAppliedBatchTableFile(const std::filesystem::path& directory,
                                                const ModelSettings& settings) {
  if (!settings.initial_applied_batch_table_hash) return std::string();
  ASSIGN_OR_RETURN(const auto file,
                   RandomAccessFile::OpenForReading(directory / kAppliedBatchTableFileName));
  ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  std::string bytes(size, '\0');
  RETURN_IF_ERROR(file.ReadArray(0, std::span(bytes)));
  if (std::ranges::none_of(std::views::iota(1, kFormatVersion + 1), [&bytes](int format_version) {
        return bytes.starts_with(MakeHeader(format_version));
      })) {
    return MakeError(StatusCode::kDataLoss, "{} does not have a format from 1 to {}", file.name(),
                     kFormatVersion);
  }
  bytes.erase(0, bytes.find('\n') + 1);
  if (HashBytes(bytes) == settings.initial_applied_batch_table_hash) return bytes;
  return MakeError(StatusCode::kDataLoss, "{} does not match network.applied_batches_hash",
                   file.name());
}

}  // namespace neurocut::model
