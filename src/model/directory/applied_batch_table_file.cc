#include "model/directory/applied_batch_table_file.h"

#include "base/files.h"

namespace neurocut::model {
namespace {

constexpr std::string_view kHeader = "neurocut applied batches, format 3\n";
// Format 2 has no pauses, and format 1 also no pages, producer indices or metadata.
constexpr std::string_view kFormat2Header = "neurocut applied batches, format 2\n";
constexpr std::string_view kFormat1Header = "neurocut applied batches, format 1\n";
static_assert(kFormat1Header.size() == kHeader.size() && kFormat2Header.size() == kHeader.size());

}  // namespace

StatusOr<uint64_t> WriteAppliedBatchTableFile(const std::filesystem::path& directory,
                                              std::string_view applied_batch_table) {
  ASSIGN_OR_RETURN(const auto file,
                   RandomAccessFile::Create(directory / kAppliedBatchTableFileName));
  RETURN_IF_ERROR(file.WriteBytes(0, kHeader));
  RETURN_IF_ERROR(file.WriteBytes(kHeader.size(), applied_batch_table));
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
  if (!bytes.starts_with(kHeader) && !bytes.starts_with(kFormat2Header) &&
      !bytes.starts_with(kFormat1Header)) {
    return MakeError(StatusCode::kDataLoss, "{} does not have format 1, 2 or 3", file.name());
  }
  bytes.erase(0, kHeader.size());
  if (HashBytes(bytes) == settings.initial_applied_batch_table_hash) return bytes;
  return MakeError(StatusCode::kDataLoss, "{} does not match network.applied_batches_hash",
                   file.name());
}

}  // namespace neurocut::model
