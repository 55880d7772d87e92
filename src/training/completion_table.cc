#include "training/completion_table.h"

#include <algorithm>
#include <ranges>

namespace neurocut::training {

void CompletionTable::AddQuantiles(Key key, const Times& times, size_t participant_count) {
  wire::CompletionSums& sums = sums_[key];
  sums.set_event(key.first);
  sums.set_stage(key.second);
  sums.set_sample_count(sums.sample_count() + 1);
  sums.set_participant_count(sums.participant_count() + participant_count);
  sums.mutable_seconds()->Resize(runtime::kQuantiles.size(), 0);
  for (int index = 0; const Duration time : times) {
    sums.mutable_seconds()->at(index++) += ToSeconds(time);
  }
}

void CompletionTable::AddTimes(Key key, std::vector<Duration> times) {
  std::ranges::sort(times);
  Times quantiles;
  std::ranges::transform(runtime::kQuantiles, quantiles.begin(), [&](runtime::Quantile quantile) {
    return times.at(quantile.GetRank(times.size()) - 1);
  });
  AddQuantiles(key, quantiles, times.size());
}

void CompletionTable::FillReport(wire::StepDelayReport& report) const {
  for (const wire::CompletionSums& sums : std::views::values(sums_)) {
    *report.add_completions() = sums;
  }
}

}  // namespace neurocut::training
