#pragma once

#include <cstdint>
#include <map>

#include "protocol/server/replica.h"

namespace neurocut {

// Keeps the state of each running export readable, and serves its chunks.
class ExportSource {
 public:
  // The arguments must outlive this object.
  ExportSource(Environment& environment, Replica& replica)
      : environment_(environment), replica_(replica) {}

  // Ends the lease if the retained changes exceed both 1 GiB and the size of the partition.
  void HandleLease(const wire::ExportLease& lease);
  void HandleRead(NodeId gateway, const wire::ExportRequest& request);

  void DiscardExpiredLeases();
  void DiscardLeases() { leases_.clear(); }

 private:
  struct Lease {
    StateHandle state;
    TimePoint expiry_time;
  };

  bool IsOverMemoryLimit();

  Environment& environment_;
  Replica& replica_;
  std::map<uint64_t, Lease> leases_;  // By export id.
};

}  // namespace neurocut
