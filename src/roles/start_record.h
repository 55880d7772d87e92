#pragma once

#include <filesystem>
#include <string>

#include "runtime/environment.h"

namespace neurocut::roles {

// The empty file `started/CLUSTER_ID` beside a controller's cluster file. It shows that the cluster
// has had a commit. Without it, a wrong --data-dir or an unmounted volume on every node would look
// like a new cluster.
class StartRecord {
 public:
  // Blocks. Creates `started/` if it is missing.
  StartRecord(const std::filesystem::path& config_directory, const std::string& cluster_id);

  // Empty if a first start is allowed: the file was absent when this process started, and can be
  // created.
  const std::string& first_start_error() const { return first_start_error_; }

  // Call it once the log has a record. The write precedes the log's next append.
  void WriteIfAbsent(runtime::Environment& environment);

 private:
  const std::filesystem::path path_;
  bool needs_write_;
  std::string first_start_error_;
};

}  // namespace neurocut::roles
