#include "training/pass_plan.h"

#include <algorithm>

#include "model/rows.h"

namespace neurocut::training {
namespace {

// About the size of the largest ordinary segment.
constexpr size_t kMaxUnsplitRowCount = 1024;
constexpr uint32_t kRowsPerSlice = 512;

// Returns no slices if `batch` is small, or malformed, which the servers then report.
std::vector<BatchSlice> SplitBatch(const BatchSlice& batch, uint32_t input_neuron_count) {
  if (batch.labels.size() <= kMaxUnsplitRowCount) return {};
  const auto parts = model::SplitEncodedRows(batch.rows, kRowsPerSlice, input_neuron_count);
  if (!parts.ok()) return {};
  std::vector<BatchSlice> slices;
  size_t row_count = 0;
  for (const model::EncodedRows& part : *parts) {
    if (part.row_count > batch.labels.size() - row_count) return {};
    slices.push_back(
        {batch.row_offset + row_count, part.bytes, batch.labels.substr(row_count, part.row_count)});
    row_count += part.row_count;
  }
  if (row_count != batch.labels.size()) return {};
  return slices;
}

}  // namespace

std::vector<PassPlan> PlanPasses(std::span<const wire::Segment> segments,
                                 uint32_t input_neuron_count) {
  std::vector<PassPlan> passes;
  for (size_t segment_index = 0; segment_index < segments.size(); ++segment_index) {
    std::vector<BatchSlice> unsplit_batches;
    size_t row_offset = 0;
    for (const wire::Batch& batch : segments[segment_index].batches()) {
      const BatchSlice whole_batch{row_offset, batch.rows(), batch.labels()};
      const std::vector<BatchSlice> slices = SplitBatch(whole_batch, input_neuron_count);
      if (slices.empty()) unsplit_batches.push_back(whole_batch);
      for (const BatchSlice& slice : slices) {
        passes.push_back(
            {segment_index, {slice}, SegmentRowRange{row_offset, batch.labels().size()}});
      }
      row_offset += batch.labels().size();
    }
    if (!unsplit_batches.empty()) passes.push_back({segment_index, std::move(unsplit_batches)});
  }
  std::ranges::stable_partition(passes,
                                [](const PassPlan& pass) { return pass.split_batch.has_value(); });
  return passes;
}

}  // namespace neurocut::training
