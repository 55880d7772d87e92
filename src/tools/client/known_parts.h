// Finds the parts of a file that earlier runs have started.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tools/client/file_producers.h"
#include "tools/client/model_description.h"

namespace neurocut::tools {

struct KnownParts {
  uint64_t GetEndRowIndex() const { return parts.empty() ? 0 : parts.back().rows.end; }

  // The --producer-id, which is the id of the first part. Such a file is compared with no other.
  std::optional<std::string> name;
  std::vector<FilePart> parts;  // Consecutive, from the first row on.
  // The next two concern the rows after `parts`, if there are any.
  std::string unused_producer_id;
  // Starts like those rows, but has other or more rows, and anchors may not show it.
  std::optional<FilePart> different_part;
};

// Fails with kAlreadyExists if `name` was used for other rows, or if a part has the file's fields
// and labels but other values in the remaining columns. `has_windows` is that of FileAnchors.
StatusOr<KnownParts> FindKnownParts(BlockingClient& client, RowSpool& spool,
                                    const ModelDescription& model,
                                    const std::optional<std::string>& name, bool has_windows);

// Adds the parts that other runs have started since. Fails like FindKnownParts.
Status ExtendKnownParts(BlockingClient& client, RowSpool& spool, bool has_windows,
                        KnownParts& known);

}  // namespace neurocut::tools
