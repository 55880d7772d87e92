// The requests of `neurocut export`, for scenarios.
#pragma once

#include "base/bytes.h"
#include "engine/export_chunk.h"
#include "model/directory/sorted_parts.h"
#include "runtime/record_parameters.h"
#include "tests/simulation/simulation.h"

namespace neurocut::simulation {

// Sends `request` through each gateway in turn, until one gives a final answer.
inline StatusOr<wire::ExportReply> CallExport(Simulation& run, const wire::ExportRequest& request) {
  const runtime::Topology& topology = run.cluster.topology();
  for (uint32_t index = 0; index < topology.gateway_count; ++index) {
    if (!run.cluster.IsUp(topology.GetGateway(index))) continue;
    const auto result = std::make_shared<std::optional<StatusOr<wire::ExportReply>>>();
    run.cluster.CallGateway(topology.GetGateway(index), [=](runtime::GatewayService& gateway) {
      gateway.Export(request,
                     [=](StatusOr<wire::ExportReply> reply) { *result = std::move(reply); });
    });
    if (run.scheduler.RunUntil([&] { return result->has_value(); }, 15s)) return **result;
  }
  return absl::UnavailableError("no gateway answered the export request");
}

// The digest of all chunks, with the global parameters of the record in `start`.
inline StatusOr<model::Digest> ReadExportDigest(Simulation& run, const wire::ExportReply& start) {
  const wire::Record& record = start.record();
  model::Digest digest = model::ComputeDigest(runtime::GetGlobalParameters(record));
  wire::ExportRequest request;
  request.set_action(wire::ExportRequest::READ);
  request.set_export_id(start.export_id());
  for (uint32_t partition = 0; partition < start.partition_count(); ++partition) {
    request.set_partition(partition);
    std::vector<model::NeuronId> neuron_ids;
    for (uint64_t index = 0, chunk_count = 1; index < chunk_count; ++index) {
      request.set_chunk_index(index);
      ASSIGN_OR_RETURN(const wire::ExportReply reply, CallExport(run, request));
      chunk_count = reply.chunk_count();
      const engine::ExportChunk chunk{CopyArray<model::NeuronRecord>(reply.neurons()).value(),
                                      CopyArray<engine::SourceRun>(reply.source_runs()).value(),
                                      CopyArray<engine::Cell>(reply.connections()).value()};
      for (const model::NeuronRecord& neuron : chunk.neurons) neuron_ids.push_back(neuron.id);
      std::vector<model::Edge> edges;
      RETURN_IF_ERROR(engine::AppendEdges(chunk, neuron_ids, edges));
      model::PartChecker checker(run.model->settings());
      RETURN_IF_ERROR(checker.AddNeurons(chunk.neurons));
      RETURN_IF_ERROR(checker.AddEdges(edges));
      digest += checker.digest();
    }
  }
  return digest;
}

}  // namespace neurocut::simulation
