// A node keeps its name when another machine replaces it. The number of its replacements tells its
// processes apart, and only the process with the highest count is the node (docs/protocol.md).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace neurocut::transport {

// By node id.
using ReplacementCounts = std::vector<uint32_t>;

// Raises each of `counts` to its value in `other`, and returns true if one rose. Ignores the values
// beyond the size of `counts`.
bool MergeReplacementCounts(const ReplacementCounts& other, ReplacementCounts& counts);

// The common name of a node's certificate. It is `node_name` itself before the first replacement.
std::string GetCertificateName(std::string_view node_name, uint32_t replacement_count);

// The error that ends a process whose node has since had its replacement `replacement_count`.
Status MakeReplacedError(std::string_view node_name, uint32_t replacement_count);
// These end a removed node and a drained gateway. IsReplacedError is true for them too.
Status MakeRemovedError(std::string_view node_name);
Status MakeDrainedError(std::string_view gateway_name);
bool IsReplacedError(const Status& status);

}  // namespace neurocut::transport
