#include "model/network.h"

#include <algorithm>

namespace neurocut::model {

std::vector<NeuronId> Network::SplitSources(uint64_t connection_count) const {
  const uint64_t neuron_count = settings().neuron_count();
  const double fan_out = static_cast<double>(EstimateConnectionCount()) / neuron_count;
  const auto step = static_cast<uint64_t>(std::max(1.0, connection_count / (fan_out + 1)));
  std::vector<NeuronId> boundaries;
  for (uint64_t begin = 0; begin < neuron_count; begin += step) boundaries.push_back(begin);
  boundaries.push_back(neuron_count);
  return boundaries;
}

}  // namespace neurocut::model
