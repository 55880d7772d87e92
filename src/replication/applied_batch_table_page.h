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
  AppliedBatchTablePage(std::span<const RowGroup> groups, std::span<const runtime::RowKey> keys);
  static StatusOr<std::shared_ptr<const AppliedBatchTablePage>> FromBytes(std::string_view bytes);

  std::string_view bytes() const { return bytes_; }
  uint64_t hash() const { return hash_; }
  // The result has no producer_id.
  std::optional<wire::ProducerState> FindProducer(Hash128 id_hash) const;
  bool has_row_keys() const { return !run_summaries_.empty(); }

  // These require has_row_keys().
  RowKeyPageView GetRowKeys() const { return RowKeyPageView::Parse(bytes_).value(); }
  bool MayHaveIdKey(uint64_t id_key) const { return filter_[GetFilterIndex(id_key)]; }
  // AddToSummaries of each batch. They let the check of each step's batches skip most pages.
  const std::vector<RowGroup>& run_summaries() const { return run_summaries_; }
  uint64_t last_version() const { return last_version_; }

 private:
  static constexpr size_t kFilterBits = size_t{32} * kProducersPerPage;

  // By the high bits, so that neighbouring keys share cache lines.
  static size_t GetFilterIndex(uint64_t id_key) { return id_key / (UINT64_MAX / kFilterBits + 1); }

  explicit AppliedBatchTablePage(std::string bytes);

  std::string bytes_;
  uint64_t hash_;
  std::vector<RowGroup> run_summaries_;
  uint64_t last_version_ = 0;
  // A Bloom filter with one hash function. A lookup visits every page, and searches 3% of those
  // with producers, or 6% of those with row keys.
  std::bitset<kFilterBits> filter_;
};

using AppliedBatchTablePagesByHash =
    std::map<uint64_t, std::shared_ptr<const AppliedBatchTablePage>>;

}  // namespace neurocut::replication
