#include "tools/file_scoring/score_file.h"

#include <algorithm>
#include <charconv>
#include <deque>

#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

constexpr size_t kMaxRequestRows = 250;
constexpr size_t kTargetRequestBytes = 1 << 20;
constexpr size_t kMaxRequestsInFlight = 8;
// Rows that cannot finish within the gateway's timeout fail however often they are resent. So after
// this many failures at each gateway, requests shrink to a quarter.
constexpr size_t kMaxRoundCount = 2;
// They double after this many responses.
constexpr size_t kResponsesPerIncrease = 64;

struct RowError {
  size_t row_index = 0;  // In the request.
  std::string_view cause;
};

// A gateway's refusal of one row, such as for a required field, has the form "row 3: cause".
std::optional<RowError> ParseRowError(const Status& status) {
  constexpr std::string_view kPrefix = "row ";
  constexpr std::string_view kSeparator = ": ";
  const std::string_view message = GetMessage(status);
  if (!absl::IsInvalidArgument(status) || !message.starts_with(kPrefix)) return std::nullopt;
  size_t row_index = 0;
  const auto [end, error] =
      std::from_chars(message.begin() + kPrefix.size(), message.end(), row_index);
  const std::string_view remainder(end, message.end());
  if (error != std::errc() || !remainder.starts_with(kSeparator)) return std::nullopt;
  return RowError{row_index, remainder.substr(kSeparator.size())};
}

class FileScorer {
 public:
  FileScorer(BlockingClient& client, const ScoreFileOptions& options, size_t row_limit)
      : client_(client), options_(options), row_limit_(row_limit) {}

  // Scores all rows before an invalid one, and then returns its error.
  Status Run(RequestRowReader& reader) {
    request_key_ = reader.request_key();
    for (size_t byte_count = 0;;) {
      RequestRow row;
      const StatusOr<bool> has_row = reader.ReadRow(row);
      if (!has_row.value_or(false)) {
        RETURN_IF_ERROR(FlushRows());
        return has_row.status();
      }
      options_.on_ids(reader.ids());
      byte_count += row.json.size();
      rows_.push_back(std::move(row));
      if (rows_.size() - sent_row_count_ < max_request_rows_ && byte_count < kTargetRequestBytes) {
        continue;
      }
      byte_count = 0;
      RETURN_IF_ERROR(SendRows(kMaxRequestsInFlight - 1));
    }
  }

  // Scores all rows that have been read. After a failure it only returns that error.
  Status FlushRows() {
    if (flush_status_.ok()) flush_status_ = SendRows(/*max_outstanding_count=*/0);
    return flush_status_;
  }

 private:
  // Enqueues all rows, and awaits responses until at most `max_outstanding_count` remain.
  Status SendRows(size_t max_outstanding_count) {
    while (true) {
      while (request_sizes_.size() < kMaxRequestsInFlight && EnqueueRequest()) {
      }
      if (request_sizes_.size() <= max_outstanding_count) return OkStatus();
      RETURN_IF_ERROR(AwaitScores());
    }
  }

  // Returns false if no row is left.
  bool EnqueueRequest() {
    const uint32_t reason_count = options_.reason_count;
    std::string body = fmt::format(
        R"({{{}"{}":[)", reason_count == 0 ? "" : fmt::format(R"("explain":{},)", reason_count),
        request_key_);
    size_t row_count = 0;
    for (; row_count < max_request_rows_ && body.size() < kTargetRequestBytes; ++row_count) {
      if (sent_row_count_ == rows_.size()) break;
      body.append(rows_[sent_row_count_++].json).append(",");
    }
    if (row_count == 0) return false;
    body.back() = ']';
    client_.EnqueuePost("/v1/score", std::move(body) + "}");
    request_sizes_.push_back(row_count);
    return true;
  }

  // Requires that the client has no outstanding request.
  void RestartRequests(size_t max_request_rows) {
    max_request_rows_ = max_request_rows;
    request_sizes_.clear();
    sent_row_count_ = 0;
    response_count_ = 0;
  }

  Status AwaitScores() {
    const size_t row_count = request_sizes_.front();
    const std::optional<StatusOr<std::string>> body =
        client_.AwaitResponseOrCancel(max_request_rows_ > 1 ? kMaxRoundCount : SIZE_MAX);
    if (!body) {
      RestartRequests(std::max<size_t>(row_count / 4, 1));
      return OkStatus();
    }
    if (const auto error = ParseRowError(body->status()); error && error->row_index < row_count) {
      if (error->row_index == 0) {
        return MakeError(StatusCode::kInvalidArgument, "line {}: {}", rows_.front().line_number,
                         error->cause);
      }
      // The rows before the refused one get a request of their own.
      for (size_t index = 1; index < request_sizes_.size(); ++index) {
        client_.AwaitResponse().IgnoreError();
      }
      RestartRequests(error->row_index);
      return OkStatus();
    }
    const ParsedReply* reply = body->ok() ? parser_.ParseScoreReply(**body) : nullptr;
    if (reply == nullptr || reply->scores.size() != row_count ||
        (options_.reason_count > 0 && reply->reasons.size() != row_count)) {
      return AddContext(
          body->ok() ? MakeResponseError("expected one score for each row") : body->status(),
          fmt::format("the request for lines {} to {}", rows_.front().line_number,
                      rows_[row_count - 1].line_number));
    }
    rows_.erase(rows_.begin(), rows_.begin() + static_cast<ptrdiff_t>(row_count));
    sent_row_count_ -= row_count;
    request_sizes_.pop_front();
    if (++response_count_ % kResponsesPerIncrease == 0) {
      max_request_rows_ = std::min(2 * max_request_rows_, row_limit_);
    }
    if (options_.reason_count > 0) return options_.on_explained_scores(*reply);
    return options_.on_scores(reply->scores, reply->version);
  }

  BlockingClient& client_;
  const ScoreFileOptions& options_;
  const size_t row_limit_;
  ReplyParser parser_;
  std::string_view request_key_;
  Status flush_status_;
  std::deque<RequestRow> rows_;  // Read and not yet scored. Requests have the first ones.
  size_t sent_row_count_ = 0;
  std::deque<size_t> request_sizes_;
  size_t max_request_rows_ = row_limit_;
  size_t response_count_ = 0;
};

}  // namespace

Status ScoreFile(BlockingClient& client, const ModelDescription& model,
                 const ScoreFileOptions& options) {
  // The cluster scores an explained row once more for each field.
  const size_t variant_count =
      options.reason_count > 0 && model.features
          ? model.features->categorical.size() + model.features->numeric.size()
          : 0;
  FileScorer scorer(client, options, std::max<size_t>(kMaxRequestRows / (1 + variant_count), 1));
  TableOptions table = options.table;
  table.on_slow_input = [&scorer] { return scorer.FlushRows(); };
  ASSIGN_OR_RETURN(RequestRowReader reader, RequestRowReader::Open(options.path, model, table));
  RETURN_IF_ERROR(scorer.Run(reader));
  return reader.ReportOmissions(options.on_note);
}

}  // namespace neurocut::tools
