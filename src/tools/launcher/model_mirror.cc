#include "tools/launcher/model_mirror.h"

#include <algorithm>
#include <cstdio>
#include <set>
#include <string>
#include <vector>

#include "base/notes.h"
#include "cluster/files.h"
#include "model/directory/applied_batch_table_file.h"
#include "model/directory/destination_file.h"
#include "model/directory/part_file.h"
#include "model/load_network.h"
#include "roles/data_directory.h"

namespace neurocut::tools {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kChunkBytes = 1 << 20;  // Part of the hash's definition.

fs::path GetMirrorPath(const fs::path& model) { return model.string() + "-mirror"; }

std::vector<fs::path> ListFiles(const fs::path& directory) {
  std::error_code ignored;
  std::vector<fs::path> paths(fs::directory_iterator(directory, ignored), {});
  std::erase_if(paths, [](const fs::path& path) { return path.extension() == ".partial"; });
  return paths;
}

// Returns the hash as a file name's extension. Writes the content to `copy` unless that is null.
StatusOr<std::string> HashFile(const fs::path& path, const RandomAccessFile* copy = nullptr) {
  ASSIGN_OR_RETURN(const RandomAccessFile file, RandomAccessFile::OpenForReading(path));
  ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  uint64_t hash = 0;
  std::string chunk;
  for (uint64_t offset = 0; offset < size; offset += chunk.size()) {
    chunk.resize(std::min(kChunkBytes, size - offset));
    RETURN_IF_ERROR(file.ReadArray(offset, std::span(chunk)));
    hash = HashBytes(chunk, hash);
    if (copy != nullptr) RETURN_IF_ERROR(copy->WriteBytes(offset, chunk));
  }
  return fmt::format(".{:016x}", hash);
}

// A link or a clone would share its blocks with `source`. With `appends_hash`, the new file's name
// is `destination` followed by the hash.
Status CopyFile(const fs::path& source, const fs::path& destination, bool appends_hash) {
  const std::string temporary_path = destination.string() + ".partial";
  std::remove(temporary_path.c_str());
  ASSIGN_OR_RETURN(const RandomAccessFile copy, RandomAccessFile::Create(temporary_path));
  ASSIGN_OR_RETURN(const std::string hash, HashFile(source, &copy));
  RETURN_IF_ERROR(copy.Sync());
  const std::string path = destination.string() + (appends_hash ? hash : "");
  if (std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return MakeSystemError("replace", path);
  }
  return SyncPath(destination.parent_path());
}

Status RepairFile(const fs::path& original, const fs::path& mirrored) {
  const auto is_intact = [&](const fs::path& path) {
    return HashFile(path).value_or("") == mirrored.extension();
  };
  const bool is_original_intact = is_intact(original);
  if (is_original_intact == is_intact(mirrored)) return OkStatus();
  const fs::path& source = is_original_intact ? original : mirrored;
  const fs::path& destination = is_original_intact ? mirrored : original;
  RETURN_IF_ERROR(CopyFile(source, destination, /*appends_hash=*/false));
  PrintNote(fmt::format("{} was damaged, and is restored from {}.", destination.string(),
                        source.string()));
  return OkStatus();
}

// Applies every check of the nodes, so that the mirror never preserves damage.
Status CheckModel(const fs::path& model, const fs::path& nodes_directory) {
  ASSIGN_OR_RETURN(const auto network,
                   model::LoadInstalledNetwork(model, model::ParameterAccess::kWholeNetwork));
  std::set<std::optional<bool>> matches;
  for (const fs::path& directory : ListFiles(nodes_directory)) {
    matches.insert(roles::HasModelFingerprint(directory, network->GetFingerprint()));
  }
  if (matches.contains(false) && !matches.contains(true)) {
    return absl::DataLossError("its fingerprint is not that of the nodes' data directories");
  }
  RETURN_IF_ERROR(model::ReadAppliedBatchTableFile(model, network->settings()).status());
  ASSIGN_OR_RETURN(const model::ModelFile file, model::ReadModelFile(model));
  if (!file.contents || !file.contents->is_partitioned) return OkStatus();
  for (size_t index = 0; index < file.contents->part_digests.size(); ++index) {
    ASSIGN_OR_RETURN(const auto part, model::PartReader::Open(model::GetPartPath(model, index)));
    RETURN_IF_ERROR(
        model::ReadDestinationFile(model, *file.contents, index, part.neuron_count()).status());
  }
  return OkStatus();
}

Status RepairOrMirrorModel(const fs::path& model, const fs::path& nodes_directory) {
  const fs::path mirror = GetMirrorPath(model);
  std::set<fs::path> mirrored_names;
  for (const fs::path& path : ListFiles(mirror)) {
    std::error_code ignored;
    fs::create_directory(model, ignored);
    RETURN_IF_ERROR(RepairFile(model / path.stem(), path));
    mirrored_names.insert(path.stem());
  }
  std::vector<fs::path> paths = ListFiles(model);
  std::erase_if(paths, [&](const auto& path) { return mirrored_names.contains(path.filename()); });
  if (paths.empty()) return OkStatus();
  RETURN_IF_ERROR(CheckModel(model, nodes_directory));
  if (mirrored_names.empty()) return WriteModelMirror(model);
  for (const fs::path& path : paths) {
    RETURN_IF_ERROR(CopyFile(path, mirror / path.filename(), /*appends_hash=*/true));
  }
  return OkStatus();
}

}  // namespace

Status WriteModelMirror(const fs::path& model) {
  if (std::error_code ignored; !fs::is_directory(model, ignored)) return OkStatus();
  return cluster::CreateDirectoryAtomically(GetMirrorPath(model), [&](const fs::path& staging) {
    for (const fs::path& path : ListFiles(model)) {
      RETURN_IF_ERROR(CopyFile(path, staging / path.filename(), /*appends_hash=*/true));
    }
    return OkStatus();
  });
}

void RepairModel(const fs::path& model, const fs::path& nodes_directory) {
  if (const Status status = RepairOrMirrorModel(model, nodes_directory); !status.ok()) {
    PrintNote(fmt::format("Warning: {} does not have two intact copies: {}", model.string(),
                          GetMessage(status)));
  }
}

}  // namespace neurocut::tools
