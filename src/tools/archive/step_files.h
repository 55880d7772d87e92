// An archive's files of committed steps (docs/disk-formats.md). All calls block on the disk.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "storage/block_file.h"
#include "tools/archive/archive.pb.h"
#include "tools/replay/replay_index.h"

namespace neurocut::tools {

inline constexpr uint32_t kArchiveFormatVersion = 3;

std::string GetStepFileName(const StepRun& file);
std::optional<StepRun> ParseStepFileName(const std::string& name);

// Passes on the stored steps of `file` up to `last_version`, which must be one of its versions. A
// version without a stored step has the parameters of the one before it. Fails with kDataLoss if
// that part of the file is damaged, and with kUnimplemented for a newer format or arithmetic.
Status VisitSteps(runtime::Directory& directory, const std::string& cluster_id, const StepRun& file,
                  uint64_t last_version,
                  absl::FunctionRef<Status(const archive::Step&)> visit_step);

// Not thread-safe. After an error it must not be used again.
class StepWriter {
 public:
  // The reference arguments must outlive this object. `index` gets each step when it is appended.
  StepWriter(runtime::Directory& directory, std::string cluster_id, ReplayIndex& index)
      : directory_(directory), cluster_id_(std::move(cluster_id)), index_(index) {}

  // Steps may come in any order, but `index` must lack each. An idle step is also appended for
  // the earlier versions that it covers and that `index` lacks.
  Status AppendStep(archive::Step step);
  // Makes all appended steps durable and visible to readers.
  Status PublishFile();

 private:
  Status AppendSingleStep(archive::Step step);
  Status StartFile(const StepRun& file);
  Status WriteStep(const archive::Step& step);

  runtime::Directory& directory_;
  const std::string cluster_id_;
  ReplayIndex& index_;
  std::optional<storage::BlockWriter> writer_;
  // These describe the file of writer_.
  StepRun file_;
  wire::StateId state_;
  std::optional<archive::Step> omitted_step_;  // The last one, if it has not been written.
};

}  // namespace neurocut::tools
