#include "tools/client/score_file.h"

#include <algorithm>
#include <deque>

#include "tools/client/json_response.h"
#include "tools/client/reply_parser.h"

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

class FileScorer {
 public:
  FileScorer(BlockingClient& client, RequestRowReader& reader, const ScoreFileOptions& options)
      : client_(client), reader_(reader), options_(options) {}

  Status Run() {
    while (true) {
      while (request_sizes_.size() < kMaxRequestsInFlight && EnqueueRequest()) {
      }
      if (request_sizes_.empty()) return has_more_rows_.status();
      RETURN_IF_ERROR(AwaitScores());
    }
  }

 private:
  // Returns false at the end of the input, and after an invalid row.
  bool ReadRow() {
    if (!has_more_rows_.value_or(false)) return false;
    RequestRow row;
    has_more_rows_ = reader_.ReadRow(row);
    if (!has_more_rows_.value_or(false)) return false;
    options_.on_ids(reader_.ids());
    rows_.push_back(std::move(row));
    return true;
  }

  // Returns false if no row is left.
  bool EnqueueRequest() {
    std::string body = fmt::format(R"({{"{}":[)", reader_.request_key());
    size_t row_count = 0;
    for (; row_count < max_request_rows_ && body.size() < kTargetRequestBytes; ++row_count) {
      if (sent_row_count_ == rows_.size() && !ReadRow()) break;
      body.append(rows_[sent_row_count_++].json).append(",");
    }
    if (row_count == 0) return false;
    body.back() = ']';
    client_.EnqueuePost("/v1/score", std::move(body) + "}");
    request_sizes_.push_back(row_count);
    return true;
  }

  Status AwaitScores() {
    const size_t row_count = request_sizes_.front();
    const std::optional<StatusOr<std::string>> body =
        client_.AwaitResponseOrCancel(max_request_rows_ > 1 ? kMaxRoundCount : SIZE_MAX);
    if (!body) {
      max_request_rows_ = std::max<size_t>(row_count / 4, 1);
      request_sizes_.clear();
      sent_row_count_ = 0;
      response_count_ = 0;
      return OkStatus();
    }
    const ParsedReply* reply = body->ok() ? parser_.ParseScoreReply(**body) : nullptr;
    if (reply == nullptr || reply->scores.size() != row_count) {
      return AddContext(
          body->ok() ? MakeResponseError("expected one score for each row") : body->status(),
          fmt::format("the request for lines {} to {}", rows_.front().line_number,
                      rows_[row_count - 1].line_number));
    }
    rows_.erase(rows_.begin(), rows_.begin() + static_cast<ptrdiff_t>(row_count));
    sent_row_count_ -= row_count;
    request_sizes_.pop_front();
    if (++response_count_ % kResponsesPerIncrease == 0) {
      max_request_rows_ = std::min(2 * max_request_rows_, kMaxRequestRows);
    }
    return options_.on_scores(reply->scores, reply->version);
  }

  BlockingClient& client_;
  RequestRowReader& reader_;
  const ScoreFileOptions& options_;
  ReplyParser parser_;
  StatusOr<bool> has_more_rows_ = true;
  std::deque<RequestRow> rows_;  // Read and not yet scored. Requests have the first ones.
  size_t sent_row_count_ = 0;
  std::deque<size_t> request_sizes_;
  size_t max_request_rows_ = kMaxRequestRows;
  size_t response_count_ = 0;
};

}  // namespace

Status ScoreFile(BlockingClient& client, const ModelDescription& model,
                 const ScoreFileOptions& options) {
  ASSIGN_OR_RETURN(RequestRowReader reader,
                   RequestRowReader::Open(options.path, model, options.table));
  RETURN_IF_ERROR(FileScorer(client, reader, options).Run());
  return reader.ReportOmissions(options.on_note);
}

}  // namespace neurocut::tools
