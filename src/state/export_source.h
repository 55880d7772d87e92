#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string_view>

#include "engine/cell_scanner.h"
#include "engine/undo_table.h"
#include "state/chunk_pacer.h"
#include "state/replica.h"

namespace neurocut::state {

// Keeps the state of each running export readable, and serves its chunks. Ends the largest lease
// if the undo tables together exceed both 1 GiB and a quarter of the partition.
class ExportSource {
 public:
  // The arguments must outlive this object.
  ExportSource(runtime::Environment& environment, Replica& replica, ChunkPacer& pacer)
      : environment_(environment), replica_(replica), pacer_(pacer) {}

  void HandleLease(const wire::ExportLease& lease);
  void HandleRead(NodeId gateway, const wire::ExportRequest& request);
  // Merges a part of a committed step or answers a queued read, and returns false if neither is
  // due. Unless `is_idle`, both have a rate limit.
  bool ComputeSlice(bool is_idle) { return MergeSlice(is_idle) || ServeRead(is_idle); }
  // When an idle server must call ComputeSlice again.
  TimePoint GetNextReadTime() const {
    return reads_.empty() ? kDistantFuture : pacer_.next_chunk_time();
  }
  uint64_t GetMemoryBytes() const;

  void DiscardExpiredLeases();
  void DiscardLeases() { leases_.clear(); }

  // These keep the leases while the replica is closed, and a state transfer overwrites it.
  // Call the first before it closes, the second before each chunk, and the third once it is open.
  void SuspendLeases();
  void SaveOverwrittenValues(const engine::Partition& partition, std::string_view chunk);
  void ResumeLeases();
  // Lets suspended leases outlast a load of the initial network. Saves a slice of the values that
  // may differ from it, and returns true once none remains. `scanner` is of `partition`.
  bool SaveTrainedValues(const engine::Partition& partition, engine::CellScanner& scanner);

 private:
  struct Lease {
    // Has the steps from the exported state to merged_state, and the first merged_change_count
    // changes of the next one.
    engine::UndoTable undo_table;
    StateHandle merged_state;  // Null while the replica is closed.
    size_t merged_change_count = 0;
    TimePoint expiry_time;
  };

  bool MergeSlice(bool is_idle);
  // Returns false if the lease has every step.
  bool MergeLeaseSlice(Lease& lease);
  void SaveValues(std::span<const engine::Change> old_values);
  bool ServeRead(bool is_idle);
  void EnforceMemoryLimit();

  runtime::Environment& environment_;
  Replica& replica_;
  ChunkPacer& pacer_;
  std::map<uint64_t, Lease> leases_;  // By export id.
  uint64_t max_byte_count_ = 0;       // Of all leases, as of when the replica was last open.
  std::deque<std::pair<NodeId, wire::ExportRequest>> reads_;
  TimePoint next_busy_read_time_ = kDistantPast;
  TimePoint next_busy_merge_time_ = kDistantPast;
};

}  // namespace neurocut::state
