// What an assignment costs.
#pragma once

#include <span>
#include <string>

#include "base/thread_pool.h"
#include "model/network.h"
#include "plan/partitioner/assignment.h"

namespace neurocut::plan {

struct AssignmentQuality {
  double connection_count = 0;
  // Of the connections, those whose source and target are in different partitions.
  double crossing_share = 0;
  // Distinct (neuron, other partition that holds one of its targets) pairs.
  double remote_pair_count = 0;
  // By how much the connections of the largest partition exceed the mean, as a share of the mean.
  double imbalance = 0;
  // The same among the partitions of one layer, in the layer where it is highest.
  double layer_imbalance = 0;
};

// Streams the network once. If `activity` is not empty, each connection and pair counts as much as
// the activity of its source, so the counts are means for each row.
StatusOr<AssignmentQuality> MeasureAssignment(const model::Network& network,
                                              const Assignment& assignment,
                                              std::span<const float> activity, ThreadPool& threads);

// One line, with a line feed.
std::string FormatQuality(const AssignmentQuality& quality);

}  // namespace neurocut::plan
