#include "export/exporter.h"

#include <algorithm>

#include "client/blocking_client.h"
#include "cluster/files.h"
#include "model/directory/ledger_file.h"
#include "model/directory/network_writer.h"
#include "protocol/controller/ledger.h"
#include "wire/export.pb.h"

namespace neurocut {
namespace {

constexpr std::string_view kPath = "/v1/export";
constexpr uint64_t kMaxChunksInFlight = 8;

Status MakeMalformedReplyError() {
  return absl::InternalError("the response to an export request is malformed");
}

StatusOr<wire::ExportReply> ParseReply(const StatusOr<std::string>& body) {
  RETURN_IF_ERROR(body.status());
  wire::ExportReply reply;
  if (!reply.ParseFromString(*body)) return MakeMalformedReplyError();
  return reply;
}

// Writes the ledger file, and returns the settings that continue from the exported version.
StatusOr<ModelFile> WriteLedger(wire::ExportReply& start, const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(ModelFile model, ParseModelFile(start.model_text()));
  ModelSettings& settings = model.settings;
  const wire::Record& record = start.record();
  auto receipts = CopyArray<Ledger::Receipt>(start.ledger().receipts());
  if (!receipts || record.thresholds_size() != std::ssize(settings.layers)) {
    return MakeMalformedReplyError();
  }
  // A new cluster's elapsed time starts at 0.
  for (Ledger::Receipt& receipt : *receipts) receipt.elapsed_seconds = 0;
  start.mutable_ledger()->mutable_receipts()->assign(ViewBytes(*receipts));
  ASSIGN_OR_RETURN(settings.initial_ledger_hash,
                   WriteLedgerFile(directory, start.ledger().SerializeAsString()));
  for (int index = 0; index < record.thresholds_size(); ++index) {
    settings.layers[index].initial_threshold = record.thresholds(index);
  }
  settings.initial_output_bias = {record.output_bias(), record.output_bias_square_sum()};
  settings.initial_version = Version(record.version());
  settings.initial_applied_rows = record.applied_rows();
  model.digest = record.digest();
  return model;
}

Status CopyPartition(BlockingClient& client, uint64_t export_id, uint32_t partition,
                     NetworkWriter& writer) {
  wire::ExportRequest request;
  request.set_action(wire::ExportRequest::READ);
  request.set_export_id(export_id);
  request.set_partition(partition);
  uint64_t chunk_count = 1;  // Until the first reply.
  for (uint64_t index = 0; index < chunk_count; ++index) {
    while (request.chunk_index() < std::min(chunk_count, index + kMaxChunksInFlight)) {
      client.EnqueuePost(kPath, request.SerializeAsString());
      request.set_chunk_index(request.chunk_index() + 1);
    }
    ASSIGN_OR_RETURN(const wire::ExportReply reply, ParseReply(client.AwaitResponse()));
    const auto neurons = CopyArray<NeuronRecord>(reply.neurons());
    const auto edges = CopyArray<Edge>(reply.edges());
    if (!neurons || !edges) return MakeMalformedReplyError();
    RETURN_IF_ERROR(writer.AddNeurons(*neurons));
    RETURN_IF_ERROR(writer.AddEdges(*edges));
    chunk_count = reply.chunk_count();
  }
  return OkStatus();
}

void ReleaseLease(const std::vector<Endpoint>& endpoints, uint64_t export_id) {
  wire::ExportRequest request;
  request.set_action(wire::ExportRequest::RELEASE);
  request.set_export_id(export_id);
  // After a failure the lease expires by itself.
  BlockingClient(endpoints, {.attempt_timeout = 2s})
      .Post(kPath, request.SerializeAsString())
      .IgnoreError();
}

StatusOr<ModelFile> WriteExport(const std::vector<Endpoint>& endpoints,
                                const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(wire::ExportReply start,
                   ParseReply(BlockingClient(endpoints).Post(kPath, /*json_body=*/"")));
  std::optional<NetworkWriter> writer;
  const auto copy_partitions = [&]() -> Status {
    ASSIGN_OR_RETURN(ModelFile model, WriteLedger(start, directory));
    writer.emplace(directory, std::move(model));
    BlockingClient client(endpoints, {.retry_timeout = 30s});
    for (uint32_t partition = 0; partition < start.partition_count(); ++partition) {
      RETURN_IF_ERROR(CopyPartition(client, start.export_id(), partition, *writer));
    }
    return OkStatus();
  };
  Status status = copy_partitions();
  ReleaseLease(endpoints, start.export_id());
  if (!status.ok() || !writer) return status;
  return writer->Finish();  // Compares the written parameters with the record's digest.
}

}  // namespace

StatusOr<ModelFile> ExportNetwork(const std::vector<Endpoint>& endpoints,
                                  const std::filesystem::path& directory) {
  ModelFile model;
  RETURN_IF_ERROR(CreateDirectoryAtomically(directory, [&](const std::filesystem::path& staging) {
    ASSIGN_OR_RETURN(model, WriteExport(endpoints, staging));
    return OkStatus();
  }));
  return model;
}

}  // namespace neurocut
