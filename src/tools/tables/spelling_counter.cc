#include "tools/tables/spelling_counter.h"

#include <cmath>
#include <map>

#include "api/http/json_text.h"
#include "model/categories.h"

namespace neurocut::tools {
namespace {

using LabelCounts = SpellingCounter::LabelCounts;

constexpr size_t kMaxFractionCount = 1000;
constexpr size_t kMaxFractionBytes = 16;
// Equal rates reach this for fewer than 1 pair in a million.
constexpr double kMinLikelihoodRatioStatistic = 25;

double ComputeLogLikelihood(LabelCounts counts) {
  double sum = 0;
  for (const double count : counts) {
    if (count > 0) sum += count * std::log(count / (counts[0] + counts[1]));
  }
  return sum;
}

bool HaveDifferentRates(LabelCounts first, LabelCounts second) {
  const double gain = ComputeLogLikelihood(first) + ComputeLogLikelihood(second) -
                      ComputeLogLikelihood({first[0] + second[0], first[1] + second[1]});
  return 2 * gain >= kMinLikelihoodRatioStatistic;
}

}  // namespace

void SpellingCounter::AddCell(std::string_view text, bool label) {
  if (text == "None") {
    ++none_counts_[label];
  } else if (model::IsMissingValue(text)) {
    return;
  }
  ++present_counts_[label];
  if (text.size() > kMaxFractionBytes || !text.contains('.')) return;
  if (const auto found = fraction_counts_.find(absl::string_view(text.data(), text.size()));
      found != fraction_counts_.end()) {
    ++found->second[label];
  } else if (fraction_counts_.size() < kMaxFractionCount) {
    ++fraction_counts_[std::string(text)][label];
  }
}

std::optional<std::string> SpellingCounter::DescribeCollision(LabelCounts row_counts,
                                                              bool keeps_trailing_zeros) const {
  const auto count_missing = [&](bool label) {
    return row_counts[label] - std::min(row_counts[label], present_counts_[label]);
  };
  if (HaveDifferentRates(none_counts_, {count_missing(false), count_missing(true)})) {
    return R"("None" and a missing value have different label rates)";
  }
  const std::map<std::string, LabelCounts> sorted(fraction_counts_.begin(), fraction_counts_.end());
  const model::CategoryRules rules{.keeps_trailing_zeros = keeps_trailing_zeros};
  std::map<std::string, std::string> first_spellings;  // By canonical form.
  for (const auto& [text, counts] : sorted) {
    std::string buffer;
    const std::string& first =
        first_spellings
            .emplace(model::CanonicalizeCategory(text, buffer, rules).value_or(text), text)
            .first->second;
    if (!HaveDifferentRates(sorted.at(first), counts)) continue;
    return fmt::format("{} and {} have different label rates", api::QuoteExcerpt(first),
                       api::QuoteExcerpt(text));
  }
  return std::nullopt;
}

}  // namespace neurocut::tools
