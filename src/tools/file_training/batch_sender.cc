#include "tools/file_training/batch_sender.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/error_name.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {

bool IsSearchConflict(const Status& error) {
  return absl::IsAlreadyExists(error) && GetErrorName(error) != kLabelRunExceeded;
}

BatchSender::BatchSender(BlockingClient& client, RowSpool& spool, const FilePlan& plan,
                         const BatchPlan& batches, const wire::FileRows& common_rows,
                         const TrainOptions& options, const Statements& statements,
                         TrainSummary& summary)
    : client_(client),
      spool_(spool),
      plan_(plan),
      batches_(batches),
      common_rows_(common_rows),
      options_(options),
      statements_(statements),
      summary_(summary) {}

Status BatchSender::SendRows() {
  // The first batch creates the producer. A duplicate may be that of a concurrent run.
  RETURN_IF_ERROR(EnqueueBatch(0));
  ASSIGN_OR_RETURN(const bool is_applied, AwaitBatch(0));
  if (!is_applied) return absl::AlreadyExistsError("the first batch was already applied");
  options_.on_progress(summary_);
  size_t end_index = batches_.batch_count();
  Status conflict;
  Status limit_error;
  std::vector<uint64_t> refused_rows;
  for (size_t index = 1, enqueued_count = 1; index < end_index; ++index) {
    // Acknowledgements that arrived together are taken together, so their successors share a step.
    if (index == enqueued_count || !client_.HasResponse()) {
      while (enqueued_count < std::min(end_index, index + batches_.max_batches_in_flight)) {
        RETURN_IF_ERROR(EnqueueBatch(enqueued_count++));
      }
    }
    const Status status = AwaitBatch(index).status();
    if (IsSearchConflict(status)) {
      conflict.Update(status);
      end_index = enqueued_count;
    } else if (absl::IsOutOfRange(status)) {
      limit_error.Update(status);
      std::ranges::copy(GetBatchRows(index), std::back_inserter(refused_rows));
    } else {
      RETURN_IF_ERROR(status);
    }
    options_.on_progress(summary_);
  }
  RETURN_IF_ERROR(conflict);
  if (limit_error.ok()) return OkStatus();
  return MakeError(
      limit_error.code(),
      "{}. All rows of the file are applied except {}. Train those as a separate file, "
      "without what exceeds the limit{}",
      GetMessage(limit_error), spool_.FormatLines(refused_rows, SIZE_MAX),
      spool_.keys().empty() ? ", and with --assume new" : "");
}

std::span<const uint64_t> BatchSender::GetBatchRows(size_t batch_index) const {
  return std::span(plan_.new_rows)
      .first(batches_.offsets[batch_index + 1])
      .subspan(batches_.offsets[batch_index]);
}

Status BatchSender::EnqueueBatch(size_t batch_index) {
  // The batches take the sequences of the skipped rows too, because gaps are limited.
  const size_t begin = batches_.offsets[batch_index];
  const size_t end = batches_.offsets[batch_index + 1];
  wire::FileRows file_rows = common_rows_;
  file_rows.set_source(plan_.source_hash);
  file_rows.set_command(plan_.record.command);
  file_rows.set_last_sequence(
      (end < plan_.offsets.size() ? plan_.offsets[end] : plan_.record.row_count) - 1);
  std::string body = fmt::format(
      R"({{"producer_id":"{}","sequence":{},"max_step_rows":{},"return_scores":true,"{}":[)",
      plan_.producer_id, begin == 0 ? 0 : plan_.offsets[begin], batches_.max_step_rows,
      spool_.request_key());
  std::string labels;
  for (const uint64_t row : GetBatchRows(batch_index)) {
    RETURN_IF_ERROR(spool_.AppendJson(row, body));
    body += ',';
    for (const KeyList& keys : {spool_.ListKeys(row), spool_.ListRoundingKeys(row)}) {
      for (const runtime::RowKey key : keys) {
        file_rows.add_id_keys(key.id);
        file_rows.add_content_keys(key.content);
      }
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
    body +=
        fmt::format(R"(,"weights":[{}])",
                    fmt::join(GetBatchRows(batch_index) | std::views::transform(get_weight), ","));
  }
  if (statements_.are_rows_complete) body += R"(,"complete":true)";
  if (batch_index == 0) {
    const std::string metadata(ViewBytes(std::array{plan_.record}));
    body += fmt::format(R"(,"only_if_first":true,"producer_metadata":"{}")",
                        absl::BytesToHexString(metadata));
  }
  client_.EnqueuePost("/v1/train", std::move(body) + "}");
  return OkStatus();
}

StatusOr<bool> BatchSender::AwaitBatch(size_t batch_index) {
  const std::span<const uint64_t> rows = GetBatchRows(batch_index);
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
      if (plan_.first_row_index + plan_.offsets[batches_.offsets[batch_index] + index] <
          summary_.row_count / 2) {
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
