// A directory with the snapshots and steps of one cluster (docs/audit.md). All calls block.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "model/network.h"
#include "runtime/directory.h"
#include "tools/archive/archive.pb.h"
#include "tools/replay/replay_index.h"

namespace neurocut::tools {

// A run of the archiver deletes the directories whose names start with this.
inline constexpr std::string_view kIncompleteSnapshotName = "incomplete-snapshot";

// Readers need no lock, because published files never change.
struct Archive {
  // Fails with kDataLoss for a damaged manifest or overlapping files.
  static StatusOr<Archive> Open(const std::filesystem::path& path);
  // Creates the archive if `path` is absent or empty. Otherwise it must have the same manifest.
  static Status EnsureCreated(const std::filesystem::path& path, const archive::Manifest& manifest);

  // Fails unless the cluster still has the log that the archive was created for.
  Status CheckFingerprint(const std::string& cluster_fingerprint) const;
  std::filesystem::path GetSnapshotPath(uint64_t version) const;
  // Reads and checks the whole snapshot.
  StatusOr<std::unique_ptr<model::Network>> LoadSnapshot(uint64_t version) const;
  // Reads every file, and removes from `index` whatever is damaged. Returns the errors.
  std::vector<Status> ExcludeDamage();
  // Deletes the files that no version from `version` on needs. It deletes nothing if a file is
  // damaged or `version` is not reproducible. The caller must hold the directory's lock.
  Status PruneBefore(uint64_t version);
  VersionRanges ListPrunedSteps() const;
  // See Manifest.reported_version. The caller must hold the directory's lock.
  Status StoreReportedVersion(uint64_t version);

  // Of any step or snapshot, or else the initial version.
  uint64_t GetNewestVersion() const;
  // Two lines that name the versions up to `last_version` that it can and cannot reproduce.
  std::string DescribeVersions(uint64_t last_version) const;

  std::filesystem::path path;
  std::unique_ptr<runtime::Directory> directory;
  archive::Manifest manifest;
  ReplayIndex index;
};

}  // namespace neurocut::tools
