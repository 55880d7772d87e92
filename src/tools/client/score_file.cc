#include "tools/client/score_file.h"

#include <algorithm>
#include <deque>

#include "tools/client/json_response.h"
#include "tools/client/reply_parser.h"

namespace neurocut::tools {
namespace {

constexpr size_t kFirstRequestRows = 4;
constexpr size_t kMaxRequestRows = 250;
// A request that cannot finish within the gateway's timeout fails however often it is resent.
constexpr Duration kTargetLatency = 500ms;
constexpr size_t kTargetRequestBytes = 1 << 20;
constexpr size_t kMaxRequestsInFlight = 8;

struct RowRange {
  size_t row_count = 0;
  uint64_t first_line_number = 0;
  uint64_t last_line_number = 0;
  TimePoint enqueued_at;
};

// Enqueues a request for the next rows, if there are any. Returns whether more may follow.
StatusOr<bool> EnqueueRequest(RequestRowReader& reader, BlockingClient& client,
                              const ScoreFileOptions& options, size_t max_row_count,
                              std::deque<RowRange>& ranges) {
  std::string body = fmt::format(R"({{"{}":[)", reader.request_key());
  RowRange range;
  RequestRow row;
  StatusOr<bool> has_row = true;
  while (range.row_count < max_row_count && body.size() < kTargetRequestBytes) {
    has_row = reader.ReadRow(row);
    if (!has_row.value_or(false)) break;
    if (range.row_count++ == 0) range.first_line_number = row.line_number;
    range.last_line_number = row.line_number;
    options.on_ids(reader.ids());
    body.append(row.json).append(",");
  }
  if (range.row_count > 0) {
    body.back() = ']';
    client.EnqueuePost("/v1/score", std::move(body) + "}");
    range.enqueued_at = BootClock::now();
    ranges.push_back(range);
  }
  return has_row;
}

Status AwaitScores(BlockingClient& client, ReplyParser& parser, const RowRange& range,
                   const ScoreFileOptions& options) {
  const StatusOr<std::string> body = client.AwaitResponse();
  const ParsedReply* reply = body.ok() ? parser.ParseScoreReply(*body) : nullptr;
  if (reply != nullptr && reply->scores.size() == range.row_count) {
    return options.on_scores(reply->scores, reply->version);
  }
  return AddContext(
      body.ok() ? MakeResponseError("expected one score for each row") : body.status(),
      fmt::format("the request for lines {} to {}", range.first_line_number,
                  range.last_line_number));
}

}  // namespace

size_t ChooseRequestRows(size_t last_row_count, Duration latency) {
  const double factor = std::min(2.0, ToSeconds(kTargetLatency) / ToSeconds(latency));
  return std::clamp<size_t>(factor * last_row_count, 1, kMaxRequestRows);
}

Status ScoreFile(BlockingClient& client, const ModelDescription& model,
                 const ScoreFileOptions& options) {
  ASSIGN_OR_RETURN(RequestRowReader reader,
                   RequestRowReader::Open(options.path, model, options.table));
  ReplyParser parser;
  std::deque<RowRange> ranges;
  StatusOr<bool> has_more_rows = true;
  size_t request_rows = kFirstRequestRows;
  while (true) {
    while (has_more_rows.value_or(false) && ranges.size() < kMaxRequestsInFlight) {
      has_more_rows = EnqueueRequest(reader, client, options, request_rows, ranges);
    }
    if (ranges.empty()) break;
    RETURN_IF_ERROR(AwaitScores(client, parser, ranges.front(), options));
    request_rows =
        ChooseRequestRows(ranges.front().row_count, BootClock::now() - ranges.front().enqueued_at);
    ranges.pop_front();
  }
  RETURN_IF_ERROR(has_more_rows.status());
  return reader.ReportOmissions(options.on_note);
}

}  // namespace neurocut::tools
