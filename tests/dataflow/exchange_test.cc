#include "dataflow/exchange.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>

#include "base/bytes.h"
#include "base/random.h"

namespace neurocut::dataflow {
namespace {

using Payloads = std::vector<std::vector<std::string>>;  // By partition.
using Received = std::multimap<uint32_t, std::string>;   // By origin.

struct Outcome {
  std::vector<Received> received;  // By partition.
  size_t frame_count = 0;
};

// Partitions start, and frames arrive, in a random order.
Outcome RunExchange(const Route& route, ExchangeKind kind, const Payloads& payloads, uint64_t seed,
                    std::vector<RecordFilter> filters = {}) {
  filters.resize(route.partition_count());
  struct Event {
    uint32_t partition = 0;
    std::optional<uint32_t> hop_index;  // Absent for the partition's start.
    std::string content;
  };
  std::vector<Exchange> exchanges;
  std::vector<Event> events;
  for (uint32_t index = 0; index < route.partition_count(); ++index) {
    exchanges.emplace_back(route, PartitionId(index), kind, payloads[index], filters[index]);
    events.push_back({index});
  }
  std::set<uint32_t> started;
  std::set<uint32_t> completed;
  std::set<std::tuple<uint32_t, uint32_t, PartitionId>> frames;
  Random random(seed);
  while (!events.empty()) {
    std::swap(events[random.DrawBelow(events.size())], events.back());
    const Event event = std::move(events.back());
    events.pop_back();
    Exchange& exchange = exchanges[event.partition];
    RC_ASSERT(!completed.contains(event.partition));
    if (event.hop_index) {
      RC_ASSERT(exchange.AddFrame(*event.hop_index, event.content).ok());
    } else {
      started.insert(event.partition);
    }
    if (!started.contains(event.partition)) continue;
    const auto send_frame = [&](std::span<const PartitionId> receivers, uint32_t hop_index,
                                std::string_view content) {
      for (const PartitionId receiver : receivers) {
        RC_ASSERT(receiver.value() != event.partition);
        RC_ASSERT(frames.emplace(hop_index, event.partition, receiver).second);
        events.push_back({receiver.value(), hop_index, std::string(content)});
      }
    };
    if (exchange.Advance(send_frame).value()) completed.insert(event.partition);
  }
  RC_ASSERT(completed.size() == exchanges.size());
  Outcome outcome{.frame_count = frames.size()};
  for (const Exchange& exchange : exchanges) {
    Received& received = outcome.received.emplace_back();
    const std::vector<Parcel> parcels = exchange.GetParcels().value();
    for (const Parcel& parcel : parcels) received.emplace(parcel.origin.value(), parcel.payload);
  }
  return outcome;
}

// Most group counts do not divide the partition count, so the groups are ragged.
Route DrawRoute(Random& random) {
  const uint32_t partition_count = 1 + random.DrawBelow(30);
  const uint32_t group_count = 1 + random.DrawBelow(partition_count);
  const bool uses_relays = random.DrawBool(0.5);
  return {partition_count, group_count, uses_relays, static_cast<uint32_t>(random.DrawBits())};
}

// Each payload is an int64 array, and a quarter are empty.
Payloads DrawPayloads(const Route& route, size_t count_per_partition, Random& random) {
  Payloads payloads(route.partition_count(), std::vector<std::string>(count_per_partition));
  for (std::vector<std::string>& list : payloads) {
    for (std::string& payload : list) {
      for (uint64_t count = random.DrawBelow(4); count > 0; --count) {
        AppendValue(payload, random.DrawBits());
      }
    }
  }
  return payloads;
}

void ExpectDelivery(ExchangeKind kind, uint64_t seed) {
  Random random(seed);
  const Route route = DrawRoute(random);
  const bool is_scatter = kind == ExchangeKind::kScatter;
  const Payloads payloads = DrawPayloads(route, is_scatter ? route.partition_count() : 1, random);
  const Outcome outcome = RunExchange(route, kind, payloads, seed);
  for (uint32_t receiver = 0; receiver < route.partition_count(); ++receiver) {
    Received expected;
    for (uint32_t origin = 0; origin < route.partition_count(); ++origin) {
      const std::string& payload = payloads[origin][is_scatter ? receiver : 0];
      if (!payload.empty()) expected.emplace(origin, payload);
    }
    RC_ASSERT(outcome.received[receiver] == expected);
  }
}

void ExpectSums(ExchangeKind kind, uint64_t seed) {
  Random random(seed);
  const Route route = DrawRoute(random);
  const Payloads payloads = DrawPayloads(route, 1, random);
  const Outcome outcome = RunExchange(route, kind, payloads, seed);
  const bool is_global = kind == ExchangeKind::kSum;
  for (PartitionId receiver; receiver.value() < route.partition_count();
       receiver = receiver.GetNext()) {
    if (!is_global && route.GetLeader(receiver) != receiver) continue;
    std::vector<uint64_t> expected;
    for (uint32_t origin = 0; origin < route.partition_count(); ++origin) {
      if (!is_global && route.GetLeader(PartitionId(origin)) != receiver) continue;
      const std::vector<uint64_t> terms = CopyArray<uint64_t>(payloads[origin].front()).value();
      expected.resize(std::max(expected.size(), terms.size()));
      for (size_t index = 0; index < terms.size(); ++index) expected[index] += terms[index];
    }
    const Received& received = outcome.received[receiver.value()];
    RC_ASSERT(received.size() == 1U);
    RC_ASSERT(received.begin()->second == std::string(ViewBytes(expected)));
  }
}

RC_GTEST_PROP(ExchangeTest, BroadcastReachesEveryPartitionOnce, (uint64_t seed)) {
  ExpectDelivery(ExchangeKind::kBroadcast, seed);
}

// Each record is one byte.
bool SplitBytes(std::string_view payload, std::span<const uint64_t> destinations,
                std::span<const uint64_t> filters, std::span<std::string> outputs) {
  for (size_t output_index = 0; output_index < filters.size(); ++output_index) {
    outputs[output_index].clear();
    for (size_t index = 0; index < payload.size(); ++index) {
      if ((destinations[index] & filters[output_index]) != 0)
        outputs[output_index] += payload[index];
    }
  }
  return true;
}

RC_GTEST_PROP(ExchangeTest, FilteredBroadcastDeliversWhatEachPartitionNeeds, (uint64_t seed)) {
  Random random(seed);
  const uint32_t partition_count = 1 + random.DrawBelow(80);
  const Route route(partition_count, 1 + random.DrawBelow(partition_count), random.DrawBool(0.5),
                    random.DrawBelow(100));
  const std::string records = "abcdefgh";
  std::vector<RecordFilter> filters(partition_count, {SplitBytes});
  for (RecordFilter& filter : filters) {
    for (size_t index = 0; index < records.size(); ++index) {
      const uint64_t bits = random.DrawBits();
      filter.destinations.push_back(bits & random.DrawBits());
    }
  }
  const Outcome outcome = RunExchange(route, ExchangeKind::kBroadcast,
                                      Payloads(partition_count, {records}), seed, filters);
  for (uint32_t receiver = 0; receiver < partition_count; ++receiver) {
    const Received& received = outcome.received[receiver];
    const PartitionId id(receiver);
    const bool forwards_nothing =
        route.PlanAllToAll(id).back().receivers.empty() && route.GetLeader(id) != id;
    for (uint32_t origin = 0; origin < partition_count; ++origin) {
      std::string needed;
      SplitBytes(records, filters[origin].destinations, std::array{uint64_t{1} << receiver % 64},
                 {&needed, 1});
      RC_ASSERT(received.count(origin) <= 1U);
      const std::string delivered = received.contains(origin) ? received.find(origin)->second : "";
      RC_ASSERT(std::ranges::includes(delivered, needed));
      if (forwards_nothing && origin != receiver) RC_ASSERT(delivered == needed);
    }
  }
}

RC_GTEST_PROP(ExchangeTest, ScatterReachesOnlyTheDestination, (uint64_t seed)) {
  ExpectDelivery(ExchangeKind::kScatter, seed);
}

RC_GTEST_PROP(ExchangeTest, EveryPartitionGetsTheSum, (uint64_t seed)) {
  ExpectSums(ExchangeKind::kSum, seed);
}

RC_GTEST_PROP(ExchangeTest, EveryLeaderGetsItsGroupsSum, (uint64_t seed)) {
  ExpectSums(ExchangeKind::kGroupSum, seed);
}

RC_GTEST_PROP(ExchangeTest, FrameCountDependsOnlyOnTheRoute, (uint64_t seed)) {
  Random random(seed);
  const Route route = DrawRoute(random);
  const Payloads empty(route.partition_count(), {""});
  const Payloads full = DrawPayloads(route, route.partition_count(), random);
  RC_ASSERT(RunExchange(route, ExchangeKind::kBroadcast, empty, seed).frame_count ==
            RunExchange(route, ExchangeKind::kScatter, full, seed).frame_count);
}

TEST(ExchangeTest, FrameCountOfEachRouting) {
  const auto count_frames = [](uint32_t group_count, bool uses_relays) {
    return RunExchange({36, group_count, uses_relays, 0}, ExchangeKind::kSum, Payloads(36, {""}), 1)
        .frame_count;
  };
  EXPECT_EQ(count_frames(36, false), 36 * 35);
  EXPECT_EQ(count_frames(6, false), 36 * (5 + 5));
  EXPECT_EQ(count_frames(6, true), 30 + 6 * 5 + 30);
}

void DiscardFrame(std::span<const PartitionId>, uint32_t, std::string_view) {}

// Partition 0 of a single group of two, which expects one frame in hop 0.
Exchange MakePairExchange(ExchangeKind kind) {
  return {{2, 1, false, 0}, PartitionId(0), kind, {""}};
}

TEST(ExchangeTest, RefusesFramesThatNoSenderOwes) {
  Exchange exchange = MakePairExchange(ExchangeKind::kBroadcast);
  EXPECT_TRUE(absl::IsDataLoss(exchange.AddFrame(7, "")));
  EXPECT_TRUE(exchange.AddFrame(0, "").ok());
  EXPECT_TRUE(absl::IsDataLoss(exchange.AddFrame(0, "")));
}

TEST(ExchangeTest, RefusesMalformedContent) {
  Exchange broadcast = MakePairExchange(ExchangeKind::kBroadcast);
  ASSERT_TRUE(broadcast.AddFrame(0, "not a parcel").ok());
  ASSERT_TRUE(broadcast.Advance(DiscardFrame).value());
  EXPECT_TRUE(absl::IsDataLoss(broadcast.GetParcels().status()));

  Exchange sum = MakePairExchange(ExchangeKind::kSum);
  ASSERT_TRUE(sum.AddFrame(0, "seven b").ok());
  EXPECT_TRUE(absl::IsDataLoss(sum.Advance(DiscardFrame).status()));
}

}  // namespace
}  // namespace neurocut::dataflow
