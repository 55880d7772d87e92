#include "roles/configuration_file.h"

#include <absl/strings/numbers.h>

#include <string>

#include "base/files.h"
#include "base/replace_file.h"
#include "consensus/naming.h"
#include "roles/data_directory.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kConfigurationFileName = "configuration";
constexpr std::string_view kNodeIdFileName = "node-id";

}  // namespace

Status LoadConfiguration(const fs::path& data_directory, std::string_view name,
                         cluster::ClusterConfig& config) {
  const fs::path path = data_directory / kConfigurationFileName;
  const StatusOr<std::string> content = ReadWholeFile(path);
  if (!content.ok()) return OkStatus();
  const StatusOr<std::string> bytes = consensus::StripChecksum(*content);
  wire::Configuration configuration;
  if (!bytes.ok() || !configuration.ParseFromString(*bytes)) return OkStatus();
  if (configuration.number() <= config.configuration_number ||
      !CheckDirectoryOwner(data_directory, config, name).ok()) {
    return OkStatus();
  }
  return AddContext(cluster::ApplyConfiguration(configuration, config), path.string());
}

Status StoreConfiguration(const fs::path& data_directory,
                          const wire::Configuration& configuration) {
  return ReplaceFile(data_directory / kConfigurationFileName,
                     consensus::AppendChecksum(configuration.SerializeAsString()));
}

Status DiscardFilesOfEarlierId(const fs::path& data_directory, const cluster::ClusterConfig& config,
                               NodeId self) {
  if (config.FindFirstId(self) == self) return OkStatus();
  const fs::path path = data_directory / kNodeIdFileName;
  if (PathExists(path)) {
    ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(path));
    if (uint32_t id = 0; absl::SimpleAtoi(text, &id) && NodeId(id) >= self) return OkStatus();
  }
  // The directory itself may be a mount point.
  if (const fs::path directory = data_directory / kCheckpointDirectoryName; PathExists(directory)) {
    std::error_code error;
    for (fs::directory_iterator entry(directory, error);
         !error && entry != fs::directory_iterator();) {
      if (entry->is_regular_file(error)) fs::remove(entry->path(), error);
      if (!error) entry.increment(error);
    }
    if (error) {
      return MakeError(StatusCode::kInternal, "cannot empty {}: {}", directory.string(),
                       error.message());
    }
    RETURN_IF_ERROR(SyncPath(directory));
  }
  return ReplaceFile(path, fmt::format("{}\n", self.value()));
}

}  // namespace neurocut::roles
