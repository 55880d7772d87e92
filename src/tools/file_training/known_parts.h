// Finds the parts of a file that earlier runs have started.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tools/client/model_description.h"
#include "tools/file_training/file_anchors.h"
#include "tools/file_training/file_producers.h"

namespace neurocut::tools {

struct KnownParts {
  uint64_t GetEndRowIndex() const { return parts.empty() ? 0 : parts.back().rows.end; }

  // The --producer-id, which is the id of the first part. Such a file is compared with no other.
  std::optional<std::string> name;
  std::vector<FilePart> parts;  // Consecutive, from the first row on.
  // The other members concern the rows after `parts`, if there are any.
  std::string unused_producer_id;
  // Starts where those rows do, but has other or more rows, and windows may not show it.
  std::optional<FilePart> different_part;
  bool has_successor_anchor = false;
};

// Fails with kAlreadyExists if `name` was used for other rows, or if a part has the file's fields
// and labels but other values in the remaining columns. `has_windows` is that of FileAnchors.
StatusOr<KnownParts> FindKnownParts(BlockingClient& client, RowSpool& spool,
                                    const ModelDescription& model,
                                    const std::optional<std::string>& name, bool has_windows);

// An edit of a short part's first row changes its id and all its windows, and the windows of a file
// with a name are not searched. Such parts therefore store an anchor whose id follows from the part
// before them. Returns nullopt if `part`, which follows `known`, needs none.
std::optional<Anchor> MakeSuccessorAnchor(const KnownParts& known, const FilePart& part);

// Adds the parts that other runs have started since. Fails like FindKnownParts.
Status ExtendKnownParts(BlockingClient& client, RowSpool& spool, bool has_windows,
                        KnownParts& known);

}  // namespace neurocut::tools
