// Makes histories with the reference in the role of the cluster.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "model/load_network.h"
#include "reference/reference.h"
#include "tools/verify/requests.h"
#include "wire/log.pb.h"

namespace neurocut::tools {

inline constexpr const char* kTestModel = R"(
[features]
categorical = ["a", "b", "c", "d", "e", "f"]
numeric = ["amount"]

[network]
neurons = 3000
seed = 1
)";

// Every request takes 1 ms on a clock that all clients share.
class RecordedRun {
 public:
  static constexpr uint32_t kBatchRowCount = 20;

  explicit RecordedRun(
      std::unique_ptr<model::Network> network = model::ParseGeneratedNetwork(kTestModel).value())
      : network_(std::move(network)) {
    StartClient("machine-a");
  }

  const model::Network& network() const { return *network_; }

  // Later requests go to a new history.
  void StartClient(const std::string& machine_id) {
    histories_.push_back({"client-" + std::to_string(histories_.size())});
    history::History& content = GetHistory();
    content.set_model_toml(
        model::PinDefaultsVersion(kTestModel, model::kLatestDefaultsVersion).value());
    content.set_arithmetic_version(model::kArithmeticVersion);
    content.set_model_fingerprint(fmt::format("{:016x}", network_->GetFingerprint()));
    content.set_machine_id(machine_id);
    content.set_start_time_us(time_us_);
    content.mutable_generated()->set_traffic_version(kTrafficVersion);
    content.mutable_generated()->set_seed(7);
    content.add_producer_ids("producer-" + std::to_string(histories_.size()));
    history::Stream& stream = *content.add_streams();
    stream.set_id(histories_.size());
    stream.set_drift_period(1000);
    rows_ =
        std::make_unique<HistoryRows>(HistoryRows::Create(content, network_->settings()).value());
    SampleStatus();
  }

  history::History& GetHistory() { return histories_.back().content; }
  std::vector<NamedHistory> GetHistories() const { return {histories_.begin(), histories_.end()}; }
  uint64_t GetVersion() const { return version_; }
  void AdvanceClock(int64_t duration_us) { time_us_ += duration_us; }

  // Records a batch that has no attempt yet.
  history::TrainingBatch& AddBatch() {
    history::TrainingBatch& batch = *GetHistory().add_batches();
    batch.set_sequence(GetHistory().batches_size());
    batch.set_first_row(next_row_);
    batch.set_row_count(kBatchRowCount);
    batch.set_scheduled_time_us(time_us_);
    next_row_ += kBatchRowCount;
    return batch;
  }

  history::TrainingAttempt& AddAttempt(history::TrainingBatch& batch, uint32_t http_status) {
    history::TrainingAttempt& attempt = *batch.add_attempts();
    attempt.set_send_time_us(time_us_);
    attempt.set_reply_time_us(time_us_ += 1000);
    attempt.set_http_status(http_status);
    return attempt;
  }

  // Commits a step on the cluster, and records nothing.
  reference::ReferenceStepResult Commit(const std::vector<history::TrainingBatch*>& batches) {
    std::vector<model::LabelledRows> rows(batches.size());
    for (size_t index = 0; index < batches.size(); ++index) {
      rows_->AppendLabelledRows(0, {batches[index]->first_row(), kBatchRowCount}, rows[index]);
      applied_row_count_ += kBatchRowCount;
    }
    ++version_;
    return reference_->ApplyStep(rows);
  }

  // Commits and records `request`, but does not carry it out.
  void AddAdminAction(const wire::AdminRequest& request) {
    wire::AdminAction action;
    *action.mutable_request() = request;
    action.set_version(++version_);
    GetHistory().add_admin_actions(action.SerializeAsString());
  }
  reference::Reference& GetReference() { return *reference_; }
  // The cluster goes on with the parameters of `other`, which must outlive this object.
  void TakeParameters(RecordedRun& other) { reference_ = std::move(other.reference_); }

  history::TrainingAttempt& Acknowledge(history::TrainingBatch& batch, uint64_t applied_version) {
    history::TrainingAttempt& attempt = AddAttempt(batch, 200);
    attempt.set_version(GetVersion());
    attempt.set_applied_version(applied_version);
    return attempt;
  }

  // A correct step of new batches, which are sent at the same time.
  void Train(size_t batch_count) {
    std::vector<history::TrainingBatch*> batches;
    while (batches.size() < batch_count) batches.push_back(&AddBatch());
    const reference::ReferenceStepResult result = Commit(batches);
    const int64_t send_time_us = time_us_;
    for (size_t index = 0; index < batch_count; ++index) {
      history::TrainingAttempt& attempt = Acknowledge(*batches[index], GetVersion());
      attempt.set_send_time_us(send_time_us);
      uint64_t checksum = 0;
      uint64_t row_index = batches[index]->first_row();
      for (const reference::ReferenceRowResult& row : result.batches[index].rows) {
        checksum += HashTrainingScore(row_index++, model::ComputeScore(row.logit));
      }
      attempt.set_score_checksum(checksum);
    }
  }

  // Scores new rows on the cluster's current parameters, and adds them to `scored`.
  void AddScores(history::ScoredVersion& scored, uint64_t row_count) {
    std::vector<RowRange> ranges = DecodeRowRanges(scored);
    ranges.push_back({++next_row_, row_count});
    EncodeRowRanges(ranges, scored);
    model::RowBatch rows;
    rows_->AppendRows(0, ranges.back(), rows);
    for (const reference::ReferenceRowResult& row : reference_->Score(rows)) {
      scored.set_checksum(scored.checksum() +
                          HashScore(next_row_++, row.logit, model::ComputeScore(row.logit)));
    }
    scored.set_last_send_time_us(time_us_);
    time_us_ += 1000;
    if (scored.first_reply_time_us() == 0) scored.set_first_reply_time_us(time_us_);
  }

  history::ScoredVersion& Score(uint64_t row_count) {
    history::ScoredVersion& scored = *GetHistory().add_scored_versions();
    scored.set_version(GetVersion());
    AddScores(scored, row_count);
    return scored;
  }

  history::StatusSample& SampleStatus() {
    history::StatusSample& sample = *GetHistory().add_status_samples();
    sample.set_send_time_us(time_us_);
    sample.set_reply_time_us(time_us_ += 1000);
    sample.set_version(GetVersion());
    sample.set_digest(reference_->GetDigest());
    sample.set_applied_rows(applied_row_count_);
    return sample;
  }

 private:
  std::unique_ptr<model::Network> network_;
  ThreadPool thread_pool_{1};
  std::unique_ptr<reference::Reference> reference_ =
      std::make_unique<reference::Reference>(*network_, thread_pool_);
  uint64_t version_ = network_->settings().initial_version.value();
  std::deque<NamedHistory> histories_;
  std::unique_ptr<HistoryRows> rows_;
  int64_t time_us_ = 1'000'000;
  uint64_t next_row_ = 0;
  uint64_t applied_row_count_ = 0;
};

}  // namespace neurocut::tools
