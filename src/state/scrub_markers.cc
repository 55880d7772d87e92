#include "state/scrub_markers.h"

#include <utility>

#include "storage/checkpoint_files.h"

namespace neurocut::state {

void ScrubMarkers::Load(std::span<const uint64_t> stream_ids, bool has_suspicion) {
  stream_ids_.insert(stream_ids.begin(), stream_ids.end());
  has_suspicion_ = has_suspicion;
  if (has_suspicion) inherited_steps_id_ = environment_.DrawRandomBits() | 1;
}

void ScrubMarkers::StoreSuspicion(bool has_suspicion) {
  if (std::exchange(has_suspicion_, has_suspicion) == has_suspicion) return;
  RunDiskJob([&directory = directory_, has_suspicion] {
    RETURN_IF_ERROR(has_suspicion ? directory.CreateFile(storage::kSuspicionMarkerName).status()
                                  : directory.RemoveFile(storage::kSuspicionMarkerName));
    return directory.Sync();
  });
}

bool ScrubMarkers::AddMarker(uint64_t stream_id) {
  if (!stream_ids_.insert(stream_id).second) return false;
  RunDiskJob([&directory = directory_, stream_id] {
    RETURN_IF_ERROR(directory.CreateFile(storage::GetScrubMarkerName(stream_id)).status());
    return directory.Sync();
  });
  return true;
}

void ScrubMarkers::RetainMarkers(const std::set<uint64_t>& stream_ids) {
  std::erase_if(stream_ids_, [&](uint64_t stream_id) {
    if (stream_ids.contains(stream_id)) return false;
    RunDiskJob([&directory = directory_, stream_id] {
      return directory.RemoveFile(storage::GetScrubMarkerName(stream_id));
    });
    return true;
  });
}

void ScrubMarkers::RunDiskJob(std::move_only_function<Status()> job) {
  runtime::RunJobWithResult(environment_, runtime::JobQueue::kDiskWrite, std::move(job),
                            [this](const Status& status) {
                              if (!status.ok())
                                environment_.Log(runtime::Severity::kWarning, GetMessage(status));
                            });
}

}  // namespace neurocut::state
