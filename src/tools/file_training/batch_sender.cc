#include "tools/file_training/batch_sender.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/error_name.h"
#include "tools/client/json_response.h"
#include "tools/file_training/stated_rows.h"

namespace neurocut::tools {
namespace {

// How many keys `batches` may have besides those of their rows.
size_t CountSpareKeys(const RowSpool& spool, std::span<const ScheduledBatch> batches) {
  size_t key_count = 0;
  for (const ScheduledBatch& batch : batches) {
    for (const uint64_t row : batch.rows()) {
      key_count += runtime::kMaxKeysPerRow - spool.ListStoredKeys(row).size();
    }
  }
  return key_count;
}

}  // namespace

bool IsSearchConflict(const Status& error) {
  return absl::IsAlreadyExists(error) && GetErrorName(error) != kLabelRunExceeded;
}

BatchSender::BatchSender(BlockingClient& client, RowSpool& spool, const wire::FileRows& common_rows,
                         const TrainOptions& options, const Statements& statements,
                         TrainSummary& summary)
    : client_(client),
      spool_(spool),
      common_rows_(common_rows),
      options_(options),
      statements_(statements),
      summary_(summary) {}

Status BatchSender::SendBatches(const SendPlan& plan, std::span<const ScheduledBatch> batches) {
  if (!plan.stated_rows.empty()) {
    stated_keys_ = ListStatedKeys(spool_, plan.stated_rows, common_rows_.learned_until(),
                                  CountSpareKeys(spool_, batches));
    std::ranges::reverse(stated_keys_);
  }
  if (plan.revoked_statement_time) {
    stated_keys_.push_back(MakeRevocationKey(*plan.revoked_statement_time));
  }
  absl::flat_hash_set<const FilePlan*> started_files;
  while (!batches.empty()) {
    // Batches of two files are never in flight together, or timing would decide whether they share
    // a step. A first batch is alone too, because it creates the producer.
    const ScheduledBatch& first = batches.front();
    const auto is_separate = [&first](const ScheduledBatch& batch) {
      return first.is_first() || batch.file != first.file;
    };
    const auto count =
        std::find_if(batches.begin() + 1, batches.end(), is_separate) - batches.begin();
    if (limit_error_.ok()) started_files.insert(first.file);
    if (started_files.contains(first.file)) RETURN_IF_ERROR(SendFileBatches(batches.first(count)));
    batches = batches.subspan(count);
  }
  if (limit_error_.ok()) return OkStatus();
  return MakeError(
      limit_error_.code(),
      "{}. All rows of the file are applied except {}. Train those as a separate file, "
      "without what exceeds the limit{}",
      GetMessage(limit_error_), spool_.FormatLines(omitted_rows_, SIZE_MAX),
      spool_.keys().empty() ? ", and with --assume new" : "");
}

Status BatchSender::SendFileBatches(std::span<const ScheduledBatch> all_batches) {
  // A row that another file lacks must not be marked as skipped.
  std::vector<ScheduledBatch> batches;
  for (const ScheduledBatch& batch : all_batches) {
    if (batch.has_repeated_rows && !limit_error_.ok()) {
      std::ranges::copy(batch.rows(), std::back_inserter(omitted_rows_));
    } else {
      batches.push_back(batch);
    }
  }
  size_t end_index = batches.size();
  Status conflict;
  for (size_t index = 0, enqueued_count = 0; index < end_index; ++index) {
    const ScheduledBatch& batch = batches[index];
    // Acknowledgements that arrived together are taken together, so their successors share a step.
    if (index == enqueued_count || !client_.HasResponse()) {
      while (enqueued_count < std::min(end_index, index + batch.max_batches_in_flight)) {
        RETURN_IF_ERROR(EnqueueBatch(batches[enqueued_count++]));
      }
    }
    const StatusOr<bool> is_applied = AwaitBatch(batch);
    const Status& status = is_applied.status();
    if (batch.is_first()) {
      RETURN_IF_ERROR(status);
      // A duplicate may be that of a concurrent run.
      if (!*is_applied) return absl::AlreadyExistsError("the first batch was already applied");
    } else if (IsSearchConflict(status)) {
      conflict.Update(status);
      end_index = enqueued_count;
    } else if (absl::IsOutOfRange(status)) {
      limit_error_.Update(status);
      std::ranges::copy(batch.rows(), std::back_inserter(omitted_rows_));
    } else {
      RETURN_IF_ERROR(status);
    }
    options_.on_progress(summary_);
  }
  return conflict;
}

Status BatchSender::EnqueueBatch(const ScheduledBatch& batch) {
  const FilePlan& plan = *batch.file;
  wire::FileRows file_rows = common_rows_;
  file_rows.set_source(plan.source_hash);
  file_rows.set_command(plan.record.command);
  file_rows.set_last_sequence(batch.last_sequence());
  std::string body = fmt::format(
      R"({{"producer_id":"{}","sequence":{},"max_step_rows":{},"return_scores":true,"{}":[)",
      plan.producer_id, batch.first_sequence(), batch.max_step_rows, spool_.request_key());
  std::string labels;
  for (const uint64_t row : batch.rows()) {
    RETURN_IF_ERROR(spool_.AppendJson(row, body));
    body += ',';
    KeyList keys = spool_.ListStoredKeys(row);
    for (; keys.size() < runtime::kMaxKeysPerRow && !stated_keys_.empty();
         stated_keys_.pop_back()) {
      keys.push_back(stated_keys_.back());
    }
    for (const runtime::RowKey key : keys) {
      file_rows.add_id_keys(key.id);
      file_rows.add_content_keys(key.content);
    }
    if (!spool_.times().empty()) {
      const EventTime time = spool_.times()[row];
      file_rows.set_min_time(labels.empty() ? time.first
                                            : std::min(file_rows.min_time(), time.first));
      file_rows.set_max_time(labels.empty() ? time.last
                                            : std::max(file_rows.max_time(), time.last));
    }
    labels += spool_.GetLabel(row) ? "1," : "0,";
  }
  body.back() = labels.back() = ']';
  body += fmt::format(R"(,"labels":[{},"file_rows":"{}")", labels,
                      absl::Base64Escape(file_rows.SerializeAsString()));
  if (spool_.has_weights()) {
    const auto get_weight = std::bind_front(&RowSpool::GetWeight, &spool_);
    body += fmt::format(R"(,"weights":[{}])",
                        fmt::join(batch.rows() | std::views::transform(get_weight), ","));
  }
  if (statements_.are_rows_complete) body += R"(,"complete":true)";
  if (batch.is_first()) {
    body += fmt::format(R"(,"only_if_first":true,"producer_metadata":"{}")",
                        absl::BytesToHexString(plan.record.Serialize()));
  }
  client_.EnqueuePost("/v1/train", std::move(body) + "}");
  return OkStatus();
}

StatusOr<bool> BatchSender::AwaitBatch(const ScheduledBatch& batch) {
  const std::span<const uint64_t> rows = batch.rows();
  const auto record_reply = [&](const nlohmann::json& json) {
    summary_.version = std::max(summary_.version, json.at("version").get<uint64_t>());
    if (json.at("duplicate").get<bool>()) {
      summary_.skipped_row_count += rows.size();
      return false;
    }
    summary_.applied_row_count += rows.size();
    const nlohmann::json& logits = json.at("logits");
    for (size_t index = 0; index < rows.size(); ++index) {
      const Prediction prediction = {logits.at(index), spool_.GetLabel(rows[index]),
                                     spool_.GetWeight(rows[index])};
      summary_.predictions.push_back(prediction);
      summary_.log_loss_sum += prediction.weight * ComputeLogLoss(prediction);
      summary_.applied_weight += prediction.weight;
      const uint64_t offset = batch.file->offsets[batch.begin + index] - batch.first_sequence();
      if (batch.position + offset < summary_.row_count / 2) {
        ++summary_.second_half_index;
      }
    }
    return true;
  };
  StatusOr<bool> is_applied = ConvertResponse(client_.AwaitResponse(), record_reply);
  if (is_applied.ok()) return is_applied;
  return AddContext(is_applied.status(),
                    "the batch of " + spool_.FormatLines({rows.begin(), rows.end()},
                                                         /*max_range_count=*/3));
}

}  // namespace neurocut::tools
