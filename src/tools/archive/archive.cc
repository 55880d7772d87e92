#include "tools/archive/archive.h"

#include <absl/strings/numbers.h>

#include "base/files.h"
#include "model/directory/applied_batch_table_file.h"
#include "model/directory/model_file.h"
#include "model/load_network.h"
#include "runtime/added_fields.h"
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

// Formats the settings that neither training nor an admin action changes.
std::string FormatFixedSettings(model::ModelSettings settings) {
  settings.output_bias_rate = 0;
  settings.initial_output_bias = {};
  settings.initial_version = Version();
  settings.initial_applied_rows = 0;
  settings.initial_applied_batch_table_hash.reset();
  settings.guards = {.required_fields = std::move(settings.guards.required_fields)};
  for (model::LayerSettings& layer : settings.layers) {
    layer.initial_threshold = layer.connection_rate = layer.bias_rate = layer.clip =
        layer.output_rate = 0;
  }
  return model::FormatModelFile({.settings = std::move(settings)});
}

// Returns no value for a manifest of format 1 without a generated network.
StatusOr<std::optional<model::ModelFile>> ReadInitialModel(const archive::Manifest& manifest) {
  if (!manifest.generated_model_text().empty()) {
    ASSIGN_OR_RETURN(const auto network,
                     model::ParseGeneratedNetwork(manifest.generated_model_text(),
                                                  model::kFirstDefaultsVersion));
    return model::ModelFile{.settings = network->settings()};
  }
  if (manifest.directory_model_text().empty()) return std::nullopt;
  return model::ParseModelFile(manifest.directory_model_text());
}

// Returns no value if the archive has no intact step of `version`.
std::optional<wire::Record> FindCommittedRecord(const Archive& archive, uint64_t version) {
  const StepRun* file = archive.index.FindRun(version);
  if (file == nullptr) return std::nullopt;
  wire::Record record;
  const Status status = VisitSteps(*archive.directory, archive.manifest.cluster_id(), *file,
                                   version, [&](const archive::Step& step) {
                                     record = step.record();
                                     return OkStatus();
                                   });
  return status.ok() ? std::optional(record) : std::nullopt;
}

// Without a record, only the snapshot itself tells which fields the cluster had added.
wire::AddedFields ListAddedFields(const model::ModelSettings& settings) {
  wire::AddedFields added;
  if (!settings.features) return added;
  for (const std::string& name : settings.features->added) {
    wire::AddedFields::Field& field = *added.add_fields();
    field.set_name(name);
    field.set_is_numeric(std::ranges::count(settings.features->numeric, name) != 0);
  }
  return added;
}

// A snapshot's own checksums may be absent, and do not show that it is the cluster's version.
Status CheckSnapshot(const Archive& archive, uint64_t version, const model::Network& network) {
  const fs::path path = archive.GetSnapshotPath(version);
  const model::ModelSettings& settings = network.settings();
  if (settings.initial_version != Version(version)) {
    return MakeError(StatusCode::kDataLoss, "{} holds version {}", path.string(),
                     settings.initial_version.value());
  }
  if (fmt::format("{:016x}", network.GetFingerprint()) == archive.manifest.fingerprint())
    return OkStatus();
  ASSIGN_OR_RETURN(auto initial_model, ReadInitialModel(archive.manifest));
  const std::optional<wire::Record> record = FindCommittedRecord(archive, version);
  if (initial_model && version != archive.manifest.initial_version()) {
    runtime::ApplyAddedFields(record ? record->added_fields() : ListAddedFields(settings),
                              initial_model->settings);
  }
  if (initial_model &&
      FormatFixedSettings(initial_model->settings) != FormatFixedSettings(settings)) {
    return MakeError(StatusCode::kDataLoss,
                     "the settings in {} differ from those of the archive's cluster",
                     (path / model::kModelFileName).string());
  }
  const bool is_initial =
      version == archive.manifest.initial_version() && initial_model && initial_model->contents;
  std::optional<model::Digest> digest;
  if (record) digest = record->digest();
  if (is_initial) digest = model::ComputeModelDigest(*initial_model);
  ASSIGN_OR_RETURN(const model::ModelFile file, model::ReadModelFile(path));
  if (!digest || file.digest == digest) return OkStatus();
  return MakeError(StatusCode::kDataLoss,
                   "{} does not have the digest {:016x}, which was committed for version {}",
                   path.string(), *digest, version);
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
  names.erase("lost+found");
  if (names.empty()) return WriteManifest(path, manifest);
  ASSIGN_OR_RETURN(Archive archive, Open(path));
  if (archive.manifest.cluster_id() != manifest.cluster_id()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is the archive of cluster {}, but the gateway belongs to cluster {}; use "
                     "a new directory",
                     path.string(), archive.manifest.cluster_id(), manifest.cluster_id());
  }
  RETURN_IF_ERROR(archive.CheckFingerprint(manifest.fingerprint()));
  const bool lacks_model = archive.manifest.generated_model_text().empty() &&
                           archive.manifest.directory_model_text().empty();
  archive.manifest.set_directory_model_text(manifest.directory_model_text());
  return lacks_model ? WriteManifest(path, archive.manifest) : OkStatus();
}

Status Archive::CheckFingerprint(const std::string& cluster_fingerprint) const {
  if (manifest.fingerprint() == cluster_fingerprint) return OkStatus();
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
  ASSIGN_OR_RETURN(
      auto network,
      model::LoadInstalledNetwork(GetSnapshotPath(version), model::ParameterAccess::kWholeNetwork));
  RETURN_IF_ERROR(CheckSnapshot(*this, version, *network));
  return network;
}

std::vector<Status> Archive::ExcludeDamage() {
  std::vector<Status> errors;
  std::erase_if(index.snapshot_versions, [&](uint64_t version) {
    const auto network = LoadSnapshot(version);
    const Status status = network.ok() ? model::ReadAppliedBatchTableFile(GetSnapshotPath(version),
                                                                          (*network)->settings())
                                             .status()
                                       : network.status();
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

Status Archive::PruneBefore(uint64_t version) {
  const std::string description = DescribeVersions(GetNewestVersion());
  // What is kept must be shown to be intact first.
  if (const std::vector<Status> errors = ExcludeDamage(); !errors.empty()) {
    return AddContext(errors.front(), "nothing was deleted, because the archive is damaged");
  }
  if (!index.PlanReplay(version)) {
    return MakeError(StatusCode::kNotFound,
                     "nothing was deleted, because the archive cannot reproduce version {}\n{}",
                     version, description);
  }
  const ReplayIndex old_index = std::exchange(index, index.SelectNeededFrom(version));
  VersionRanges pruned_steps = ListGaps(index.ListSteps(), manifest.initial_version() + 1, version);
  for (const auto [first, last] : ListPrunedSteps()) {
    if (last > version) pruned_steps.push_back({std::max(first, version + 1), last});
  }
  manifest.clear_pruned_steps();
  for (const auto [first, last] : pruned_steps) {
    wire::SequenceRange& range = *manifest.add_pruned_steps();
    range.set_first(first);
    range.set_last(last);
  }
  if (manifest.has_reported_version()) {
    manifest.set_reported_version(std::max(manifest.reported_version(), version));
  }
  RETURN_IF_ERROR(WriteManifest(path, manifest));
  for (const auto& [first_version, file] : old_index.runs) {
    if (!index.runs.contains(first_version))
      RETURN_IF_ERROR(directory->RemoveFile(GetStepFileName(file)));
  }
  for (const uint64_t snapshot_version : old_index.snapshot_versions) {
    const fs::path snapshot_path = GetSnapshotPath(snapshot_version);
    if (!PathExists(snapshot_path)) {
      index.snapshot_versions.insert(snapshot_version);  // It is the manifest's generated network.
    } else if (!index.snapshot_versions.contains(snapshot_version)) {
      // An interrupted deletion must not leave a part of a snapshot under its name.
      const fs::path removed_path =
          path / fmt::format("{}-{}", kIncompleteSnapshotName, snapshot_version);
      std::error_code error;
      fs::rename(snapshot_path, removed_path, error);
      if (!error) fs::remove_all(removed_path, error);
      if (error)
        return MakeError(StatusCode::kInternal, "cannot delete {}: {}", snapshot_path.string(),
                         error.message());
    }
  }
  return OkStatus();
}

VersionRanges Archive::ListPrunedSteps() const {
  VersionRanges ranges;
  for (const wire::SequenceRange& range : manifest.pruned_steps()) {
    ranges.push_back({range.first(), range.last()});
  }
  return ranges;
}

Status Archive::StoreReportedVersion(uint64_t version) {
  if (manifest.has_reported_version() && manifest.reported_version() == version) return OkStatus();
  manifest.set_reported_version(version);
  return WriteManifest(path, manifest);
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
