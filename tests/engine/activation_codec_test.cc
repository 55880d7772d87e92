#include "engine/activation_codec.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <bit>
#include <tuple>

#include "base/random.h"

namespace neurocut::engine {
namespace {

constexpr float kCap = 1024;
constexpr uint32_t kRowCount = 150;

using Records = std::vector<std::tuple<uint32_t, model::NeuronId, float>>;

Records DecodeRecords(std::string_view payload) {
  RowLists<Source> sources;
  ThreadPool threads(3);
  EXPECT_TRUE(DecodeActivations(std::array{StageInput{.payload = payload}},
                                {.begin = 0, .end = model::kMaxNeuronCount}, kCap, kRowCount,
                                sources, threads)
                  .ok());
  Records records;
  for (const Source& source : sources.items) {
    records.emplace_back(source.row, source.neuron, source.activation);
  }
  return records;
}

// Each width of the two codes is equally likely.
std::vector<ActivationRecord> DrawRecords(Random& random) {
  const auto cap_bits = std::bit_cast<uint32_t>(kCap);
  const uint64_t neuron_count =
      std::min(uint64_t{1} << random.DrawBelow(33), model::kMaxNeuronCount);
  const uint32_t value_count = std::min(1U << random.DrawBelow(32), cap_bits);
  std::vector<ActivationRecord> records(random.DrawBelow(200));
  for (auto& [row, neuron, activation] : records) {
    row = random.DrawBelow(kRowCount);
    neuron = random.DrawBelow(neuron_count);
    activation =
        std::bit_cast<float>(static_cast<uint32_t>(cap_bits - random.DrawBelow(value_count)));
  }
  std::ranges::stable_sort(records, {}, &ActivationRecord::row);
  return records;
}

TEST(ActivationCodecTest, SplitsIntoTheRecordsThatMatchEachFilter) {
  constexpr std::array<uint64_t, 4> kFilters = {1, 6, 7, 8};
  std::array<std::string, kFilters.size()> outputs;
  Random random(1);
  for (int round = 0; round < 2000; ++round) {
    const std::vector<ActivationRecord> records = DrawRecords(random);
    std::vector<uint64_t> destinations(records.size());
    for (uint64_t& bits : destinations) bits = 1 + random.DrawBelow(7);
    const std::string payload = EncodeActivations(records, kCap);
    ASSERT_TRUE(SplitActivations(payload, kRowCount, destinations, kFilters, outputs));
    for (size_t output = 0; output < outputs.size(); ++output) {
      Records expected;
      for (size_t index = 0; const auto& [row, neuron, activation] : records) {
        if ((destinations[index++] & kFilters[output]) != 0) {
          expected.emplace_back(row, neuron, activation);
        }
      }
      ASSERT_EQ(DecodeRecords(outputs[output]), expected) << "round " << round;
    }
    destinations.push_back(1);
    EXPECT_FALSE(SplitActivations(payload, kRowCount, destinations, kFilters, outputs));
  }
}

TEST(ActivationCodecTest, GroupsManyPayloadsByRowOnSeveralThreads) {
  ThreadPool threads(3);
  Random random(2);
  for (int round = 0; round < 50; ++round) {
    std::vector<std::string> payloads(random.DrawBelow(100));
    std::vector<StageInput> inputs;
    std::vector<Records> expected(kRowCount);
    for (std::string& payload : payloads) {
      std::vector<ActivationRecord> records = DrawRecords(random);
      const uint64_t divisor = 1 + random.DrawBelow(4);
      for (auto& [row, neuron, activation] : records) {
        row /= divisor;
        expected[row].emplace_back(inputs.size(), neuron, activation);
      }
      payload = EncodeActivations(records, kCap);
      inputs.push_back({PartitionId(inputs.size()), payload});
    }
    RowLists<Source> sources;
    ASSERT_TRUE(DecodeActivations(inputs, {.begin = 0, .end = model::kMaxNeuronCount}, kCap,
                                  kRowCount, sources, threads)
                    .ok());
    std::vector<Records> decoded(kRowCount);
    for (uint32_t row = 0; row < kRowCount; ++row) {
      for (const Source& source : sources.GetRow(row)) {
        ASSERT_EQ(source.row, row);
        decoded[row].emplace_back(source.owner.value(), source.neuron, source.activation);
      }
    }
    ASSERT_EQ(decoded, expected) << "round " << round;
  }
}

TEST(ActivationCodecTest, DecodesDamagedActivationsOnlyToValidRecords) {
  const model::LayerSettings layer = {.begin = 10, .end = 4'000'000'000};
  const std::vector<ActivationRecord> records = {
      {0, 10, 1}, {0, layer.end - 1, 0.5}, {70, 11, 0.25}, {99, 500, 1}};
  const std::string payload = EncodeActivations(records, 1);
  RowLists<Source> sources;
  const auto decode = [&](std::string_view bytes) {
    ThreadPool threads(1);
    return DecodeActivations(std::array{StageInput{.payload = bytes}}, layer, 1, 100, sources,
                             threads);
  };
  ASSERT_TRUE(decode(payload).ok());
  for (const ActivationRecord& record : records) {
    EXPECT_THAT(std::vector(sources.GetRow(record.row).begin(), sources.GetRow(record.row).end()),
                testing::Contains(testing::FieldsAre(record.neuron, record.activation,
                                                     PartitionId(0), record.row)));
  }
  for (size_t size = 1; size < payload.size(); ++size) {
    EXPECT_FALSE(decode(payload.substr(0, size)).ok()) << size;
  }
  for (size_t bit = 0; bit < payload.size() * 8; ++bit) {
    std::string damaged = payload;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    std::array<std::string, 1> outputs;
    if (SplitActivations(damaged, 100, std::array<uint64_t, 4>{1, 1, 1, 1}, std::array{uint64_t{1}},
                         outputs)) {
      EXPECT_EQ(decode(outputs[0]).ok(), decode(damaged).ok()) << bit;
    }
    if (!decode(damaged).ok()) continue;
    for (const Source& source : sources.items) {
      EXPECT_TRUE(source.neuron >= layer.begin && source.neuron < layer.end) << bit;
      EXPECT_TRUE(source.activation > 0 && source.activation <= 1) << bit;
    }
  }
}

}  // namespace
}  // namespace neurocut::engine
