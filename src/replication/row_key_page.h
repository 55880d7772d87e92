// The layout of a page of the applied batch table that holds row keys (docs/disk-formats.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "replication/rollback_history.h"
#include "wire/log.pb.h"

namespace neurocut::replication {

// A page takes whole batches until it has this many keys.
inline constexpr size_t kRowKeysPerPage = 65'536;
// About 170 MB, and 3 to 5 million rows of `neurocut train`. A query visits every page.
inline constexpr size_t kMaxRowKeyPageCount = 256;

using RowKeyGroups = google::protobuf::RepeatedPtrField<wire::RowKeys>;

// Selects the batches that a search for keys considers. By default, those are all.
struct RowKeyFilter {
  bool Accepts(uint64_t version, uint64_t tag) const {
    return version >= min_version && tag != excluded_tag;
  }

  uint64_t min_version = 0;
  uint64_t excluded_tag = 0;
};

// `groups` are ordered by version, and there are at most kRowKeysPerPage.
std::string EncodeRowKeyPage(const RowKeyGroups& groups);

// Points into the bytes of a page.
class RowKeyPageView {
 public:
  // Returns nullopt for any other bytes, such as a page of archived producers.
  static std::optional<RowKeyPageView> Parse(std::string_view bytes);

  size_t key_count() const { return keys_.size() / sizeof(uint64_t); }
  uint64_t GetKey(size_t index) const;
  uint64_t GetLastVersion() const;
  // Returns 0 if the batches have different tags.
  uint64_t FindCommonTag() const;
  // Returns the tag of the oldest batch with `key` that `filter` accepts and no rollback has
  // undone, or 0.
  uint64_t FindTag(uint64_t key, RowKeyFilter filter, const RollbackHistory& rollbacks) const;

 private:
  std::string_view groups_;
  std::string_view keys_;
  std::string_view group_indices_;
};

}  // namespace neurocut::replication
