#include "scoring/usual_value.h"

#include <algorithm>
#include <limits>
#include <vector>

namespace neurocut::scoring {
namespace {

constexpr float kMedianStepFactor = 1.01F;
constexpr Duration kUpdateInterval = 100ms;
// A connection counts from this many requests on, so that a few manual ones change nothing.
constexpr uint64_t kMinSampleCount = 16;

float MoveMedian(float median, float sample) {
  return std::clamp(sample, median / kMedianStepFactor, median * kMedianStepFactor);
}

}  // namespace

void UsualValue::AddSample(TimePoint now, uint64_t connection_id, float sample) {
  sample = std::max(1.0F, sample);
  Connection& connection =
      connections_.try_emplace(connection_id, Connection{sample}).first->second;
  connection = {MoveMedian(connection.median, sample), now, connection.sample_count + 1};
  if (now >= next_update_time_) UpdateMaxValue(now);
  value_ = std::min(MoveMedian(value_, sample), max_value_);
}

void UsualValue::UpdateMaxValue(TimePoint now) {
  next_update_time_ = now + kUpdateInterval;
  absl::erase_if(connections_, [now](const auto& entry) {
    return now > entry.second.sample_time + kConnectionLifetime;
  });
  std::vector<float> medians;
  medians.reserve(connections_.size());
  for (const auto& [connection_id, connection] : connections_) {
    if (connection.sample_count >= kMinSampleCount) medians.push_back(connection.median);
  }
  if (medians.empty()) {
    max_value_ = std::numeric_limits<float>::max();
    return;
  }
  // Of two connections, the lower one decides.
  const auto middle = medians.begin() + (std::ssize(medians) - 1) / 2;
  std::ranges::nth_element(medians, middle);
  max_value_ = *middle;
}

}  // namespace neurocut::scoring
