// Reads etcd's database, a bbolt file. No I/O; thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "base/status.h"

namespace neurocut::consensus {

using BoltVisitor = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

// Visits the top-level bucket `bucket_name` in key order, as of the last complete transaction.
// A missing bucket is empty, as is a file whose creation was interrupted. Damage to the structure
// gives kDataLoss.
Status VisitBoltBucket(std::string_view content, std::string_view bucket_name, BoltVisitor visitor);

}  // namespace neurocut::consensus
