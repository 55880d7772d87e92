#include "storage/delta_log_files.h"

#include <absl/strings/numbers.h>

#include "runtime/identifiers.h"

namespace neurocut::storage {
namespace {

constexpr std::string_view kDeltaLogPrefix = "deltas-";

// Appends to `steps` until one reaches `end_version`. Fails at the first block that is not the
// successor of the one before it.
Status ReadSteps(runtime::Directory& directory, const std::string& name, Version end_version,
                 std::vector<wire::DeltaReply>& steps) {
  RETURN_IF_ERROR(CheckFileHeader(directory, name, kDeltaLogFormatVersion));
  for (uint64_t offset = kFirstBlockOffset;
       steps.empty() || Version(steps.back().state().version()) < end_version;) {
    ASSIGN_OR_RETURN(const Block block, ReadBlock(directory, name, offset));
    wire::DeltaReply step;
    if (block.type != BlockType::kDeltaLogStep || !step.ParseFromString(block.payload) ||
        step.state().version() <= step.after().version() ||
        (!steps.empty() && step.after() != steps.back().state())) {
      return MakeError(StatusCode::kDataLoss, "{} does not have the next step at offset {}", name,
                       offset);
    }
    steps.push_back(std::move(step));
    offset = block.next_offset;
  }
  return OkStatus();
}

}  // namespace

std::string GetDeltaLogName(PartitionId partition, Version base_version) {
  return fmt::format("{}{:05}-{:012}", kDeltaLogPrefix, partition.value(), base_version.value());
}

StatusOr<DeltaLogListing> ScanDeltaLog(runtime::Directory& directory, PartitionId partition) {
  DeltaLogListing listing;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.ListFiles());
  for (const std::string& name : names) {
    if (!name.starts_with(kDeltaLogPrefix)) continue;
    if (uint64_t version = 0; absl::SimpleAtoi(name.substr(name.rfind('-') + 1), &version) &&
                              GetDeltaLogName(partition, Version(version)) == name) {
      ASSIGN_OR_RETURN(listing.byte_counts[Version(version)], directory.GetFileSize(name));
    } else {
      RETURN_IF_ERROR(directory.RemoveFile(name));
    }
  }
  while (!listing.byte_counts.empty()) {
    const Version base_version = listing.byte_counts.rbegin()->first;
    const std::string name = GetDeltaLogName(partition, base_version);
    std::vector<wire::DeltaReply> steps;
    // The end of the file reads as a damaged block.
    Status status = ReadSteps(directory, name, Version(UINT64_MAX), steps);
    if (absl::IsUnimplemented(status)) return status;
    if (!steps.empty() && Version(steps.front().after().version()) == base_version) {
      listing.last_state = steps.back().state();
      break;
    }
    RETURN_IF_ERROR(directory.RemoveFile(name));
    listing.byte_counts.erase(base_version);
  }
  return listing;
}

StatusOr<std::vector<wire::DeltaReply>> ReadDeltaLogSteps(runtime::Directory& directory,
                                                          const std::string& name,
                                                          const wire::StateId& after,
                                                          Version end_version) {
  std::vector<wire::DeltaReply> steps;
  Status status = ReadSteps(directory, name, end_version, steps);
  std::erase_if(steps, [&](const wire::DeltaReply& step) {
    return step.state().version() <= after.version();
  });
  if (steps.empty() && !status.ok()) return status;
  if (!steps.empty() && steps.front().after() != after) steps.clear();
  return steps;
}

StatusOr<uint64_t> DeltaLogWriter::AppendSteps(Version base_version,
                                               std::span<const wire::DeltaReply> steps) {
  const std::string name = GetDeltaLogName(partition_, base_version);
  std::optional<BlockWriter> file = std::exchange(file_, std::nullopt);
  if (Version(steps.front().after().version()) == base_version) {
    ASSIGN_OR_RETURN(file, BlockWriter::Create(directory_, name, kDeltaLogFormatVersion));
  }
  NEUROCUT_CHECK(file && file->name() == name);
  for (const wire::DeltaReply& step : steps) {
    RETURN_IF_ERROR(file->Append(BlockType::kDeltaLogStep, step.SerializeAsString()).status());
  }
  file_ = std::move(file);
  return file_->size();
}

Status DeltaLogWriter::RemoveFiles(std::span<const Version> base_versions) {
  Status status;
  for (const Version base_version : base_versions) {
    const std::string name = GetDeltaLogName(partition_, base_version);
    // An open file would keep its disk space.
    if (file_ && file_->name() == name) file_.reset();
    status.Update(directory_.RemoveFile(name));
  }
  return status;
}

}  // namespace neurocut::storage
