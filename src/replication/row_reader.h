#pragma once

#include "replication/log_replica.h"

namespace neurocut::replication {

// Answers a router's read of training rows with those that `log` has on its disk.
void ServeRowRead(runtime::Environment& environment, LogReplica& log, uint32_t input_neuron_count,
                  NodeId router, wire::RowRead read);

}  // namespace neurocut::replication
