#include "tools/bench/score_driver.h"

#include <algorithm>
#include "base/knob_trace.h"

namespace neurocut::tools {
namespace {

// Replies keep their order on a connection. With one connection for each tick of the latency limit,
// a late reply makes no other request late.
constexpr size_t kMinConnectionCount = 64;
// A driver that is behind its schedule still reads replies after this many requests.
constexpr size_t kMaxRequestsPerTick = 1000;
// A request that finds no usable connection waits this long for one, and then fails.
constexpr Duration kConnectionWaitLimit = 1s;
constexpr size_t kMaxRecordedRegressions = 16;

PoolOptions MakePoolOptions(size_t gateway_count, bool is_hedging) {
  // Hedging clients may all move to the faster half of the gateways.
  const size_t connection_count = kMinConnectionCount * (is_hedging ? 2 : 1);
  return {.connections_per_gateway = (connection_count + gateway_count - 1) / gateway_count,
          .max_outstanding_count = 400,
          .stall_threshold = kScoreLatencyLimit,
          .response_timeout = 5s};
}

}  // namespace

ScoreDriver::ScoreDriver(DriverContext context, bool is_hedging, double explain_share)
    : context_(context),
      explain_share_(explain_share),
      pool_(context.io_context, context.endpoints,
            MakePoolOptions(context.endpoints.size(), is_hedging), MixBits(context.stream.id),
            [this](const PoolOutcome& outcome) { HandleOutcome(outcome); }),
      connection_versions_(pool_.connection_count()) {
  if (is_hedging) hedging_clients_.emplace(pool_, MixBits(context.stream.id));
}

void ScoreDriver::Tick(TimePoint now) {
  if (IsFinished()) return;
  pool_.CheckConnections(now);
  if (hedging_clients_) SendHedges(now);
  const size_t capacity = std::min(
      hedging_clients_ ? hedging_clients_->SelectConnection(now) : pool_.SelectConnection(now),
      kMaxRequestsPerTick);
  if (capacity == 0) {
    if (pool_.IsConnecting()) return;  // Bounded by response_timeout. The wait counts as latency.
    while (const auto scheduled_time = context_.schedule.TakeDueTime(now - kConnectionWaitLimit)) {
      RecordFailure(*scheduled_time, "no_connection");
    }
    FailUnprocessedRequests(now - kConnectionWaitLimit, "no_connection");
    return;
  }
  size_t count = 0;
  for (; count < capacity && !unprocessed_requests_.empty(); ++count) {
    const PoolRequest request = unprocessed_requests_.front();
    unprocessed_requests_.pop_front();
    SendRequest({request.id, request.scheduled_time, now});
  }
  for (; count < capacity; ++count) {
    const std::optional<TimePoint> scheduled_time = context_.schedule.TakeDueTime(now);
    if (!scheduled_time) break;
    if (count == 0) {
      context_.recorder.Record(*scheduled_time, [&](IntervalStatistics& statistics) {
        statistics.max_send_delay = std::max(statistics.max_send_delay, now - *scheduled_time);
      });
    }
    const PoolRequest request = {next_row_++, *scheduled_time, now};
    if (hedging_clients_) hedging_clients_->AddRequest(request);
    SendRequest(request);
  }
  pool_.Flush();
}

void ScoreDriver::SendHedges(TimePoint now) {
  hedging_clients_->SendHedges(now, [this](PoolRequest hedge) {
    context_.recorder.Record(hedge.scheduled_time,
                             [](IntervalStatistics& statistics) { ++statistics.hedge_count; });
    SendRequest(hedge);
  });
}

bool ScoreDriver::IsExplained(uint64_t row) const {
  return static_cast<double>(CombineHashes(context_.stream.id, row) >> 11) * 0x1p-53 <
         explain_share_;
}

void ScoreDriver::SendRequest(PoolRequest request) {
  body_ = IsExplained(request.id) ? R"({"explain":3,"transactions":[)" : R"({"transactions":[)";
  context_.rows.AppendJson(context_.stream, request.id, body_);
  body_ += "]}";
  pool_.Post("/v1/score", body_, request);
}

void ScoreDriver::FailUnprocessedRequests(TimePoint max_scheduled_time, std::string_view code) {
  while (!unprocessed_requests_.empty() &&
         unprocessed_requests_.front().scheduled_time <= max_scheduled_time) {
    const PoolRequest& request = unprocessed_requests_.front();
    if (!hedging_clients_ || hedging_clients_->AcceptOutcome({request}, /*has_score=*/false)) {
      RecordFailure(request.scheduled_time, code);
    }
    unprocessed_requests_.pop_front();
  }
}

bool ScoreDriver::IsFinished() const {
  return context_.schedule.IsFinished() && pool_.outstanding_count() == 0 &&
         unprocessed_requests_.empty();
}

void ScoreDriver::AbandonRequests() {
  pool_.AbandonRequests();
  FailUnprocessedRequests(kDistantFuture, "timeout");
  while (const auto scheduled_time = context_.schedule.TakeDueTime(kDistantFuture)) {
    RecordFailure(*scheduled_time, "timeout");
  }
}

void ScoreDriver::HandleOutcome(const PoolOutcome& outcome) {
  const TimePoint scheduled_time = outcome.request.scheduled_time;
  if (outcome.failure_code == kNotProcessedCode && !outcome.request.is_hedge) {
    return unprocessed_requests_.push_back(outcome.request);
  }
  std::string_view failure_code = outcome.failure_code;
  if (failure_code.empty()) {
    const ParsedReply* reply = parser_.ParseScoreReply(outcome.response.body);
    if (reply != nullptr && reply->scores.size() == 1 &&
        reply->reasons.empty() != IsExplained(outcome.request.id)) {
      RecordScore(outcome, *reply);
    } else {
      failure_code = "invalid_reply";
    }
  }
  size_t gateway_index = pool_.GetGatewayIndex(outcome.connection_index);
  if (hedging_clients_) {
    if (!hedging_clients_->AcceptOutcome(outcome, failure_code.empty())) return;
    gateway_index = hedging_clients_->GetFirstGatewayIndex(outcome.request.id);
  }
  if (FILE* file = TraceFile()) {
    const uint32_t time = (TraceNow() - (BootClock::now() - scheduled_time) / 1us) / 1000 % 1000000000;
    const uint16_t values[2] = {static_cast<uint16_t>(failure_code.empty() ? std::min<long>((outcome.reply_time - scheduled_time) / 10us, 65534) : 65535), static_cast<uint16_t>(gateway_index)};
    std::fwrite(&time, 4, 1, file);
    std::fwrite(values, 2, 2, file);
  }
  context_.recorder.RecordForGateway(gateway_index, scheduled_time,
                                     [&](IntervalStatistics& statistics) {
                                       if (!failure_code.empty())
                                         return statistics.AddScoreFailure(failure_code);
                                       statistics.AddScore(outcome.reply_time - scheduled_time);
                                       if (outcome.request.is_hedge)
                                         ++statistics.faster_hedge_count;
                                     });
}

void ScoreDriver::RecordScore(const PoolOutcome& outcome, const ParsedReply& reply) {
  const uint64_t row = outcome.request.id;
  auto& [message, ranges] = (outcome.request.is_hedge ? hedge_versions_ : versions_)[reply.version];
  if (ranges.empty()) message.set_first_reply_time_us(CeilMicroseconds(outcome.reply_time));
  if (!ranges.empty() && ranges.back().first_row + ranges.back().row_count == row) {
    ++ranges.back().row_count;
  } else {
    ranges.push_back({row, 1});
  }
  message.set_checksum(message.checksum() + HashScore(row, reply.logits[0], reply.scores[0]));
  message.set_last_send_time_us(
      std::max(message.last_send_time_us(), FloorMicroseconds(outcome.request.send_time)));
  message.set_max_version_age_ms(std::max(message.max_version_age_ms(), reply.version_age_ms));

  // A replaced connection keeps its entry: its requests follow all replies of the previous one.
  const uint64_t previous_version =
      std::exchange(connection_versions_[outcome.connection_index], reply.version);
  if (reply.version < previous_version && ++regression_count_ <= kMaxRecordedRegressions) {
    history::ConnectionRegression& regression = regressions_.emplace_back();
    regression.set_row(row);
    regression.set_previous_version(previous_version);
    regression.set_version(reply.version);
  }
}

void ScoreDriver::RecordFailure(TimePoint scheduled_time, std::string_view code) {
  context_.recorder.Record(
      scheduled_time, [code](IntervalStatistics& statistics) { statistics.AddScoreFailure(code); });
}

void ScoreDriver::MoveToHistory(history::History& history) {
  const auto add_stream = [&](std::map<uint64_t, VersionRecord>& versions) {
    const uint32_t stream_index = AddStream(context_.stream, history);
    for (auto& [version, record] : versions) {
      record.message.set_stream_index(stream_index);
      record.message.set_version(version);
      EncodeRowRanges(std::move(record.ranges), record.message);
      *history.add_scored_versions() = std::move(record.message);
    }
    return stream_index;
  };
  const uint32_t stream_index = add_stream(versions_);
  if (hedging_clients_) add_stream(hedge_versions_);
  history.set_connection_regression_count(history.connection_regression_count() +
                                          regression_count_);
  for (history::ConnectionRegression& regression : regressions_) {
    regression.set_stream_index(stream_index);
    *history.add_connection_regressions() = std::move(regression);
  }
}

}  // namespace neurocut::tools
