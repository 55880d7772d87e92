#include "model/connection_digest.h"

// Highway compiles this file once for each instruction set, and picks one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/connection_digest.cc"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace neurocut::model::HWY_NAMESPACE {

Digest HashConnectionsWithVectors(std::span<const NeuronId> sources,
                                  std::span<const Connection> connections) {
  const size_t connection_count = connections.size();
  Digest sum = 0;
#pragma omp simd reduction(+ : sum)
  for (size_t index = 0; index < connection_count; ++index) {
    sum += HashConnection(sources[index], connections[index].target, connections[index].weight);
  }
  return sum;
}

}  // namespace neurocut::model::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::model {

HWY_EXPORT(HashConnectionsWithVectors);

Digest HashConnections(std::span<const NeuronId> sources, std::span<const Connection> connections) {
  return HWY_DYNAMIC_DISPATCH(HashConnectionsWithVectors)(sources, connections);
}

}  // namespace neurocut::model
#endif
