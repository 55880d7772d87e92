#pragma once

#include <filesystem>
#include <string>

#include "runtime/environment.h"
#include "wire/messages.pb.h"

namespace neurocut::roles {

// Empty files in `started/` beside a controller's cluster file. `CLUSTER_ID` shows that the cluster
// has had a commit. Without it, a wrong --data-dir or an unmounted volume on every node would look
// like a new cluster. `CLUSTER_ID.EPOCH.NEW_ID` shows an accepted loss, so that the option which
// accepted it does not accept empty directories too.
class StartRecord {
 public:
  // Blocks. The recorded acceptance with the highest epoch; that epoch is 0 if there is none.
  static wire::AcceptedLoss ReadLatestLoss(const std::filesystem::path& config_directory,
                                           const std::string& cluster_id);

  // Blocks. Creates `started/` if it is missing.
  StartRecord(const std::filesystem::path& config_directory, const std::string& cluster_id);

  // Empty if a first start is allowed: the file was absent when this process started, and can be
  // created.
  const std::string& first_start_error() const { return first_start_error_; }
  // ReadLatestLoss, when this process started.
  const wire::AcceptedLoss& recorded_loss() const { return recorded_loss_; }

  // Call it once the log has a record, which follows `loss`. The writes precede the log's next
  // append.
  void WriteIfAbsent(runtime::Environment& environment, const wire::AcceptedLoss& loss);

 private:
  const std::filesystem::path path_;
  const wire::AcceptedLoss recorded_loss_;
  bool needs_write_;
  uint64_t written_loss_epoch_;
  std::string first_start_error_;
};

}  // namespace neurocut::roles
