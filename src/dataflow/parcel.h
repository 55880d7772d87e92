// The content of a broadcast or scatter frame: a sequence of
//
//   parcel = varint(origin) varint(destination) varint(payload size) varint(record count) payload
//            [varint(shift) varint(size) destinations[record count]]
//
// where each record's destinations are `size` bytes of its bit mask, from bit `shift` on.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"

namespace neurocut::dataflow {

struct RoutedParcel {
  PartitionId origin;
  PartitionId destination;  // Only in a scatter.
  std::string_view payload;
  std::span<const uint64_t> destinations;  // Only in a broadcast; see RecordFilter.
};

// Appends nothing for an empty payload.
void AppendParcel(std::string& content, const RoutedParcel& parcel);

// Each parcel's payload points into `content`; its destinations last only for the call.
Status VisitParcels(std::string_view content, uint32_t partition_count,
                    absl::FunctionRef<void(const RoutedParcel&)> visit);

}  // namespace neurocut::dataflow
