// The layout of a page of the applied batch table that describes batches of files
// (docs/disk-formats.md).
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "replication/row_group.h"
#include "runtime/row_key.h"

namespace neurocut::replication {

// Each of `groups` is one batch, and has the next key_count of `keys`. At most 65,536 groups fit.
std::string EncodeRowKeyPage(std::span<const RowGroup> groups,
                             std::span<const runtime::RowKey> keys);

// Whether `bytes` is a page with the row keys of format 4, which hold no ids and are never read.
bool IsFormat4RowKeyPage(std::string_view bytes);

// Points into the bytes of a page.
class RowKeyPageView {
 public:
  // Returns nullopt for any other bytes, such as a page of archived producers.
  static std::optional<RowKeyPageView> Parse(std::string_view bytes);

  size_t group_count() const { return groups_.size() / sizeof(RowGroup); }
  size_t key_count() const { return keys_.size() / sizeof(runtime::RowKey); }
  RowGroup GetGroup(size_t index) const;
  runtime::RowKey GetKey(size_t index) const;
  // Calls `visit` for each row whose RowKey::id is `id_key`.
  void FindRows(uint64_t id_key,
                absl::FunctionRef<void(runtime::RowKey, const RowGroup&)> visit) const;

 private:
  std::string_view groups_;
  std::string_view keys_;
  std::string_view group_indices_;
};

}  // namespace neurocut::replication
