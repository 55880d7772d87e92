// A GatewayService without a model, for use behind the real HTTP server.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "api/http_server.h"
#include "base/bytes.h"
#include "model/rows.h"

namespace neurocut::tools {

// A logit that identifies a row's inputs.
inline float ComputeFakeLogit(std::span<const model::Input> row) {
  return -static_cast<float>(HashBytes(ViewBytes(row)) % 100'000 + 1) / 10'000;
}

struct FakeFaults {
  bool refuses_scores = false;
  bool holds_scores = false;
  // The errors of each batch's first attempts. The batch is applied before kDeadlineExceeded.
  std::vector<StatusCode> train_errors;
};

// Each applied batch makes a new version. Thread-safe.
class FakeCluster final : public runtime::GatewayService {
 public:
  struct Batch {
    std::string rows;
    std::string labels;
    size_t attempt_count = 0;
    uint64_t applied_version = 0;
  };
  using Batches = std::map<std::pair<std::string, uint64_t>, Batch>;

  FakeCluster(model::ModelSettings settings, FakeFaults faults)
      : settings_(std::move(settings)), faults_(std::move(faults)) {}

  // The server must not outlive this object.
  std::unique_ptr<api::HttpServer> StartGateway(size_t thread_count = 1) {
    auto server = api::HttpServer::Start({.address = {"127.0.0.1", 0},
                                          .thread_count = thread_count,
                                          .settings = settings_,
                                          .model_text = "# model text",
                                          .model_fingerprint = 0xabc},
                                         *this);
    NEUROCUT_CHECK(server.ok());
    return *std::move(server);
  }

  Batches GetBatches() {
    const std::scoped_lock lock(mutex_);
    return batches_;
  }

  void Score(runtime::ScoreRequest request,
             runtime::ReplyHandler<runtime::ScoreReply> on_reply) override {
    if (faults_.refuses_scores) return on_reply(Status(StatusCode::kFailedPrecondition, "stale"));
    std::vector<float> logits = ComputeLogits(request.rows);
    const std::scoped_lock lock(mutex_);
    if (faults_.holds_scores) return held_handlers_.push_back(std::move(on_reply));
    on_reply(runtime::ScoreReply{GetCurrentVersion(), std::move(logits)});
  }

  void Train(runtime::TrainRequest request,
             runtime::ReplyHandler<runtime::TrainReply> on_reply) override {
    const std::scoped_lock lock(mutex_);
    Batch& batch = batches_[{request.producer_id, request.sequence}];
    const size_t attempt_index = batch.attempt_count++;
    const StatusCode code = attempt_index < faults_.train_errors.size()
                                ? faults_.train_errors[attempt_index]
                                : StatusCode::kOk;
    const bool is_duplicate = batch.applied_version != 0;
    if (!is_duplicate && (code == StatusCode::kOk || code == StatusCode::kDeadlineExceeded)) {
      batch = {request.rows, request.labels, batch.attempt_count, ++version_};
      applied_rows_ += request.labels.size();
    }
    if (code != StatusCode::kOk) return on_reply(Status(code, "injected"));
    runtime::TrainReply reply = {Version(version_), Version(batch.applied_version), is_duplicate};
    if (request.return_logits && !is_duplicate) reply.logits = ComputeLogits(request.rows);
    on_reply(std::move(reply));
  }

  void GetStatus(runtime::ReplyHandler<runtime::StatusReply> on_reply) override {
    const std::scoped_lock lock(mutex_);
    on_reply(runtime::StatusReply{GetCurrentVersion(), ~version_, applied_rows_});
  }

  void GetProducer(std::string /*producer_id*/,
                   runtime::ReplyHandler<runtime::ProducerReply> on_reply) override {
    on_reply(Status(StatusCode::kUnavailable, "not supported"));
  }

 private:
  runtime::CurrentVersion GetCurrentVersion() const {
    return {Version(version_), BootClock::now()};
  }

  std::vector<float> ComputeLogits(std::string_view encoded_rows) const {
    model::RowBatch rows;
    NEUROCUT_CHECK(rows.AppendEncoded(encoded_rows, settings_.input_count()).ok());
    std::vector<float> logits(rows.row_count());
    for (uint32_t index = 0; index < rows.row_count(); ++index) {
      logits[index] = ComputeFakeLogit(rows.GetRow(index));
    }
    return logits;
  }

  const model::ModelSettings settings_;
  const FakeFaults faults_;
  std::mutex mutex_;
  uint64_t version_ = 0;
  uint64_t applied_rows_ = 0;
  Batches batches_;
  std::vector<runtime::ReplyHandler<runtime::ScoreReply>> held_handlers_;
};

}  // namespace neurocut::tools
