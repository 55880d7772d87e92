#include "dataflow/pass_payloads.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <bit>
#include <cmath>
#include <set>
#include <tuple>

#include "dataflow/payload_columns.h"
#include "tests/engine/engine_cluster.h"
#include "tests/support/random_network.h"

namespace neurocut::dataflow {
namespace {

using engine::ScratchArray;
using testing::ElementsAreArray;

// Checks `values` at the end of a payload, before further bytes, and truncated.
void CheckRoundTrip(const std::vector<uint32_t>& values, auto append, auto read) {
  std::string bytes = "x";
  append(bytes, values);
  for (const size_t suffix_size : {0, 40}) {
    std::vector<char> payload(bytes.size() - 1 + suffix_size, '\xff');
    std::ranges::copy(bytes.substr(1), payload.begin());
    std::vector<uint32_t> decoded(values.size(), UINT32_MAX);
    ByteReader reader(ViewBytes(payload));
    ASSERT_TRUE(read(reader, decoded));
    ASSERT_EQ(reader.remaining().size(), suffix_size);
    ASSERT_EQ(decoded, values);
    if (bytes.size() == 1) continue;
    reader = ByteReader(ViewBytes(payload).substr(0, bytes.size() - 2));
    ASSERT_FALSE(read(reader, decoded));
  }
}

TEST(PayloadColumnsTest, BitsAndRiceColumnsRoundTripAtEveryWidthOnEveryInstructionSet) {
  const absl::Cleanup restore_targets = [] { hwy::SetSupportedTargetsForTest(0); };
  Random random(1);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (uint32_t round = 0; round < 33 * 12; ++round) {
      SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << ", round " << round);
      const uint32_t width = round % 33;
      const uint64_t end = uint64_t{1} << width;
      std::vector<uint32_t> values(random.DrawBelow(100));
      for (uint32_t& value : values) {
        const uint64_t uniform = random.DrawBelow(end);
        value = std::array{uniform, uniform, end - 1, uniform >> random.DrawBelow(64)}[round % 4];
      }
      CheckRoundTrip(
          values, [&](auto& bytes, auto& items) { AppendBits(bytes, items, width); },
          [&](auto& reader, auto& items) { return ReadBits(reader, items, width); });
      CheckRoundTrip(values, AppendRiceColumn, ReadRiceColumn);
    }
  }
}

TEST(PayloadColumnsTest, ErrorsRoundTripOnlyWithinTheArray) {
  std::string bytes;
  AppendSparseErrors(bytes, std::array<model::Fixed, 6>{INT64_MIN, 0, 0, -5, INT64_MAX, 0});
  SparseErrors errors;
  ByteReader reader(bytes);
  ASSERT_TRUE(ReadSparseErrors(reader, 5, errors));
  EXPECT_THAT(std::span(errors.positions), ElementsAreArray({0, 3, 4}));
  EXPECT_THAT(std::span(errors.sums), ElementsAreArray<model::Fixed>({INT64_MIN, -5, INT64_MAX}));
  for (const uint32_t size : {0, 2, 4}) {
    reader = ByteReader(bytes);
    EXPECT_FALSE(ReadSparseErrors(reader, size, errors));
  }
}

TEST(RowTotalsTest, VisitCountsOfManyPartitionsDoNotOverflow) {
  RowTotals totals(1);
  totals.visit_counts[0] = 1 << 21;
  totals.logit_sums[0] = -3;
  std::string bytes;
  totals.AppendTo(bytes);
  ByteReader reader(bytes);
  RowTotals decoded(1);
  ASSERT_TRUE(decoded.ReadFrom(reader));
  RowTotals sum(1);
  for (int partition = 0; partition < 2048; ++partition) sum.AddTotals(decoded);
  EXPECT_EQ(sum.visit_counts[0], uint64_t{1} << 32);
  EXPECT_EQ(sum.logit_sums[0], -3 * 2048);
}

TEST(ActivationListTest, RoundTripsAndHasEachActivationOnce) {
  const model::ModelSettings settings = {.layers = {{.begin = 0, .end = model::kMaxNeuronCount}}};
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    const uint32_t row_count = 1 + random.DrawBelow(1U << seed % 21);
    const uint32_t id_count = 1 + ((model::kMaxNeuronCount - 1) >> seed % 32);
    ScratchArray<ActivationRecord> records(seed == 0 ? kMaxListSize : 1 + random.DrawBelow(300));
    std::multiset<std::tuple<uint32_t, uint32_t, uint32_t>> expected;
    std::set<std::pair<uint32_t, uint32_t>> distinct;
    for (ActivationRecord& record : records) {
      record.neuron = model::kMaxNeuronCount - 1 - random.DrawBelow(id_count);
      record.value_bits =
          std::bit_cast<uint32_t>(std::array{1.0F, -0.3F, 1e-40F}[random.DrawBelow(1 + seed % 3)]);
      record.row = random.DrawBelow(row_count);
      expected.emplace(record.row, record.neuron, record.value_bits);
      distinct.emplace(record.neuron, record.value_bits);
    }
    SortRecords(records);
    std::string bytes;
    ActivationList::FromRecords(records).AppendTo(bytes, settings, 0, row_count);
    ActivationList list;
    ByteReader reader(bytes);
    ASSERT_TRUE(list.ReadFrom(reader, settings, 0, row_count) && reader.empty()) << seed;
    decltype(expected) actual;
    list.VisitOccurrences([&](uint32_t row, size_t index) {
      actual.emplace(row, list.neurons[index], list.value_bits[index]);
    });
    EXPECT_EQ(actual, expected) << seed;
    EXPECT_EQ(list.neurons.size(), distinct.size()) << seed;
  }
}

TEST(ActivationListTest, OneUnusualValueDoesNotLengthenTheOthers) {
  const model::ModelSettings settings = {.layers = {{.begin = 0, .end = 1000}}};
  const auto count_bytes = [&](float last_value) {
    std::vector<ActivationRecord> records(1000);
    for (uint32_t neuron = 0; ActivationRecord & record : records) {
      record = {neuron++, std::bit_cast<uint32_t>(1.0F)};
    }
    records.back().value_bits = std::bit_cast<uint32_t>(last_value);
    std::string bytes;
    ActivationList::FromRecords(records).AppendTo(bytes, settings, 0, 1);
    return bytes.size();
  };
  EXPECT_LE(count_bytes(2), count_bytes(1) + 16);
}

TEST(ReturnedListTest, FurtherValuesOfANeuronRepeatNoMaskOrOutputWeight) {
  constexpr uint32_t kNeuronCount = 100;
  constexpr uint32_t kStride = 1 << 20;
  const model::ModelSettings settings = {
      .layers = {{.begin = 0, .end = 1},
                 {.begin = 1, .end = kNeuronCount * kStride, .max_active = 2},
                 {.begin = kNeuronCount * kStride, .end = kNeuronCount * kStride + 40}}};
  const plan::StageGraph graph(settings, model::LayerAssignment::MakeUniform(3, 40));
  const auto count_bytes = [&](uint32_t value_count) {
    std::vector<ActivationRecord> records;
    ReturnedList returned = {.layer_index = 1};
    for (uint32_t index = 0; index < kNeuronCount * value_count; ++index) {
      const uint32_t rank = index / value_count;
      const uint32_t row = index % value_count;
      records.push_back({1 + rank * kStride, std::bit_cast<uint32_t>(0.5F) + row, row});
      for (auto& word : returned.destinations) word.append_range(std::array{rank});
      returned.output_weights.append_range(std::array{0.01F * static_cast<float>(rank)});
    }
    returned.list = ActivationList::FromRecords(records);
    std::string bytes;
    returned.AppendTo(bytes, graph, 2);
    ReturnedList decoded = {.layer_index = 1};
    ByteReader reader(bytes);
    EXPECT_TRUE(decoded.ReadFrom(reader, graph, 2) && reader.empty());
    EXPECT_EQ(ViewBytes(decoded.list.neurons), ViewBytes(returned.list.neurons));
    EXPECT_EQ(ViewBytes(decoded.destinations[0]), ViewBytes(returned.destinations[0]));
    EXPECT_EQ(ViewBytes(decoded.destinations[1]), ViewBytes(returned.destinations[1]));
    EXPECT_EQ(ViewBytes(decoded.output_weights), ViewBytes(returned.output_weights));
    return bytes.size();
  };
  // An id takes about 21 bits, a mask 40 and a weight 32.
  EXPECT_LE(count_bytes(2), count_bytes(1) + kNeuronCount * 4);
}

TEST(ActivationListTest, RefusesRowsNeuronsAndValuesOutOfRange) {
  const model::ModelSettings settings = {
      .layers = {{.begin = 0, .end = 2}, {.begin = 2, .end = 4}}};
  const auto is_accepted = [&](uint32_t layer, uint32_t row, model::NeuronId neuron, float value) {
    const ActivationRecord record = {neuron, std::bit_cast<uint32_t>(value), row};
    std::string bytes;
    ActivationList::FromRecords({&record, 1}).AppendTo(bytes, settings, layer, 3);
    ByteReader reader(bytes);
    return ActivationList().ReadFrom(reader, settings, layer, 3);
  };
  EXPECT_TRUE(is_accepted(1, 2, 3, 1));
  EXPECT_FALSE(is_accepted(1, 3, 3, 1));
  EXPECT_FALSE(is_accepted(1, 0, 4, 1));
  EXPECT_FALSE(is_accepted(1, 0, 1, 1));
  for (const float value : {-1.0F, 0.0F, 2.0F, NAN}) EXPECT_FALSE(is_accepted(1, 0, 3, value));
  EXPECT_TRUE(is_accepted(0, 0, 1, -0x1p22F));
  for (const float value : {-0.0F, 1e7F, INFINITY, NAN}) EXPECT_FALSE(is_accepted(0, 0, 1, value));
}

// Replays the exchanges of a valid training pass, with one of its payloads changed.
class MalformedPayloadTest : public testing::Test {
 protected:
  MalformedPayloadTest() {
    for (uint32_t index = 0; index < 3; ++index)
      gradients_.emplace_back(cluster_.GetPartition(0, index));
    engine::LocalPass pass = cluster_.StartPass(input_, cluster_.version(), 0, gradients_);
    expected_ = pass.Finish(cluster_.workspace());
    exchanges_ = pass.exchanges();
  }

  // Every proper prefix of `payload`, and `payload` with a further byte.
  static std::vector<std::string> ListWrongSizes(const std::string& payload) {
    std::vector<std::string> payloads = {payload + '\0'};
    for (size_t size = 0; size < payload.size(); ++size)
      payloads.push_back(payload.substr(0, size));
    return payloads;
  }

  Status ComputeHop(StageEvaluator& evaluator) {
    for (bool is_complete = false; !is_complete;) {
      ASSIGN_OR_RETURN(is_complete, evaluator.ComputeSlice(cluster_.workspace()));
    }
    evaluator.TakeReply();
    return OkStatus();
  }

  // Computes `request` in place of the request of `exchange`.
  Status ComputeRequest(const engine::LocalExchange& exchange, const std::string& request) {
    const auto forward = std::ranges::find_if(exchanges_, [&](const engine::LocalExchange& other) {
      return other.stage_index == exchange.stage_index && other.partition == exchange.partition;
    });
    const uint32_t partition = exchange.partition.value();
    ASSIGN_OR_RETURN(StageEvaluator evaluator,
                     StageEvaluator::Create(cluster_.graph(), cluster_.GetPartition(0, partition),
                                            cluster_.version(),
                                            exchange.is_backward ? forward->request : request));
    RETURN_IF_ERROR(ComputeHop(evaluator));
    if (!exchange.is_backward) return OkStatus();
    RETURN_IF_ERROR(evaluator.StartBackward(request, gradients_[partition]));
    return ComputeHop(evaluator);
  }

  std::unique_ptr<model::Network> network_ =
      MakeRandomNetwork(3, {.min_layer_count = 5, .has_max_active = true});
  engine::EngineCluster cluster_{*network_, {.partition_count = 3}};
  Random random_{1};
  model::LabelledRows batch_ = MakeRandomRows(network_->settings(), 6, random_);
  PassInput input_ = {.rows = batch_.rows,
                      .parameters = cluster_.parameters(),
                      .labels = batch_.labels,
                      .slice_row_counts = {2, 4}};
  std::vector<engine::GradientAccumulator> gradients_;
  PassResult expected_;
  std::vector<engine::LocalExchange> exchanges_;
};

TEST_F(MalformedPayloadTest, ServerRefusesRequestsOfTheWrongSize) {
  ASSERT_GE(cluster_.graph().stage_count(), 3);
  for (const engine::LocalExchange& exchange : exchanges_) {
    EXPECT_TRUE(ComputeRequest(exchange, exchange.request).ok());
    for (const std::string& request : ListWrongSizes(exchange.request)) {
      EXPECT_EQ(ComputeRequest(exchange, request).code(), StatusCode::kDataLoss);
    }
  }
}

TEST_F(MalformedPayloadTest, ServerComputesOrRefusesARequestWithAnyFlippedBit) {
  for (const engine::LocalExchange& exchange : exchanges_) {
    for (size_t bit = 0; bit < 8 * exchange.request.size(); ++bit) {
      std::string request = exchange.request;
      request[bit / 8] = static_cast<char>(request[bit / 8] ^ 1 << bit % 8);
      EXPECT_THAT(ComputeRequest(exchange, request).code(),
                  testing::AnyOf(StatusCode::kOk, StatusCode::kDataLoss));
    }
  }
}

TEST_F(MalformedPayloadTest, RefusedRepliesChangeNothing) {
  Pass pass(cluster_.graph(), input_);
  size_t reply_count = 0;
  for (const engine::LocalExchange& exchange : exchanges_) {
    for (const std::string& reply : ListWrongSizes(exchange.reply)) {
      ASSERT_EQ(pass.AddReply(exchange.partition, reply).code(), StatusCode::kDataLoss);
    }
    EXPECT_FALSE(pass.AddReply(PartitionId(3), exchange.reply).ok());
    ASSERT_TRUE(pass.AddReply(exchange.partition, exchange.reply).ok());
    EXPECT_FALSE(pass.AddReply(exchange.partition, exchange.reply).ok());
    std::string hedged_request = "old contents";
    pass.EncodeRequest(exchange.partition, hedged_request);
    EXPECT_EQ(hedged_request, exchange.request);
    if (++reply_count % 3 == 0) pass.FinishHop();
  }
  EXPECT_EQ(pass.result().work, expected_.work);
  EXPECT_EQ(pass.result().totals.output_bias_gradient, expected_.totals.output_bias_gradient);
  EXPECT_EQ(pass.result().totals.active_counts, expected_.totals.active_counts);
}

TEST_F(MalformedPayloadTest, ServerRefusesABackwardRequestAfterAScoringRequest) {
  std::string request;
  Pass(cluster_.graph(), {batch_.rows, cluster_.parameters()})
      .EncodeRequest(PartitionId(0), request);
  StageEvaluator evaluator = StageEvaluator::Create(cluster_.graph(), cluster_.GetPartition(0, 0),
                                                    cluster_.version(), request)
                                 .value();
  ASSERT_TRUE(ComputeHop(evaluator).ok());
  EXPECT_FALSE(evaluator.StartBackward(exchanges_.back().request, gradients_[0]).ok());
}

}  // namespace
}  // namespace neurocut::dataflow
