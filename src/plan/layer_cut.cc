#include "plan/layer_cut.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "plan/sizing.h"

namespace neurocut::plan {
namespace {

// Consecutive stages are minor below this share of both the mean partition and the largest stage.
constexpr double kMinorShare = 1.0 / 8;
constexpr int kBisectionCount = 32;

// What the cut balances. Neurons count only where their parameters outnumber the connections.
double GetLoad(ModelSize size) {
  return std::max(size.connection_count, kParametersPerNeuron * size.neuron_count);
}

// A stage that may be sliced, with the adjacent minor stages, which stay whole.
struct Segment {
  uint32_t stage_index = 0;
  ModelSize size;
  ModelSize minor_size;
};

// The segments [begin, end) on consecutive partitions: one segment on any number of partitions, or
// several segments on one.
struct Run {
  size_t begin = 0;
  size_t end = 0;
  uint32_t partition_count = 1;
};

uint64_t CountPartitions(const std::vector<Run>& runs) {
  uint64_t count = 0;
  for (const Run& run : runs) count += run.partition_count;
  return count;
}

class LayerCutter {
 public:
  LayerCutter(const ModelProfile& model, uint32_t partition_count, uint64_t max_server_bytes)
      : model_(model),
        total_size_(model.GetTotalSize()),
        partition_count_(partition_count),
        max_server_bytes_(max_server_bytes) {
    std::vector<ModelSize> stages(
        std::ranges::max(model.layers, {}, &LayerProfile::stage_index).stage_index + 1);
    for (const auto& [size, index] : model.layers) stages[index] = stages[index] + size;
    const double minor_load =
        kMinorShare * std::min(GetLoad(total_size_) / partition_count,
                               GetLoad(std::ranges::max(stages, {}, GetLoad)));
    // Minor stages join the next segment, and those at the end join the last one.
    ModelSize minor_size;
    for (uint32_t index = 0; index < stages.size(); ++index) {
      if (GetLoad(minor_size + stages[index]) < minor_load) {
        minor_size = minor_size + stages[index];
      } else {
        segments_.push_back({index, stages[index], std::exchange(minor_size, {})});
      }
    }
    NEUROCUT_CHECK(!segments_.empty());
    segments_.back().minor_size = segments_.back().minor_size + minor_size;
  }

  std::optional<model::LayerAssignment> FindCut() const {
    double infeasible_load = 0;
    double feasible_load = 2 * GetLoad(total_size_);
    if (CountPartitions(PackSegments(feasible_load)) > partition_count_) return std::nullopt;
    for (int iteration = 0; iteration < kBisectionCount; ++iteration) {
      const double load = (infeasible_load + feasible_load) / 2;
      const bool is_feasible = CountPartitions(PackSegments(load)) <= partition_count_;
      (is_feasible ? feasible_load : infeasible_load) = load;
    }
    std::vector<Run> runs = PackSegments(feasible_load);
    for (uint64_t count = CountPartitions(runs); count < partition_count_; ++count) {
      SplitLargestRun(runs);
    }
    return BuildAssignment(runs);
  }

 private:
  // Of the run's largest partition.
  ModelSize GetPartitionSize(Run run) const {
    ModelSize size;
    for (size_t index = run.begin; index < run.end; ++index) {
      size = size + segments_[index].size / run.partition_count + segments_[index].minor_size;
    }
    return size;
  }

  // Uses the fewest partitions. The result has more than partition_count_ if those are too few.
  std::vector<Run> PackSegments(double max_load) const {
    const auto is_allowed = [&](ModelSize size) {
      return GetLoad(size) <= max_load && FitsServer(size, total_size_, max_server_bytes_);
    };
    std::vector<Run> runs;
    ModelSize last_size;
    for (size_t index = 0; index < segments_.size(); ++index) {
      const ModelSize size = GetPartitionSize({index, index + 1});
      if (!runs.empty() && runs.back().partition_count == 1 && is_allowed(last_size + size)) {
        ++runs.back().end;
        last_size = last_size + size;
        continue;
      }
      const auto counts = std::views::iota(1U, partition_count_ + 1);
      const auto first_allowed = std::ranges::partition_point(counts, [&](uint32_t count) {
        return !is_allowed(GetPartitionSize({index, index + 1, count}));
      });
      runs.push_back({index, index + 1, static_cast<uint32_t>(first_allowed - counts.begin() + 1)});
      last_size = size;
    }
    return runs;
  }

  void SplitLargestRun(std::vector<Run>& runs) const {
    const auto largest =
        std::ranges::max_element(runs, {}, [&](Run run) { return GetLoad(GetPartitionSize(run)); });
    if (largest->end - largest->begin == 1) {
      ++largest->partition_count;
      return;
    }
    const size_t middle = (largest->begin + largest->end) / 2;
    const size_t begin = std::exchange(largest->begin, middle);
    runs.insert(largest, Run{begin, middle});
  }

  model::LayerAssignment BuildAssignment(const std::vector<Run>& runs) const {
    std::vector<std::vector<PartitionId>> segment_partitions;
    uint32_t next_partition = 0;
    for (const Run& run : runs) {
      std::vector<PartitionId> partitions(run.partition_count);
      for (PartitionId& partition : partitions) partition = PartitionId(next_partition++);
      segment_partitions.resize(run.end, partitions);
    }
    model::LayerAssignment assignment{.partition_count = partition_count_};
    for (const LayerProfile& layer : model_.layers) {
      const auto segment = std::ranges::lower_bound(segments_.begin(), segments_.end() - 1,
                                                    layer.stage_index, {}, &Segment::stage_index);
      assignment.layer_partitions.push_back(segment_partitions[segment - segments_.begin()]);
      if (segment->stage_index != layer.stage_index) assignment.layer_partitions.back().resize(1);
    }
    return assignment;
  }

  const ModelProfile& model_;
  ModelSize total_size_;
  uint32_t partition_count_;
  uint64_t max_server_bytes_;
  std::vector<Segment> segments_;  // By ascending stage.
};

}  // namespace

std::optional<model::LayerAssignment> FindLayerCut(const ModelProfile& model,
                                                   uint32_t partition_count,
                                                   uint64_t max_server_bytes) {
  return LayerCutter(model, partition_count, max_server_bytes).FindCut();
}

model::LayerAssignment AssignLayers(const ModelProfile& model, uint32_t partition_count,
                                    uint64_t max_server_bytes) {
  if (auto cut = FindLayerCut(model, partition_count, max_server_bytes)) return *std::move(cut);
  return model::LayerAssignment::MakeUniform(model.layers.size(), partition_count);
}

}  // namespace neurocut::plan
