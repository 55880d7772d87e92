#include "tools/ingest/stream_batch.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ctime>
#include <ranges>

#include "base/bytes.h"
#include "model/feed_limit.h"

namespace neurocut::tools::ingest {
namespace {

// A larger share of frauds that one partition holds is as likely to be a backlog.
constexpr double kMaxConcentratedFraudShare = 1.0 / 3;
// A step is a sample of its period, so a small one may exceed that share by about this much,
// divided by the square root of its row count. That is 2.5 standard deviations.
constexpr double kShareMargin = 1.2;
constexpr double kMaxStepFraudShare = 0.5;
// Rows without a fraud need no declaration unless they would usually have had this many.
constexpr double kMinAbsentFraudCount = 10;

double CountFrauds(const StreamBatch& batch) {
  return static_cast<double>(std::ranges::count_if(
      batch.rows, [](const StreamRow& row) { return row.transaction.label; }));
}

std::array<double, 2> SumWeights(const StreamBatch& batch) {
  std::array<double, 2> weights{};
  for (const StreamRow& row : batch.rows) weights[row.transaction.label] += row.transaction.weight;
  return weights;
}

// For the strictest feed limit on positive rows.
bool HasSurplus(std::array<double, 2> weights) {
  return model::FeedLimit{.interval_rows = model::kMaxFeedLimitRows}.CountSurplusRows(
             {static_cast<uint64_t>(weights[0]), static_cast<uint64_t>(weights[1])}) > 0;
}

}  // namespace

void DeclareConcentratedBatches(std::span<StreamBatch> batches) {
  std::array<double, 2> weights{};
  double row_count = 0;
  double fraud_count = 0;
  double fraudless_row_count = 0;
  for (const StreamBatch& batch : batches) {
    const auto batch_row_count = static_cast<double>(batch.rows.size());
    const double batch_fraud_count = CountFrauds(batch);
    const std::array<double, 2> batch_weights = SumWeights(batch);
    weights = {weights[0] + batch_weights[0], weights[1] + batch_weights[1]};
    row_count += batch_row_count;
    fraud_count += batch_fraud_count;
    if (batch_fraud_count == 0) fraudless_row_count += batch_row_count;
  }
  const double max_share =
      std::min(kMaxStepFraudShare,
               kMaxConcentratedFraudShare + kShareMargin / std::sqrt(std::max(row_count, 1.0)));
  if (weights[1] > max_share * (weights[0] + weights[1])) return;
  const bool has_long_run = fraud_count * fraudless_row_count >= kMinAbsentFraudCount * row_count;
  for (StreamBatch& batch : batches) {
    if (batch.rows.empty()) continue;
    batch.is_complete |= CountFrauds(batch) == 0 ? has_long_run : HasSurplus(SumWeights(batch));
  }
}

std::string StreamBatch::MakeMetadata(const IngestOptions& options) const {
  if (read_mark.empty()) return "";
  return std::string(ViewBytes(std::array{read_mark})) +
         options.table.weight_column.substr(0, kMaxStoredWeightFieldBytes);
}

std::string StreamBatch::MakeRequestBody(const StreamRecord& record,
                                         const IngestOptions& options) const {
  const std::string producer_id = record.GetProducerId(partition_index, segment.generation);
  // With max_step_rows 1, pipelined batches of a partition never share a step.
  std::string body =
      fmt::format(R"({{"producer_id":"{}","sequence":{},"last_sequence":{},"no_rollback_after":{},)"
                  R"("max_step_rows":1,)",
                  producer_id, segment.offsets.begin, segment.offsets.end - 1, no_rollback_after);
  if (!read_mark.empty()) {
    body +=
        fmt::format(R"("producer_metadata":"{}",)", absl::BytesToHexString(MakeMetadata(options)));
  }
  if (previous_metadata) {
    body += fmt::format(R"("previous_metadata":"{}",)", absl::BytesToHexString(*previous_metadata));
  }
  if (has_conditions && !segment.is_skipped) {
    body += fmt::format(R"("unless_claimed_by":"{}",)", record.GetSkipProducerId(partition_index));
  }
  if (is_complete || options.are_rows_complete) body += R"("complete":true,)";
  body += R"("transactions":[)";
  std::string labels = R"(],"labels":[)";
  size_t size = body.size() + labels.size() + 2;
  for (const StreamRow& row : rows) size += row.transaction.json.size() + 3;
  body.reserve(size);
  for (const StreamRow& row : rows) {
    const std::string_view separator = &row == rows.data() ? "" : ",";
    body.append(separator).append(row.transaction.json);
    labels.append(separator).push_back(row.transaction.label ? '1' : '0');
  }
  body.append(labels);
  const auto weights =
      rows | std::views::transform([](const StreamRow& row) { return row.transaction.weight; });
  if (std::ranges::count(weights, 1.0F) != std::ssize(rows)) {
    body += fmt::format(R"(],"weights":[{})", fmt::join(weights, ","));
  }
  body.append("]}");
  return body;
}

StreamBatch StreamBatch::SplitOffSecondHalf() {
  NEUROCUT_CHECK(rows.size() >= 2);
  const auto middle = rows.begin() + rows.size() / 2;
  StreamBatch second{partition_index, segment, no_rollback_after, read_mark};
  second.is_complete = is_complete;
  const KafkaMessage& last_message = std::prev(middle)->message;
  segment.offsets.end = second.segment.offsets.begin = last_message.offset() + 1;
  read_mark = ReadMark::Create(&last_message);
  second.rows.assign(std::move_iterator(middle), std::move_iterator(rows.end()));
  rows.erase(middle, rows.end());
  return second;
}

void StreamBatch::AddToCounts(IngestCounts& counts) const {
  counts.empty_messages += empty_message_count;
  counts.skipped_offsets += skipped_offset_count;
  for (const StreamRow& row : rows) {
    const Transaction& transaction = row.transaction;
    ++counts.learned_rows[transaction.label];
    counts.joined_rows += transaction.has_joined_label ? 1 : 0;
    if (!transaction.served_score) continue;
    const double score = *transaction.served_score;
    counts.served_totals[transaction.label].AddRow(score, transaction.label, /*weight=*/1);
    // One time in the future would otherwise keep all later rows out of the recent window.
    const int64_t time = std::min<int64_t>(transaction.time, std::time(nullptr));
    counts.served_scores.AddRow(time, score, transaction.label, transaction.weight);
  }
}

}  // namespace neurocut::tools::ingest
