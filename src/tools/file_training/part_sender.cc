#include "tools/file_training/part_sender.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "base/error_name.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

// The rows of the next step reach the log while the servers compute the present one.
constexpr uint64_t kStepsInFlight = 2;

std::string FormatMetadata(std::string_view bytes) {
  return fmt::format(R"("producer_metadata":"{}")",
                     absl::BytesToHexString({bytes.data(), bytes.size()}));
}

}  // namespace

PartSender::PartSender(BlockingClient& client, RowSpool& spool, const FileRowKeys& row_keys,
                       const TrainFileOptions& options, std::string_view request_key,
                       TrainSummary& summary)
    : client_(client),
      spool_(spool),
      row_keys_(row_keys),
      options_(options),
      request_key_(request_key),
      summary_(summary),
      writer_(spool.options().features) {}

uint64_t PartSender::GetStepRows(const FilePart& part) const {
  const uint64_t default_rows = std::max<uint64_t>(
      ChooseStepRows(spool_.row_count() - part.rows.begin), options_.batch_rows.value_or(0));
  return options_.step_rows.value_or(options_.max_rows_in_flight.value_or(default_rows));
}

uint32_t PartSender::ChooseBatchRows(const FilePart& part) const {
  return std::min<uint64_t>(options_.batch_rows.value_or(kDefaultBatchRows), GetStepRows(part));
}

StatusOr<bool> PartSender::SendNewPart(FilePart& part, std::span<const Anchor> anchors) {
  ASSIGN_OR_RETURN(const PartMetadata metadata,
                   PartMetadata::Create(spool_, part.rows, part.is_shuffled));
  std::string members = fmt::format(R"("only_if_first":true,{},"anchors":[)",
                                    FormatMetadata(ViewBytes(std::array{metadata})));
  for (const Anchor& anchor : anchors) {
    members += fmt::format(R"({}{{"producer_id":"{}",{}}})", &anchor == anchors.data() ? "" : ",",
                           anchor.producer_id, FormatMetadata(anchor.metadata));
  }
  const SendOrder order(part);
  const uint32_t batch_rows = ChooseBatchRows(part);
  options_.on_progress(summary_);
  ASSIGN_OR_RETURN(const Batch batch, EnqueueBatch(part, order, batch_rows, 0, members + "],"));
  StatusOr<bool> is_applied = AwaitBatch(part, batch);
  if (absl::IsAlreadyExists(is_applied.status())) return false;
  if (!is_applied.value_or(false)) return is_applied;
  part.producer.ranges = {{GetFirstSequence(batch_rows), GetFirstSequence(batch_rows)}};
  RETURN_IF_ERROR(SendBatches(part, order, batch.offsets.end));
  return true;
}

Status PartSender::SendKnownPart(const FilePart& part) {
  summary_.version = std::max(summary_.version, part.producer.version);
  if (part.IsComplete()) {
    summary_.skipped_row_count += part.rows.size();
    options_.on_progress(summary_);
    return OkStatus();
  }
  if (part.GetBatchRows() != ChooseBatchRows(part)) {
    options_.on_note(
        fmt::format("Using batches of {} rows, as an earlier run did", part.GetBatchRows()));
  }
  if (part.is_shuffled != (options_.table.row_order == RowOrder::kShuffled)) {
    options_.on_note(fmt::format("Sending rows {} to {} in {} order, as an earlier run did",
                                 part.rows.begin + 1, part.rows.end,
                                 part.is_shuffled ? "shuffled" : "file"));
  }
  return SendBatches(part, SendOrder(part), 0);
}

Status PartSender::SendBatches(const FilePart& part, const SendOrder& order, uint64_t offset) {
  const uint32_t batch_rows = part.GetBatchRows();
  const size_t max_batch_count = (options_.max_rows_in_flight ? 1 : kStepsInFlight) *
                                 std::max<uint64_t>(GetStepRows(part) / batch_rows, 1);
  std::deque<Batch> batches;  // Enqueued and not yet acknowledged.
  options_.on_progress(summary_);
  while (offset < part.rows.size() || !batches.empty()) {
    for (; offset < part.rows.size() && batches.size() < max_batch_count; offset += batch_rows) {
      const uint64_t sequence = GetFirstSequence(batch_rows) + offset / batch_rows;
      if (part.producer.HasApplied({sequence, sequence})) {
        summary_.skipped_row_count += std::min<uint64_t>(batch_rows, part.rows.size() - offset);
        options_.on_progress(summary_);
      } else {
        ASSIGN_OR_RETURN(batches.emplace_back(), EnqueueBatch(part, order, batch_rows, offset));
      }
    }
    // Takes all acknowledgements that arrived together, so that their successors share a step too.
    while (!batches.empty()) {
      const Status status = AwaitLaterBatch(part, order, batches.front());
      batches.pop_front();
      if (absl::IsAlreadyExists(status) && searched_version_) {
        return StopAfterConflict(part, batches, status);
      }
      RETURN_IF_ERROR(status);
      options_.on_progress(summary_);
      if (!client_.HasResponse()) break;
    }
  }
  return OkStatus();
}

StatusOr<PartSender::Batch> PartSender::EnqueueBatch(const FilePart& part, const SendOrder& order,
                                                     uint32_t batch_rows, uint64_t offset,
                                                     std::string_view extra_members) {
  Batch batch{.offsets = {offset, std::min(offset + batch_rows, part.rows.size())}};
  std::string body = R"({"producer_id":)";
  api::AppendJsonString(part.producer_id, body);
  body += fmt::format(R"(,{}"sequence":{},"max_step_rows":{},"return_scores":true,"{}":[)",
                      extra_members, GetFirstSequence(batch_rows) + offset / batch_rows,
                      GetStepRows(part), request_key_);
  std::vector<uint64_t> row_indices;
  for (; offset < batch.offsets.end; ++offset) {
    RETURN_IF_ERROR(spool_.ReadRow(row_indices.emplace_back(order.GetRowIndex(offset)), row_));
    if (batch.labels.empty()) batch.first_line_number = row_.line_number;
    batch.labels.push_back(row_.label);
    writer_.AppendTransaction(row_, body);
    body += ',';
  }
  batch.last_line_number = row_.line_number;
  body.back() = ']';
  body += R"(,"labels":[)";
  for (const bool label : batch.labels) body += label ? "1," : "0,";
  body.back() = ']';
  body += "," + row_keys_.FormatBatchMembers(part, row_indices, batch.offsets.end,
                                             !extra_members.empty(), searched_version_);
  client_.EnqueuePost("/v1/train", std::move(body) + "}");
  return batch;
}

StatusOr<bool> PartSender::AwaitBatch(const FilePart& part, const Batch& batch) {
  const auto record_reply = [&](const nlohmann::json& json) {
    summary_.version = std::max(summary_.version, json.at("version").get<uint64_t>());
    if (json.at("duplicate").get<bool>()) return false;
    summary_.applied_row_count += batch.labels.size();
    const nlohmann::json& logits = json.at("logits");
    for (size_t index = 0; index < batch.labels.size(); ++index) {
      const Prediction prediction = {logits.at(index), batch.labels[index]};
      summary_.predictions.push_back(prediction);
      summary_.log_loss_sum += ComputeLogLoss(prediction);
      if (part.rows.begin + batch.offsets.begin + index < summary_.row_count / 2) {
        ++summary_.second_half_index;
      }
    }
    return true;
  };
  StatusOr<bool> is_applied = ConvertResponse(client_.AwaitResponse(), record_reply);
  if (is_applied.ok()) return is_applied;
  return AddContext(
      is_applied.status(),
      fmt::format("the {}batch of lines {} to {}", part.is_shuffled ? "shuffled " : "",
                  batch.first_line_number, batch.last_line_number));
}

Status PartSender::AwaitLaterBatch(const FilePart& part, const SendOrder& order,
                                   const Batch& batch) {
  const StatusOr<bool> is_applied = AwaitBatch(part, batch);
  if (absl::IsOutOfRange(is_applied.status())) {
    first_refusal_.Update(is_applied.status());
    for (uint64_t offset = batch.offsets.begin; offset < batch.offsets.end; ++offset) {
      refused_rows_.push_back({order.GetRowIndex(offset), order.GetRowIndex(offset) + 1});
    }
    return OkStatus();
  }
  // The part's metadata has shown the content, and the caller checks for rollbacks at the end.
  const std::string error_name(GetErrorName(is_applied.status()));
  if (error_name != kBatchContentUnknown && error_name != kBatchRolledBack) {
    RETURN_IF_ERROR(is_applied.status());
  }
  if (!is_applied.value_or(false)) summary_.skipped_row_count += batch.labels.size();
  return OkStatus();
}

Status PartSender::StopAfterConflict(const FilePart& part, const std::deque<Batch>& batches,
                                     const Status& conflict) {
  // The next run lists the rows that are not applied, so no batch may be left in flight.
  for (const Batch& batch : batches) {
    const Status status = AwaitBatch(part, batch).status();
    if (!absl::IsAlreadyExists(status)) RETURN_IF_ERROR(status);
  }
  return MakeError(StatusCode::kAlreadyExists,
                   "{}. So a concurrent run of another file has sent some of those rows. Once it "
                   "has ended, run this command again for advice",
                   GetMessage(conflict));
}

Status PartSender::CheckRefusedBatches(std::string_view producer_id_advice) {
  if (first_refusal_.ok()) return OkStatus();
  ASSIGN_OR_RETURN(const std::string lines, spool_.FormatLines(refused_rows_));
  return MakeError(first_refusal_.code(),
                   "{}. All rows are applied except {}. Train those as a separate file, with a new "
                   "--producer-id and without what exceeds the limit, and use only that file from "
                   "then on{}",
                   GetMessage(first_refusal_), lines, producer_id_advice);
}

}  // namespace neurocut::tools
