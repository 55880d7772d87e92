#include "tools/inspect/field_effects.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace neurocut::tools {
namespace {

// The inverse variance of a key's effect on the logit, before any row is seen.
constexpr double kPriorPrecision = 5;
constexpr int kBackfitPassCount = 6;
constexpr size_t kMaxPairedFieldCount = 32;
constexpr size_t kMaxPairCount = 64;
constexpr double kMinPairZScore = 2.5;
constexpr double kMaxEffectVariance = 4;
constexpr double kMinCommonKeyShare = 0.9;
constexpr double kMinAbsenceZScore = 10;  // Chance gives it to about 1 field in 10,000.

// The first and second derivative of a row's log loss by its logit.
struct Residual {
  float gradient = 0;
  float curvature = 0;
};

Residual ComputeResidual(double odds, uint8_t label) {
  const double score = odds / (1 + odds);
  return {static_cast<float>(score - label), static_cast<float>(score * (1 - score))};
}

double ComputeBaseOdds(std::span<const uint8_t> labels) {
  const double positive_count = std::ranges::count(labels, 1);
  return (positive_count + 0.5) / (labels.size() - positive_count + 0.5);
}

struct Effect {
  double gain = 0;  // Proportional to the fall in log loss on new rows. Its mean is 0 for noise.
  double z_score = 0;
  double variance = 0;  // Of the keys' effects on the logit.
  double match_probability = 0;
};

// Sums the products of the gradients of different rows with one key. Leaving out a row's product
// with itself keeps a column of rare keys from looking predictive. The rows with `ignored_key`
// count as absent.
Effect MeasureEffect(const KeyColumn& column, std::span<const Residual> residuals,
                     uint32_t ignored_key = 0) {
  struct Sums {
    double row_count = 0;
    double gradient = 0;
    double squared_gradient = 0;
    double curvature = 0;
    double squared_curvature = 0;
  };
  std::vector<Sums> sums_by_key(column.key_count);
  for (size_t row = 0; row < residuals.size(); ++row) {
    const double gradient = residuals[row].gradient;
    const double curvature = residuals[row].curvature;
    Sums& sums = sums_by_key[column.keys[row]];
    sums.row_count += 1;
    sums.gradient += gradient;
    sums.squared_gradient += gradient * gradient;
    sums.curvature += curvature;
    sums.squared_curvature += curvature * curvature;
  }
  sums_by_key[ignored_key] = {};
  Effect effect;
  double gain_per_variance = 1;
  double noise_variance = 1e-9;
  for (const Sums& sums : std::span(sums_by_key).subspan(1)) {
    const double precision = sums.curvature + kPriorPrecision;
    const double information = sums.curvature * sums.curvature - sums.squared_curvature;
    const double row_share = sums.row_count / residuals.size();
    effect.gain += (sums.gradient * sums.gradient - sums.squared_gradient) / precision;
    effect.match_probability += row_share * row_share;
    gain_per_variance += information / precision;
    noise_variance += 2 * information / (precision * precision);
  }
  effect.z_score = effect.gain / std::sqrt(noise_variance);
  effect.variance = std::clamp(effect.gain / gain_per_variance, 0.0, kMaxEffectVariance);
  return effect;
}

// A field without an effect of its own keeps about half of the weight, for its interactions.
double ComputeFieldWeight(const Effect& effect) {
  return std::pow((effect.variance + 0.05) / 0.35, 0.35);
}

// Returns 0 unless a minority of the rows lack the field, and their label rate differs. If most
// rows lack it, the inputs of its values already mark the minority.
double ComputeAbsentWeight(const KeyColumn& column, std::span<const Residual> residuals) {
  const size_t absent_count = std::ranges::count(column.keys, 0);
  if (absent_count == 0 || 2 * absent_count > column.keys.size()) return 0;
  KeyColumn absence{.key_count = 2};
  absence.keys.reserve(column.keys.size());
  for (const uint32_t key : column.keys) absence.keys.push_back(key == 0 ? 1 : 0);
  const Effect effect = MeasureEffect(absence, residuals);
  if (effect.z_score < kMinAbsenceZScore) return 0;
  return ComputeFieldWeight(effect) * (1 - effect.match_probability);
}

// Returns 0 if there is none.
uint32_t FindCommonKey(const KeyColumn& column) {
  std::vector<uint32_t> row_counts(column.key_count);
  for (const uint32_t key : column.keys) ++row_counts[key];
  const auto largest = std::ranges::max_element(row_counts);
  return *largest >= kMinCommonKeyShare * column.keys.size() ? largest - row_counts.begin() : 0;
}

// Fits a logistic regression on the keys by one Newton step for each column in turn.
std::vector<Residual> FitAdditiveModel(std::span<const KeyColumn> columns,
                                       std::span<const uint8_t> labels, double base_odds) {
  std::vector<double> odds(labels.size(), base_odds);
  std::vector<std::vector<double>> weights_by_column(columns.size());
  for (size_t update = 0; update < kBackfitPassCount * columns.size(); ++update) {
    const auto& [keys, key_count] = columns[update % columns.size()];
    std::vector<double>& weights = weights_by_column[update % columns.size()];
    weights.resize(key_count);
    std::vector<Residual> sums(key_count);
    for (size_t row = 0; row < labels.size(); ++row) {
      const auto [gradient, curvature] = ComputeResidual(odds[row], labels[row]);
      sums[keys[row]].gradient += gradient;
      sums[keys[row]].curvature += curvature;
    }
    std::vector<double> factors(key_count);
    for (uint32_t key = 0; key < key_count; ++key) {
      const double change = std::clamp(-(sums[key].gradient + kPriorPrecision * weights[key]) /
                                           (sums[key].curvature + kPriorPrecision),
                                       -1.0, 1.0);
      weights[key] += change;
      factors[key] = std::exp(change);
    }
    for (size_t row = 0; row < labels.size(); ++row) odds[row] *= factors[keys[row]];
  }
  std::vector<Residual> residuals(labels.size());
  std::ranges::transform(odds, labels, residuals.begin(), ComputeResidual);
  return residuals;
}

KeyColumn CrossColumns(const KeyColumn& first, const KeyColumn& second) {
  std::vector<uint64_t> values(first.keys.size());
  std::ranges::transform(first.keys, second.keys, values.begin(),
                         [&](uint64_t left, uint64_t right) {
                           return left == 0 || right == 0 ? 0 : left * second.key_count + right;
                         });
  const uint64_t key_count = uint64_t{first.key_count} * second.key_count;
  if (key_count > values.size()) return AssignKeys(values);
  return {{values.begin(), values.end()}, static_cast<uint32_t>(key_count)};
}

// `residuals` are those of an additive model, so that a pair's effect is its interaction.
std::vector<FieldEffects::Pair> SelectPairs(std::span<const KeyColumn> columns,
                                            std::span<const Effect> field_effects,
                                            std::span<const Residual> residuals,
                                            ThreadPool& threads) {
  std::vector<size_t> indices(columns.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, {}, [&](size_t index) { return -field_effects[index].gain; });
  indices.resize(std::min(indices.size(), kMaxPairedFieldCount));
  std::vector<std::pair<FieldEffects::Pair, Effect>> candidates;
  for (const size_t first : indices) {
    for (const size_t second : indices) {
      if (first < second) candidates.push_back({{first, second}, {}});
    }
  }
  threads.RunTasks(candidates.size(), [&](size_t index, size_t /*thread_index*/) {
    auto& [pair, effect] = candidates[index];
    effect = MeasureEffect(CrossColumns(columns[pair.first_index], columns[pair.second_index]),
                           residuals);
    pair.weight = 5 * std::pow(effect.variance, 0.4) * (1 - effect.match_probability);
  });
  std::ranges::stable_sort(candidates, {}, [](const auto& entry) { return -entry.second.gain; });
  std::vector<FieldEffects::Pair> pairs;
  for (const auto& [pair, effect] : candidates) {
    if (effect.z_score > kMinPairZScore && pairs.size() < kMaxPairCount) pairs.push_back(pair);
  }
  return pairs;
}

}  // namespace

double EstimateRecurringWeightGain(const KeyColumn& column, const KeyColumn& groups,
                                   std::span<const uint8_t> labels) {
  // The rows with one key and group become one row, whose product with itself MeasureEffect omits.
  KeyColumn merged_column{.key_count = column.key_count};
  for (uint32_t key = 0; key < column.key_count; ++key) {
    merged_column.keys.insert(merged_column.keys.end(), groups.key_count, key);
  }
  std::vector<Residual> sums(merged_column.keys.size());
  const double base_odds = ComputeBaseOdds(labels);
  for (size_t row = 0; row < labels.size(); ++row) {
    const auto [gradient, curvature] = ComputeResidual(base_odds, labels[row]);
    Residual& sum = sums[column.keys[row] * groups.key_count + groups.keys[row]];
    sum.gradient += gradient;
    sum.curvature += curvature;
  }
  return ComputeFieldWeight(MeasureEffect(merged_column, sums)) - ComputeFieldWeight({});
}

KeyColumn AssignKeys(std::span<const uint64_t> values) {
  absl::flat_hash_map<uint64_t, uint32_t> keys_by_value = {{0, 0}};
  KeyColumn column;
  column.keys.reserve(values.size());
  for (const uint64_t value : values) {
    column.keys.push_back(keys_by_value.try_emplace(value, keys_by_value.size()).first->second);
  }
  column.key_count = keys_by_value.size();
  return column;
}

FieldEffects EstimateFieldEffects(std::span<const KeyColumn> columns,
                                  std::span<const uint8_t> labels, ThreadPool& threads) {
  const double base_odds = ComputeBaseOdds(labels);
  std::vector<Residual> residuals(labels.size());
  std::ranges::transform(labels, residuals.begin(),
                         [&](uint8_t label) { return ComputeResidual(base_odds, label); });
  std::vector<Effect> effects;
  FieldEffects result;
  for (const KeyColumn& column : columns) {
    const Effect& effect = effects.emplace_back(MeasureEffect(column, residuals));
    FieldEffects::Field& field = result.fields.emplace_back(
        ComputeFieldWeight(effect), effect.match_probability, FindCommonKey(column));
    field.absent_weight = ComputeAbsentWeight(column, residuals);
    if (field.common_key == 0) continue;
    // The common key has nearly the base rate, and would hide the variance of the others.
    field.rare_weight = ComputeFieldWeight(MeasureEffect(column, residuals, field.common_key));
  }
  result.pairs =
      SelectPairs(columns, effects, FitAdditiveModel(columns, labels, base_odds), threads);
  return result;
}

}  // namespace neurocut::tools
