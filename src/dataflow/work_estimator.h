#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/tuning.h"

namespace neurocut::dataflow {

// The work after which a pass that may have `max_size` is abandoned.
inline uint64_t GetWorkBudget(const runtime::Tuning& tuning, uint32_t max_size) {
  return tuning.passes.standard_row_work * max_size * tuning.passes.pass_budget_factor;
}

// Predicts the cost of rows from the length of their encoding, which follows their number of
// inputs. The unit of size is the standard row, which costs PassTuning::standard_row_work. No row
// is smaller.
class WorkEstimator {
 public:
  // `tuning` must outlive this object.
  explicit WorkEstimator(const runtime::Tuning& tuning) : tuning_(tuning) {}

  double EstimateUnroundedSize(uint64_t row_count, uint64_t byte_count) const {
    return std::max<double>(row_count, byte_count * size_per_byte_);
  }
  uint64_t EstimateSize(uint64_t row_count, uint64_t byte_count) const {
    return static_cast<uint64_t>(EstimateUnroundedSize(row_count, byte_count));
  }

  void ObserveWork(uint64_t byte_count, uint64_t work) {
    if (byte_count == 0) return;
    // The bound keeps one client's costly rows from shrinking the passes of all others.
    const double sample =
        std::min(static_cast<double>(work) / tuning_.passes.standard_row_work / byte_count,
                 4 * size_per_byte_);
    size_per_byte_ = std::max(kMinSizePerByte, (7 * size_per_byte_ + sample) / 8);
  }

 private:
  static constexpr double kMinSizePerByte = 1e-4;

  const runtime::Tuning& tuning_;
  double size_per_byte_ = 1.0 / 128;
};

}  // namespace neurocut::dataflow
