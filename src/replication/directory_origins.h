// A copy of every data directory is a consistent cluster, whose nodes have no evidence of the
// commits that followed the copy. Only an operator knows whether there were any.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "wire/messages.pb.h"

namespace neurocut::replication {

// Whether the controllers with copied directories outnumber those with originals. An empty
// directory has an unknown origin, and so counts for neither.
bool AreMostDirectoriesCopied(std::span<const wire::DirectoryOrigin> origins);

// The cause and the remedies. `present_id` is the cluster id that an acceptance must name.
std::string DescribeCopiedDirectories(std::string_view present_id);

}  // namespace neurocut::replication
