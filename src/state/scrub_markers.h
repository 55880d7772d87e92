#pragma once

#include <cstdint>
#include <set>
#include <span>

#include "runtime/directory.h"
#include "runtime/environment.h"
#include "wire/checkpoint.pb.h"

namespace neurocut::state {

// Which checkpoint files come from memory that has since passed a scrub. Each such stream has an
// empty file on this server's disk. Losing one only makes its copy count as unscrubbed again.
// Another empty file keeps a memory error's need for a replay across a restart.
class ScrubMarkers {
 public:
  // The arguments must outlive this object.
  ScrubMarkers(runtime::Environment& environment, runtime::Directory& directory)
      : environment_(environment), directory_(directory) {}

  bool IsScrubbed(const wire::CheckpointHeader& header) const {
    return !header.needs_scrub() || stream_ids_.contains(header.stream_id());
  }

  // `stream_ids` are those of the markers on the disk.
  void Load(std::span<const uint64_t> stream_ids, bool has_suspicion);
  // Random if Load has found a suspicion, and else 0.
  uint64_t inherited_steps_id() const { return inherited_steps_id_; }
  // Requires Load.
  void StoreSuspicion(bool has_suspicion);
  // Returns false if the stream is already marked.
  bool AddMarker(uint64_t stream_id);
  // Removes the markers of all other streams.
  void RetainMarkers(const std::set<uint64_t>& stream_ids);

 private:
  void RunDiskJob(std::move_only_function<Status()> job);

  runtime::Environment& environment_;
  runtime::Directory& directory_;
  std::set<uint64_t> stream_ids_;
  uint64_t inherited_steps_id_ = 0;
  bool has_suspicion_ = false;
};

}  // namespace neurocut::state
