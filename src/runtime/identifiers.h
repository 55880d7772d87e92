// Comparison and construction of the identifiers in messages.
#pragma once

#include <compare>
#include <cstdint>
#include <utility>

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

// (epoch, number) of a Segment, SegmentReference or SegmentId.
using SegmentKey = std::pair<uint64_t, uint64_t>;

template <typename Message>
SegmentKey GetSegmentKey(const Message& message) {
  return {message.epoch(), message.number()};
}

template <typename Message>
void SetSegmentKey(Message& message, SegmentKey key) {
  message.set_epoch(key.first);
  message.set_number(key.second);
}

}  // namespace neurocut::runtime
