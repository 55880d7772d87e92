#include "tools/ingest/turn_schedule.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace neurocut::tools::ingest {
namespace {

// Counting reads every partition, so it waits until an event time has had this many rows.
constexpr uint64_t kUncountedRowCount = 4;
// Bounds the memory of the messages that all partitions read ahead. Beyond it, their lags count.
constexpr size_t kMaxCountedRowCount = 100'000;
// Each turn may add a batch, and a turn for each row halves the throughput with 100 partitions.
// With fewer, one turn of frauds would exceed the share that DeclareConcentratedBatches accepts.
constexpr uint64_t kTurnsPerStep = 4;
// Beside a large partition, each turn that a step lacks raises that partition's share of it.
constexpr uint64_t kTurnsPerStepBesideLargeShare = 16;
// Few partitions have this share. Two long turns of one could fall into a step, so theirs are
// short.
constexpr double kMinLargeShare = 0.125;

}  // namespace

double TurnSchedule::GetProgress(int32_t partition_index, int64_t time) const {
  const auto share = shares_.find(partition_index);
  return time != time_ || share == shares_.end() ? 0 : share->second.progress;
}

bool TurnSchedule::CountRows(std::map<int32_t, PartitionFeed>& feeds, uint64_t step_rows) {
  const size_t max_count = kMaxCountedRowCount / feeds.size() + 1;
  std::map<int32_t, Share> shares;
  bool has_missing_rows = false;
  bool exceeds_limit = false;
  for (auto& [index, feed] : feeds) {
    const std::optional<size_t> count = feed.CountRowsUpTo(time_, max_count);
    has_missing_rows |= !count;
    exceeds_limit |= count == max_count;
    if (count != 0) shares[index].row_count = static_cast<double>(count.value_or(0));
  }
  const Basis old_basis =
      std::exchange(basis_, has_missing_rows && !exceeds_limit ? Basis::kLags : Basis::kFinal);
  const bool uses_lags = has_missing_rows || exceeds_limit;
  if (uses_lags && old_basis == Basis::kLags) return false;
  double total_row_count = 0;
  for (auto& [index, share] : shares) {
    if (uses_lags) share.row_count = std::max<double>(feeds.at(index).CountLag(), 1);
    total_row_count += share.row_count;
  }
  auto small_shares = shares | std::views::values | std::views::filter([&](const Share& share) {
                        return share.row_count < kMinLargeShare * total_row_count;
                      });
  // The long turns are staggered, or they would all come first, and then a large partition alone.
  const auto small_count = static_cast<double>(std::ranges::distance(small_shares));
  const uint64_t turn_count = small_count < static_cast<double>(shares.size())
                                  ? kTurnsPerStepBesideLargeShare
                                  : kTurnsPerStep;
  for (double rank = 0; Share & share : small_shares) {
    share.turn_size = (step_rows + turn_count - 1) / turn_count;
    share.progress = rank++ / small_count *
                     std::min(1.0, static_cast<double>(share.turn_size) / share.row_count);
  }
  shares_ = std::move(shares);
  return true;
}

bool TurnSchedule::AddRow(std::map<int32_t, PartitionFeed>& feeds, int32_t partition_index,
                          int64_t time, uint64_t row_index, uint64_t step_rows) {
  if (std::exchange(time_, time) != time) {
    taken_row_count_ = 0;
    basis_ = Basis::kNone;
    shares_.clear();
  }
  if (++taken_row_count_ <= kUncountedRowCount) return false;
  // In a live topic, rows of this time still arrive after they were counted.
  const auto found = shares_.find(partition_index);
  if (found == shares_.end() ||
      static_cast<double>(found->second.taken_row_count) >= found->second.row_count)
    basis_ = Basis::kNone;
  const bool has_new_shares =
      (basis_ == Basis::kNone || (basis_ == Basis::kLags && row_index == 0)) &&
      CountRows(feeds, step_rows);
  Share& share = shares_[partition_index];
  if (++share.taken_row_count % share.turn_size == 0) {
    share.progress += static_cast<double>(share.turn_size) / std::max(share.row_count, 1.0);
  }
  return has_new_shares;
}

}  // namespace neurocut::tools::ingest
