#include "api/data_status.h"

#include <nlohmann/json.hpp>
#include <numeric>

#include "api/data_metrics.h"
#include "api/input_usage.h"
#include "model/input_usage.h"
#include "runtime/traffic_counters.h"

namespace neurocut::api {
namespace {

using Json = nlohmann::ordered_json;

// The same limits as in packaging/prometheus/alerts.yml; see journal/training-alerts.md.
constexpr double kMinBaselineRowCount = 1000;
constexpr double kMinCountChange = 20;
constexpr double kPositiveFallFactor = 10;
constexpr double kPositiveRiseFactor = 4;
constexpr double kScoreShiftFactor = 3;
constexpr double kMinPresentRatio = 0.75;

// `count` of `row_count` rows have some property.
struct Share {
  double GetValue() const { return count / row_count; }
  Share GetComplement() const { return {row_count - count, row_count}; }

  double count = 0;
  double row_count = 0;
};

Share GetPositiveShare(const wire::LabelCounts& counts) {
  return Share(counts.positive_count(), counts.row_count());
}

Share GetMeanScore(const wire::TrafficCounts& counts) {
  return Share(counts.score_sum(),
               std::reduce(counts.score_counts().begin(), counts.score_counts().end()));
}

// Whether the odds have risen by `factor`, and the count by more than chance explains.
bool HasRisen(Share recent, Share earlier, double factor) {
  if (earlier.row_count < kMinBaselineRowCount) return false;
  const double share = (earlier.count + 1) / (earlier.row_count + 2);
  return recent.count > recent.row_count * share + kMinCountChange &&
         recent.count * (1 - share) > factor * (recent.row_count - recent.count) * share;
}

bool HasFallen(Share recent, Share earlier, double factor) {
  return HasRisen(recent.GetComplement(), earlier.GetComplement(), factor);
}

void AddWarning(std::string_view subject, Share recent, Share earlier, Json& warnings) {
  warnings.push_back(fmt::format("{} went from {:.3g}% to {:.3g}%", subject,
                                 100 * earlier.GetValue(), 100 * recent.GetValue()));
}

Json DescribeLabels(const wire::LabelCounts& counts) {
  return {{"rows", counts.row_count()},
          {"positives", counts.positive_count()},
          {"log_loss_sum", counts.log_loss_sum()}};
}

Json DescribeProducers(const wire::ClusterReport& report, Json& warnings) {
  wire::LabelCounts cluster_earlier;
  for (const wire::ProducerReport& producer : report.active_producers()) {
    runtime::AddLabelCounts(producer.earlier(), 1, cluster_earlier);
  }
  Json producers = Json::array();
  for (const wire::ProducerReport& producer : report.active_producers()) {
    wire::LabelCounts recent = producer.total();
    runtime::AddLabelCounts(producer.earlier(), -1, recent);
    producers.push_back({{"id", producer.producer_id()},
                         {"kind", GetProducerKindName(producer.kind())},
                         {"idle_seconds", producer.idle_seconds()},
                         {"recent", DescribeLabels(recent)},
                         {"earlier", DescribeLabels(producer.earlier())}});
    const Share share = GetPositiveShare(recent);
    // A light feed of positives must not be compared with the cluster.
    const bool has_history = producer.earlier().row_count() >= kMinBaselineRowCount ||
                             producer.earlier().positive_count() >= kMinCountChange;
    const Share baseline = GetPositiveShare(has_history ? producer.earlier() : cluster_earlier);
    if (HasRisen(share, baseline, kPositiveRiseFactor) ||
        HasFallen(share, baseline, kPositiveFallFactor)) {
      AddWarning(fmt::format("positive labels of producer {:?}", producer.producer_id()), share,
                 baseline, warnings);
    }
  }
  return producers;
}

Json DescribeScores(const wire::TrafficCounts& recent, const wire::TrafficCounts& earlier,
                    Json& warnings) {
  const Share mean = GetMeanScore(recent);
  const Share baseline = GetMeanScore(earlier);
  if (HasRisen(mean, baseline, kScoreShiftFactor) || HasFallen(mean, baseline, kScoreShiftFactor)) {
    AddWarning("the mean score", mean, baseline, warnings);
  }
  const auto describe_histogram = [](const wire::TrafficCounts& counts) {
    std::vector<uint64_t> buckets(counts.score_counts().begin(), counts.score_counts().end());
    buckets.resize(runtime::kScoreBucketBounds.size() + 1);
    return Json{{"counts", buckets}, {"sum", counts.score_sum()}};
  };
  return {{"bounds", runtime::kScoreBucketBounds},
          {"recent", describe_histogram(recent)},
          {"earlier", describe_histogram(earlier)}};
}

Json DescribeAbsentValues(const wire::FieldCounts& recent, const wire::FieldCounts& earlier,
                          std::span<const std::string> names, std::string_view operation,
                          Json& warnings) {
  const std::vector<uint64_t> recent_counts = runtime::ListAbsentCounts(recent, names.size());
  const std::vector<uint64_t> earlier_counts = runtime::ListAbsentCounts(earlier, names.size());
  for (size_t index = 0;
       index < names.size() && earlier.transaction_count() >= kMinBaselineRowCount; ++index) {
    const Share absent(recent_counts[index], recent.transaction_count());
    const Share baseline(earlier_counts[index], earlier.transaction_count());
    const double expected_present_count = absent.row_count * (1 - baseline.GetValue());
    if (absent.GetComplement().count <
        kMinPresentRatio * expected_present_count - kMinCountChange) {
      AddWarning(fmt::format("absent values of field {:?} in {} requests", names[index], operation),
                 absent, baseline, warnings);
    }
  }
  return {{"recent", {{"rows", recent.transaction_count()}, {"absent", recent_counts}}},
          {"earlier", {{"rows", earlier.transaction_count()}, {"absent", earlier_counts}}}};
}

}  // namespace

void AddDataStatus(const wire::ClusterReport& report, const model::ModelSettings& settings,
                   const runtime::Topology& topology, Json& status) {
  const wire::TrafficCounts& earlier = report.traffic().earlier();
  wire::TrafficCounts recent = report.traffic().total();
  runtime::AddTrafficCounts(earlier, -1, recent);
  const std::vector<std::string> names = ListCountedFields(settings);
  Json warnings = Json::array();
  status["active_producers"] = DescribeProducers(report, warnings);
  status["scores"] = DescribeScores(recent, earlier, warnings);
  status["fields"] = {
      {"names", names},
      {"score", DescribeAbsentValues(recent.scored_fields(), earlier.scored_fields(), names,
                                     "score", warnings)},
      {"train", DescribeAbsentValues(recent.trained_fields(), earlier.trained_fields(), names,
                                     "train", warnings)}};
  const std::optional<double> used_share = EstimateUsedInputShare(report, topology);
  status["used_input_share"] = used_share ? Json(*used_share) : Json();
  if (used_share > model::kMaxUsedInputShare) {
    warnings.push_back(fmt::format(
        "{:.0f}% of the inputs are in use, so that share of new values inherits the score of "
        "another; draft a model with more neurons",
        100 * *used_share));
  }
  status["data_warnings"] = std::move(warnings);
}

}  // namespace neurocut::api
