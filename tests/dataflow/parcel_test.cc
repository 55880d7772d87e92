#include "dataflow/parcel.h"

#include <gtest/gtest.h>

#include <vector>

namespace neurocut::dataflow {
namespace {

// Activations are bit-packed, so a record may take less than a byte.
TEST(ParcelTest, PayloadMayHaveFewerBytesThanRecords) {
  const std::vector<uint64_t> destinations(20, 0b101);
  std::string content;
  AppendParcel(content, {PartitionId(7), {}, "short", destinations});
  std::vector<uint64_t> decoded;
  EXPECT_TRUE(VisitParcels(content, 400, [&](const RoutedParcel& parcel) {
                decoded.assign(parcel.destinations.begin(), parcel.destinations.end());
              }).ok());
  EXPECT_EQ(decoded, destinations);
}

}  // namespace
}  // namespace neurocut::dataflow
