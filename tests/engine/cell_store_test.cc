#include "engine/cell_store.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace neurocut::engine {
namespace {

TEST(CellStoreTest, KeepsEveryNeuronIdAndTheHighestTargetBesideTheChecksums) {
  constexpr LocalIndex kInputCount = 1'000'000'000;
  constexpr LocalIndex kLastTarget = kInputCount + CellStore::kMaxHiddenNeuronCount - 1;
  Random random(1);
  std::vector<model::NeuronId> ids = {0, CellLine::kKeyMask, CellLine::kKeyMask + 1,
                                      model::kMaxNeuronCount - 1};
  while (ids.size() < 100) ids.push_back(random.DrawBelow(model::kMaxNeuronCount));

  CellStore store;
  store.layer_offsets = {0, kInputCount, kLastTarget + 1};
  store.connection_count = 2;
  store.AppendCells(store.connection_count + ids.size() * kNeuronFieldCount);
  store.InitializeConnection(0, kInputCount, 1);
  store.InitializeConnection(1, kLastTarget, 1);
  for (LocalIndex neuron = 0; neuron < ids.size(); ++neuron) {
    store.InitializeNeuron(neuron, ids[neuron], {});
  }
  ThreadPool threads(1);
  store.ComputeChecksums(threads);
  for (ParameterIndex index = 0; index < store.cell_count(); ++index) {
    store.SetValue(index, random.DrawFraction());
  }

  EXPECT_EQ(store.ComputeSyndromes(0, store.cell_count()), 0);
  EXPECT_EQ(store.GetTarget(0), kInputCount);
  EXPECT_EQ(store.GetTarget(1), kLastTarget);
  for (LocalIndex neuron = 0; neuron < ids.size(); ++neuron) {
    EXPECT_EQ(store.GetNeuronId(neuron), ids[neuron]);
  }
}

TEST(CellStoreTest, LostWritesOfAWholeLineFailTheChecksum) {
  CellStore store;
  store.layer_offsets = {0, 1, 2};
  store.connection_count = kCellsPerLine;
  store.AppendCells(kCellsPerLine);
  for (ParameterIndex index = 0; index < kCellsPerLine; ++index) {
    store.InitializeConnection(index, /*target=*/1, /*weight=*/1);
  }
  ThreadPool threads(1);
  store.ComputeChecksums(threads);

  const CellLine earlier_line = store.GetLine(0);
  for (uint32_t write_count = 1; write_count < 1 << 16; ++write_count) {
    const Change change = {write_count % kCellsPerLine, 1.0F + write_count};
    if (write_count % 3 == 0) {
      store.SetValue(change.index, change.value);
    } else {
      store.SetValues({&change, 1});
    }
    ASSERT_EQ(store.ComputeSyndromes(0, store.cell_count()), 0);
    const CellLine intact_line = std::exchange(store.lines[0], earlier_line);
    ASSERT_NE(store.ComputeSyndromes(0, store.cell_count()), 0) << write_count;
    store.lines[0] = intact_line;
  }
}

}  // namespace
}  // namespace neurocut::engine
