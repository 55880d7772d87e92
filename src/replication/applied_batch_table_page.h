#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash128.h"
#include "base/status.h"
#include "replication/row_key_page.h"
#include "wire/log.pb.h"

namespace neurocut::replication {

inline constexpr uint32_t kProducersPerPage = 16'384;

struct ArchivedProducer {
  Hash128 id_hash;
  std::string state;  // A serialized wire::ProducerState without producer_id.
};

// Up to kProducersPerPage archived producers, or else row keys (docs/disk-formats.md). Immutable,
// and so thread-safe. Its hash names it on disk and in messages.
class AppliedBatchTablePage {
 public:
  explicit AppliedBatchTablePage(std::vector<ArchivedProducer> producers);
  explicit AppliedBatchTablePage(const RowKeyGroups& groups);
  static StatusOr<std::shared_ptr<const AppliedBatchTablePage>> FromBytes(std::string_view bytes);

  std::string_view bytes() const { return bytes_; }
  uint64_t hash() const { return hash_; }
  // The result has no producer_id.
  std::optional<wire::ProducerState> FindProducer(Hash128 id_hash) const;
  bool has_row_keys() const { return has_row_keys_; }
  // Sets each of `tags` that is 0 to RowKeyPageView::FindTag of the key with its index.
  void FindRowTags(std::span<const uint64_t> keys, RowKeyFilter filter,
                   const RollbackHistory& rollbacks, std::span<uint64_t> tags) const;

 private:
  static constexpr size_t kFilterBits = size_t{32} * kProducersPerPage;

  explicit AppliedBatchTablePage(std::string bytes);

  std::string bytes_;
  uint64_t hash_;
  bool has_row_keys_ = false;
  // Of the batches with row keys. They let the check of each step's unique keys skip most pages.
  uint64_t last_version_ = 0;
  uint64_t common_tag_ = 0;
  // A Bloom filter with one hash function. A lookup visits every page, and searches 3% of those
  // with producers, or 12% of those with row keys.
  std::bitset<kFilterBits> filter_;
};

using AppliedBatchTablePagesByHash =
    std::map<uint64_t, std::shared_ptr<const AppliedBatchTablePage>>;

}  // namespace neurocut::replication
