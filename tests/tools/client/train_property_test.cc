// Whatever happens to a file between and during runs, no row is in the model twice, and a run that
// succeeds leaves each row of the file in it. After a refusal, its advice is followed.
#include <absl/strings/str_split.h>

#include <fstream>
#include <map>
#include <ranges>
#include <regex>
#include <set>

#include "api/json_request_parser.h"
#include "base/random.h"
#include "tests/api/fake_service.h"
#include "tests/tools/client/temporary_file.h"
#include "tools/file_training/train_file.h"

namespace neurocut::tools {
namespace {

using enum StatusCode;

struct Row {
  uint64_t customer = 0;
  bool label = false;
  float logit = 0;  // Of the fake service. No other row has it.
};

using Rows = std::vector<Row>;

constexpr char kAdvisedLines[] = "train lines? ([0-9, to]+) as a sep";
constexpr char kUncertainLines[] = "those of lines? ([0-9, to]+) that the earlier";

class TrainPropertyTest : public api::GatewayFixture, public testing::WithParamInterface<int> {
 protected:
  void AppendRows(Rows& rows, uint64_t count) {
    const auto parser = api::JsonRequestParser::Create(options.settings);
    for (const size_t end = rows.size() + count; rows.size() < end; ++next_customer_) {
      std::string body = fmt::format(R"({{"transactions":[{{"customer":{}}}]}})", next_customer_);
      const float logit = api::ComputeFakeLogits(parser->ParseScoreRequest(body)->rows).at(0);
      if (logits_.insert(logit).second)
        rows.push_back({next_customer_, random.DrawBool(0.5), logit});
    }
  }

  // Row i is on line i + 2 in each format.
  std::string FormatRows(const Rows& rows) {
    const bool is_csv = random.DrawBool(0.5);
    std::string text = is_csv ? "y,customer,id" : "";
    for (const Row& row : rows) {
      text += is_csv ? fmt::format("\n{0:d},{1}.0,x{1}", row.label, row.customer)
                     : fmt::format(
                           "\n"
                           R"({{"id":"x{1}","customer":{1},"y":{0}}})",
                           row.label, row.customer);
    }
    return random.DrawBool(0.5) ? text + "\n" : text;
  }

  Status TrainRows(const Rows& rows, std::function<void()> on_progress = [] {}) {
    const std::string text = FormatRows(rows);
    const TemporaryFile file(text);
    const auto batch_rows = static_cast<uint32_t>(10 + random.DrawBelow(60));
    const TrainFileOptions train = {
        .path = file.path(),
        .table = {.label_column = "y",
                  .row_order = random.DrawBool(0.3) ? RowOrder::kShuffled : RowOrder::kFile},
        .producer_id = producer_id,
        .batch_rows = batch_rows,
        .max_rows_in_flight = batch_rows,
        .on_progress = [&](const TrainSummary&) { on_progress(); }};
    BlockingClient client({GetEndpoint()}, {.retry_timeout = 60s});
    const ModelDescription model = FetchModelDescription(client).value();
    const Version version = service.GetVersion();
    Status status = TrainFile(client, model, train).status();
    if (GetMessage(status).contains("append a line feed")) {
      EXPECT_TRUE(text.starts_with("y,") && !text.ends_with('\n'));
      EXPECT_EQ(service.GetVersion(), version);
      std::ofstream(file.path(), std::ios::app) << '\n';
      status = TrainFile(client, model, train).status();
    }
    ExpectCounts(status.ok() ? rows : Rows());
    return status;
  }

  void ExpectCounts(const Rows& learned_rows) {
    std::map<float, int> counts;
    for (const float logit : service.GetAppliedLogits()) ASSERT_EQ(++counts[logit], 1);
    for (const Row& row : learned_rows) ASSERT_EQ(counts[row.logit], 1) << row.customer;
  }

  // Returns all rows if `error` advises no separate file.
  static Rows SelectAdvisedRows(const Rows& rows, const Status& error) {
    return SelectRows(rows, error, kAdvisedLines).value_or(rows);
  }

  // The first group of `pattern` is a list of lines.
  static std::optional<Rows> SelectRows(const Rows& rows, const Status& error,
                                        const char* pattern) {
    const std::string message(GetMessage(error));
    std::smatch match;
    if (!std::regex_search(message, match, std::regex(pattern))) return std::nullopt;
    Rows selected;
    const std::string intervals = match[1];
    for (const auto interval : absl::StrSplit(intervals, ", ")) {
      const std::vector<std::string> lines = absl::StrSplit(interval, " to ");
      selected.insert(selected.end(), rows.begin() + (std::stoi(lines.front()) - 2),
                      rows.begin() + (std::stoi(lines.back()) - 1));
    }
    return selected;
  }

  Rows EditRows() {
    Rows rows = file_rows;
    const auto position = static_cast<ptrdiff_t>(random.DrawBelow(rows.size()));
    switch (random.DrawBelow(5)) {
      case 0:
        rows[position].label = !rows[position].label;
        break;
      case 1:
        AppendRows(rows, 1);
        std::rotate(rows.begin() + position, rows.end() - 1, rows.end());
        break;
      case 2:
        rows.erase(rows.begin() + position);
        break;
      case 3:
        rows.resize(position + 1);
        break;
      default:
        // Another order is detected only if the rows are nearly the same.
        EXPECT_EQ(TrainRows(rows), OkStatus());
        std::ranges::reverse(rows);
    }
    return rows;
  }

  void InterruptRun() {
    std::deque<StatusCode> outcomes(random.DrawBelow(4), kOk);
    if (random.DrawBool(0.3)) outcomes.push_back(kDeadlineExceeded);
    outcomes.push_back(kPermissionDenied);
    service.SetOutcomes(outcomes);
    const Status status = TrainRows(file_rows);
    EXPECT_TRUE(status.ok() || status.code() == kPermissionDenied) << status;
    service.SetOutcomes({});
  }

  // A run of a longer copy starts during this one.
  void OverlapRuns() {
    const Rows shorter_rows = file_rows;
    AppendRows(file_rows, random.DrawBelow(50));
    int countdown = static_cast<int>(random.DrawBelow(6));
    const Status status = TrainRows(shorter_rows, [&] {
      if (countdown-- == 0) {
        EXPECT_EQ(TrainRows(file_rows), OkStatus());
      }
    });
    EXPECT_TRUE(status.ok() || status.code() == kAlreadyExists) << status;
  }

  void SlideWindow() {
    ASSERT_EQ(TrainRows(file_rows), OkStatus());
    const auto overlap_size = static_cast<ptrdiff_t>(8 + random.DrawBelow(file_rows.size() - 8));
    Rows window(file_rows.end() - overlap_size, file_rows.end());
    AppendRows(window, 40 + random.DrawBelow(100));
    producer_id.reset();
    const Status status = TrainRows(window);
    ASSERT_EQ(status.code(), kAlreadyExists);
    file_rows = SelectAdvisedRows(window, status);
    ASSERT_EQ(TrainRows(file_rows), OkStatus()) << status;
    ExpectCounts(window);
  }

  // Another file has any of the trained rows among new ones, in any order.
  void MixRows() {
    ASSERT_EQ(TrainRows(file_rows), OkStatus());
    Rows rows;
    AppendRows(rows, 1 + random.DrawBelow(100));
    const double probability = random.DrawBool(0.5) ? 0.02 : 0.5;
    for (const Row& row : file_rows) {
      if (&row != &file_rows.back() && !random.DrawBool(probability)) continue;
      rows.insert(rows.begin() + static_cast<ptrdiff_t>(random.DrawBelow(rows.size() + 1)), row);
    }
    const std::optional<std::string> file_producer_id = std::exchange(producer_id, std::nullopt);
    const Status status = TrainRows(rows);
    ASSERT_EQ(status.code(), kAlreadyExists);
    ASSERT_EQ(TrainRows(SelectAdvisedRows(rows, status)), OkStatus()) << status;
    ExpectCounts(rows);
    producer_id = file_producer_id;
  }

  void RollBack() {
    uint64_t version = service.GetVersion().value();
    Status status;
    do {
      version -= random.DrawBelow(std::min<uint64_t>(version, 8));
      service.RollBack(Version(version));
      status = TrainRows(file_rows);
    } while (GetMessage(status).contains("Roll back to a snapshot from before"));
    if (status.ok()) return;
    ASSERT_THAT(status, api::IsError(kAlreadyExists, "a rollback has undone"));
    producer_id = fmt::format("run-{}", next_customer_++);
    ASSERT_EQ(TrainRows(SelectAdvisedRows(file_rows, status)), OkStatus());
    ExpectCounts(file_rows);
    // An overlap with rows that were learned again gets no exact advice, so a new file starts.
    file_rows.clear();
    AppendRows(file_rows, 100);
    ASSERT_EQ(TrainRows(file_rows).code(), kAlreadyExists);
    producer_id = random.DrawBool(0.5) ? std::nullopt : std::optional(*producer_id + "-next");
    ASSERT_EQ(TrainRows(file_rows), OkStatus());
  }

  void FollowAdvice(const Rows& rows, bool has_new_id = false, int depth = 0) {
    producer_id.reset();
    if (has_new_id) producer_id = fmt::format("run-{}", next_customer_++);
    const Status status = TrainRows(rows);
    producer_id.reset();
    if (status.ok()) return;
    const std::string message(GetMessage(status));
    SCOPED_TRACE(message);
    ASSERT_EQ(status.code(), kAlreadyExists);
    ASSERT_LT(depth, 8);
    const bool prefers_next_advice = message.contains("The next advice applies only if") &&
                                     (interrupted_files.empty() || random.DrawBool(0.5));
    if (!prefers_next_advice && message.contains("Roll back to a snapshot from before")) {
      service.RollBack(snapshots.front());
      ++rollback_count;
    } else if (!prefers_next_advice && message.contains("first finish that run")) {
      ASSERT_FALSE(interrupted_files.empty());
      for (const Rows& file : std::exchange(interrupted_files, {})) FollowAdvice(file);
    } else if (message.contains("first train line")) {
      FollowAdvice(SelectAdvisedRows(rows, status), false, depth + 1);
    } else {
      Rows selected = SelectRows(rows, status, kAdvisedLines)
                          .value_or(message.contains("train the file with") ? rows : Rows());
      const std::vector<float> logits = service.GetAppliedLogits();
      for (const Row& row : SelectRows(rows, status, kUncertainLines).value_or(Rows())) {
        if (std::ranges::count(logits, row.logit) == 0) selected.push_back(row);
      }
      const bool needs_new_id =
          std::regex_search(message, std::regex("(with|that file) a new --producer-id"));
      const int initial_rollback_count = rollback_count;
      if (!selected.empty()) FollowAdvice(selected, needs_new_id, depth + 1);
      if (rollback_count == initial_rollback_count) return ExpectCounts(rows);
    }
    if (!HasFailure()) FollowAdvice(rows, false, depth + 1);
  }

  std::vector<Version> snapshots;
  std::vector<Rows> interrupted_files;
  int rollback_count = 0;
  Random random{static_cast<uint64_t>(GetParam())};
  Rows file_rows;
  std::optional<std::string> producer_id;

 private:
  uint64_t next_customer_ = 0;
  std::set<float> logits_;
};

TEST_P(TrainPropertyTest, EachRowIsInTheModelOnce) {
  AppendRows(file_rows, 100);
  ASSERT_EQ(TrainRows(file_rows), OkStatus());
  for (int step = 0; step < 20 && !HasFailure(); ++step) {
    const uint64_t action = random.DrawBelow(6);
    SCOPED_TRACE(fmt::format("step {}, action {}", step, action));
    if (action < 3) AppendRows(file_rows, random.DrawBool(0.3) ? 1 : random.DrawBelow(120));
    if (action == 0) {
      EXPECT_EQ(TrainRows(file_rows), OkStatus());
    }
    if (action == 1) InterruptRun();
    if (action == 2) OverlapRuns();
    if (action == 3) {
      const Rows edited_rows = EditRows();
      const Version version = service.GetVersion();
      const Status status = TrainRows(edited_rows);
      EXPECT_TRUE(status.ok() || status.code() == kAlreadyExists) << status;
      // Otherwise the edit is taken back.
      if (service.GetVersion() != version) file_rows = edited_rows;
    }
    if (action == 4) SlideWindow();
    if (action == 5) RollBack();
  }
  EXPECT_EQ(TrainRows(file_rows), OkStatus());
}

TEST_P(TrainPropertyTest, AnySubsetOfTrainedRowsIsLearnedOnce) {
  for (int step = 0; step < 5 && !HasFailure(); ++step) {
    AppendRows(file_rows, 10 + random.DrawBelow(120));
    if (random.DrawBool(0.5)) InterruptRun();
    MixRows();
  }
}

TEST_P(TrainPropertyTest, AdviceForAnyRangeOfEventsLearnsEachRowOnce) {
  Rows events;
  for (int step = 0; step < 12 && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step {}", step));
    snapshots.push_back(service.GetVersion());
    AppendRows(events, 20 + random.DrawBelow(100));
    const auto begin = static_cast<ptrdiff_t>(random.DrawBelow(events.size()));
    if (random.DrawBool(0.6)) file_rows.clear();
    std::ranges::copy_if(events | std::views::drop(begin), std::back_inserter(file_rows),
                         [this](const Row& row) {
                           return std::ranges::count(file_rows, row.logit, &Row::logit) == 0;
                         });
    if (random.DrawBool(0.1)) std::ranges::reverse(file_rows);
    if (random.DrawBool(0.3)) {
      service.SetOutcomes({kOk, kPermissionDenied});
      if (absl::IsPermissionDenied(TrainRows(file_rows))) interrupted_files.push_back(file_rows);
      service.SetOutcomes({});
    } else {
      FollowAdvice(file_rows);
    }
    if (random.DrawBool(0.3)) service.RollBack(snapshots[random.DrawBelow(snapshots.size())]);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, TrainPropertyTest, testing::Range(0, 20));

}  // namespace
}  // namespace neurocut::tools
