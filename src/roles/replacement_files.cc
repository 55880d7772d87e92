#include "roles/replacement_files.h"

#include <algorithm>
#include <cstring>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/files.h"
#include "base/replace_file.h"
#include "consensus/naming.h"
#include "transport/revocation_list.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kReplacementsFileName = "replacements";

Status ReplaceFileIfChanged(const fs::path& path, const std::string& content) {
  const StatusOr<std::string> stored = ReadWholeFile(path);
  return stored.ok() && *stored == content ? OkStatus() : ReplaceFile(path, content);
}

}  // namespace

StatusOr<transport::ReplacementCounts> LoadReplacementCounts(const fs::path& data_directory,
                                                             const cluster::ClusterConfig& config) {
  transport::ReplacementCounts counts = cluster::ListReplacementCounts(config);
  const std::string path = data_directory / kReplacementsFileName;
  // A process that exits during a slow fsync leaves its counts in the temporary file.
  for (const std::string& file : {path, path + kPartialFileSuffix}) {
    const StatusOr<std::string> content = ReadWholeFile(file);
    if (absl::IsNotFound(content.status())) continue;
    RETURN_IF_ERROR(content.status());
    const StatusOr<std::string> bytes = consensus::StripChecksum(*content);
    if (!bytes.ok() || bytes->size() % sizeof(uint32_t) != 0) continue;
    transport::ReplacementCounts stored_counts(bytes->size() / sizeof(uint32_t));
    std::memcpy(stored_counts.data(), bytes->data(), bytes->size());
    transport::MergeReplacementCounts(stored_counts, counts);
  }
  return counts;
}

Status StoreReplacementCounts(const fs::path& data_directory,
                              const transport::ReplacementCounts& counts) {
  if (std::ranges::max(counts) == 0) return OkStatus();
  return ReplaceFileIfChanged(data_directory / kReplacementsFileName,
                              consensus::AppendChecksum(std::string(ViewBytes(counts))));
}

fs::path GetRevocationListPath(const fs::path& data_directory) {
  return data_directory / "revoked.crl";
}

Status WriteRevocationList(const fs::path& data_directory, const cluster::ClusterConfig& config) {
  std::vector<std::string> serial_numbers;
  for (const cluster::NodeConfig& node : config.nodes) {
    std::ranges::copy(node.replaced_certificates, std::back_inserter(serial_numbers));
  }
  ASSIGN_OR_RETURN(const std::string list, transport::FormatRevocationList(serial_numbers));
  return ReplaceFileIfChanged(GetRevocationListPath(data_directory), list);
}

}  // namespace neurocut::roles
