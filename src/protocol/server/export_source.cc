#include "protocol/server/export_source.h"

#include <algorithm>

#include "base/bytes.h"
#include "engine/export_chunk.h"

namespace neurocut {
namespace {

// Longer than a client takes to move from a silent gateway to the next.
constexpr Duration kLeaseDuration = 30s;
constexpr uint64_t kMinRetainedByteLimit = uint64_t{1} << 30;
constexpr Duration kBusyReadInterval = 4ms;
constexpr size_t kMaxQueuedReadCount = 128;  // A gateway resends a read that is dropped.

}  // namespace

bool ExportSource::IsOverMemoryLimit(const Lease& lease) {
  const Partition& partition = replica_.partition();
  const uint64_t store_bytes = partition.store().GetMemoryBytes();
  // `init` leaves 30% of slack. Beyond it, every replica could run out of memory at the same time.
  return partition.GetMemoryBytes() >
         lease.initial_bytes + std::max(store_bytes / 4, kMinRetainedByteLimit);
}

void ExportSource::HandleLease(const wire::ExportLease& lease) {
  if (!replica_.is_open()) return;
  const TimePoint expiry_time = environment_.GetTime() + kLeaseDuration;
  if (lease.is_released()) {
    leases_.erase(lease.export_id());
  } else if (const auto found = leases_.find(lease.export_id()); found != leases_.end()) {
    found->second.expiry_time = expiry_time;
  } else if (lease.has_state()) {
    if (StateHandle state = replica_.Acquire(lease.state())) {
      leases_[lease.export_id()] = {std::move(state), expiry_time,
                                    replica_.partition().GetMemoryBytes()};
    }
  }
  if (const auto found = leases_.find(lease.export_id());
      found != leases_.end() && IsOverMemoryLimit(found->second)) {
    leases_.erase(found);
    environment_.Log(Severity::kWarning,
                     "ended the lease of an export: the retained changes exceed the memory limit");
  }
}

void ExportSource::HandleRead(NodeId gateway, const wire::ExportRequest& request) {
  if (reads_.size() < kMaxQueuedReadCount) reads_.emplace_back(gateway, request);
}

bool ExportSource::ServeRead(bool is_idle) {
  if (reads_.empty() || (!is_idle && environment_.GetTime() < next_busy_read_time_)) return false;
  next_busy_read_time_ = environment_.GetTime() + kBusyReadInterval;
  const auto [gateway, request] = std::move(reads_.front());
  reads_.pop_front();
  wire::Envelope message;
  wire::ExportReply& reply = *message.mutable_export_reply();
  reply.set_request_id(request.request_id());
  if (const auto found = leases_.find(request.export_id()); found != leases_.end()) {
    const Partition& partition = replica_.partition();
    const ExportChunk chunk = ReadExportChunk(partition.OpenVersion(found->second.state->version()),
                                              request.chunk_index());
    reply.set_chunk_count(CountExportChunks(partition.store()));
    reply.mutable_neurons()->assign(ViewBytes(chunk.neurons));
    reply.mutable_edges()->assign(ViewBytes(chunk.edges));
  } else {
    reply.set_is_declined(true);
  }
  environment_.Send(gateway, message);
  return true;
}

void ExportSource::DiscardExpiredLeases() {
  const TimePoint now = environment_.GetTime();
  std::erase_if(leases_, [now](const auto& entry) { return entry.second.expiry_time < now; });
}

}  // namespace neurocut
