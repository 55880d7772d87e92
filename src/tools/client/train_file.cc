#include "tools/client/train_file.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "api/http/json_text.h"
#include "model/rows.h"
#include "model/toml_reader.h"
#include "tools/client/file_producers.h"
#include "tools/client/json_response.h"
#include "tools/client/row_spool.h"

namespace neurocut::tools {
namespace {

using Json = nlohmann::json;

constexpr uint32_t kDefaultBatchRows = 100;
constexpr uint64_t kMaxDefaultStepRows = 10'000;
// The rows of the next step reach the log while the servers compute the present one.
constexpr uint64_t kStepsInFlight = 2;
// From the probe whose key has all rows on, only another program can have taken the id.
constexpr int kMaxProbeCount = 48;
// For FindWholeFileProducer, which then takes a few seconds at most.
constexpr uint64_t kMaxAppendedRowCount = 100'000;

// The sequences of a part record its batch size, so that a later run can cut the file at the same
// rows. They start at 0 for the default size, and at batch_rows * 2^32 for any other.
constexpr int kBatchIndexBits = 32;

uint64_t GetFirstSequence(uint32_t batch_rows) {
  return batch_rows == kDefaultBatchRows ? 0 : uint64_t{batch_rows} << kBatchIndexBits;
}

uint64_t GetBatchRows(uint64_t sequence) {
  return sequence >> kBatchIndexBits == 0 ? kDefaultBatchRows : sequence >> kBatchIndexBits;
}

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
    summary_.row_count = spool_.row_count();
    summary_.positive_count = spool_.positive_count();
  }

  StatusOr<TrainSummary> Run(bool may_have_whole_file_producers) {
    if (options_.producer_id) {
      RETURN_IF_ERROR(OpenNamedProducer());
      RETURN_IF_ERROR(SendPart());
    } else {
      RETURN_IF_ERROR(CompleteWholeFileProducer(may_have_whole_file_producers));
    }
    while (next_row_index_ < summary_.row_count) {
      RETURN_IF_ERROR(OpenNextPart());
      RETURN_IF_ERROR(SendPart());
    }
    return std::move(summary_);
  }

 private:
  Status SelectProducer(std::string producer_id) {
    summary_.producer_id = std::move(producer_id);
    ASSIGN_OR_RETURN(producer_, FetchProducer(client_, summary_.producer_id));
    summary_.version = std::max(summary_.version, producer_.version);
    return OkStatus();
  }

  Status CompleteWholeFileProducer(bool searches_prefixes) {
    ASSIGN_OR_RETURN(std::string first_part_id, ComputePartId(spool_, 0, 0));
    RETURN_IF_ERROR(SelectProducer(std::move(first_part_id)));
    // The run that created a first part has already searched.
    const uint64_t max_appended_row_count =
        searches_prefixes && producer_.ranges.empty() ? kMaxAppendedRowCount : 0;
    ASSIGN_OR_RETURN(const auto found,
                     FindWholeFileProducer(client_, spool_, max_appended_row_count));
    if (found) {
      RETURN_IF_ERROR(SelectProducer(found->id));
      SetPart({.end_row_index = found->row_count});
      return SendPart();
    }
    if (max_appended_row_count > 0 && summary_.row_count > max_appended_row_count + 1) {
      options_.on_note(
          fmt::format("Warning: if the first release trained this file, and more than {} rows were "
                      "appended since, its older rows are learned again",
                      max_appended_row_count));
    }
    return OkStatus();
  }

  Status OpenNamedProducer() {
    RETURN_IF_ERROR(SelectProducer(*options_.producer_id));
    if (!producer_.ranges.empty() && producer_.metadata.empty()) {
      SetPart({.end_row_index = summary_.row_count});
      return OkStatus();
    }
    ASSIGN_OR_RETURN(const bool is_match, OpenPart());
    if (!is_match) {
      return MakeError(
          StatusCode::kAlreadyExists,
          "producer {} was used for other content; give this file its own --producer-id",
          api::QuoteExcerpt(summary_.producer_id));
    }
    if (part_end_ == summary_.row_count) return OkStatus();
    return MakeError(StatusCode::kAlreadyExists,
                     "producer {} was used for the first {} of these {} rows; train the others as "
                     "a separate file with its own --producer-id",
                     api::QuoteExcerpt(summary_.producer_id), part_end_, summary_.row_count);
  }

  Status OpenNextPart() {
    part_begin_ = next_row_index_;
    for (int probe_index = 0; probe_index < kMaxProbeCount; ++probe_index) {
      ASSIGN_OR_RETURN(std::string producer_id, ComputePartId(spool_, part_begin_, probe_index));
      RETURN_IF_ERROR(SelectProducer(std::move(producer_id)));
      if (producer_.ranges.empty()) ReportNewPart(probe_index);
      ASSIGN_OR_RETURN(const bool is_match, OpenPart());
      if (is_match) return OkStatus();
    }
    return MakeError(StatusCode::kAlreadyExists,
                     "all {} candidate producer ids of this file are in use; give a --producer-id",
                     kMaxProbeCount);
  }

  // The cluster keeps no rows, so these cases cannot be told apart from a new or an appended file.
  void ReportNewPart(int probe_index) const {
    if (part_begin_ > 0) {
      options_.on_note(
          fmt::format("Rows 1 to {} equal an earlier file, and are learned only once; if they are "
                      "new events, train them as a separate file with its own --producer-id",
                      part_begin_));
    }
    if (probe_index > 0) {
      options_.on_note(fmt::format(
          "Warning: an earlier file matches this one at least up to row {}, but differs later or "
          "is longer. Rows {} to {} are applied as new, even if both files have them.",
          std::min(part_begin_ + (uint64_t{1} << (probe_index - 1)), summary_.row_count),
          part_begin_ + 1, summary_.row_count));
    } else if (part_begin_ == 0) {
      options_.on_note(
          "Applying all rows as new; any that an earlier file has further down, as with a sliding "
          "window, are learned again");
    }
  }

  // An unused producer gets all rows from part_begin_ on. Returns false if it has other content.
  StatusOr<bool> OpenPart() {
    if (producer_.ranges.empty()) RETURN_IF_ERROR(SendFirstBatch());
    ASSIGN_OR_RETURN(const auto metadata, MatchPartMetadata(spool_, producer_.metadata));
    SetPart(metadata.value_or(PartMetadata{}));
    if (part_end_ > part_begin_) return true;
    next_row_index_ = part_begin_;
    return false;
  }

  // Of concurrent first runs, the cluster lets one set the batch size and the metadata. The others
  // start over and find both in producer_.
  Status SendFirstBatch() {
    options_.on_progress(summary_);
    const PartMetadata part = {summary_.row_count, IsShuffleRequested()};
    SetPart(part);
    batch_rows_ = ChooseBatchRows();
    const uint64_t skipped_row_count = summary_.skipped_row_count;
    ASSIGN_OR_RETURN(const std::string metadata, EncodePartMetadata(spool_, part));
    RETURN_IF_ERROR(EnqueueBatch(metadata));
    const Status status = AwaitBatches();
    if (!absl::IsAlreadyExists(status)) RETURN_IF_ERROR(status);
    if (!status.ok() || summary_.skipped_row_count != skipped_row_count) {
      batches_.clear();
      next_row_index_ = part_begin_;
      summary_.skipped_row_count = skipped_row_count;
    }
    RETURN_IF_ERROR(SelectProducer(summary_.producer_id));
    if (!producer_.ranges.empty()) return OkStatus();
    return MakeError(StatusCode::kInternal,
                     "the first batch was answered, but its producer has none");
  }

  // Sends the part's batches from next_row_index_ on that are not applied.
  Status SendPart() {
    batch_rows_ =
        std::min<uint64_t>(GetBatchRows(producer_.ranges.front().first), model::kMaxRowsPerRequest);
    RETURN_IF_ERROR(CheckBatchRows());
    if (CanSkip({GetSequence(part_begin_), GetSequence(part_end_ - 1)})) {
      summary_.skipped_row_count += part_end_ - std::exchange(next_row_index_, part_end_);
    } else {
      ReportInheritedOptions();
    }
    options_.on_progress(summary_);
    while (next_row_index_ < part_end_ || !batches_.empty()) {
      // No later batch is sent before the cluster has compared the applied ones.
      const bool is_comparing =
          !IsContentKnown() && GetSequence(next_row_index_) <= producer_.ranges.back().last;
      const size_t max_batch_count = is_comparing ? 1 : GetMaxBatchesInFlight();
      while (next_row_index_ < part_end_ && batches_.size() < max_batch_count) {
        RETURN_IF_ERROR(EnqueueBatch());
      }
      RETURN_IF_ERROR(AwaitBatches());
    }
    return OkStatus();
  }

  void ReportInheritedOptions() const {
    if (batch_rows_ != ChooseBatchRows()) {
      options_.on_note(fmt::format("Using batches of {} rows, as an earlier run did", batch_rows_));
    }
    if (permutation_.empty() == IsShuffleRequested()) {
      options_.on_note(fmt::format("Sending rows {} to {} in {} order, as an earlier run did",
                                   part_begin_ + 1, part_end_,
                                   permutation_.empty() ? "file" : "shuffled"));
    }
  }

  void SetPart(PartMetadata metadata) {
    part_end_ = std::max(metadata.end_row_index, part_begin_);
    permutation_ = MakePartPermutation(metadata.is_shuffled ? part_end_ - part_begin_ : 0);
  }

  bool IsShuffleRequested() const { return options_.table.row_order == RowOrder::kShuffled; }

  uint64_t GetStepRows() const {
    const uint64_t default_rows = std::max<uint64_t>(
        ChooseStepRows(summary_.row_count - part_begin_), options_.batch_rows.value_or(0));
    return options_.step_rows.value_or(options_.max_rows_in_flight.value_or(default_rows));
  }

  size_t GetMaxBatchesInFlight() const {
    const size_t step_batch_count = std::max<uint64_t>(GetStepRows() / batch_rows_, 1);
    return (options_.max_rows_in_flight ? 1 : kStepsInFlight) * step_batch_count;
  }

  uint32_t ChooseBatchRows() const {
    return std::min<uint64_t>(options_.batch_rows.value_or(kDefaultBatchRows), GetStepRows());
  }

  uint64_t GetSequence(uint64_t row_index) const {
    return GetFirstSequence(batch_rows_) + (row_index - part_begin_) / batch_rows_;
  }

  Status CheckBatchRows() const {
    for (const ProducerDescription::Range& range : producer_.ranges) {
      if (GetBatchRows(range.first) != batch_rows_) {
        return MakeError(StatusCode::kAlreadyExists,
                         "producer {} also has batches of another size than {} rows, from "
                         "another program; going on could apply rows twice",
                         api::QuoteExcerpt(summary_.producer_id), batch_rows_);
      }
    }
    return OkStatus();
  }

  // A producer id that the user chose says nothing about the content. Without metadata, its batches
  // are sent again, for the cluster to compare.
  bool IsContentKnown() const {
    return !options_.producer_id || producer_.ranges.empty() || !producer_.metadata.empty();
  }

  bool CanSkip(ProducerDescription::Range sequences) const {
    return IsContentKnown() && producer_.HasApplied(sequences);
  }

  // Only a producer's first batch has `metadata`.
  Status EnqueueBatch(std::string_view metadata = {}) {
    const uint64_t sequence = GetSequence(next_row_index_);
    Batch batch{.first_row_index = next_row_index_};
    std::string body = R"({"producer_id":)";
    api::AppendJsonString(summary_.producer_id, body);
    if (!metadata.empty()) {
      body += fmt::format(R"(,"only_if_first":true,"producer_metadata":"{}")", metadata);
    }
    body += fmt::format(R"(,"sequence":{},"max_step_rows":{},"return_scores":true,"{}":[)",
                        sequence, GetStepRows(), request_key_);
    for (; batch.labels.size() < batch_rows_ && next_row_index_ < part_end_; ++next_row_index_) {
      const uint64_t spool_index = permutation_.empty()
                                       ? next_row_index_
                                       : part_begin_ + permutation_[next_row_index_ - part_begin_];
      RETURN_IF_ERROR(spool_.ReadRow(spool_index, row_));
      if (batch.labels.empty()) batch.first_line_number = row_.line_number;
      batch.labels.push_back(row_.label);
      body.append(row_.json).append(",");
    }
    batch.last_line_number = row_.line_number;
    if (CanSkip({sequence, sequence})) {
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
        return AddContext(status, fmt::format("the {}batch of lines {} to {}",
                                              permutation_.empty() ? "" : "shuffled ",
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
        if (!IsContentKnown() && json.at("applied_version").is_null()) return false;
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
    ASSIGN_OR_RETURN(const bool is_confirmed, ConvertResponse(client_.AwaitResponse(), record));
    if (is_confirmed) return OkStatus();
    return MakeError(StatusCode::kAlreadyExists,
                     "producer {} has applied a batch with this sequence, but its content is no "
                     "longer known; if these rows are new, give the file its own --producer-id",
                     api::QuoteExcerpt(summary_.producer_id));
  }

  BlockingClient& client_;
  const TrainFileOptions& options_;
  RowSpool spool_;
  std::string_view request_key_;
  // The current part: its producer is summary_.producer_id, and its rows are [begin, end).
  ProducerDescription producer_;
  uint64_t part_begin_ = 0;
  uint64_t part_end_ = 0;
  std::vector<uint64_t> permutation_;  // Empty unless the part is shuffled.
  uint32_t batch_rows_ = 0;
  uint64_t next_row_index_ = 0;  // In the order of sending.
  RequestRow row_;
  std::deque<Batch> batches_;  // Enqueued and not yet acknowledged.
  TrainSummary summary_;
};

}  // namespace

uint64_t ChooseStepRows(uint64_t row_count) {
  const auto step_rows = static_cast<uint64_t>(0.5 * std::sqrt(row_count));
  return std::clamp<uint64_t>(step_rows - step_rows % kDefaultBatchRows, kDefaultBatchRows,
                              kMaxDefaultStepRows);
}

StatusOr<TrainSummary> TrainFile(BlockingClient& client, const ModelDescription& model,
                                 const TrainFileOptions& options) {
  if (options.table.label_column.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the label column's name is empty");
  }
  ASSIGN_OR_RETURN(RequestRowReader reader,
                   RequestRowReader::Open(options.path, model, options.table));
  ASSIGN_OR_RETURN(
      RowSpool spool,
      RowSpool::Create(reader, model.features ? model.features->categorical.size() : 0));
  RETURN_IF_ERROR(reader.ReportOmissions(options.on_note));
  if (spool.row_count() == 0)
    return MakeError(StatusCode::kInvalidArgument, "the file has no rows");
  if (options.table.positive_value && spool.positive_count() == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "no row has the label {}; check --positive, or write the labels as 0 if all "
                     "rows are negative",
                     api::QuoteExcerpt(*options.table.positive_value));
  }
  // The release that created whole-file producers had the first defaults, and exports keep those.
  ASSIGN_OR_RETURN(model::TomlReader model_file, model::TomlReader::Parse(model.toml_text));
  const uint32_t defaults_version =
      model::ReadDefaultsVersion(model_file, model::kFirstDefaultsVersion);
  return Trainer(client, options, std::move(spool), reader.request_key())
      .Run(defaults_version == model::kFirstDefaultsVersion);
}

}  // namespace neurocut::tools
