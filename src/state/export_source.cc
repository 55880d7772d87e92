#include "state/export_source.h"

#include <algorithm>
#include <bit>

#include "base/bytes.h"
#include "engine/export_chunk.h"
#include "engine/state_chunk.h"

namespace neurocut::state {
namespace {

constexpr Duration kBusyReadInterval = 10ms;
// A busy server waits this many times the duration of a merge slice before the next one. Merging a
// step costs far less than preparing it, so no backlog grows.
constexpr int kBusyMergeDelayFactor = 4;
constexpr size_t kMaxQueuedReadCount = 128;  // A gateway resends a read that is dropped.

}  // namespace

void ExportSource::HandleLease(const wire::ExportLease& lease) {
  const TimePoint expiry_time =
      environment_.GetTime() + environment_.tuning().GetExportLeaseDuration();
  if (lease.is_released()) {
    leases_.erase(lease.export_id());
  } else if (const auto found = leases_.find(lease.export_id()); found != leases_.end()) {
    found->second.expiry_time = expiry_time;
  } else if (lease.has_state() && replica_.is_open()) {
    replica_.CommitThrough(CommittedStateId(lease.state()));
    if (StateHandle state = replica_.FindCommitted(lease.state())) {
      leases_.emplace(
          lease.export_id(),
          Lease{.undo_table = engine::UndoTable(replica_.partition().store().cell_count()),
                .merged_state = std::move(state),
                .expiry_time = expiry_time});
    }
  }
}

uint64_t ExportSource::GetMemoryBytes() const {
  uint64_t byte_count = 0;
  for (const auto& [export_id, lease] : leases_) byte_count += lease.undo_table.GetMemoryBytes();
  return byte_count;
}

bool ExportSource::MergeLeaseSlice(Lease& lease) {
  if (lease.merged_state == replica_.newest()) return false;
  const std::span old_values =
      replica_.partition().GetOverwrittenValues(lease.merged_state->version());
  lease.merged_change_count +=
      lease.undo_table.MergeSlice(old_values.subspan(lease.merged_change_count));
  if (lease.merged_change_count == old_values.size()) {
    lease.merged_state = replica_.FindSuccessor(lease.merged_state->id);
    lease.merged_change_count = 0;
  }
  return true;
}

void ExportSource::SuspendLeases() {
  for (auto& [export_id, lease] : leases_) {
    while (MergeLeaseSlice(lease)) {
    }
    lease.merged_state.reset();
  }
  EnforceMemoryLimit();
}

void ExportSource::SaveOverwrittenValues(const engine::Partition& partition,
                                         std::string_view chunk) {
  if (leases_.empty()) return;
  const StatusOr<std::vector<engine::Change>> changes = engine::DecodeStateChunk(chunk);
  // The partition then refuses the chunk too.
  if (!changes.ok() || !partition.store().ValidateChanges(*changes).ok()) return;
  std::vector<engine::Change> old_values;
  for (const auto [index, value] : *changes) {
    const float old_value = partition.store().GetValue(index);
    if (std::bit_cast<uint32_t>(old_value) != std::bit_cast<uint32_t>(value)) {
      old_values.push_back({index, old_value});
    }
  }
  SaveValues(old_values);
}

bool ExportSource::SaveTrainedValues(const engine::Partition& partition,
                                     engine::CellScanner& scanner) {
  if (leases_.empty()) return true;
  engine::DirtyCells::Reader dirty_words(partition.dirty_cells(), engine::ChunkScope::kSinceLoad);
  const auto get_word = [&](size_t word_index) { return dirty_words.GetWord(word_index); };
  std::vector<engine::Change> old_values;
  for (const engine::CellAddress cell : scanner.ScanSlice(get_word)) {
    old_values.push_back({cell.index, partition.store().GetValue(cell.index)});
  }
  SaveValues(old_values);
  return scanner.is_complete();
}

void ExportSource::SaveValues(std::span<const engine::Change> old_values) {
  for (auto& [export_id, lease] : leases_) {
    for (std::span remaining = old_values; !remaining.empty();) {
      remaining = remaining.subspan(lease.undo_table.MergeSlice(remaining));
    }
  }
  EnforceMemoryLimit();
}

void ExportSource::ResumeLeases() {
  for (auto& [export_id, lease] : leases_) lease.merged_state = replica_.newest();
}

bool ExportSource::MergeSlice(bool is_idle) {
  if (leases_.empty() || !replica_.is_open()) return false;
  const TimePoint start_time = environment_.GetTime();
  if (!is_idle && start_time < next_busy_merge_time_) return false;
  bool has_merged = false;
  for (auto& [export_id, lease] : leases_) has_merged |= MergeLeaseSlice(lease);
  if (!has_merged) return false;
  const TimePoint end_time = environment_.GetTime();
  next_busy_merge_time_ = end_time + kBusyMergeDelayFactor * (end_time - start_time);
  EnforceMemoryLimit();
  return true;
}

void ExportSource::EnforceMemoryLimit() {
  if (replica_.is_open()) max_byte_count_ = replica_.GetSpareMemoryBytes();
  if (GetMemoryBytes() <= max_byte_count_) return;
  leases_.erase(std::ranges::max_element(
      leases_, {}, [](const auto& entry) { return entry.second.undo_table.GetMemoryBytes(); }));
  environment_.Log(runtime::Severity::kWarning,
                   "ended the lease of an export: the retained values exceed the memory limit");
}

void ExportSource::HandleRead(NodeId gateway, const wire::ExportRequest& request) {
  const bool is_queued = std::ranges::any_of(
      reads_, [&](const auto& read) { return read.second.request_id() == request.request_id(); });
  if (!is_queued && reads_.size() < kMaxQueuedReadCount) reads_.emplace_back(gateway, request);
}

bool ExportSource::ServeRead(bool is_idle) {
  if (reads_.empty()) return false;
  const TimePoint now = environment_.GetTime();
  if (now < pacer_.next_chunk_time() || (!is_idle && now < next_busy_read_time_)) return false;
  next_busy_read_time_ = now + kBusyReadInterval;
  const auto [gateway, request] = std::move(reads_.front());
  reads_.pop_front();
  wire::Envelope message;
  wire::ExportReply& reply = *message.mutable_export_reply();
  reply.set_request_id(request.request_id());
  if (const auto found = leases_.find(request.export_id()); found != leases_.end()) {
    if (!replica_.is_open()) return true;  // The gateway asks again.
    const engine::Partition& partition = replica_.partition();
    const Lease& lease = found->second;
    const engine::ExportChunk chunk =
        engine::ReadExportChunk(partition.OpenVersion(lease.merged_state->version()),
                                lease.undo_table, request.chunk_index());
    if (partition.is_corrupt()) return true;  // The gateway asks another replica.
    reply.set_chunk_count(engine::CountExportChunks(partition.store()));
    reply.set_neuron_chunk_count(engine::CountNeuronChunks(partition.store()));
    reply.mutable_neurons()->assign(ViewBytes(chunk.neurons));
    reply.mutable_source_runs()->assign(ViewBytes(chunk.source_runs));
    reply.mutable_connections()->assign(ViewBytes(chunk.connections));
  } else {
    reply.set_is_declined(true);
  }
  environment_.Send(gateway, message);
  environment_.FlushMessages();
  pacer_.RecordChunk(now, environment_.GetTime());
  return true;
}

void ExportSource::DiscardExpiredLeases() {
  const TimePoint now = environment_.GetTime();
  std::erase_if(leases_, [now](const auto& entry) { return entry.second.expiry_time < now; });
}

}  // namespace neurocut::state
