#include "tools/archive/archive.h"

#include <absl/strings/numbers.h>

#include "base/files.h"
#include "model/load_network.h"
#include "tools/archive/step_files.h"
#include "transport/posix_directory.h"

namespace neurocut::tools {
namespace {

namespace fs = std::filesystem;

constexpr const char* kManifestName = "manifest";
constexpr const char* kIncompleteManifestName = "incomplete-manifest";
constexpr std::string_view kSnapshotPrefix = "snapshot-";

Status WriteManifest(const fs::path& path, const archive::Manifest& manifest) {
  ASSIGN_OR_RETURN(const auto directory, transport::OpenPosixDirectory(path));
  ASSIGN_OR_RETURN(
      storage::BlockWriter writer,
      storage::BlockWriter::Create(*directory, kIncompleteManifestName, kArchiveFormatVersion));
  RETURN_IF_ERROR(
      writer.Append(storage::BlockType::kArchiveManifest, manifest.SerializeAsString()).status());
  return writer.Publish(kManifestName);
}

Status ReadManifest(Archive& archive) {
  RETURN_IF_ERROR(
      storage::CheckFileHeader(*archive.directory, kManifestName, kArchiveFormatVersion));
  ASSIGN_OR_RETURN(const storage::Block block, storage::ReadBlock(*archive.directory, kManifestName,
                                                                  storage::kFirstBlockOffset));
  if (block.type == storage::BlockType::kArchiveManifest &&
      archive.manifest.ParseFromString(block.payload)) {
    return OkStatus();
  }
  return absl::DataLossError("the file \"manifest\" does not describe an archive");
}

StatusOr<std::set<std::string>> ListEntryNames(const fs::path& path) {
  std::set<std::string> names;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(path, error))
    names.insert(entry.path().filename());
  if (!error) return names;
  return MakeError(StatusCode::kNotFound, "cannot list {}: {}", path.string(), error.message());
}

Status ReadIndex(Archive& archive) {
  ReplayIndex& index = archive.index;
  if (!archive.manifest.generated_model_text().empty()) {
    index.snapshot_versions.insert(archive.manifest.initial_version());
  }
  ASSIGN_OR_RETURN(const std::set<std::string> names, ListEntryNames(archive.path));
  // The names of step files sort by their first versions.
  for (const std::string& name : names) {
    if (const std::optional<StepRun> file = ParseStepFileName(name)) {
      if (const StepRun* other = index.FindRun(file->versions.first)) {
        return MakeError(StatusCode::kDataLoss, "{} overlaps {}; remove one of them", name,
                         GetStepFileName(*other));
      }
      index.runs[file->versions.first] = *file;
    } else if (uint64_t version = 0;
               name.starts_with(kSnapshotPrefix) &&
               absl::SimpleAtoi(name.substr(kSnapshotPrefix.size()), &version) &&
               archive.GetSnapshotPath(version).filename() == name) {
      index.snapshot_versions.insert(version);
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<Archive> Archive::Open(const fs::path& path) {
  if (!PathExists(path / kManifestName)) {
    return MakeError(StatusCode::kNotFound, "{} is not an archive: it has no file \"{}\"",
                     path.string(), kManifestName);
  }
  Archive archive{path};
  ASSIGN_OR_RETURN(archive.directory, transport::OpenPosixDirectory(path));
  Status status = ReadManifest(archive);
  if (status.ok()) status = ReadIndex(archive);
  if (!status.ok()) return AddContext(status, path.string());
  return archive;
}

Status Archive::EnsureCreated(const fs::path& path, const archive::Manifest& manifest) {
  if (!PathExists(path)) return WriteManifest(path, manifest);
  ASSIGN_OR_RETURN(std::set<std::string> names, ListEntryNames(path));
  names.erase(kIncompleteManifestName);
  if (names.empty()) return WriteManifest(path, manifest);
  ASSIGN_OR_RETURN(const Archive archive, Open(path));
  if (archive.manifest.cluster_id() != manifest.cluster_id()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is the archive of cluster {}, but the gateway belongs to cluster {}; use "
                     "a new directory",
                     path.string(), archive.manifest.cluster_id(), manifest.cluster_id());
  }
  if (archive.manifest.fingerprint() == manifest.fingerprint()) return OkStatus();
  return MakeError(
      StatusCode::kInvalidArgument,
      "the cluster has started a new log since {} was created, as it does in a resize; "
      "use a new directory",
      path.string());
}

fs::path Archive::GetSnapshotPath(uint64_t version) const {
  return path / fmt::format("{}{}", kSnapshotPrefix, version);
}

StatusOr<std::unique_ptr<model::Network>> Archive::LoadSnapshot(uint64_t version) const {
  const std::string& model_text = manifest.generated_model_text();
  if (version == manifest.initial_version() && !model_text.empty()) {
    ASSIGN_OR_RETURN(auto network,
                     model::ParseGeneratedNetwork(model_text, model::kFirstDefaultsVersion));
    if (fmt::format("{:016x}", network->GetFingerprint()) == manifest.fingerprint()) return network;
    return absl::UnimplementedError(
        "this build generates another network from the archive's model");
  }
  ASSIGN_OR_RETURN(auto network, model::LoadNetwork(GetSnapshotPath(version)));
  if (network->settings().initial_version == Version(version)) return network;
  return MakeError(StatusCode::kDataLoss, "{} holds version {}", GetSnapshotPath(version).string(),
                   network->settings().initial_version.value());
}

std::vector<Status> Archive::ExcludeDamage() {
  std::vector<Status> errors;
  std::erase_if(index.snapshot_versions, [&](uint64_t version) {
    const Status status = LoadSnapshot(version).status();
    if (!status.ok()) errors.push_back(status);
    return !status.ok();
  });
  for (const auto& entry : std::exchange(index.runs, {})) {
    const StepRun& file = entry.second;
    const Status status = VisitSteps(
        *directory, manifest.cluster_id(), file, file.versions.last,
        [&](const archive::Step& step) {
          index.runs[entry.first] = {{entry.first, step.record().version()}, file.restored_version};
          return OkStatus();
        });
    if (!status.ok()) errors.push_back(status);
  }
  return errors;
}

uint64_t Archive::GetNewestVersion() const {
  return std::max({manifest.initial_version(),
                   index.snapshot_versions.empty() ? 0 : *index.snapshot_versions.rbegin(),
                   index.runs.empty() ? 0 : index.runs.rbegin()->second.versions.last});
}

std::string Archive::DescribeVersions(uint64_t last_version) const {
  const VersionRanges ranges = index.ListReproducibleVersions();
  return fmt::format(
      "Reproducible versions of cluster {}: {}\nMissing versions: {}", manifest.cluster_id(),
      FormatVersionRanges(ranges),
      FormatVersionRanges(ListGaps(ranges, manifest.initial_version(), last_version)));
}

}  // namespace neurocut::tools
