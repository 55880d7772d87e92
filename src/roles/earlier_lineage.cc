#include "roles/earlier_lineage.h"

#include "base/files.h"
#include "base/replace_file.h"
#include "consensus/naming.h"
#include "replication/lineage.h"
#include "roles/data_directory.h"
#include "storage/log_files.h"
#include "transport/posix_directory.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFileName = "earlier-lineage";

StatusOr<storage::LogContents> ReadLog(const fs::path& data_directory) {
  // Opening would create it, and a node refuses a log without an identity file.
  if (!PathExists(data_directory / kLogDirectoryName)) return storage::LogContents();
  ASSIGN_OR_RETURN(const auto directory,
                   transport::OpenPosixDirectory(data_directory / kLogDirectoryName));
  return storage::LogFiles(*directory).Open();
}

}  // namespace

wire::Record ReadEarlierLineage(const fs::path& config_directory) {
  const StatusOr<std::string> bytes =
      consensus::StripChecksum(ReadWholeFile(config_directory / kFileName).value_or(""));
  wire::Record record;
  if (!bytes.ok() || !record.ParseFromString(*bytes)) record.Clear();
  return record;
}

wire::Record ReadNewestRecord(const std::vector<fs::path>& controller_directories) {
  wire::Record head;
  for (const fs::path& directory : controller_directories) {
    // A majority has each acknowledged version, so one controller's disk may fail.
    for (const wire::Record& record : ReadLog(directory).value_or(storage::LogContents()).records) {
      if (std::pair(record.epoch(), record.version()) > std::pair(head.epoch(), head.version())) {
        head = record;
      }
    }
  }
  return head;
}

Status WriteEarlierLineage(const fs::path& old_config_directory,
                           const std::vector<fs::path>& old_controller_directories,
                           const fs::path& config_directory) {
  const wire::Record head = ReadNewestRecord(old_controller_directories);
  wire::Record earlier = ReadEarlierLineage(old_config_directory);
  earlier.set_version(head.version());
  auto& lineage = *earlier.mutable_lineage();
  lineage.MergeFrom(head.lineage());
  lineage.DeleteSubrange(0, std::max(0, lineage.size() - replication::kMaxLineageSize));
  return ReplaceFile(config_directory / kFileName,
                     consensus::AppendChecksum(earlier.SerializeAsString()));
}

}  // namespace neurocut::roles
