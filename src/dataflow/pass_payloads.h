// The requests and replies of a pass. payload_columns.h and activation_list.h define their parts.
//
//   forward request  = header [varint(layer + 1) list]* varint(0)
//   header           = varint(stage, plus the stage count if it omits candidates)
//                      varint(row count) varint(work budget + 1, modulo 2^64)
//                      float32(threshold)[each layer of the task] varint(slice count)
//                      varint(row count)[each slice] [if it has a slice: uint8(is replay)]
//                      positions(stopped rows)
//   forward reply    = [varint(layer + 1) returned]* varint(0) varint(work)
//                      [if that is within the budget: totals [if HasNeededLayers: needed layers]]
//   totals           = optional column(visit count) optional column(zigzag(logit sum))
//                      optional column(active hidden count)
//   returned         = list uint8(has destinations) bits(destinations of each neuron)[each word]
//                      [if the router limits the layer: float32(output weight)[each neuron]]
//   needed layers    = (varint(count) varint(layer)[count])[each stage]
//
//   backward request = uint8(is rejected)[each slice] float32(output error)[each row]
//                      (errors positions(removed by max_active))[each returned layer of the task]
//   backward reply   = varint(active count)[each layer of the task] errors[each hidden list]
//
// A backward payload names an activation by its position among the occurrences of the forward hop:
// in a request among those that the partition returned for the layer, and in a reply among those of
// the list that it received.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "dataflow/activation_list.h"
#include "plan/stage_graph.h"

namespace neurocut::dataflow {

// Each ReadFrom returns false if its input is malformed or truncated.

struct RequestHeader {
  bool is_training() const { return slice_offsets.size() > 1; }
  uint64_t GetMaxVisitsPerRow(const model::ModelSettings& settings) const {
    return is_replay ? model::kMaxVisitLimit : settings.max_visits_per_row;
  }
  // These two replace the members of `route` with the same names.
  bool IsLimitedByRouter(const plan::LayerRoute& route) const {
    return route.is_limited_by_router && !omits_candidates;
  }
  bool IsReturned(const plan::LayerRoute& route) const {
    return route.destinations != 0 || IsLimitedByRouter(route);
  }

  void AppendTo(std::string& output, const plan::StageGraph& graph) const;
  // Also fails unless `partition` is in the stage.
  [[nodiscard]] bool ReadFrom(ByteReader& reader, const plan::StageGraph& graph,
                              PartitionId partition);

  uint32_t stage_index = 0;
  uint32_t row_count = 0;
  uint64_t work_budget = UINT64_MAX;
  bool is_replay = false;
  bool omits_candidates = false;    // See PassInput. The router then limits no layer.
  ScratchVector<float> thresholds;  // One for each layer of the task.
  // Slice s has the rows [slice_offsets[s], slice_offsets[s + 1]).
  ScratchVector<uint32_t> slice_offsets = {0};
  engine::ScratchArray<uint32_t>
      stopped_rows;  // Over the work limit, or in a rejected slice. Ascending.
};

// One element for each row. In a reply, the logit sums and active counts leave out the layers that
// the router limits.
struct RowTotals {
  explicit RowTotals(uint32_t row_count)
      : visit_counts(row_count), logit_sums(row_count), active_hidden_counts(row_count) {}

  void AddTotals(const RowTotals& other);
  void AppendTo(std::string& output) const;
  [[nodiscard]] bool ReadFrom(ByteReader& reader);

  ScratchVector<uint64_t> visit_counts;
  ScratchVector<model::Fixed> logit_sums;
  ScratchVector<uint64_t> active_hidden_counts;
};

// Destination masks, rotated right by LayerRoute::destination_shift, as one array for each 32 bits.
// Only the first CountDestinationWords arrays are used.
using DestinationWords = std::array<engine::ScratchArray<uint32_t>, 2>;

inline uint32_t CountDestinationWords(const plan::LayerRoute& route) {
  return (route.destination_width + 31) / 32;
}

struct ReturnedList {
  // These two leave out layer_index and omits_candidates.
  void AppendTo(std::string& output, const plan::StageGraph& graph, uint32_t row_count) const;
  [[nodiscard]] bool ReadFrom(ByteReader& reader, const plan::StageGraph& graph,
                              uint32_t row_count);

  uint32_t layer_index = 0;
  bool omits_candidates = false;  // That of the request.
  ActivationList list;
  // These have one element for each activation, which depends only on its neuron.
  DestinationWords destinations;               // Empty if it goes to every reader.
  engine::ScratchArray<float> output_weights;  // Empty unless the router limits the layer.
};

// Whether the replies of a stage end with NeededLayers. A cluster's copy of a network directory may
// lack source_layers, and a router has no part files from which to derive them.
inline bool HasNeededLayers(const plan::StageGraph& graph, uint32_t stage_index) {
  return stage_index == 0 && !graph.has_exact_source_layers() && graph.stage_count() > 1 &&
         graph.GetPartitions(0).size() == graph.assignment().partition_count;
}

// For each stage, the layers in which connections into its layers start.
class NeededLayers {
 public:
  explicit NeededLayers(const plan::StageGraph& graph) : stage_layers_(graph.stage_count()) {}

  // Ascending.
  std::span<const uint32_t> GetLayers(uint32_t stage_index) const {
    return stage_layers_[stage_index];
  }
  void AddLayers(uint32_t stage_index, std::span<const uint32_t> layers);

  void AppendTo(std::string& output) const;
  // Adds the layers that it reads.
  [[nodiscard]] bool ReadFrom(ByteReader& reader, const plan::StageGraph& graph);

 private:
  std::vector<absl::InlinedVector<uint32_t, 4>> stage_layers_;
};

}  // namespace neurocut::dataflow
