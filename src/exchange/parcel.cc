#include "exchange/parcel.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/bytes.h"

namespace neurocut {
namespace {

size_t GetDestinationsSize(uint32_t partition_count) {
  return std::min<size_t>(sizeof(uint64_t), (partition_count + 7) / 8);
}

}  // namespace

void AppendParcel(std::string& content, uint32_t partition_count, const RoutedParcel& parcel) {
  if (parcel.payload.empty()) return;
  AppendVarint(content, parcel.origin.value());
  AppendVarint(content, parcel.destination.value());
  AppendVarint(content, parcel.payload.size());
  AppendVarint(content, parcel.destinations.size());
  content.append(parcel.payload);
  const size_t size = GetDestinationsSize(partition_count);
  // Whole words are copied, and overlap: a copy of fixed size is one instruction.
  size_t offset = content.size();
  content.resize(offset + parcel.destinations.size() * size + sizeof(uint64_t));
  for (const uint64_t bits : parcel.destinations) {
    std::memcpy(&content[offset], &bits, sizeof(bits));
    offset += size;
  }
  content.resize(offset);
}

Status VisitParcels(std::string_view content, uint32_t partition_count,
                    absl::FunctionRef<void(const RoutedParcel&)> visit) {
  const size_t size = GetDestinationsSize(partition_count);
  std::string padded_bytes;
  std::vector<uint64_t> destinations;
  ByteReader reader(content);
  while (!reader.empty()) {
    const uint64_t origin = reader.ReadVarint();
    const uint64_t destination = reader.ReadVarint();
    const uint64_t payload_size = reader.ReadVarint();
    const uint64_t record_count = reader.ReadVarint();
    const std::string_view payload = reader.ReadBytes(payload_size);
    const std::string_view bytes = reader.ReadBytes(record_count * size);
    // The second condition detects an overflow of the product above.
    if (!reader.ok() || record_count > bytes.size() ||
        std::max(origin, destination) >= partition_count) {
      return absl::DataLossError("an exchange frame is malformed");
    }
    padded_bytes.assign(bytes).append(sizeof(uint64_t), '\0');
    destinations.resize(record_count);
    for (size_t index = 0; index < record_count; ++index) {
      std::memcpy(&destinations[index], &padded_bytes[index * size], sizeof(uint64_t));
      destinations[index] &= ~uint64_t{0} >> (64 - 8 * size);
    }
    visit({PartitionId(origin), PartitionId(destination), payload, destinations});
  }
  return OkStatus();
}

}  // namespace neurocut
