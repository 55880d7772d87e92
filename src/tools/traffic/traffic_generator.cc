#include "tools/traffic/traffic_generator.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/random.h"
#include "tools/traffic/zipf.h"

namespace neurocut::tools {
namespace {

constexpr uint32_t kMinSmallValueCount = 4;
constexpr uint32_t kMaxSmallValueCount = 34;
constexpr double kMinLargeValueCount = 100;
constexpr double kLargeValueCountLogRange = 11.512925464970229;  // ln(10 million / 100).

// A numeric value is an amount of cents, from 1.00 to about 5,000.00.
constexpr uint32_t kMinCents = 100;
constexpr uint32_t kAmountCount = 5'000;
constexpr uint32_t kCentsPerRank = 100;

constexpr size_t kMaxValueTextSize = 12;

constexpr double kPositiveRate = 0.022;
constexpr size_t kMaxPairCount = 8;
// Standard deviations of the logit. The effect of one field is limited, so that a new most frequent
// value cannot move the positive rate out of [1%, 4%].
constexpr double kFieldEffectDeviation = 1.1;
constexpr double kMaxSingleFieldDeviation = 0.3;
constexpr double kSinglePairDeviation = 0.4;

using FieldValues = absl::InlinedVector<uint32_t, 512>;

// The position of `index` in [0, count - 1], as a fraction.
double GetFraction(size_t index, size_t count) {
  return count > 1 ? static_cast<double>(index) / static_cast<double>(count - 1) : 0.5;
}

uint32_t GetCategoricalValueCount(size_t index, size_t small_count, size_t large_count) {
  if (index < small_count) {
    return kMinSmallValueCount + std::lround((kMaxSmallValueCount - kMinSmallValueCount) *
                                             GetFraction(index, small_count));
  }
  const double exponent = kLargeValueCountLogRange * GetFraction(index - small_count, large_count);
  return std::lround(kMinLargeValueCount * model::ComputeExponential(exponent));
}

// Uniform with mean 0 and variance 1.
double HashToEffect(uint64_t key) {
  constexpr double kSquareRootOf3 = 1.7320508075688772;
  return static_cast<double>(static_cast<int64_t>(MixBits(key))) * (0x1p-63 * kSquareRootOf3);
}

double ConvertOddsToProbability(double odds) { return odds / (1 + odds); }

// Writes 8 bytes, and returns the end of the digits. Requires `value` < 10^8. Unlike to_chars it
// has no branch on the number of digits, which is unpredictable here.
inline char* FormatInteger(uint32_t value, char* output) {
  // Each step splits every lane into its quotient and remainder, in lanes of half the width.
  const uint64_t quads = value / 10'000 | uint64_t{value % 10'000} << 32;
  const uint64_t hundreds = (quads * 10'486 >> 20) & 0x0000007f0000007f;
  const uint64_t pairs = hundreds | (quads - 100 * hundreds) << 16;
  const uint64_t tens = (pairs * 103 >> 10) & 0x000f000f000f000f;
  const uint64_t digits = tens | (pairs - 10 * tens) << 8;
  const int leading_zero_count = std::countr_zero(digits | uint64_t{1} << 56) / 8;
  const uint64_t text = (digits | 0x3030303030303030) >> 8 * leading_zero_count;
  std::memcpy(output, &text, sizeof(text));
  return output + sizeof(text) - leading_zero_count;
}

// Writes up to 10 bytes. A timestamp's `value` selects an hour of one week, in Unix seconds.
inline char* FormatCategory(uint32_t value, bool is_timestamp, char* output) {
  if (!is_timestamp) return FormatInteger(value, output);
  return fmt::format_to(output, "{}", 1'700'000'000 + value % (7 * 24) * 3600);
}

// Copies whole words, so both buffers need room up to a multiple of 8 bytes.
char* CopyWords(const char* source, size_t size, char* output) {
  size_t offset = 0;
  do {
    std::memcpy(output + offset, source + offset, sizeof(uint64_t));
    offset += sizeof(uint64_t);
  } while (offset < size);
  return output + size;
}

}  // namespace

TrafficGenerator::TrafficGenerator(const model::FeatureSettings& features, uint32_t input_count,
                                   uint64_t seed)
    : encoder_(features, input_count), seed_(MixBits(seed)) {
  NEUROCUT_CHECK(!encoder_.fields().empty());
  const size_t small_count = features.categorical.size() / 3;
  const size_t large_count = features.categorical.size() - small_count;
  for (const model::Field& field : encoder_.fields()) {
    const std::string prefix =
        (field.index == 0 ? "{" : ",") + nlohmann::json(field.name).dump() + ":";
    fields_.push_back({
        .json_prefix = prefix + std::string(sizeof(uint64_t), ' '),
        .json_prefix_size = prefix.size(),
        .value_count = field.is_numeric
                           ? kAmountCount
                           : GetCategoricalValueCount(field.index, small_count, large_count),
        .is_numeric = field.is_numeric,
        .is_timestamp = field.is_timestamp,
        .has_drift = !field.is_numeric && field.index >= small_count,
        .seed = CombineHashes(seed_, field.index),
    });
    max_json_size_ += prefix.size() + kMaxValueTextSize;
  }
  odds_scale_ = CalibrateOddsScale();
}

uint64_t TrafficGenerator::HashRow(TrafficStream stream, uint64_t row_index) const {
  return CombineHashes(CombineHashes(~seed_, stream.id), row_index);
}

void TrafficGenerator::DrawValues(TrafficStream stream, uint64_t row_index,
                                  std::span<uint32_t> values) const {
  Random random(HashRow(stream, row_index));
  const uint64_t period_index = row_index / stream.drift_period;
  const uint64_t period_offset = row_index % stream.drift_period;
  for (size_t index = 0; index < fields_.size(); ++index) {
    const FieldDistribution& field = fields_[index];
    uint32_t value = DrawZipfRank(random, field.value_count) - 1;
    if (field.is_numeric) {
      value = kMinCents + value * kCentsPerRank + random.DrawBelow(kCentsPerRank);
    } else if (field.has_drift) {
      // Each drift moves every value down by one rank, and the rarest value to rank 1. Each field
      // drifts at its own offset in the period.
      const bool has_drifted = period_offset > ScaleToRange(field.seed, stream.drift_period);
      const auto shift = static_cast<uint32_t>((field.seed >> 40) + period_index + has_drifted);
      value = (shift + field.value_count - value) % field.value_count;
    }
    values[index] = value;
  }
}

double TrafficGenerator::SumEffects(std::span<const uint32_t> values) const {
  const auto get_key = [&](size_t index) {
    const uint32_t value = values[index];
    return fields_[index].seed + (fields_[index].is_numeric ? std::bit_width(value) : value);
  };
  double field_sum = 0;
  for (size_t index = 0; index < fields_.size(); ++index) field_sum += HashToEffect(get_key(index));
  // The pairs are adjacent fields from the start, where the small fields are.
  double pair_sum = 0;
  for (size_t pair = 0; pair < std::min(kMaxPairCount, fields_.size() / 2); ++pair) {
    pair_sum += HashToEffect(MixBits(get_key(2 * pair)) + get_key(2 * pair + 1));
  }
  const double field_deviation =
      std::min(kMaxSingleFieldDeviation, kFieldEffectDeviation / std::sqrt(fields_.size()));
  return field_sum * field_deviation + pair_sum * kSinglePairDeviation;
}

// Solves for the scale at which the mean probability of a sample is kPositiveRate.
double TrafficGenerator::CalibrateOddsScale() const {
  constexpr size_t kSampleCount = 8192;
  constexpr int kIterationCount = 12;
  constexpr TrafficStream kSampleStream = {.id = ~uint64_t{0}, .drift_period = 256};
  FieldValues values(fields_.size());
  std::vector<double> unscaled_odds(kSampleCount);
  for (size_t row_index = 0; row_index < kSampleCount; ++row_index) {
    DrawValues(kSampleStream, row_index, values);
    unscaled_odds[row_index] = model::ComputeExponential(SumEffects(values));
  }
  double scale = kPositiveRate;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    double positive_count = 0;
    for (const double odds : unscaled_odds) {
      positive_count += ConvertOddsToProbability(odds * scale);
    }
    scale *= kPositiveRate * kSampleCount / positive_count;
  }
  return scale;
}

bool TrafficGenerator::DrawLabel(TrafficStream stream, uint64_t row_index,
                                 std::span<const uint32_t> values) const {
  const double odds = odds_scale_ * model::ComputeExponential(SumEffects(values));
  return Random(~HashRow(stream, row_index)).DrawBool(ConvertOddsToProbability(odds));
}

void TrafficGenerator::FormatValues(std::span<const uint32_t> values, std::string& json) const {
  const size_t old_size = json.size();
  json.resize(old_size + max_json_size_);
  char* output = json.data() + old_size;
  for (size_t index = 0; index < values.size(); ++index) {
    const uint32_t value = values[index];
    const FieldDistribution& field = fields_[index];
    output = CopyWords(field.json_prefix.data(), field.json_prefix_size, output);
    if (field.is_numeric) {
      output = FormatInteger(value / 100, output);
      *output++ = '.';
      *output++ = static_cast<char>('0' + value / 10 % 10);
      *output++ = static_cast<char>('0' + value % 10);
    } else {
      *output++ = '"';
      output = FormatCategory(value, field.is_timestamp, output);
      *output++ = '"';
    }
  }
  *output++ = '}';
  json.resize(output - json.data());
}

void TrafficGenerator::EncodeValues(std::span<const uint32_t> values, model::RowBatch& rows) const {
  thread_local model::PartialRow row;
  for (const model::Field& field : encoder_.fields()) {
    const uint32_t value = values[field.index];
    if (field.is_numeric) {
      // The correctly rounded quotient is also the result of parsing the decimal text.
      encoder_.AddNumber(field, value / 100.0, row);
    } else {
      std::array<char, kMaxValueTextSize> buffer;
      const std::string_view text(buffer.data(),
                                  FormatCategory(value, field.is_timestamp, buffer.data()));
      NEUROCUT_CHECK(encoder_.AddText(field, text, row).ok());
    }
  }
  encoder_.FinishRow(row, rows);
}

void TrafficGenerator::AppendJson(TrafficStream stream, uint64_t row_index,
                                  std::string& json) const {
  FieldValues values(fields_.size());
  DrawValues(stream, row_index, values);
  FormatValues(values, json);
}

bool TrafficGenerator::AppendLabelledJson(TrafficStream stream, uint64_t row_index,
                                          std::string& json) const {
  FieldValues values(fields_.size());
  DrawValues(stream, row_index, values);
  FormatValues(values, json);
  return DrawLabel(stream, row_index, values);
}

void TrafficGenerator::AppendRows(TrafficStream stream, uint64_t first_row, uint64_t row_count,
                                  model::RowBatch& rows) const {
  FieldValues values(fields_.size());
  for (uint64_t offset = 0; offset < row_count; ++offset) {
    DrawValues(stream, first_row + offset, values);
    EncodeValues(values, rows);
  }
}

void TrafficGenerator::AppendLabelledRows(TrafficStream stream, uint64_t first_row,
                                          uint64_t row_count, model::LabelledRows& rows) const {
  FieldValues values(fields_.size());
  for (uint64_t offset = 0; offset < row_count; ++offset) {
    DrawValues(stream, first_row + offset, values);
    EncodeValues(values, rows.rows);
    rows.labels.push_back(DrawLabel(stream, first_row + offset, values) ? 1 : 0);
  }
}

}  // namespace neurocut::tools
