// Comparison and construction of the identifiers in messages.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <utility>
#include <vector>

#include "model/settings.h"
#include "wire/messages.pb.h"

namespace neurocut::wire {

inline std::strong_ordering operator<=>(const AttemptId& left, const AttemptId& right) {
  return std::pair(left.epoch(), left.number()) <=> std::pair(right.epoch(), right.number());
}
inline bool operator==(const AttemptId& left, const AttemptId& right) {
  return std::is_eq(left <=> right);
}
inline bool operator==(const StateId& left, const StateId& right) {
  return left.version() == right.version() && left.attempt() == right.attempt();
}

}  // namespace neurocut::wire

namespace neurocut::runtime {

// No attempt made the initial state, and epochs start at 1.
inline bool IsInitialState(const wire::StateId& state) { return state.attempt().epoch() == 0; }

// Set in the attempt number of each state of a replay that has diverged; no record names those.
inline constexpr uint64_t kDivergedStateBit = uint64_t{1} << 63;
inline bool IsDivergedState(const wire::StateId& state) {
  return (state.attempt().number() & kDivergedStateBit) != 0;
}

inline wire::StateId MakeInitialState(const model::ModelSettings& settings) {
  wire::StateId state;
  state.set_version(settings.initial_version.value());
  return state;
}

// (writer, number) of a Segment, SegmentReference or SegmentId.
using SegmentKey = std::pair<uint64_t, uint64_t>;

// The ascending positions of the batches that a step applied, in a segment of `batch_count`.
inline std::vector<uint32_t> ListAppliedPositions(const wire::SegmentReference& reference,
                                                  uint32_t batch_count) {
  const auto& ranges = reference.batch_ranges();
  std::vector<uint32_t> positions;
  for (uint32_t position = 0; position < batch_count; ++position) {
    const bool is_in_step =
        ranges.empty() || (std::ranges::upper_bound(ranges, position) - ranges.begin()) % 2 == 1;
    if (is_in_step && !std::ranges::binary_search(reference.rejected_batches(), position)) {
      positions.push_back(position);
    }
  }
  return positions;
}

template <typename Message>
SegmentKey GetSegmentKey(const Message& message) {
  return {message.writer(), message.number()};
}

template <typename Message>
void SetSegmentKey(Message& message, SegmentKey key) {
  message.set_writer(key.first);
  message.set_number(key.second);
}

}  // namespace neurocut::runtime
