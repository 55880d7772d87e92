#include "client/train_file.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "client/json_response.h"
#include "client/row_spool.h"
#include "http/json_text.h"
#include "model/rows.h"

namespace neurocut {
namespace {

using Json = nlohmann::json;

constexpr uint32_t kDefaultBatchRows = 100;
constexpr uint64_t kMaxDefaultRowsInFlight = 20'000;

// The sequences of a run record its batch size, so that a later run can cut the file at the same
// rows. They start at 0 for the default size, and at batch_rows * 2^32 for any other.
constexpr int kBatchIndexBits = 32;

uint64_t GetFirstSequence(uint32_t batch_rows) {
  return batch_rows == kDefaultBatchRows ? 0 : uint64_t{batch_rows} << kBatchIndexBits;
}

uint64_t GetBatchRows(uint64_t sequence) {
  return sequence >> kBatchIndexBits == 0 ? kDefaultBatchRows : sequence >> kBatchIndexBits;
}

struct AppliedRange {
  uint64_t first = 0;
  uint64_t last = 0;
};

struct Batch {
  uint64_t first_row_index = 0;
  uint64_t first_line_number = 0;
  uint64_t last_line_number = 0;
  std::vector<bool> labels;
};

class Trainer {
 public:
  Trainer(BlockingClient& client, const TrainFileOptions& options, RowSpool spool,
          std::string_view request_key)
      : client_(client), options_(options), spool_(std::move(spool)), request_key_(request_key) {
    summary_.producer_id = options.producer_id.value_or("file-" + spool_.content_hash());
    summary_.row_count = spool_.row_count();
    summary_.positive_count = spool_.positive_count();
  }

  StatusOr<TrainSummary> Run() {
    const uint64_t rows_in_flight = options_.max_rows_in_flight.value_or(std::max<uint64_t>(
        ChooseRowsInFlight(summary_.row_count), options_.batch_rows.value_or(0)));
    batch_rows_ =
        std::min<uint64_t>(options_.batch_rows.value_or(kDefaultBatchRows), rows_in_flight);
    RETURN_IF_ERROR(FetchAppliedRanges());
    if (applied_ranges_.empty()) RETURN_IF_ERROR(SendFirstBatch());
    if (!applied_ranges_.empty() && GetBatchRows(applied_ranges_.front().first) != batch_rows_) {
      batch_rows_ =
          std::min<uint64_t>(GetBatchRows(applied_ranges_.front().first), kMaxRowsPerRequest);
      options_.on_note(fmt::format("Using batches of {} rows, as an earlier run did", batch_rows_));
    }
    RETURN_IF_ERROR(CheckBatchRows());
    options_.on_progress(summary_);

    const size_t max_batch_count = std::max<uint64_t>(rows_in_flight / batch_rows_, 1);
    while (read_row_count_ < summary_.row_count || !batches_.empty()) {
      while (read_row_count_ < summary_.row_count && batches_.size() < max_batch_count) {
        RETURN_IF_ERROR(EnqueueBatch());
      }
      RETURN_IF_ERROR(AwaitBatches());
    }
    return std::move(summary_);
  }

 private:
  // Of concurrent first runs, the cluster lets one set the batch size. The others start over and
  // find that size in applied_ranges_.
  Status SendFirstBatch() {
    options_.on_progress(summary_);
    RETURN_IF_ERROR(EnqueueBatch(/*only_if_first=*/true));
    if (const Status status = AwaitBatches(); !absl::IsAlreadyExists(status)) return status;
    batches_.clear();
    read_row_count_ = 0;
    RETURN_IF_ERROR(spool_.Rewind());
    RETURN_IF_ERROR(FetchAppliedRanges());
    if (!applied_ranges_.empty()) return OkStatus();
    return MakeError(StatusCode::kInternal, "the first batch conflicts, but its producer has none");
  }

  Status FetchAppliedRanges() {
    std::string path = "/v1/producers/";
    for (const unsigned char byte : summary_.producer_id) {
      path += std::isalnum(byte) != 0 ? std::string(1, byte) : fmt::format("%{:02X}", byte);
    }
    const auto convert = [this](const Json& json) {
      summary_.version = std::max(summary_.version, json.at("version").get<uint64_t>());
      std::vector<AppliedRange> ranges;
      for (const Json& range : json.at("ranges")) {
        ranges.push_back({range.at("first"), range.at("last")});
      }
      return ranges;
    };
    ASSIGN_OR_RETURN(applied_ranges_, ConvertResponse(client_.Get(path), convert));
    return OkStatus();
  }

  Status CheckBatchRows() const {
    for (const AppliedRange& range : applied_ranges_) {
      if (GetBatchRows(range.first) != batch_rows_) {
        return MakeError(StatusCode::kAlreadyExists,
                         "producer {} also has batches of another size than {} rows, from "
                         "another program; going on could apply rows twice",
                         QuoteExcerpt(summary_.producer_id), batch_rows_);
      }
    }
    return OkStatus();
  }

  // A producer id that the user chose says nothing about the content, so its batches are always
  // sent, for the cluster to compare.
  bool CanSkip(uint64_t sequence) const {
    return !options_.producer_id &&
           std::ranges::any_of(applied_ranges_, [sequence](const AppliedRange& range) {
             return range.first <= sequence && sequence <= range.last;
           });
  }

  Status EnqueueBatch(bool only_if_first = false) {
    const uint64_t sequence = GetFirstSequence(batch_rows_) + read_row_count_ / batch_rows_;
    Batch batch{.first_row_index = read_row_count_};
    std::string body = R"({"producer_id":)";
    AppendJsonString(summary_.producer_id, body);
    if (only_if_first) body += R"(,"only_if_first":true)";
    body += fmt::format(R"(,"sequence":{},"return_scores":true,"{}":[)", sequence, request_key_);
    for (; batch.labels.size() < batch_rows_ && read_row_count_ < summary_.row_count;
         ++read_row_count_) {
      RETURN_IF_ERROR(spool_.ReadRow(row_));
      if (batch.labels.empty()) batch.first_line_number = row_.line_number;
      batch.labels.push_back(row_.label);
      body.append(row_.json).append(",");
    }
    batch.last_line_number = row_.line_number;
    if (CanSkip(sequence)) {
      summary_.skipped_row_count += batch.labels.size();
      options_.on_progress(summary_);
      return OkStatus();
    }
    body.back() = ']';
    body += R"(,"labels":[)";
    for (const bool label : batch.labels) body += label ? "1," : "0,";
    body.back() = ']';
    client_.EnqueuePost("/v1/train", std::move(body) + "}");
    batches_.push_back(std::move(batch));
    return OkStatus();
  }

  // Takes all acknowledgements that arrived together, so that their successors share a step too.
  Status AwaitBatches() {
    while (!batches_.empty()) {
      const Batch& batch = batches_.front();
      if (const Status status = AwaitBatch(batch); !status.ok()) {
        return AddContext(status, fmt::format("the batch of lines {} to {}",
                                              batch.first_line_number, batch.last_line_number));
      }
      batches_.pop_front();
      options_.on_progress(summary_);
      if (!client_.HasResponse()) break;
    }
    return OkStatus();
  }

  Status AwaitBatch(const Batch& batch) {
    const auto record = [&](const Json& json) {
      summary_.version = std::max(summary_.version, json.at("version").get<uint64_t>());
      if (json.at("duplicate").get<bool>()) {
        summary_.skipped_row_count += batch.labels.size();
        return true;
      }
      summary_.applied_row_count += batch.labels.size();
      const Json& logits = json.at("logits");
      for (size_t index = 0; index < batch.labels.size(); ++index) {
        const Prediction prediction = {logits.at(index), batch.labels[index]};
        summary_.predictions.push_back(prediction);
        summary_.log_loss_sum += ComputeLogLoss(prediction);
        if (batch.first_row_index + index < summary_.row_count / 2) ++summary_.second_half_index;
      }
      return true;
    };
    return ConvertResponse(client_.AwaitResponse(), record).status();
  }

  BlockingClient& client_;
  const TrainFileOptions& options_;
  RowSpool spool_;
  std::string_view request_key_;
  uint32_t batch_rows_ = 0;
  std::vector<AppliedRange> applied_ranges_;
  uint64_t read_row_count_ = 0;
  RequestRow row_;
  std::deque<Batch> batches_;  // Enqueued and not yet acknowledged.
  TrainSummary summary_;
};

}  // namespace

uint64_t ChooseRowsInFlight(uint64_t row_count) {
  const auto rows_in_flight = static_cast<uint64_t>(0.75 * std::sqrt(row_count));
  return std::clamp<uint64_t>(rows_in_flight - rows_in_flight % kDefaultBatchRows,
                              kDefaultBatchRows, kMaxDefaultRowsInFlight);
}

StatusOr<TrainSummary> TrainFile(BlockingClient& client, const ModelDescription& model,
                                 const TrainFileOptions& options) {
  if (options.table.label_column.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the label column's name is empty");
  }
  ASSIGN_OR_RETURN(RequestRowReader reader,
                   RequestRowReader::Open(options.path, model, options.table));
  ASSIGN_OR_RETURN(RowSpool spool, RowSpool::Create(reader));
  RETURN_IF_ERROR(reader.ReportOmissions(options.on_note));
  if (spool.row_count() == 0)
    return MakeError(StatusCode::kInvalidArgument, "the file has no rows");
  if (options.table.positive_value && spool.positive_count() == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "no row has the label {}; check --positive, or write the labels as 0 if all "
                     "rows are negative",
                     QuoteExcerpt(*options.table.positive_value));
  }
  return Trainer(client, options, std::move(spool), reader.request_key()).Run();
}

}  // namespace neurocut
