#include "tools/ingest/progress_reporter.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

#include "api/metric_families.h"

namespace neurocut::tools::ingest {
namespace {

constexpr Duration kUpdateInterval = 200ms;
constexpr Duration kLineInterval = 5s;

api::Labels MakeLabels(const TopicPartition& partition) {
  return {{"topic", partition.topic}, {"partition", std::to_string(partition.index)}};
}

void AddCountFamilies(const IngestCounts& counts, api::Families& families) {
  auto& rows = api::AddFamily("ingest_rows_total", "Learned rows.", families);
  for (const int label : {0, 1}) {
    api::AddSeries(rows, counts.learned_rows[label], {{"label", std::to_string(label)}});
  }
  for (const auto& [name, help, count] :
       {std::tuple("dead_letters", "Malformed or refused messages.", counts.dead_letters),
        {"empty_messages", "Messages without a value.", counts.empty_messages},
        {"skipped_offsets", "Offsets that an option excludes.", counts.skipped_offsets},
        {"joined_rows", "Learned rows with a label of the labels topic.", counts.joined_rows},
        {"labels", "Labels read from the labels topic.", counts.labels},
        {"late_labels", "Labels that arrived after their row was learned.", counts.late_labels},
        {"heartbeats", "Heartbeats read from the labels topic.", counts.heartbeats}}) {
    api::AddValue(fmt::format("ingest_{}_total", name), help, count, families);
  }
}

void AddScoreFamilies(const IngestCounts& counts, api::Families& families) {
  auto& scores = api::AddFamily("ingest_served_score", "Served scores of learned rows.", families);
  scores.type = prometheus::MetricType::Histogram;
  for (const int label : {0, 1}) {
    api::AddSeries(scores, 0, {{"label", std::to_string(label)}});
    prometheus::ClientMetric::Histogram& histogram = scores.metric.back().histogram;
    histogram.sample_sum = counts.served_totals[label].SumBins().score_sum;
    for (size_t index = 0; index < kScoreBounds.size(); ++index) {
      histogram.sample_count += counts.served_totals[label].bins[index].row_count;
      histogram.bucket.push_back({histogram.sample_count, kScoreBounds[index]});
    }
  }
  api::AddValue("ingest_served_log_loss_total", "The sum of the log loss of those scores.",
                counts.served_totals[0].SumBins().log_loss_sum +
                    counts.served_totals[1].SumBins().log_loss_sum,
                families);
}

void AddQualityFamily(const ScoreHistory& scores, api::Families& families) {
  auto& family = api::AddFamily("ingest_served_quality",
                                "The measures of `neurocut evaluate` for those scores.", families);
  for (const auto& [window, measures] :
       {std::pair("all", scores.all_rows().Measure(kDefaultFalsePositiveRate)),
        {"24h", scores.SumRecentRows().Measure(kDefaultFalsePositiveRate)}}) {
    for (const MeasureName& name : kMeasureNames) {
      const std::optional<double> value = measures.*name.member;
      if (!value) continue;
      api::AddSeries(family, *value, {{"measure", std::string(name.key)}, {"window", window}});
    }
  }
}

void AddPartitionFamilies(const PartitionFeeds& feeds, const LabelJoin* join,
                          api::Families& families) {
  api::Families added;
  api::AddFamily("ingest_lag_offsets", "Offsets that are not yet learned or loaded.", added);
  api::AddFamily("ingest_partition_stopped", "1 if the partition needs an operator.", added);
  api::AddFamily("ingest_partition_retrying", "1 after a transient error.", added);
  api::AddFamily("ingest_label_time_seconds", "The latest time of a label or heartbeat.", added);
  const auto add_partition = [&](const auto& source, int64_t lag) {
    const api::Labels labels = MakeLabels(source.partition());
    api::AddSeries(added[0], lag, labels);
    api::AddSeries(added[1], source.is_stopped(), labels);
    api::AddSeries(added[2], !source.status().ok() && !source.is_stopped(), labels);
  };
  for (const auto& [index, feed] : feeds) {
    add_partition(feed, feed.GetEndOffset() - feed.applied_end_offset());
  }
  if (join != nullptr) {
    for (const LabelReader& reader : join->readers()) {
      add_partition(reader, reader.GetLag());
      api::AddSeries(added[3], reader.progress().latest_time, MakeLabels(reader.partition()));
    }
  }
  families.insert(families.end(), added.begin(), added.end());
}

}  // namespace

StatusOr<ProgressReporter> ProgressReporter::Create(const IngestContext& context) {
  ProgressReporter reporter(context);
  if (const std::optional<transport::Address>& address = context.options.metrics_address) {
    ASSIGN_OR_RETURN(reporter.server_,
                     MetricsServer::Start(*address, context.options.metrics_credentials));
    context.options.on_note("Metrics: " + reporter.server_->GetUrl());
  }
  return reporter;
}

void ProgressReporter::ReportProgress(const PartitionFeeds& feeds, const LabelJoin* join,
                                      bool is_final) {
  const TimePoint now = BootClock::now();
  if (!is_final && now < update_time_ + kUpdateInterval) return;
  update_time_ = now;
  if (server_) {
    api::Families families;
    AddCountFamilies(context_.counts, families);
    if (!context_.options.score_field.empty()) {
      AddScoreFamilies(context_.counts, families);
      AddQualityFamily(context_.counts.served_scores, families);
    }
    AddPartitionFamilies(feeds, join, families);
    server_->SetText(prometheus::TextSerializer().Serialize(families));
  }
  int64_t lag = 0;
  bool is_held = false;
  for (const auto& [index, feed] : feeds) {
    lag += feed.GetEndOffset() - feed.applied_end_offset();
    is_held |= feed.IsHeldByLabels();
    NotePartitionStatus(feed.partition(), feed.status(), feed.is_stopped());
  }
  if (join != nullptr) {
    for (const LabelReader& reader : join->readers()) {
      NotePartitionStatus(reader.partition(), reader.status(), reader.is_stopped());
    }
  }
  if (!is_final && now < line_time_ + kLineInterval) return;
  const uint64_t row_count = context_.counts.learned_rows[0] + context_.counts.learned_rows[1];
  if (!is_final) {
    context_.options.on_note(fmt::format(
        "{}; {:.0f} rows/s; lag {} in {} partitions", FormatCounts(),
        (row_count - line_row_count_) / ToSeconds(now - line_time_), lag, feeds.size()));
  }
  if (is_held) context_.options.on_note("Rows wait for their labels: " + join->DescribeHold());
  line_time_ = now;
  line_row_count_ = row_count;
  recent_notes_.clear();
}

void ProgressReporter::NoteTransientError(const Status& error) {
  NoteOnce(fmt::format("Retrying: {}", GetMessage(error)));
}

std::string ProgressReporter::FormatCounts() const {
  const IngestCounts& counts = context_.counts;
  std::string text =
      fmt::format("Learned {} rows, {} positive", counts.learned_rows[0] + counts.learned_rows[1],
                  counts.learned_rows[1]);
  for (const auto& [count, name] : {std::pair(counts.dead_letters, "dead letters"),
                                    {counts.empty_messages, "empty messages"},
                                    {counts.skipped_offsets, "skipped offsets"},
                                    {counts.labels, "labels read"},
                                    {counts.late_labels, "late labels"}}) {
    if (count > 0) text += fmt::format(", {} {}", count, name);
  }
  return text;
}

void ProgressReporter::NotePartitionStatus(const TopicPartition& partition, const Status& status,
                                           bool is_stopped) {
  if (is_stopped) {
    NoteOnce(fmt::format("Stopped {}: {}", partition.ToString(), GetMessage(status)));
  } else if (!status.ok()) {
    NoteTransientError(status);
  }
}

void ProgressReporter::NoteOnce(const std::string& note) {
  if (recent_notes_.insert(note).second) context_.options.on_note(note);
}

}  // namespace neurocut::tools::ingest
