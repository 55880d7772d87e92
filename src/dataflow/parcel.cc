#include "dataflow/parcel.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <vector>

#include "base/bytes.h"

namespace neurocut::dataflow {
namespace {

void AppendDestinations(std::string& content, std::span<const uint64_t> destinations) {
  const uint64_t used_bits =
      std::reduce(destinations.begin(), destinations.end(), uint64_t{0}, std::bit_or());
  const int shift = std::countr_zero(used_bits) % 64;
  const size_t size = std::max<size_t>(1, (std::bit_width(used_bits >> shift) + 7) / 8);
  AppendVarint(content, shift);
  AppendVarint(content, size);
  // Whole words are copied, and overlap: a copy of fixed size is one instruction.
  size_t offset = content.size();
  content.resize(offset + destinations.size() * size + sizeof(uint64_t));
  for (const uint64_t mask : destinations) {
    const uint64_t bits = mask >> shift;
    std::memcpy(&content[offset], &bits, sizeof(bits));
    offset += size;
  }
  content.resize(offset);
}

bool ReadDestinations(ByteReader& reader, uint64_t record_count, std::string& padded_bytes,
                      std::vector<uint64_t>& destinations) {
  const uint64_t shift = reader.ReadVarint();
  const uint64_t size = reader.ReadVarint();
  const std::string_view bytes = reader.ReadBytes(record_count * size);
  // The last condition also detects an overflow of the product above.
  if (!reader.ok() || shift >= 64 || size > sizeof(uint64_t) || record_count > bytes.size()) {
    return false;
  }
  padded_bytes.assign(bytes).append(sizeof(uint64_t), '\0');
  destinations.resize(record_count);
  for (size_t index = 0; index < record_count; ++index) {
    uint64_t bits = 0;
    std::memcpy(&bits, &padded_bytes[index * size], sizeof(bits));
    destinations[index] = (bits & ~uint64_t{0} >> (64 - 8 * size)) << shift;
  }
  return true;
}

}  // namespace

void AppendParcel(std::string& content, const RoutedParcel& parcel) {
  if (parcel.payload.empty()) return;
  AppendVarint(content, parcel.origin.value());
  AppendVarint(content, parcel.destination.value());
  AppendVarint(content, parcel.payload.size());
  AppendVarint(content, parcel.destinations.size());
  content.append(parcel.payload);
  if (!parcel.destinations.empty()) AppendDestinations(content, parcel.destinations);
}

Status VisitParcels(std::string_view content, uint32_t partition_count,
                    absl::FunctionRef<void(const RoutedParcel&)> visit) {
  std::string padded_bytes;
  std::vector<uint64_t> destinations;
  ByteReader reader(content);
  while (!reader.empty()) {
    const uint64_t origin = reader.ReadVarint();
    const uint64_t destination = reader.ReadVarint();
    const uint64_t payload_size = reader.ReadVarint();
    const uint64_t record_count = reader.ReadVarint();
    const std::string_view payload = reader.ReadBytes(payload_size);
    destinations.clear();
    if (!reader.ok() || std::max(origin, destination) >= partition_count ||
        (record_count != 0 &&
         !ReadDestinations(reader, record_count, padded_bytes, destinations))) {
      return absl::DataLossError("an exchange frame is malformed");
    }
    visit({PartitionId(origin), PartitionId(destination), payload, destinations});
  }
  return OkStatus();
}

}  // namespace neurocut::dataflow
