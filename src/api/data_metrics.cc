#include "api/data_metrics.h"

#include <absl/strings/ascii.h>

#include <functional>
#include <limits>

#include "runtime/traffic_counters.h"

namespace neurocut::api {
namespace {

void AddScoreHistogram(const wire::TrafficCounts& counts, Families& families) {
  auto& family = AddFamily("score", "Scores in the responses to score requests.", families);
  family.type = prometheus::MetricType::Histogram;
  prometheus::ClientMetric::Histogram& histogram = family.metric.emplace_back().histogram;
  histogram.sample_sum = counts.score_sum();
  for (const uint64_t count : counts.score_counts()) {
    const size_t index = histogram.bucket.size();
    histogram.sample_count += count;
    histogram.bucket.push_back(
        {histogram.sample_count, index < runtime::kScoreBucketBounds.size()
                                     ? runtime::kScoreBucketBounds[index]
                                     : std::numeric_limits<double>::infinity()});
  }
}

}  // namespace

std::string GetProducerKindName(wire::ProducerReport::Kind kind) {
  return absl::AsciiStrToLower(wire::ProducerReport::Kind_Name(kind));
}

std::vector<std::string> ListFieldNames(const model::ModelSettings& settings) {
  if (!settings.features) return {};
  std::vector<std::string> names = settings.features->categorical;
  names.insert(names.end(), settings.features->numeric.begin(), settings.features->numeric.end());
  return names;
}

std::vector<std::string> ListCountedFields(const model::ModelSettings& settings) {
  return settings.features ? model::ListFieldsByAge(*settings.features)
                           : std::vector<std::string>();
}

void AppendProducerMetrics(const wire::ClusterReport& report, Families& families) {
  const auto add_family = [&](std::string_view name, std::string help, auto get_value) {
    auto& family = AddFamily(name, std::move(help), families);
    for (const wire::ProducerReport& producer : report.active_producers()) {
      AddSeries(
          family, std::invoke(get_value, producer.total()),
          {{"kind", GetProducerKindName(producer.kind())}, {"producer", producer.producer_id()}});
    }
  };
  add_family("producer_rows_total", "Applied rows.", &wire::LabelCounts::row_count);
  add_family("producer_positives_total", "Applied rows with label 1.",
             &wire::LabelCounts::positive_count);
  add_family("producer_log_loss_total", "Sum of the applied rows' score-before-learn log losses.",
             &wire::LabelCounts::log_loss_sum);
}

void AppendTrafficMetrics(const wire::TrafficCounts& counts, const model::ModelSettings& settings,
                          Families& families) {
  AddScoreHistogram(counts, families);
  const std::array operations = {std::pair("score", &counts.scored_fields()),
                                 std::pair("train", &counts.trained_fields())};
  auto& transactions = AddFamily("transactions_total", "Transactions in valid requests.", families);
  for (const auto& [operation, fields] : operations) {
    AddSeries(transactions, fields->transaction_count(), {{"operation", operation}});
  }
  const std::vector<std::string> names = ListCountedFields(settings);
  auto& absent = AddFamily("absent_values_total", "Transactions that lack the field.", families);
  for (const auto& [operation, fields] : operations) {
    for (size_t index = 0;
         const uint64_t count : runtime::ListAbsentCounts(*fields, names.size())) {
      AddSeries(absent, count, {{"field", names[index++]}, {"operation", operation}});
    }
  }
}

}  // namespace neurocut::api
