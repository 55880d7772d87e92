#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "protocol/server/replica.h"

namespace neurocut {

// Keeps the state of each running export readable, and serves its chunks.
class ExportSource {
 public:
  // The arguments must outlive this object.
  ExportSource(Environment& environment, Replica& replica)
      : environment_(environment), replica_(replica) {}

  // Ends the lease if the retained changes exceed both 1 GiB and a quarter of the partition.
  void HandleLease(const wire::ExportLease& lease);
  void HandleRead(NodeId gateway, const wire::ExportRequest& request);
  // Answers the oldest queued read, and returns false if none is due. A server that has other work
  // answers only a few hundred a second.
  bool ServeRead(bool is_idle);

  void DiscardExpiredLeases();
  void DiscardLeases() { leases_.clear(); }

 private:
  struct Lease {
    StateHandle state;
    TimePoint expiry_time;
    uint64_t initial_bytes = 0;  // The partition's memory when the lease began.
  };

  bool IsOverMemoryLimit(const Lease& lease);

  Environment& environment_;
  Replica& replica_;
  std::map<uint64_t, Lease> leases_;  // By export id.
  std::deque<std::pair<NodeId, wire::ExportRequest>> reads_;
  TimePoint next_busy_read_time_ = kDistantPast;
};

}  // namespace neurocut
