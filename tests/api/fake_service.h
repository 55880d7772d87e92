// A GatewayService without a cluster, and a server in front of it.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "api/http_server.h"
#include "model/rows.h"
#include "tools/client/endpoint.h"

namespace neurocut::api {

// NOLINTNEXTLINE(readability-identifier-naming): the macro names the members.
MATCHER_P2(IsError, code, text, "") {
  *result_listener << arg.ToString();
  return arg.code() == code && GetMessage(arg).contains(text);
}

inline constexpr uint32_t kTestInputCount = 1 << 20;

inline model::ModelSettings MakeTestSettings() {
  return {.features = model::FeatureSettings{{"customer", "terminal"}, {"amount"}},
          .layers = {{.end = kTestInputCount}}};
}

inline model::RowBatch DecodeRows(std::string_view bytes) {
  model::RowBatch rows;
  EXPECT_TRUE(rows.AppendEncoded(bytes, kTestInputCount).ok());
  return rows;
}

// A row's logit is the sum of value * neuron / 2^20 over its inputs.
inline std::vector<float> ComputeFakeLogits(std::string_view bytes) {
  const model::RowBatch rows = DecodeRows(bytes);
  std::vector<float> logits(rows.row_count());
  for (uint32_t index = 0; index < rows.row_count(); ++index) {
    for (const model::Input input : rows.GetRow(index)) {
      logits[index] += input.value * static_cast<float>(input.neuron) / kTestInputCount;
    }
  }
  return logits;
}

// Thread-safe. Applies each batch as a step of its own.
class FakeService final : public runtime::GatewayService {
 public:
  struct ScoreCall {
    void Reply(uint64_t version, Duration age = 0s) {
      on_reply(runtime::ScoreReply{{Version(version), BootClock::now() - age},
                                   ComputeFakeLogits(request.rows)});
    }

    runtime::ScoreRequest request;
    runtime::ReplyHandler<runtime::ScoreReply> on_reply;
  };

  // From now on, scores are answered only through TakeScoreCall.
  void HoldScores() {
    const std::lock_guard lock(mutex_);
    is_holding_scores_ = true;
  }

  ScoreCall TakeScoreCall() {
    std::unique_lock lock(mutex_);
    NEUROCUT_CHECK(has_call_.wait_for(lock, 60s, [this] { return !score_calls_.empty(); }));
    ScoreCall call = std::move(score_calls_.front());
    score_calls_.pop_front();
    return call;
  }

  size_t CountHeldScores() {
    const std::lock_guard lock(mutex_);
    return score_calls_.size();
  }

  // The results of the next score and train calls. A batch that gets kDeadlineExceeded is applied.
  void SetOutcomes(std::deque<StatusCode> codes) {
    const std::lock_guard lock(mutex_);
    outcomes_ = std::move(codes);
  }

  // The replies to the next batches that are applied.
  void SetTrainReplies(std::deque<runtime::TrainReply> replies) {
    const std::lock_guard lock(mutex_);
    train_replies_ = std::move(replies);
  }

  void SetStatus(runtime::StatusReply status) {
    const std::lock_guard lock(mutex_);
    status_ = std::move(status);
  }

  void AddField(const std::string& name) {
    const std::lock_guard lock(mutex_);
    added_fields_.add_fields()->set_name(name);
  }

  void ReadAddedFields(runtime::ReplyHandler<wire::AddedFields> on_reply) override {
    const std::lock_guard lock(mutex_);
    on_reply(added_fields_);
  }

  Version GetVersion() {
    const std::lock_guard lock(mutex_);
    return version_;
  }

  // Of all applied batches, in the order of application.
  std::vector<float> GetAppliedLogits() {
    const std::lock_guard lock(mutex_);
    return ComputeFakeLogits(applied_rows_);
  }

  void Score(runtime::ScoreRequest request,
             runtime::ReplyHandler<runtime::ScoreReply> on_reply) override {
    const std::lock_guard lock(mutex_);
    if (const Status outcome = TakeOutcome(); !outcome.ok()) return on_reply(outcome);
    ScoreCall call{std::move(request), std::move(on_reply)};
    if (!is_holding_scores_) return call.Reply(version_.value());
    score_calls_.push_back(std::move(call));
    has_call_.notify_all();
  }

  void Train(runtime::TrainRequest request,
             runtime::ReplyHandler<runtime::TrainReply> on_reply) override {
    const std::lock_guard lock(mutex_);
    const Status outcome = TakeOutcome();
    if (!outcome.ok() && outcome.code() != StatusCode::kDeadlineExceeded) return on_reply(outcome);
    const auto& idempotency_records = idempotency_records_[request.producer_id];
    if (request.only_if_first && !idempotency_records.empty() &&
        !idempotency_records.contains(request.sequence)) {
      return on_reply(absl::AlreadyExistsError("not the first batch"));
    }
    const std::string content = request.rows + request.labels;
    const auto [entry, is_new] = idempotency_records_[request.producer_id].emplace(
        request.sequence, IdempotencyRecord{content, version_.GetNext()});
    if (entry->second.content != content)
      return on_reply(absl::AlreadyExistsError("other content"));
    if (is_new) {
      metadata_.emplace(request.producer_id, request.producer_metadata);
      version_ = version_.GetNext();
      applied_rows_ += request.rows;
    }
    if (!outcome.ok()) return on_reply(outcome);
    runtime::TrainReply reply{version_, entry->second.version, !is_new};
    if (!train_replies_.empty()) {
      reply = std::move(train_replies_.front());
      train_replies_.pop_front();
    }
    if (is_new && request.return_logits) reply.logits = ComputeFakeLogits(request.rows);
    on_reply(std::move(reply));
  }

  void Administer(runtime::AdminCall /*call*/,
                  runtime::ReplyHandler<wire::AdminReply> on_reply) override {
    ++admin_call_count;
    wire::AdminReply reply;
    reply.set_version(admin_version);
    on_reply(std::move(reply));
  }

  void GetStatus(runtime::ReplyHandler<runtime::StatusReply> on_reply) override {
    const std::lock_guard lock(mutex_);
    on_reply(status_);
  }

  void GetProducer(std::string producer_id,
                   runtime::ReplyHandler<runtime::ProducerReply> on_reply) override {
    const std::lock_guard lock(mutex_);
    runtime::ProducerReply reply{version_};
    if (metadata_.contains(producer_id)) reply.metadata = metadata_[producer_id];
    for (const auto& [sequence, idempotency_record] : idempotency_records_[producer_id]) {
      if (reply.ranges.empty() || reply.ranges.back().last() + 1 != sequence) {
        reply.ranges.emplace_back().set_first(sequence);
      }
      reply.ranges.back().set_last(sequence);
    }
    on_reply(std::move(reply));
  }

  std::atomic<int> admin_call_count = 0;
  std::atomic<uint64_t> admin_version = UINT64_MAX;  // Tests answer scores with any version.

 private:
  struct IdempotencyRecord {
    std::string content;
    Version version;
  };

  Status TakeOutcome() {
    if (outcomes_.empty()) return OkStatus();
    const Status outcome(outcomes_.front(), "injected error");
    outcomes_.pop_front();
    return outcome;
  }

  std::mutex mutex_;
  std::condition_variable has_call_;
  bool is_holding_scores_ = false;
  std::deque<ScoreCall> score_calls_;
  std::deque<StatusCode> outcomes_;
  std::deque<runtime::TrainReply> train_replies_;
  wire::AddedFields added_fields_;
  runtime::StatusReply status_;
  Version version_{1};
  std::map<std::string, std::map<uint64_t, IdempotencyRecord>> idempotency_records_;
  std::map<std::string, std::string> metadata_;  // By producer id.
  std::string applied_rows_;
};

class GatewayFixture : public testing::Test {
 protected:
  // Starts the server on the first call, so a test may change `options` before it.
  tools::Endpoint GetEndpoint() {
    if (!server) server = HttpServer::Start(options, service).value();
    return {.url = {.address = server->address()}};
  }

  // The result is the number of connections that were open at the end of the drain.
  std::future<size_t> StartDrain() {
    std::packaged_task<size_t(size_t)> task(std::identity{});
    std::future<size_t> result = task.get_future();
    server->Drain(std::move(task));
    return result;
  }

  FakeService service;
  HttpServerOptions options{.address = {"127.0.0.1", 0},
                            .thread_count = 2,
                            .settings = MakeTestSettings(),
                            .topology = {.names = {"server-0", "controller-0", "gateway-0"}},
                            .model_name = "fraud",
                            .model_text = "[network]\n"};
  std::unique_ptr<HttpServer> server;
};

}  // namespace neurocut::api
