// How many of a model's connected inputs have been trained. See docs/features.md.
#pragma once

namespace neurocut::model {

// The share of trained inputs is the probability that a new category inherits the weights of
// another. Above this share the status warns, like the alert in packaging/prometheus/alerts.yml.
inline constexpr double kMaxUsedInputShare = 0.25;

}  // namespace neurocut::model
