// The arithmetic that defines a version. The engine and the reference share only these primitives.
//
// Every function uses IEEE 754 basic operations only, so it gives the same bits on every CPU. Log
// replay depends on that: any change of a result needs a new kArithmeticVersion.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

#include "base/random.h"

namespace neurocut::model {

// Stored steps of earlier versions are still replayed. Version 1 kept the model's initial
// output_bias_rate in its OutputErrorRule after a change of the rates. Versions 1 and 2 regulated
// by row weights only with ModelSettings::has_weighted_regulation.
inline constexpr uint32_t kFirstArithmeticVersion = 1;
inline constexpr uint32_t kAlwaysWeightedArithmeticVersion = 3;
inline constexpr uint32_t kArithmeticVersion = 3;

constexpr bool IsKnownArithmeticVersion(uint32_t version) {
  return kFirstArithmeticVersion <= version && version <= kArithmeticVersion;
}

using NeuronId = uint32_t;
// The ids from this value up are reserved for digest keys.
inline constexpr uint64_t kMaxNeuronCount = 0xffffff00;

// A real number times 2^32. Integer addition is associative, so a sum is independent of order.
using Fixed = int64_t;

// These bounds keep every sum of an accepted row below 2^31:
//   pre-activation and logit: kMaxParameter * (kMaxInputMass + kMaxHiddenMass)
//   backpropagated error:     kMaxError * kMaxVisitLimit
//   gradient:                 kMaxGradientTerm * kMaxRowsPerStep
inline constexpr float kMaxParameter = 128;  // Weights, biases, output weights, thresholds.
inline constexpr float kMaxSquareSum = 1e30F;
inline constexpr float kMaxActivationCap = 1024;
inline constexpr double kMaxInputMass = 0x1p22;   // Sum of |value| over a row's inputs.
inline constexpr double kMaxHiddenMass = 0x1p23;  // Active hidden neurons times activation_cap.
inline constexpr double kMaxError = 64;
inline constexpr uint64_t kMaxVisitLimit = 30'000'000;
inline constexpr double kMaxGradientTerm = 1024;
inline constexpr uint32_t kMaxRowsPerStep = 1 << 20;

// Rounds to nearest, ties to even. Requires |value| < 2^31.
inline Fixed ToFixed(double value) { return __builtin_llrint(value * 0x1p32); }
inline float ToFloat(Fixed value) { return static_cast<float>(value) * 0x1p-32F; }

// Wraps around, which happens only in a row that IsOverWorkLimit rejects.
inline Fixed AddFixed(Fixed left, Fixed right) {
  return static_cast<Fixed>(static_cast<uint64_t>(left) + static_cast<uint64_t>(right));
}

// `visit_count` counts the outgoing connections of the row's inputs and active hidden neurons.
inline bool IsOverWorkLimit(uint64_t visit_count, uint64_t active_hidden_count,
                            uint64_t max_visits_per_row, float activation_cap) {
  return visit_count > max_visits_per_row ||
         static_cast<double>(active_hidden_count) * activation_cap > kMaxHiddenMass;
}

// Forward pass.

// One term of a pre-activation or a logit. The product of two floats is exact as a double.
inline Fixed ComputeTerm(float weight, float activation) {
  return ToFixed(static_cast<double>(weight) * activation);
}

// A neuron is active if the result is above 0.
inline float ComputeActivation(Fixed sum, float bias, float threshold, float activation_cap) {
  // The mask is max(excess, 0) without an unpredictable branch.
  const Fixed excess = AddFixed(sum, ToFixed(bias) - ToFixed(threshold));
  return std::min(ToFloat(excess & ~(excess >> 63)), activation_cap);
}

// `sum` adds ComputeTerm(output_weight, activation) over the inputs and active hidden neurons.
inline float ComputeLogit(Fixed sum, float output_bias) {
  return ToFloat(AddFixed(sum, ToFixed(output_bias)));
}

// e^x with a relative error below 1e-15, for x clamped to [-700, 700].
double ComputeExponential(double x);

inline float ComputeScore(float logit) {
  return static_cast<float>(1 / (1 + ComputeExponential(-static_cast<double>(logit))));
}

// Backward pass.

// The derivative of the log loss by the logit. ToFixed of it is the row's output_bias gradient.
inline float ComputeOutputError(float logit, bool label) {
  return ComputeScore(logit) - (label ? 1.0F : 0.0F);
}

// Whether an error propagates through a hidden neuron.
inline bool IsInLinearRange(float activation, float activation_cap) {
  return activation > 0 && activation < activation_cap;
}

// One term of a hidden neuron's error: (output error, its output weight), and (target's error,
// weight) for each outgoing connection whose target is in the linear range.
inline Fixed ComputeErrorTerm(float error, float weight) {
  return ToFixed(std::clamp(static_cast<double>(error) * weight, -kMaxError, kMaxError));
}

// The error of a neuron in the linear range. ToFixed of it is the row's bias gradient.
inline float ComputeNeuronError(Fixed sum) {
  return std::clamp(ToFloat(sum), -static_cast<float>(kMaxError), static_cast<float>(kMaxError));
}

// One row's gradient of a connection (target's error, source's activation), or of an output weight
// (output error, the neuron's activation).
inline Fixed ComputeGradientTerm(float error, float activation) {
  return ToFixed(
      std::clamp(static_cast<double>(error) * activation, -kMaxGradientTerm, kMaxGradientTerm));
}

// Updates. A gradient of 0 changes nothing.

// `upper_bound` is 0 for the biases of a regulated layer.
inline float ApplyClippedSgd(float value, Fixed gradient, float rate, float clip,
                             float upper_bound = kMaxParameter) {
  if (gradient == 0) return value;
  return std::clamp(value - std::clamp(rate * ToFloat(gradient), -clip, clip), -kMaxParameter,
                    upper_bound);
}

struct AdagradParameter {
  float value = 0;
  float square_sum = 0;

  bool operator==(const AdagradParameter&) const = default;
};

inline AdagradParameter ApplyAdagrad(AdagradParameter parameter, Fixed gradient, float rate) {
  if (gradient == 0) return parameter;
  const float real_gradient = ToFloat(gradient);
  const float square_sum =
      std::min(parameter.square_sum + real_gradient * real_gradient, kMaxSquareSum);
  const float value = parameter.value - rate * real_gradient / std::sqrt(square_sum + 1);
  return {std::clamp(value, -kMaxParameter, kMaxParameter), square_sum};
}

// Digest: the sum, modulo 2^64, of one hash for each parameter.

using Digest = uint64_t;

enum class ParameterKind : uint32_t {
  kBias = kMaxNeuronCount,  // Indexed by neuron. An input neuron's bias is 0.
  kOutputWeight,            // Indexed by neuron.
  kOutputSquareSum,         // Indexed by neuron.
  kThreshold,               // Indexed by layer.
  kOutputBias,              // Index 0 is the value, and index 1 the square sum.
};

inline Digest HashConnection(NeuronId source, NeuronId target, float weight) {
  return MixBits(MixBits(uint64_t{source} << 32 | target) + std::bit_cast<uint32_t>(weight));
}

inline Digest HashParameter(ParameterKind kind, uint32_t index, float value) {
  return HashConnection(static_cast<uint32_t>(kind), index, value);
}

}  // namespace neurocut::model
