#include "model/update_rules.h"

namespace neurocut::model {
namespace {

constexpr float kWarmUpRowCount = 64;
constexpr float kMinErrorScale = 0x1p-12F;
// The base rate follows about this many of the latest rows of the rarer label.
constexpr double kBaseRateWindow = 10'000;
// Within this bound, a float32 score differs from 1.
constexpr double kMaxBaseRateLogit = 16;

// Bisects, because the result of std::log depends on the library.
float ComputeLogOdds(double probability) {
  constexpr int kIterationCount = 32;
  double logit = 0;
  double step = kMaxBaseRateLogit;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    step /= 2;
    logit += probability * (1 + ComputeExponential(-logit)) > 1 ? step : -step;
  }
  return static_cast<float>(logit);
}

bool IsBaseRateTracked(const ModelSettings& settings, float output_bias_rate) {
  return settings.has_base_rate_bias && output_bias_rate > 0;
}

}  // namespace

OutputErrorRule::OutputErrorRule(const ModelSettings& settings, AdagradParameter output_bias,
                                 std::optional<float> output_bias_rate, LabelWeights label_weights)
    : has_base_rate_bias_(settings.has_base_rate_bias),
      base_rate_(ComputeScore(output_bias.value)),
      error_scale_(IsBaseRateTracked(settings, output_bias_rate.value_or(settings.output_bias_rate))
                       ? std::clamp(output_bias.square_sum / kWarmUpRowCount, kMinErrorScale, 1.0F)
                       : 1),
      label_weights_(label_weights) {}

OutputErrorRule::RowErrors OutputErrorRule::ComputeErrors(float logit, bool label,
                                                          float sample_weight) const {
  const float error = ComputeOutputError(logit, label);
  const float bias_error = has_base_rate_bias_ ? base_rate_ - (label ? 1.0F : 0.0F) : error;
  const float weight = label_weights_[label] * sample_weight;
  return {error * error_scale_ * weight, ToFixed(bias_error * weight),
          ToFixed(std::abs(error) * sample_weight), ToFixed(sample_weight) - ToFixed(1)};
}

AdagradParameter UpdateOutputBias(const ModelSettings& settings, AdagradParameter output_bias,
                                  Fixed gradient, double row_count) {
  if (!settings.has_base_rate_bias) {
    return ApplyAdagrad(output_bias, gradient, settings.output_bias_rate);
  }
  if (row_count == 0 || !IsBaseRateTracked(settings, settings.output_bias_rate)) return output_bias;
  const double old_rate = ComputeScore(output_bias.value);
  const double variance = old_rate * (1 - old_rate);
  const double old_row_count = output_bias.square_sum * variance > kBaseRateWindow
                                   ? kBaseRateWindow / variance
                                   : output_bias.square_sum;
  const double new_row_count = old_row_count + row_count;
  // The initial rate counts as one row, so that the rate is never 0 or 1.
  const double rate = old_rate - static_cast<double>(gradient) * 0x1p-32 / (new_row_count + 1);
  return {ComputeLogOdds(rate), static_cast<float>(new_row_count)};
}

}  // namespace neurocut::model
