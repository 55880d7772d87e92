// Finds the few connections that can lead to an active neuron, without summing them all exactly.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/network.h"

namespace neurocut::reference {

struct TermSource {
  // Starts at a chunk of a list from ParameterStore::GetConnections, and ends with that list.
  std::span<const model::Connection> connections;
  float activation = 0;
};

struct SelectedTerm {
  uint32_t source_index = 0;
  const model::Connection* connection = nullptr;
};

// The scratch memory of SelectTerms. The vectors only grow, so each has unused elements at its end.
struct TermFilterBuffers {
  struct Chunk {
    const model::Connection* connections = nullptr;
    uint32_t source_index = 0;
  };
  std::vector<Chunk> chunks;
  // For each term: its bucket, and chunk index * kConnectionsPerChunk + its index in the chunk.
  std::vector<int32_t> term_buckets;
  std::vector<int32_t> term_positions;
  // For each positive term.
  std::vector<int32_t> positive_buckets;
  std::vector<int32_t> positive_bounds;
  std::vector<uint8_t> bucket_bounds;
  std::vector<int32_t> selected_positions;
};

// Replaces `selected` with all connections from `sources` to some neurons of `layer`. These include
// every neuron whose sum of ComputeTerm is above `limit`. Advances each source past the chunks that
// no later layer needs. The sources must have at most kMaxVisitLimit connections in all.
//
// Targets are hashed into buckets. A bucket adds up its positive terms, rounded up, which bounds
// the sum of each of its targets from above. Only the terms of buckets over the limit are selected.
void SelectTerms(std::span<TermSource> sources, const model::LayerSettings& layer,
                 model::Fixed limit, TermFilterBuffers& buffers,
                 std::vector<SelectedTerm>& selected);

}  // namespace neurocut::reference
