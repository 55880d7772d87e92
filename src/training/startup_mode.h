#pragma once

#include "training/committer.h"

namespace neurocut::training {

// The coordinator's mode while the log is empty. It commits the record of the initial network.
class StartupMode {
 public:
  // The coordinator's parts, which must outlive this object.
  struct Parts {
    const runtime::Environment& environment;
    const model::ModelSettings& settings;
    const ReplicaTracker& replicas;
    Committer& committer;
    uint32_t max_cluster_version;  // Of the first record. The release's own limit applies too.
  };

  explicit StartupMode(Parts parts)
      : parts_(parts), last_uncovered_time_(parts.environment.GetTime()) {}

  // Called after each update of the view.
  void CommitFirstRecordIfReady();

 private:
  const Parts parts_;
  TimePoint last_uncovered_time_;  // When some partition last had no server in the view.
};

}  // namespace neurocut::training
