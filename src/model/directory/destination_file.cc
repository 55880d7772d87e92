#include "model/directory/destination_file.h"

#include "base/files.h"

namespace neurocut::model {
namespace {

uint64_t ComputeChecksum(const DirectoryContents& contents, size_t part_index,
                         std::span<const uint64_t> destinations) {
  return HashBytes(ViewBytes(destinations),
                   HashBytes(ViewBytes(contents.part_digests), part_index));
}

}  // namespace

std::filesystem::path GetDestinationPath(const std::filesystem::path& directory,
                                         size_t part_index) {
  return directory / fmt::format("destinations-{:05}.bin", part_index);
}

Status WriteDestinationFile(const std::filesystem::path& directory,
                            const DirectoryContents& contents, size_t part_index,
                            std::span<const uint64_t> destinations) {
  ASSIGN_OR_RETURN(const auto file,
                   RandomAccessFile::Create(GetDestinationPath(directory, part_index)));
  std::string trailer;
  AppendValue(trailer, ComputeChecksum(contents, part_index, destinations));
  RETURN_IF_ERROR(file.WriteBytes(0, ViewBytes(destinations)));
  RETURN_IF_ERROR(file.WriteBytes(destinations.size_bytes(), trailer));
  return file.Sync();
}

StatusOr<std::vector<uint64_t>> ReadDestinationFile(const std::filesystem::path& directory,
                                                    const DirectoryContents& contents,
                                                    size_t part_index, size_t neuron_count) {
  ASSIGN_OR_RETURN(const auto file,
                   RandomAccessFile::OpenForReading(GetDestinationPath(directory, part_index)));
  std::vector<uint64_t> destinations(neuron_count + 1);
  RETURN_IF_ERROR(file.ReadArray(0, std::span(destinations)));
  const uint64_t checksum = destinations.back();
  destinations.pop_back();
  if (checksum == ComputeChecksum(contents, part_index, destinations)) return destinations;
  return MakeError(StatusCode::kDataLoss, "{} is damaged or does not match {}", file.name(),
                   kModelFileName);
}

}  // namespace neurocut::model
