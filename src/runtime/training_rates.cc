#include "runtime/training_rates.h"

#include <tuple>

#include "model/settings_checks.h"

namespace neurocut::runtime {
namespace {

Status ValidateRateChange(const wire::RateChange& change, uint32_t layer_count) {
  constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
  for (const auto& [name, value, max_value] :
       {std::tuple("connection_rate", change.connection_rate(), model::kMaxRate),
        std::tuple("bias_rate", change.bias_rate(), model::kMaxRate),
        std::tuple("clip", change.clip(), model::kMaxParameter),
        std::tuple("output_rate", change.output_rate(), model::kMaxRate),
        std::tuple("output_bias_rate", change.output_bias_rate(), model::kMaxRate)}) {
    if (!std::signbit(value) && value <= max_value) continue;
    return MakeError(kInvalid, "{} is {}; it must be from 0 to {}", name, value, max_value);
  }
  const bool has_hidden_rate =
      change.has_connection_rate() || change.has_bias_rate() || change.has_clip();
  if (!has_hidden_rate && !change.has_output_rate()) {
    if (change.has_output_bias_rate() && !change.has_layer()) return OkStatus();
    return MakeError(kInvalid, "no rate is given{}", change.has_layer() ? " for the layer" : "");
  }
  if (change.layer() >= layer_count) {
    return MakeError(kInvalid, "layer is {}, but the model has the layers 0 to {}", change.layer(),
                     layer_count - 1);
  }
  if (change.has_layer() ? change.layer() == 0 && has_hidden_rate : layer_count == 1) {
    return MakeError(kInvalid, "the input layer has only an output_rate, which needs layer 0");
  }
  return OkStatus();
}

}  // namespace

wire::TrainingRates GetRates(const model::ModelSettings& settings) {
  wire::TrainingRates rates;
  rates.set_output_bias_rate(settings.output_bias_rate);
  for (const model::LayerSettings& layer : settings.layers) {
    wire::TrainingRates::Layer& layer_rates = *rates.add_layers();
    layer_rates.set_connection_rate(layer.connection_rate);
    layer_rates.set_bias_rate(layer.bias_rate);
    layer_rates.set_clip(layer.clip);
    layer_rates.set_output_rate(layer.output_rate);
  }
  return rates;
}

wire::TrainingRates GetRates(const model::ModelSettings& settings, const wire::Record& record) {
  return record.has_rates() ? record.rates() : GetRates(settings);
}

model::ModelSettings ReplaceRates(model::ModelSettings settings, const wire::TrainingRates& rates) {
  if (rates.layers().empty()) return settings;
  NEUROCUT_CHECK(rates.layers_size() == std::ssize(settings.layers));
  settings.output_bias_rate = rates.output_bias_rate();
  for (int index = 0; model::LayerSettings & layer : settings.layers) {
    const wire::TrainingRates::Layer& layer_rates = rates.layers(index++);
    layer.connection_rate = layer_rates.connection_rate();
    layer.bias_rate = layer_rates.bias_rate();
    layer.clip = layer_rates.clip();
    layer.output_rate = layer_rates.output_rate();
  }
  return settings;
}

StatusOr<wire::TrainingRates> ChangeRates(wire::TrainingRates rates,
                                          const wire::RateChange& change) {
  RETURN_IF_ERROR(ValidateRateChange(change, rates.layers_size()));
  if (change.has_output_bias_rate()) rates.set_output_bias_rate(change.output_bias_rate());
  for (int index = 0; index < rates.layers_size(); ++index) {
    if (change.has_layer() ? std::cmp_not_equal(index, change.layer()) : index == 0) continue;
    wire::TrainingRates::Layer& layer = *rates.mutable_layers(index);
    if (change.has_connection_rate()) layer.set_connection_rate(change.connection_rate());
    if (change.has_bias_rate()) layer.set_bias_rate(change.bias_rate());
    if (change.has_clip()) layer.set_clip(change.clip());
    if (change.has_output_rate()) layer.set_output_rate(change.output_rate());
  }
  return rates;
}

}  // namespace neurocut::runtime
