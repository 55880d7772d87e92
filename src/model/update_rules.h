// The update rules that a model's settings select. Like arithmetic.h, they give the same bits on
// every CPU, and log replay depends on every result. journal/update-rules.md has the measurements.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <optional>

#include "model/arithmetic.h"
#include "model/feed_discount.h"
#include "model/settings.h"

namespace neurocut::model {

// Packed Adagrad keeps a connection's square sum in the lowest 8 mantissa bits of its weight, so
// storage, deltas and checkpoints hold one float32 for each connection. The bits count steps of an
// eighth of a power of two above kMinPackedSquareSum. They change a weight by less than 2^-15 of
// it, and the forward pass does not remove them.
inline constexpr uint32_t kPackedSquareSumMask = 0xff;
inline constexpr float kMinPackedSquareSum = 0.125F;

inline float ClearPackedSquareSum(float weight) {
  return std::bit_cast<float>(std::bit_cast<uint32_t>(weight) & ~kPackedSquareSumMask);
}

inline float ApplyPackedAdagrad(float weight, Fixed gradient, float rate, float decay) {
  constexpr int kDroppedBitCount = 20;  // Of the square sum's 23 mantissa bits.
  constexpr auto kMinBits = std::bit_cast<uint32_t>(kMinPackedSquareSum);
  constexpr float kMaxWeight = kMaxParameter - 1;  // Leaves room for the packed bits.
  if (gradient == 0 || rate == 0) return weight;
  const auto weight_bits = std::bit_cast<uint32_t>(weight);
  const float real_gradient = ToFloat(gradient);
  const auto old_square_sum =
      std::bit_cast<float>(kMinBits + ((weight_bits & kPackedSquareSumMask) << kDroppedBitCount));
  const float square_sum =
      std::max(old_square_sum * (1 - decay) + real_gradient * real_gradient, kMinPackedSquareSum);
  const float value =
      std::clamp(ClearPackedSquareSum(weight) - rate * real_gradient / std::sqrt(square_sum),
                 -kMaxWeight, kMaxWeight);
  // Rounding to nearest would drop every small term. Dithered rounding keeps the sum unbiased.
  const auto dither = static_cast<uint32_t>(
      (static_cast<uint64_t>(gradient) + weight_bits) * kGoldenRatio64 >> (64 - kDroppedBitCount));
  const uint32_t packed_square_sum =
      std::min((std::bit_cast<uint32_t>(square_sum) - kMinBits + dither) >> kDroppedBitCount,
               kPackedSquareSumMask);
  const uint32_t rounded_bits = std::bit_cast<uint32_t>(value) + (kPackedSquareSumMask + 1) / 2;
  return std::bit_cast<float>((rounded_bits & ~kPackedSquareSumMask) | packed_square_sum);
}

// `layer` is that of the connection's target.
inline float UpdateConnectionWeight(float weight, Fixed gradient, const LayerSettings& layer) {
  return layer.has_packed_adagrad
             ? ApplyPackedAdagrad(weight, gradient, layer.connection_rate, layer.square_sum_decay)
             : ApplyClippedSgd(weight, gradient, layer.connection_rate, layer.clip);
}

inline AdagradParameter DecaySquareSum(AdagradParameter parameter, float decay) {
  return {parameter.value, parameter.square_sum * (1 - decay)};
}

inline AdagradParameter UpdateOutputWeight(AdagradParameter weight, Fixed gradient,
                                           const LayerSettings& layer) {
  if (gradient == 0) return weight;
  return ApplyAdagrad(DecaySquareSum(weight, layer.square_sum_decay), gradient, layer.output_rate);
}

// Computes the output errors of the rows of one step.
//
// With ModelSettings::has_base_rate_bias, output_bias is the log-odds of the labels so far, and its
// square_sum counts their rows. Until that estimate rests on enough rows, the error is mostly the
// estimate's, so the other parameters get a fraction of it.
class OutputErrorRule {
 public:
  struct RowErrors {
    float output_error = 0;  // To backpropagate.
    Fixed output_bias_gradient = 0;
    Fixed absolute_error = 0;  // The distance of the score from the label, without LabelWeights.
    Fixed extra_weight = 0;    // The sample weight less 1.
  };

  // `output_bias` is that of the version that the step evaluates. The step's `output_bias_rate`, if
  // given, replaces that of `settings`.
  OutputErrorRule(const ModelSettings& settings, AdagradParameter output_bias,
                  std::optional<float> output_bias_rate = std::nullopt,
                  LabelWeights label_weights = kFullLabelWeights);

  RowErrors ComputeErrors(float logit, bool label, float sample_weight = 1) const;

 private:
  bool has_base_rate_bias_;
  float base_rate_;
  float error_scale_;
  LabelWeights label_weights_;
};

// `gradient` sums RowErrors::output_bias_gradient over the step's rows, and `row_count` their
// sample weights.
AdagradParameter UpdateOutputBias(const ModelSettings& settings, AdagradParameter output_bias,
                                  Fixed gradient, double row_count);

}  // namespace neurocut::model
