#include "tools/inspect/network_draft.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "model/input_usage.h"
#include "model/quantile_scale.h"

namespace neurocut::tools {
namespace {

constexpr uint64_t kInputCountUnit = 100'000;
constexpr uint64_t kMinLinearInputCount = 1'000'000;
// A connected input takes about 330 bytes with 32 dense neurons. So a small model gets room for
// nearly 30 times its categories, and a large one for twice as many.
constexpr uint64_t kInputsPerCategoryOfSmallModel = 100;
constexpr uint64_t kInputsPerQuantile = 20;
constexpr uint64_t kMaxInputCountOfSmallModel = 2'000'000;
constexpr uint64_t kInputsPerCategoryOfLargeModel = 7;
constexpr uint64_t kMaxConnectedInputCount = 16'000'000;
constexpr uint64_t kMinIdCount = 1000;
// journal/bug-unseen-card-inherits-score.md has the measurements.
constexpr uint32_t kMaxIdHashCount = 3;
// With this share of compromised ids, tenfold growth needs all the room that a small model gets.
constexpr double kMaxCompromisedShare = 0.1;

// The dense layer dominates the cost of a row with many numeric fields, each of which has three
// connected inputs, and the memory of a model with many inputs.
uint32_t ChooseDenseNeuronCount(std::span<const DraftedField> fields,
                                uint64_t connected_input_count) {
  const auto numeric_count = std::ranges::count(fields, FieldKind::kNumeric, &DraftedField::kind);
  return numeric_count > 64 || connected_input_count > 2 * kMaxInputCountOfSmallModel ? 16 : 32;
}

}  // namespace

bool IsIdField(const DraftedField& field) {
  return field.kind == FieldKind::kCategorical &&
         field.column->values.distinct_count >= kMinIdCount;
}

NetworkDraft DraftNetwork(std::span<const DraftedField> fields, bool has_crosses,
                          double positive_share) {
  uint64_t category_count = 0;
  uint64_t id_count = 0;
  uint64_t quantile_count = 0;
  for (const DraftedField& field : fields) {
    if (field.kind == FieldKind::kCategorical) {
      category_count += field.column->values.distinct_count;
      if (IsIdField(field)) id_count += field.column->values.distinct_count;
    } else {
      quantile_count += model::kQuantileCount;
    }
  }
  const auto count_used_inputs = [&](uint32_t hash_count) {
    return category_count + (hash_count - 1) * id_count;
  };
  uint32_t hash_count = kMaxIdHashCount;
  while (hash_count > 1 &&
         kInputsPerCategoryOfLargeModel * count_used_inputs(hash_count) > kMaxConnectedInputCount) {
    --hash_count;
  }
  const uint64_t used_count = count_used_inputs(hash_count);
  // Each of a new id's hashes may collide, so a second factor keeps the probability that any does.
  // But only a collision with a compromised id matters, and few frauds mean few of those.
  const double rare_share = std::min(positive_share, 1 - positive_share);
  const auto collision_factor = static_cast<uint32_t>(
      std::clamp<double>(std::ceil(hash_count * rare_share / kMaxCompromisedShare), 1, hash_count));
  const uint64_t small_count =
      std::min(kInputsPerCategoryOfSmallModel * count_used_inputs(hash_count * collision_factor) +
                   kInputsPerQuantile * quantile_count,
               kMaxInputCountOfSmallModel);
  const uint64_t large_count = kInputsPerCategoryOfLargeModel * used_count;
  const uint64_t input_count =
      std::clamp(std::max(small_count, large_count) / kInputCountUnit * kInputCountUnit,
                 kInputCountUnit, kMaxConnectedInputCount);
  NetworkDraft network{.connected_input_count = static_cast<uint32_t>(input_count),
                       .linear_input_count = static_cast<uint32_t>(
                           std::max(kMinLinearInputCount, has_crosses ? input_count : 0)),
                       .dense_neuron_count = ChooseDenseNeuronCount(fields, input_count),
                       .id_hash_count = hash_count};
  const double used_share = 1 - std::exp(-static_cast<double>(used_count) / input_count);
  if (used_share > model::kMaxUsedInputShare) {
    network.warning = fmt::format(
        "about {} categories will use {:.0f}% of the {} connected inputs, so that many share a "
        "score; if the servers have the memory, raise network.neurons to {}",
        category_count, 100 * used_share, input_count, large_count + network.linear_input_count);
  }
  return network;
}

}  // namespace neurocut::tools
