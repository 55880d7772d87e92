#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/hash128.h"
#include "base/status.h"
#include "runtime/producer_metadata.h"

namespace neurocut::replication {

inline constexpr uint32_t kProducersPerPage = 16'384;

// A producer with one range of sequences. Part of the disk format.
struct ArchivedProducer {
  Hash128 id_hash;
  uint64_t first_sequence = 0;
  uint32_t last_sequence_offset = 0;  // From first_sequence.
  uint32_t index = 0;
  runtime::ProducerMetadata metadata{};
};
static_assert(sizeof(ArchivedProducer) == 48);

// Up to kProducersPerPage archived producers. Immutable, and so thread-safe. Its hash names it on
// disk and in messages.
class AppliedBatchTablePage {
 public:
  explicit AppliedBatchTablePage(std::vector<ArchivedProducer> producers);
  static StatusOr<std::shared_ptr<const AppliedBatchTablePage>> FromBytes(std::string_view bytes);

  std::string_view bytes() const { return ViewBytes(producers_); }
  uint64_t hash() const { return hash_; }
  // Returns nullptr if the page has no such producer.
  const ArchivedProducer* FindProducer(Hash128 id_hash) const;

 private:
  static constexpr size_t kFilterBits = size_t{32} * kProducersPerPage;

  std::vector<ArchivedProducer> producers_;  // Sorted by id_hash.
  uint64_t hash_;
  // A Bloom filter with one hash function. A lookup visits every page, and searches 3% of them.
  std::bitset<kFilterBits> filter_;
};

using AppliedBatchTablePagesByHash =
    std::map<uint64_t, std::shared_ptr<const AppliedBatchTablePage>>;

}  // namespace neurocut::replication
