// A gateway in front of a real AppliedBatchTable, and files of events whose fate tests can count.
#pragma once

#include <zlib.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <set>

#include "api/json_request_parser.h"
#include "base/bytes.h"
#include "replication/applied_batch_table_admission.h"
#include "storage/log_files.h"
#include "tests/api/fake_service.h"
#include "tests/replication/applied_steps.h"
#include "tools/file_training/train_file.h"

namespace neurocut::tools {

// A page takes 40 ids or 5 batches, so the cluster remembers about 250 ids.
inline constexpr replication::LearnedRowLimits kSmallLimits = {40, 6, 8};

// So many of the newest versions are snapshots. After a rollback to an older one, the cluster
// cannot tell which sequences were undone.
inline constexpr uint64_t kSnapshotCount = 100;

// Thread-safe. Applies each batch as a step of its own, after the coordinator's checks.
class TableService final : public runtime::GatewayService {
 public:
  // Decides a batch's fate first. It may drop it with an error or, by `is_held`, with a success.
  using Interceptor = std::function<Status(const wire::Batch&, bool& is_held)>;

  explicit TableService(replication::LearnedRowLimits limits)
      : limits_(limits), table_(Version(), limits) {}

  void SetInterceptor(Interceptor interceptor) {
    const std::lock_guard lock(mutex_);
    interceptor_ = std::move(interceptor);
  }

  // The results of the next batches. One that gets kDeadlineExceeded is applied. After
  // kPermissionDenied, all further batches of that run get it too, as if its process was killed.
  void SetOutcomes(std::deque<StatusCode> codes) {
    const std::lock_guard lock(mutex_);
    outcomes_ = std::move(codes);
  }

  uint64_t GetVersion() {
    const std::lock_guard lock(mutex_);
    return table_.version().value();
  }

  uint64_t GetQueriedKeyCount() {
    const std::lock_guard lock(mutex_);
    return queried_key_count_;
  }

  void RollBack(uint64_t version) {
    const std::lock_guard lock(mutex_);
    CommitRollback(table_, version);
    const std::vector<float> logits = logits_[version];
    logits_.push_back(logits);
  }

  // As a correction does for the batch that was applied at `version`.
  void OmitBatch(const std::string& producer_id, uint64_t sequence, uint64_t version) {
    const std::lock_guard lock(mutex_);
    wire::Record record;
    record.set_version(table_.version().GetNext().value());
    *record.add_omitted_batches() = replication::MakeHeader(producer_id, sequence);
    table_.ApplyRecord(record, {});
    std::vector<float> logits = logits_.back();
    logits.erase(logits.begin() + std::ssize(logits_[version - 1]),
                 logits.begin() + std::ssize(logits_[version]));
    logits_.push_back(std::move(logits));
  }

  // Calls `hook` once, before the answer to the next query for a horizon.
  void SetHorizonHook(std::function<void()> hook) {
    const std::lock_guard lock(mutex_);
    horizon_hook_ = std::move(hook);
  }

  // Replaces the table by the one that its snapshot gives, optionally in format 4.
  void ReloadTable(bool is_format_4 = false) {
    const std::lock_guard lock(mutex_);
    wire::AppliedBatchTableSnapshot snapshot = table_.MakeSnapshot();
    if (is_format_4) snapshot.clear_learned_rows();
    for (const auto& page : table_.pages()) snapshot.add_pages()->assign(page->bytes());
    table_ = replication::AppliedBatchTable::FromSnapshot(snapshot, {}, limits_).value();
  }

  // Of the rows that the model has, in the order of learning. It is independent of the table.
  std::vector<float> GetAppliedLogits() {
    const std::lock_guard lock(mutex_);
    return logits_.back();
  }

  // Returns false for a duplicate.
  StatusOr<bool> ApplyBatch(const wire::Batch& batch) {
    const std::lock_guard lock(mutex_);
    if (const auto applied = table_.FindAppliedContent(batch)) {
      if (applied->content_hash == batch.content_hash()) return false;
      return absl::AlreadyExistsError("other content");
    }
    if (batch.only_if_first() && table_.HasProducer(batch.producer_id())) {
      return absl::AlreadyExistsError("not the first batch");
    }
    const wire::Batch header = storage::CopyWithoutRows(batch);
    RETURN_IF_ERROR(replication::AppliedBatchTableAdmission(table_).AdmitBatch(header).status());
    CommitBatch(header);
    std::vector<float> logits = logits_.back();
    std::ranges::copy(api::ComputeFakeLogits(batch.rows()), std::back_inserter(logits));
    logits_.push_back(std::move(logits));
    return true;
  }

  void Train(runtime::TrainRequest request,
             runtime::ReplyHandler<runtime::TrainReply> on_reply) override {
    const std::lock_guard lock(mutex_);
    wire::Batch batch = replication::MakeHeader(request.producer_id, request.sequence,
                                                HashBytes(request.rows + request.labels));
    batch.set_rows(request.rows);
    batch.set_labels(request.labels);
    batch.set_only_if_first(request.only_if_first);
    batch.set_producer_metadata(request.producer_metadata);
    *batch.mutable_file_rows() = request.file_rows.value();
    bool is_held = false;
    const Status outcome = DecideOutcome(batch, is_held);
    if (!outcome.ok() && !absl::IsDeadlineExceeded(outcome)) return on_reply(outcome);
    const StatusOr<bool> is_applied = is_held ? true : ApplyBatch(batch);
    if (!is_applied.ok()) return on_reply(is_applied.status());
    if (!outcome.ok()) return on_reply(outcome);
    runtime::TrainReply reply{table_.version(), table_.version(), !*is_applied};
    if (*is_applied) reply.logits = api::ComputeFakeLogits(request.rows);
    on_reply(std::move(reply));
  }

  void GetProducer(std::string producer_id,
                   runtime::ReplyHandler<runtime::ProducerReply> on_reply) override {
    const std::lock_guard lock(mutex_);
    const wire::ProducerState state = table_.GetProducer(producer_id);
    on_reply(runtime::ProducerReply{
        .version = table_.version(),
        .ranges = {state.ranges().begin(), state.ranges().end()},
        .metadata = state.metadata(),
        .rolled_back = state.rolled_back(),
        .rolled_back_ranges = {state.rolled_back_ranges().begin(),
                               state.rolled_back_ranges().end()},
        .possibly_rolled_back_ranges = {state.possibly_rolled_back_ranges().begin(),
                                        state.possibly_rolled_back_ranges().end()}});
  }

  void QueryLearnedRows(wire::LearnedRowsQuery query,
                        runtime::ReplyHandler<runtime::ProducerReply> on_reply) override {
    const std::lock_guard lock(mutex_);
    if (query.has_horizon() && horizon_hook_) std::exchange(horizon_hook_, nullptr)();
    queried_key_count_ += query.id_keys_size();
    on_reply(runtime::ProducerReply{.version = table_.version(),
                                    .learned_rows = table_.QueryLearnedRows(query)});
  }

  void Score(runtime::ScoreRequest /*request*/,
             runtime::ReplyHandler<runtime::ScoreReply> on_reply) override {
    on_reply(absl::PermissionDeniedError("this service computes no scores"));
  }

  void GetStatus(runtime::ReplyHandler<runtime::StatusReply> on_reply) override {
    on_reply(runtime::StatusReply{.guards = wire::GuardReport()});
  }

 private:
  void CommitBatch(const wire::Batch& header) {
    wire::Segment segment;
    *segment.add_batches() = header;
    wire::Record record;
    record.set_version(table_.version().GetNext().value());
    record.add_segments();
    record.mutable_rollback_candidates();
    for (uint64_t age = 1; age <= std::min(record.version(), kSnapshotCount); ++age) {
      record.mutable_admin_state()->add_snapshots()->mutable_record()->set_version(
          record.version() - age);
    }
    table_.ApplyRecord(record, std::array{&std::as_const(segment)});
  }

  Status DecideOutcome(const wire::Batch& batch, bool& is_held) {
    if (killed_runs_.contains(batch.file_rows().run()))
      return absl::PermissionDeniedError("killed");
    Status outcome = interceptor_ ? interceptor_(batch, is_held) : OkStatus();
    if (!outcomes_.empty()) {
      outcome = Status(outcomes_.front(), "injected error");
      outcomes_.pop_front();
    }
    if (absl::IsPermissionDenied(outcome)) killed_runs_.insert(batch.file_rows().run());
    return outcome;
  }

  std::recursive_mutex mutex_;
  const replication::LearnedRowLimits limits_;
  replication::AppliedBatchTable table_;
  std::vector<std::vector<float>> logits_{1};  // By version.
  Interceptor interceptor_;
  std::function<void()> horizon_hook_;
  std::deque<StatusCode> outcomes_;
  std::set<uint64_t> killed_runs_;
  uint64_t queried_key_count_ = 0;
};

struct Event {
  std::string id;
  uint64_t customer = 0;
  int64_t time = 0;
  bool label = false;
  float logit = 0;  // Of the service. No other event has it.
};

using Events = std::vector<Event>;

inline Events Slice(const Events& events, size_t begin, size_t end) {
  return {events.begin() + static_cast<ptrdiff_t>(begin),
          events.begin() + static_cast<ptrdiff_t>(end)};
}

class TrainFixture : public testing::Test {
 protected:
  explicit TrainFixture(replication::LearnedRowLimits limits = kSmallLimits) : service(limits) {
    std::string path = testing::TempDir() + "train-XXXXXX";
    directory_ = mkdtemp(path.data());
    server_ = api::HttpServer::Start({.address = {"127.0.0.1", 0},
                                      .thread_count = 1,
                                      .settings = api::MakeTestSettings(),
                                      .topology = {.names = {"gateway-0"}},
                                      .model_name = "fraud",
                                      .model_text = "[network]\n"},
                                     service)
                  .value();
  }
  ~TrainFixture() override { std::filesystem::remove_all(directory_); }

  // Each is `time_step` seconds after the previous one.
  Events MakeEvents(size_t count, int64_t time_step = 1) {
    Events events;
    for (; events.size() < count; ++next_customer_) {
      const float logit = api::ComputeFakeLogits(EncodeRow(next_customer_)).at(0);
      if (!logits_.insert(logit).second) continue;
      events.push_back({fmt::format("tx{}", next_customer_), next_customer_,
                        last_time_ += time_step, next_customer_ % 3 == 0, logit});
    }
    return events;
  }

  // Compresses `text` for the suffix .gz.
  std::string WriteText(const std::string& name, std::string_view text) {
    std::filesystem::create_directories((directory_ / name).parent_path());
    gzFile file = gzopen((directory_ / name).c_str(), name.ends_with(".gz") ? "w1" : "wT");
    EXPECT_EQ(gzfwrite(text.data(), 1, text.size(), file), text.size());
    EXPECT_EQ(gzclose(file), Z_OK);
    return directory_ / name;
  }

  // Writes JSON Lines for the suffix .jsonl, and else CSV. Event i is on line i + 2 in both.
  std::string WriteFile(const std::string& name, const Events& events) {
    const bool is_json = name.contains(".jsonl");
    std::string text = is_json ? "\n" : "y,customer,time,id\n";
    for (const Event& event : events) {
      text += is_json ? fmt::format(R"({{"id":"{}","time":{}123,"customer":{},"y":{}}})", event.id,
                                    event.time, event.customer, event.label)
                      : fmt::format("{:d},{}.0,{},{}", event.label, event.customer, event.time,
                                    event.id);
      text += '\n';
    }
    return WriteText(name, text);
  }

  StatusOr<TrainSummary> TrainPaths(std::vector<std::string> paths, TrainOptions options = {}) {
    options.paths = std::move(paths);
    options.table.label_column = std::string("y");
    options.batch_rows = options.batch_rows.value_or(10);
    options.on_note = [this](const std::string& note) { notes += note + "\n"; };
    BlockingClient client({{.url = {.address = server_->address()}}}, {.retry_timeout = 60s});
    return TrainFiles(client, FetchModelDescription(client).value(), options);
  }

  Status Train(const std::string& name, const Events& events, TrainOptions options = {}) {
    return TrainPaths({WriteFile(name, events)}, std::move(options)).status();
  }

  // Returns the message of a refusal, which must have applied nothing.
  std::string GetRefusal(const std::string& name, const Events& events, TrainOptions options = {}) {
    const uint64_t version = service.GetVersion();
    const Status status = Train(name, events, std::move(options));
    EXPECT_FALSE(status.ok());
    EXPECT_EQ(service.GetVersion(), version);
    return std::string(GetMessage(status));
  }

  // Applies `batch_count` batches of the next run, and then kills it.
  void KillNextRun(size_t batch_count) {
    std::deque<StatusCode> outcomes(batch_count, StatusCode::kOk);
    outcomes.push_back(StatusCode::kPermissionDenied);
    service.SetOutcomes(std::move(outcomes));
  }

  void StreamEvents(const Events& events) {
    for (const Event& event : events) {
      wire::Batch batch = replication::MakeHeader("stream", service.GetVersion());
      batch.set_rows(EncodeRow(event.customer));
      ASSERT_TRUE(service.ApplyBatch(batch).value());
    }
  }

  void ExpectOnlyLearned(const Events& events) {
    std::vector<float> expected;
    for (const Event& event : events) expected.push_back(event.logit);
    std::vector<float> logits = service.GetAppliedLogits();
    std::ranges::sort(expected);
    std::ranges::sort(logits);
    EXPECT_EQ(logits.size(), expected.size());
    EXPECT_TRUE(logits == expected);
  }

  TableService service;
  std::string notes;

 private:
  std::string EncodeRow(uint64_t customer) {
    std::string body = fmt::format(R"({{"transactions":[{{"customer":{}}}]}})", customer);
    return parser_->ParseScoreRequest(body)->rows;
  }

  std::filesystem::path directory_;
  std::unique_ptr<api::HttpServer> server_;
  const model::ModelSettings settings_ = api::MakeTestSettings();
  std::unique_ptr<api::JsonRequestParser> parser_ = api::JsonRequestParser::Create(settings_);
  uint64_t next_customer_ = 1;
  int64_t last_time_ = 1'711'929'600;  // 2024-04-01T00:00:00.
  std::set<float> logits_;
};

}  // namespace neurocut::tools
