#include "training/startup_mode.h"

namespace neurocut::training {

void StartupMode::CommitFirstRecordIfReady() {
  const ReplicaTracker& replicas = parts_.replicas;
  const runtime::Topology& topology = parts_.environment.topology();
  const TimePoint now = parts_.environment.GetTime();
  if (!replicas.is_every_partition_covered()) {
    last_uncovered_time_ = now;
    return;
  }
  if (replicas.view().ListServers().size() < topology.server_count() &&
      now - last_uncovered_time_ < parts_.environment.tuning().startup_timeout) {
    return;
  }
  model::Digest digest = 0;
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    const wire::ServerStatus* status =
        replicas.FindStatus(replicas.view().ListGroupMembers(topology, PartitionId(index)).front());
    if (status == nullptr || !status->has_state()) return;
    digest += status->digest();
  }
  wire::Record record = MakeFirstRecord(parts_.settings, digest);
  record.set_cluster_version(parts_.max_cluster_version);
  parts_.committer.Commit(std::move(record));
}

}  // namespace neurocut::training
