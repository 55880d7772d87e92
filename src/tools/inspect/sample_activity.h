// The work that a user's rows cause in a network, measured with the reference.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "model/network.h"
#include "tools/tables/request_rows.h"

namespace neurocut::tools {

struct SampleOptions {
  std::string path;
  TableOptions table;
  uint32_t max_row_count = 1000;  // The first rows of the file; at most kMaxRowsPerStep.
  size_t thread_count = 1;
  NoteHandler on_note;
};

// At the network's initial version. Rows over the work limit are only counted.
struct SampleActivity {
  uint64_t row_count = 0;
  uint64_t over_limit_row_count = 0;
  std::vector<double> mean_active_neurons;  // One for each layer, the input layer included.
  double mean_visit_count = 0;
  std::vector<uint64_t> visit_counts;  // One for each row, ascending; not empty.
};

// Fails for an invalid row, and if no row is within the work limit.
StatusOr<SampleActivity> MeasureActivity(const model::Network& network,
                                         const SampleOptions& options);

// For each neuron, the share of the rows in which it is active. Fails for an invalid row.
StatusOr<std::vector<float>> MeasureNeuronActivity(const model::Network& network,
                                                   const SampleOptions& options);

}  // namespace neurocut::tools
