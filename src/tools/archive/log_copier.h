#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "base/time.h"
#include "tools/archive/archive.h"
#include "tools/archive/step_assembler.h"
#include "tools/archive/step_files.h"

namespace neurocut::tools {

// Copies the steps that an archive lacks from the controllers' logs. Not thread-safe.
class LogCopier {
 public:
  using LogReader = std::function<StatusOr<wire::LogReadReply>(wire::LogRead)>;

  struct Outcome {
    Status read_status;  // After an error, another call may succeed.
  };

  // `archive` must outlive this object.
  LogCopier(Archive& archive, LogReader read_log)
      : archive_(archive),
        read_log_(std::move(read_log)),
        writer_(*archive.directory, archive.manifest.cluster_id(), archive.index) {}

  // Call first.
  Status ReadNewestRecord();
  // Sends at least one read. It goes on through the controller's log while the archive lacks a step
  // up to `current_version` that this controller has not been searched for.
  // An error is final: the archive cannot be written, or has another history than the cluster.
  StatusOr<Outcome> CopySteps(uint32_t controller_index, uint64_t current_version);
  // Whether each controller has been searched for every step that is missing before the newest.
  bool HasSearchedControllers(uint32_t controller_count) const;
  Status PublishSteps() { return writer_.PublishFile(); }

  // Has version 0 while the archive has no step.
  const wire::Record& newest_record() const { return newest_record_; }

 private:
  struct Source {
    wire::LogCursor cursor;
    StepAssembler assembler;
    uint64_t searched_version = 0;
    bool may_have_skipped_blocks = false;  // Before `cursor`. Freezes `searched_version`.
    TimePoint reread_time = kDistantFuture;
  };

  VersionRanges ListMissingSteps(const Source& source, uint64_t last_version) const;
  Status AppendStep(archive::Step step);

  Archive& archive_;
  const LogReader read_log_;
  StepWriter writer_;
  std::map<uint32_t, Source> sources_;  // By controller index.
  wire::Record newest_record_;
};

}  // namespace neurocut::tools
