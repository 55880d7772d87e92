#include "tools/export/exporter.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <thread>

#include "cluster/files.h"
#include "engine/export_chunk.h"
#include "model/directory/applied_batch_table_file.h"
#include "model/directory/network_writer.h"
#include "replication/applied_batch_table.h"
#include "replication/expired_actions.h"
#include "runtime/added_fields.h"
#include "runtime/guards.h"
#include "runtime/training_rates.h"
#include "tools/client/blocking_client.h"
#include "tools/export/backlog_throttle.h"
#include "tools/export/scrub_wait.h"
#include "wire/export.pb.h"

namespace neurocut::tools {
namespace {

constexpr std::string_view kPath = "/v1/export";
constexpr uint64_t kMaxChunksInFlight = 2;  // For each thread.
constexpr uint64_t kChunksPerPart = 256;    // At most 48 MiB.
constexpr uint64_t kCountsOnlyChunkIndex = UINT64_MAX;
constexpr int kMaxStartCount = 5;

// The chunks [begin, end) of a partition, which become one part. They arrive sorted.
struct ChunkRange {
  uint32_t partition = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
};

struct PartitionIndex {
  std::vector<model::NeuronId> neuron_ids;  // By LocalIndex.
  std::vector<ChunkRange> connection_ranges;
};

std::vector<ChunkRange> SplitRange(ChunkRange range) {
  std::vector<ChunkRange> parts;
  for (uint64_t begin = range.begin; begin < range.end; begin += kChunksPerPart) {
    parts.push_back({range.partition, begin, std::min(begin + kChunksPerPart, range.end)});
  }
  return parts;
}

std::string EncodeRead(uint64_t export_id, uint32_t partition, uint64_t chunk_index) {
  wire::ExportRequest request;
  request.set_action(wire::ExportRequest::READ);
  request.set_export_id(export_id);
  request.set_partition(partition);
  request.set_chunk_index(chunk_index);
  return request.SerializeAsString();
}

Status MakeMalformedReplyError() {
  return absl::InternalError("the response to an export request is malformed");
}

StatusOr<wire::ExportReply> ParseReply(const StatusOr<std::string>& body) {
  RETURN_IF_ERROR(body.status());
  wire::ExportReply reply;
  if (!reply.ParseFromString(*body)) return MakeMalformedReplyError();
  return reply;
}

StatusOr<engine::ExportChunk> ParseChunk(const wire::ExportReply& reply) {
  auto neurons = CopyArray<model::NeuronRecord>(reply.neurons());
  auto source_runs = CopyArray<engine::SourceRun>(reply.source_runs());
  auto connections = CopyArray<engine::Cell>(reply.connections());
  if (!neurons || !source_runs || !connections) return MakeMalformedReplyError();
  return engine::ExportChunk{*std::move(neurons), *std::move(source_runs), *std::move(connections)};
}

// Pages never change, so any controller that has one can send it at a later version. Training
// expires the oldest pages of row keys, so call this right after the export's start.
Status FetchAppliedBatchTable(BlockingClient& client, const wire::ExportReply& start,
                              wire::AppliedBatchTableSnapshot& table) {
  if (!table.ParseFromString(start.applied_batch_table())) return MakeMalformedReplyError();
  wire::ExportRequest request;
  request.set_action(wire::ExportRequest::READ_LEDGER_PAGE);
  request.set_export_id(start.export_id());
  for (const uint64_t hash : table.page_hashes()) {
    request.set_page_hash(hash);
    ASSIGN_OR_RETURN(wire::ExportReply reply,
                     ParseReply(client.Post(kPath, request.SerializeAsString())));
    if (HashBytes(reply.applied_batch_table_page()) != hash) return MakeMalformedReplyError();
    table.add_pages(std::move(*reply.mutable_applied_batch_table_page()));
  }
  return OkStatus();
}

// A new cluster inherits the pauses, the retention limit and the request ids, but has neither the
// snapshots, the list of actions nor a final pause.
void ReduceAdminState(wire::AppliedBatchTableSnapshot& table) {
  const wire::AdminState state = table.admin_state();
  table.clear_admin_state();
  replication::ExpiredActions& actions = *table.mutable_expired_admin_actions();
  replication::AddExpiredActions(state, {}, actions);
  // A refusal changed nothing, and its cause may not hold in the new cluster.
  const auto is_refused = [](const wire::AdminAction& action) { return action.error_code() != 0; };
  actions.erase(std::remove_if(actions.begin(), actions.end(), is_refused), actions.end());
  if (state.retention_megabytes() != 0) {
    table.mutable_admin_state()->set_retention_megabytes(state.retention_megabytes());
  }
  if (!state.is_paused() && state.paused_producer_ids().empty()) return;
  table.mutable_admin_state()->set_is_paused(state.is_paused());
  *table.mutable_admin_state()->mutable_paused_producer_ids() = state.paused_producer_ids();
}

// Writes the applied batch table file, and returns the settings that continue from the exported
// version.
StatusOr<model::ModelFile> WriteAppliedBatchTable(const wire::ExportReply& start,
                                                  wire::AppliedBatchTableSnapshot table,
                                                  const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(model::ModelFile model, model::ParseModelFile(start.model_text()));
  model::ModelSettings& settings = model.settings;
  const wire::Record& record = start.record();
  settings = runtime::ReplaceRates(std::move(settings), record.rates());
  runtime::ApplyAddedFields(record.added_fields(), settings);
  settings.guards = runtime::ExportGuardSettings(settings, record);
  ReduceAdminState(table);
  auto idempotency_records =
      CopyArray<replication::AppliedBatchTable::IdempotencyRecord>(table.idempotency_records());
  if (!idempotency_records || record.thresholds_size() != std::ssize(settings.layers)) {
    return MakeMalformedReplyError();
  }
  // A new cluster's elapsed time starts at 0.
  for (replication::AppliedBatchTable::IdempotencyRecord& idempotency_record : *idempotency_records)
    idempotency_record.elapsed_seconds = 0;
  table.mutable_idempotency_records()->assign(ViewBytes(*idempotency_records));
  ASSIGN_OR_RETURN(settings.initial_applied_batch_table_hash,
                   model::WriteAppliedBatchTableFile(directory, table.SerializeAsString()));
  for (int index = 0; index < record.thresholds_size(); ++index) {
    settings.layers[index].initial_threshold = record.thresholds(index);
  }
  settings.initial_output_bias = {record.output_bias(), record.output_bias_square_sum()};
  settings.initial_version = Version(record.version());
  settings.initial_applied_rows = record.applied_rows();
  model.digest = record.digest();
  return model;
}

// One connection to a gateway, and the buffers of one part. Not thread-safe.
class ChunkReader {
 public:
  ChunkReader(std::vector<Endpoint> endpoints, uint64_t export_id, double max_bytes_per_second,
              BacklogThrottle& throttle)
      : client_(std::move(endpoints), {.retry_timeout = 30s}),
        export_id_(export_id),
        max_bytes_per_second_(max_bytes_per_second),
        throttle_(throttle) {}

  // Writes the neurons of `partition`, and returns what reading its connections requires.
  StatusOr<PartitionIndex> CopyNeurons(uint32_t partition, model::NetworkWriter& writer) {
    RequestChunk(partition, kCountsOnlyChunkIndex);
    ASSIGN_OR_RETURN(const wire::ExportReply reply, ParseReply(client_.AwaitResponse()));
    PartitionIndex index{.connection_ranges = SplitRange(
                             {partition, reply.neuron_chunk_count(), reply.chunk_count()})};
    for (const ChunkRange range : SplitRange({partition, 0, reply.neuron_chunk_count()})) {
      RETURN_IF_ERROR(CopyRange(range, /*neuron_ids=*/{}, writer));
      for (const model::NeuronRecord& neuron : neurons_) index.neuron_ids.push_back(neuron.id);
    }
    return index;
  }

  Status CopyRange(ChunkRange range, std::span<const model::NeuronId> neuron_ids,
                   model::NetworkWriter& writer) {
    neurons_.clear();
    edges_.clear();
    for (uint64_t index = range.begin, next_index = index; index < range.end; ++index) {
      throttle_.WaitForCapacity();
      const auto start_time = std::chrono::steady_clock::now();
      for (; next_index < std::min(range.end, index + kMaxChunksInFlight); ++next_index) {
        RequestChunk(range.partition, next_index);
      }
      ASSIGN_OR_RETURN(const wire::ExportReply reply, ParseReply(client_.AwaitResponse()));
      ASSIGN_OR_RETURN(const engine::ExportChunk chunk, ParseChunk(reply));
      neurons_.insert(neurons_.end(), chunk.neurons.begin(), chunk.neurons.end());
      RETURN_IF_ERROR(engine::AppendEdges(chunk, neuron_ids, edges_));
      const size_t byte_count = reply.ByteSizeLong();
      std::this_thread::sleep_until(
          start_time + std::chrono::duration<double>(byte_count / max_bytes_per_second_));
    }
    return writer.WritePart(neurons_, edges_);
  }

 private:
  void RequestChunk(uint32_t partition, uint64_t chunk_index) {
    client_.EnqueuePost(kPath, EncodeRead(export_id_, partition, chunk_index));
  }

  BlockingClient client_;
  uint64_t export_id_;
  double max_bytes_per_second_;
  BacklogThrottle& throttle_;
  std::vector<model::NeuronRecord> neurons_;
  std::vector<model::Edge> edges_;
};

Status CopyPartitions(std::vector<Endpoint> endpoints, const wire::ExportReply& start,
                      ExportLimits limits, model::NetworkWriter& writer) {
  BacklogThrottle throttle(endpoints);
  std::deque<ChunkReader> readers;
  while (readers.size() < limits.thread_count) {
    readers.emplace_back(endpoints, start.export_id(),
                         limits.max_megabytes_per_second * 1e6 / limits.thread_count, throttle);
    std::ranges::rotate(endpoints, endpoints.begin() + 1);
  }
  ThreadPool threads(limits.thread_count);
  std::vector<PartitionIndex> partitions(start.partition_count());
  RETURN_IF_ERROR(
      RunFallibleTasks(threads, partitions.size(), [&](size_t index, size_t thread_index) {
        ASSIGN_OR_RETURN(partitions[index], readers[thread_index].CopyNeurons(index, writer));
        return OkStatus();
      }));
  std::vector<ChunkRange> ranges;
  for (const PartitionIndex& partition : partitions) {
    std::ranges::copy(partition.connection_ranges, std::back_inserter(ranges));
  }
  // Consecutive ranges are then in different partitions, which spreads the work over the servers.
  std::ranges::stable_sort(ranges, {}, &ChunkRange::begin);
  return RunFallibleTasks(threads, ranges.size(), [&](size_t index, size_t thread_index) {
    const ChunkRange range = ranges[index];
    return readers[thread_index].CopyRange(range, partitions[range.partition].neuron_ids, writer);
  });
}

// Every gateway that relayed a chunk renews the lease.
void ReleaseLease(const std::vector<Endpoint>& endpoints, uint64_t export_id) {
  wire::ExportRequest request;
  request.set_action(wire::ExportRequest::RELEASE);
  request.set_export_id(export_id);
  // After a failure the lease expires by itself.
  for (const Endpoint& endpoint : endpoints) {
    BlockingClient({endpoint}, {.attempt_timeout = 2s})
        .Post(kPath, request.SerializeAsString())
        .IgnoreError();
  }
}

// Only the gateway that starts an export creates its lease, and that gateway may reach no server.
// So this reads from every partition through it.
StatusOr<wire::ExportReply> AcquireLease(const Endpoint& endpoint) {
  BlockingClient client({endpoint});
  ASSIGN_OR_RETURN(wire::ExportReply start, ParseReply(client.Post(kPath, /*json_body=*/"")));
  for (uint32_t partition = 0; partition < start.partition_count(); ++partition) {
    client.EnqueuePost(kPath, EncodeRead(start.export_id(), partition, kCountsOnlyChunkIndex));
  }
  for (uint32_t partition = 0; partition < start.partition_count(); ++partition) {
    if (const Status status = client.AwaitResponse().status(); !status.ok()) {
      ReleaseLease({endpoint}, start.export_id());
      return AddContext(status, "cannot start the export through " + endpoint.url.ToString());
    }
  }
  return start;
}

// Tries each endpoint once, and moves those that fail to the end.
StatusOr<wire::ExportReply> StartExport(std::vector<Endpoint>& endpoints) {
  for (size_t attempt_count = 1;; ++attempt_count) {
    StatusOr<wire::ExportReply> start = AcquireLease(endpoints.front());
    if (start.ok() || attempt_count == endpoints.size()) return start;
    std::ranges::rotate(endpoints, endpoints.begin() + 1);
  }
}

// Starts an export of a version that no step with corrupt memory has entered, and fetches its
// applied batch table into `table`.
StatusOr<wire::ExportReply> StartScrubbedExport(std::vector<Endpoint>& endpoints,
                                                wire::AppliedBatchTableSnapshot& table) {
  for (int start_count = 0; start_count < kMaxStartCount; ++start_count) {
    ASSIGN_OR_RETURN(wire::ExportReply start, StartExport(endpoints));
    BlockingClient client(endpoints, {.retry_timeout = 30s});
    const Status status = FetchAppliedBatchTable(client, start, table);
    const StatusOr<bool> is_scrubbed = status.ok() ? WaitForScrub(client, start) : status;
    if (is_scrubbed.value_or(false)) return start;
    ReleaseLease(endpoints, start.export_id());
    RETURN_IF_ERROR(is_scrubbed.status());
  }
  return MakeError(StatusCode::kUnavailable,
                   "{} times in a row, a rollback or the correction of a memory error replaced the "
                   "exported version before its scrub; export again",
                   kMaxStartCount);
}

}  // namespace

StatusOr<model::ModelFile> WriteExport(std::vector<Endpoint> endpoints,
                                       const std::filesystem::path& directory,
                                       ExportLimits limits) {
  wire::AppliedBatchTableSnapshot table;
  ASSIGN_OR_RETURN(wire::ExportReply start, StartScrubbedExport(endpoints, table));
  absl::Cleanup release_lease = [&] { ReleaseLease(endpoints, start.export_id()); };
  ASSIGN_OR_RETURN(model::ModelFile model,
                   WriteAppliedBatchTable(start, std::move(table), directory));
  model::NetworkWriter writer(directory, std::move(model));
  RETURN_IF_ERROR(CopyPartitions(endpoints, start, limits, writer));
  std::move(release_lease).Invoke();
  // Compares the written parameters with the record's digest. These threads never wait for a
  // server, so more of them would starve the nodes on this machine.
  StatusOr<model::ModelFile> result =
      writer.Finish(std::clamp<size_t>(CountAvailableCores() / 4, 1, limits.thread_count));
  if (!absl::IsDataLoss(result.status())) return result;
  return MakeError(StatusCode::kDataLoss,
                   "the exported parameters do not have the digest of version {}, so a server's "
                   "memory or this disk has corrupted them; export again",
                   start.record().version());
}

StatusOr<model::ModelFile> ExportNetwork(const std::vector<Endpoint>& endpoints,
                                         const std::filesystem::path& directory,
                                         ExportLimits limits) {
  model::ModelFile model;
  RETURN_IF_ERROR(
      cluster::CreateDirectoryAtomically(directory, [&](const std::filesystem::path& staging) {
        ASSIGN_OR_RETURN(model, WriteExport(endpoints, staging, limits));
        return OkStatus();
      }));
  return model;
}

}  // namespace neurocut::tools
