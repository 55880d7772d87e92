#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "engine/activation_codec.h"

namespace neurocut::engine {

// Collects the kBroadcast payloads of all partitions, and gives each partition the records that it
// needs as one payload. Only a scoring pass can use that payload, because it does not say which
// partition a record came from.
class ActivationMerger {
 public:
  explicit ActivationMerger(uint32_t row_count) : row_count_(row_count) {}

  // See StageOutput for the arguments. Returns false if the payload is malformed.
  bool AddPayload(std::string_view payload, std::span<const uint64_t> destinations);
  // Call it once, between the last AddPayload and the first EncodePayload.
  void SortRecords();
  std::string EncodePayload(PartitionId receiver) const;

 private:
  uint32_t row_count_;
  // Until SortRecords, a code has the neuron id in its lower half and the value code in its upper.
  ScratchArray<CodedRecord> records_;
  ScratchArray<uint64_t> destinations_;  // One for each record.
  CodeFormat format_{};
};

}  // namespace neurocut::engine
