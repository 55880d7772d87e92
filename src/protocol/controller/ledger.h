#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "wire/log.pb.h"

namespace neurocut {

inline constexpr size_t kMaxProducerCount = 100'000;
inline constexpr size_t kMaxRangesPerProducer = 4096;
// Keeps a snapshot, which is sent as one message, well under the frame size limit.
inline constexpr size_t kMaxTotalRangeCount = 1'000'000;
// Exempt from kMaxTotalRangeCount, so that others' gaps do not refuse a producer's reordered
// batches.
inline constexpr size_t kReservedRangesPerProducer = 64;

// Which batches have been applied. It is a pure function of the committed records, so every
// controller holds the same ledger at the same version.
//
// Applied ids are kept for ever, as ranges. The content hash and version of a batch, its receipt,
// are kept for at least 5 minutes or 2 million batches, whichever ends first.
class Ledger {
 public:
  // Part of the disk format.
  struct Receipt {
    uint64_t sequence = 0;
    uint64_t content_hash = 0;
    uint64_t version = 0;
    uint32_t producer_index = 0;
    uint32_t elapsed_seconds = 0;
  };

  explicit Ledger(Version version) : version_(version) {}
  static StatusOr<Ledger> FromSnapshot(const wire::LedgerSnapshot& snapshot);
  wire::LedgerSnapshot MakeSnapshot() const;

  Version version() const { return version_; }
  // Whether a producer other than those of `neurocut bench` has an applied batch.
  bool has_user_batches() const { return has_user_batches_; }
  bool HasProducer(const std::string& producer_id) const {
    return FindProducer(producer_id) != nullptr;
  }
  bool IsApplied(const wire::Batch& batch) const;
  // Returns nullptr if the batch is not applied or its receipt has expired.
  const Receipt* FindReceipt(const wire::Batch& batch) const;
  wire::ProducerState GetProducer(const std::string& producer_id) const;
  // Fails with kOutOfRange if applying `batch` would exceed the limit on producers or on ranges.
  Status CheckLimits(const wire::Batch& batch) const;

  // `record` is the next version, and `segments` are those that it names, in order.
  void ApplyRecord(const wire::Record& record, std::span<const wire::Segment* const> segments);

 private:
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
  };
  struct Producer {
    std::string id;
    std::vector<Range> ranges;  // Ascending, and neither overlapping nor adjacent.
  };

  const Producer* FindProducer(const std::string& producer_id) const;
  uint32_t AddProducer(const std::string& producer_id);
  void AddSequence(std::vector<Range>& ranges, uint64_t sequence);
  void AddReceipt(const Receipt& receipt);
  void ExpireReceipts(uint32_t elapsed_seconds);

  Version version_;
  std::vector<Producer> producers_;
  size_t range_count_ = 0;  // Of all producers.
  bool has_user_batches_ = false;
  absl::flat_hash_map<std::string, uint32_t> producer_indices_;
  std::deque<Receipt> receipts_;  // Oldest first.
  uint64_t expired_receipt_count_ = 0;
  // From (producer index, sequence) to expired_receipt_count_ plus the index in receipts_.
  absl::flat_hash_map<std::pair<uint32_t, uint64_t>, uint64_t> receipt_numbers_;
};

}  // namespace neurocut
