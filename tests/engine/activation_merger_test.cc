#include "engine/activation_merger.h"

#include <gtest/gtest.h>

#include <set>
#include <tuple>
#include <vector>

#include "base/random.h"

namespace neurocut::engine {
namespace {

constexpr float kCap = 2;
constexpr uint32_t kRowCount = 30;

using RecordSet = std::multiset<std::tuple<uint32_t, model::NeuronId, float>>;

RecordSet DecodeRecords(std::string_view payload, const model::LayerSettings& layer) {
  const StageInput input{PartitionId(), payload};
  RowLists<Source> sources;
  ThreadPool threads(1);
  EXPECT_TRUE(DecodeActivations({&input, 1}, layer, kCap, kRowCount, sources, threads).ok());
  RecordSet records;
  for (const Source& source : sources.items) {
    records.emplace(source.row, source.neuron, source.activation);
  }
  return records;
}

TEST(ActivationMergerTest, ReceiverGetsExactlyTheRecordsThatNameIt) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Random random(seed);
    model::LayerSettings layer;
    layer.begin = random.DrawBelow(1U << 30);
    layer.end = layer.begin + (1U << seed % 31);
    const PartitionId receiver(random.DrawBelow(64));
    ActivationMerger merger(kRowCount);
    RecordSet expected;
    for (uint64_t payload_index = 0; payload_index < seed % 7; ++payload_index) {
      const bool has_destinations = random.DrawBool(0.8);
      std::vector<ActivationRecord> records;
      std::vector<uint64_t> destinations;
      for (uint32_t row = random.DrawBelow(40); row < kRowCount; row += random.DrawBelow(3)) {
        const model::NeuronId neuron = layer.begin + random.DrawBelow(layer.end - layer.begin);
        const float activation = kCap / static_cast<float>(1 + random.DrawBelow(1 + seed));
        records.push_back({row, neuron, activation});
        if (has_destinations) destinations.push_back(random.DrawBits());
        if (!has_destinations || (destinations.back() >> receiver.value() & 1) != 0) {
          expected.emplace(row, neuron, activation);
        }
      }
      ASSERT_TRUE(merger.AddPayload(EncodeActivations(records, kCap), destinations));
    }
    merger.SortRecords();
    EXPECT_EQ(DecodeRecords(merger.EncodePayload(receiver), layer), expected) << "seed " << seed;
  }
}

TEST(ActivationMergerTest, RefusesMalformedPayloads) {
  const std::string payload = EncodeActivations(std::vector<ActivationRecord>{{5, 9, 1}}, kCap);
  EXPECT_FALSE(ActivationMerger(5).AddPayload(payload, {}));
  EXPECT_FALSE(ActivationMerger(6).AddPayload(payload + "x", {}));
  EXPECT_FALSE(ActivationMerger(6).AddPayload(payload, std::vector<uint64_t>{1, 1}));
  EXPECT_TRUE(ActivationMerger(6).AddPayload(payload, std::vector<uint64_t>{1}));
}

}  // namespace
}  // namespace neurocut::engine
