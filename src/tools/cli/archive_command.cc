#include "tools/cli/archive_command.h"

#include <CLI/CLI.hpp>

#include "base/notes.h"
#include "roles/directory_lock.h"
#include "tools/archive/archive.h"
#include "tools/archive/archiver.h"
#include "tools/cli/client_options.h"
#include "tools/cli/command.h"

namespace neurocut::tools {
namespace {

struct ArchiveCommandOptions {
  ClientOptions client;
  std::string path;
  std::optional<uint64_t> retention_megabytes;
  uint64_t snapshot_row_count = kDefaultSnapshotRowCount;
  bool is_following = false;
  bool is_checking = false;
  std::optional<uint64_t> first_kept_version;
};

Status CheckArchive(const std::string& path) {
  ASSIGN_OR_RETURN(Archive archive, Archive::Open(path));
  const uint64_t newest_version = archive.GetNewestVersion();
  const std::vector<Status> errors = archive.ExcludeDamage();
  for (const Status& error : errors) PrintNote(GetMessage(error));
  RETURN_IF_ERROR(WriteOutput(archive.DescribeVersions(newest_version) + "\n"));
  if (errors.empty()) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "{} of the files and snapshots in {} cannot be read",
                   errors.size(), path);
}

Status PruneArchive(const std::string& path, uint64_t first_kept_version) {
  RETURN_IF_ERROR(Archive::Open(path).status());  // Taking the lock would create the directory.
  ASSIGN_OR_RETURN(const roles::DirectoryLock lock, roles::DirectoryLock::Acquire(path));
  ASSIGN_OR_RETURN(Archive archive, Archive::Open(path));
  RETURN_IF_ERROR(archive.PruneBefore(first_kept_version));
  return WriteOutput(archive.DescribeVersions(archive.GetNewestVersion()) + "\n");
}

Status RunArchive(const ArchiveCommandOptions& options) {
  if (options.first_kept_version) return PruneArchive(options.path, *options.first_kept_version);
  if (options.is_checking) return CheckArchive(options.path);
  ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, ResolveEndpoints(options.client));
  if (options.is_following) CatchStopSignals();
  const ArchiverOptions archiver_options{.path = options.path,
                                         .retention_megabytes = options.retention_megabytes,
                                         .snapshot_row_count = options.snapshot_row_count,
                                         .is_following = options.is_following,
                                         .is_stop_requested = HasStopSignal,
                                         .on_note = PrintNote};
  ASSIGN_OR_RETURN(const ArchiverResult result, UpdateArchive(endpoints, archiver_options));
  RETURN_IF_ERROR(WriteOutput(result.description + "\n"));
  return result.has_new_gap ? absl::DataLossError("the archive has a new gap") : OkStatus();
}

}  // namespace

void AddArchiveCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "archive",
      "Copy the cluster's steps and snapshots, from which past scores can be reproduced");
  const auto options = std::make_shared<ArchiveCommandOptions>();
  command.add_option("DIR", options->path, "The archive to create or extend")->required();
  CLI::Option* follow =
      command.add_flag("--follow", options->is_following, "Keep copying until interrupted");
  CLI::Option* check =
      command
          .add_flag("--check", options->is_checking,
                    "Only read the whole archive and list its versions; needs no cluster")
          ->excludes(follow);
  command
      .add_option("--prune-before", options->first_kept_version,
                  "Only delete the files that no version from this one on needs; needs no cluster")
      ->check(CLI::NonNegativeNumber)
      ->excludes(follow)
      ->excludes(check);
  command
      .add_option("--retain-mb", options->retention_megabytes,
                  "MB of trimmed log that each controller keeps from now on, for later runs; by "
                  "default the present limit, or 1000 if that is 0")
      ->check(CLI::Range(0, 1'000'000'000));
  command
      .add_option("--snapshot-rows", options->snapshot_row_count,
                  "Applied rows between snapshots, and so about the most that a replay takes")
      ->capture_default_str()
      ->check(CLI::Range(uint64_t{1}, uint64_t{1} << 62));
  AddClientOptions(command, options->client);
  SetCommandAction(command, [options] { return RunArchive(*options); });
}

}  // namespace neurocut::tools
