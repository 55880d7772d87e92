// Whatever happens to files between and during runs, no event is in the model twice, a run that
// succeeds leaves each event of its files in it, and a refusal applies nothing. The oracle knows
// the true events, and after a refusal it makes a true statement, which must be accepted.
#include "base/random.h"
#include "tests/tools/file_training/train_fixture.h"

namespace neurocut::tools {
namespace {

using enum StatusCode;

struct File {
  std::string name;
  Events events;
};

class TrainPropertyTest : public TrainFixture, public testing::WithParamInterface<int> {
 protected:
  Events CreateEvents(size_t count) {
    // Some events share a second.
    const Events created = MakeEvents(count, /*time_step=*/random.DrawBool(0.1) ? 0 : 1);
    events.insert(events.end(), created.begin(), created.end());
    return created;
  }

  std::string MakeName() {
    return fmt::format("{}.{}", name_count++, random.DrawBool(0.5) ? "csv" : "jsonl");
  }

  // A window over recent events and new ones, which may be filtered or reordered.
  File MakeWindow() {
    const size_t overlap_size = random.DrawBool(0.3) ? 0 : random.DrawBelow(400);
    const size_t begin = events.size() - std::min(events.size(), overlap_size);
    CreateEvents(1 + random.DrawBelow(80));
    File file{MakeName(), Slice(events, begin, events.size())};
    if (random.DrawBool(0.2)) {
      std::erase_if(file.events, [&](const Event& event) {
        return event.logit != events.back().logit && random.DrawBool(0.7);
      });
    }
    if (random.DrawBool(0.2)) std::ranges::reverse(file.events);
    if (has_ids && random.DrawBool(0.2)) file.events.push_back(file.events.front());
    return file;
  }

  File& PickFile() {
    return files[files.size() - 1 - random.DrawBelow(std::min<size_t>(files.size(), 4))];
  }

  TrainOptions DrawOptions() {
    const auto batch_rows = static_cast<uint32_t>(5 + random.DrawBelow(30));
    return {.table = {.row_order = static_cast<RowOrder>(random.DrawBelow(3))},
            .id_column = has_ids ? "id" : "",
            .time_column = has_times ? "time" : "",
            .batch_rows = batch_rows,
            .max_rows_in_flight = batch_rows};
  }

  std::set<float> GetLearnedLogits() {
    const std::vector<float> logits = service.GetAppliedLogits();
    std::set<float> learned(logits.begin(), logits.end());
    EXPECT_EQ(learned.size(), logits.size()) << "an event is in the model twice";
    return learned;
  }

  // `is_disturbed` means that the run may be killed, or be overtaken by another.
  Status RunTrain(const std::vector<File>& command, const TrainOptions& options,
                  bool is_disturbed = false) {
    std::vector<std::string> paths;
    paths.reserve(command.size());
    for (const File& file : command) paths.push_back(WriteFile(file.name, file.events));
    const uint64_t version = service.GetVersion();
    const Status status = TrainPaths(paths, options).status();
    const std::set<float> learned = GetLearnedLogits();
    if (!status.ok()) {
      EXPECT_TRUE(is_disturbed ||
                  (absl::IsAlreadyExists(status) && service.GetVersion() == version))
          << status;
    } else if (held_batches.empty()) {
      for (const File& file : command) {
        EXPECT_TRUE(std::ranges::all_of(
            file.events, [&](const Event& event) { return learned.contains(event.logit); }))
            << "the model lacks an event of " << file.name;
      }
    }
    return status;
  }

  // Returns a true statement. If there is none for `file`, it replaces that by its new events.
  std::string MakeStatement(File& file) {
    const std::set<float> learned = GetLearnedLogits();
    const auto is_learned = [&](const Event& event) { return learned.contains(event.logit); };
    int64_t last_time = events.front().time - 1;
    for (const Event& event : events) last_time = is_learned(event) ? event.time : last_time;
    if (has_times && random.DrawBool(0.7) &&
        std::ranges::all_of(file.events, [&](const Event& event) {
          return is_learned(event) == (event.time <= last_time);
        })) {
      return fmt::format("learned-until={}", last_time);
    }
    const auto learned_count = std::ranges::count_if(file.events, is_learned);
    if (learned_count != 0 && std::ranges::is_partitioned(file.events, is_learned)) {
      return fmt::format("learned-rows={}", learned_count);
    }
    if (std::erase_if(file.events, is_learned) != 0) file.name = MakeName();
    return "new";
  }

  void TrainUntilLearned(File file) {
    TrainOptions options = DrawOptions();
    const Status status = RunTrain({file}, options);
    if (status.ok()) return;
    options.statements = {MakeStatement(file)};
    // The rows that were learned before the time column was declared count as changed.
    if (GetMessage(status).contains("cannot be replaced")) {
      EXPECT_TRUE(has_late_times) << status;
    }
    if (has_late_times) options.statements.emplace_back("stale-labels");
    EXPECT_EQ(RunTrain({file}, options), OkStatus()) << status << " " << options.statements[0];
  }

  // Some batches before the kill are lost, or arrive after later runs have started.
  void KillRun(const std::vector<File>& command) {
    service.SetInterceptor(
        [this, remaining_count = random.DrawBelow(8), hold_mask = random.DrawBits()](
            const wire::Batch& batch, bool& is_held) mutable {
          if (remaining_count-- == 0 || (batch.only_if_first() && !held_batches.empty())) {
            return absl::PermissionDeniedError("killed");
          }
          is_held = !batch.only_if_first() && (hold_mask >>= 2) % 4 == 0;
          if (is_held) held_batches.push_back(batch);
          return OkStatus();
        });
    RunTrain(command, DrawOptions(), /*is_disturbed=*/true).IgnoreError();
    service.SetInterceptor(nullptr);
    std::ranges::move(std::exchange(held_batches, {}), std::back_inserter(late_batches));
  }

  void ApplyLateBatches() {
    for (const wire::Batch& batch : std::exchange(late_batches, {})) {
      if (random.DrawBool(0.7)) service.ApplyBatch(batch).IgnoreError();
    }
  }

  void RollBack() { service.RollBack(service.GetVersion() - DrawDistance()); }
  uint64_t DrawDistance() {
    return random.DrawBelow(
        std::min<uint64_t>(service.GetVersion(), random.DrawBool(0.8) ? 15 : 200) + 1);
  }

  // Something else happens after the search of a run, or between two of its batches.
  void DisturbRun(const File& file) {
    TrainOptions options = DrawOptions();
    int countdown = static_cast<int>(random.DrawBelow(4));
    options.on_progress = [&](const TrainSummary&) {
      if (countdown-- != 0) return;
      const uint64_t action = random.DrawBelow(6);
      if (action == 0) RollBack();
      if (action == 1) ApplyLateBatches();
      if (action == 2) KillRun({file});
      if (action == 3) TrainUntilLearned({MakeName(), file.events});
      if (action >= 4) TrainUntilLearned(MakeWindow());
      // This makes the ids of that run expire.
      if (action == 5) TrainUntilLearned({MakeName(), CreateEvents(300)});
    };
    RunTrain({file}, options, /*is_disturbed=*/true).IgnoreError();
  }

  // A copy under the same name has another label in one row, and more rows.
  void TrainEditedFile(File file) {
    TrainUntilLearned(file);
    Event& event = file.events[random.DrawBelow(file.events.size())];
    event.label = !event.label;
    std::ranges::copy(CreateEvents(5), std::back_inserter(file.events));
    TrainOptions options = DrawOptions();
    const Status status = RunTrain({file}, options);
    EXPECT_FALSE(status.ok());
    options.statements = {"corrected"};
    EXPECT_FALSE(RunTrain({file}, options).ok());
    options.statements = {"stale-labels"};
    RunTrain({file}, options).IgnoreError();
  }

  void RunStep(uint64_t action) {
    if (action < 3) files.push_back(MakeWindow());
    File& file = action < 3 ? files.back() : PickFile();
    if (action == 3) {
      std::ranges::copy(CreateEvents(1 + random.DrawBelow(40)), std::back_inserter(file.events));
    }
    if (action <= 4) {
      const uint64_t mode = random.DrawBelow(4);
      if (mode == 0) return KillRun({file});
      if (mode == 1) return DisturbRun(file);
      return TrainUntilLearned(file);
    }
    if (action == 5) RollBack();
    if (action == 6) ApplyLateBatches();
    if (action == 7) service.ReloadTable();
    if (action == 8) TrainEditedFile({MakeName(), CreateEvents(1 + random.DrawBelow(30))});
    if (action == 9 && has_streams) StreamEvents(CreateEvents(3));
    if (action == 10) {
      // An empty model takes any files, so only those with ids may overlap.
      File first{MakeName(), CreateEvents(40)};
      File second{MakeName(), CreateEvents(40)};
      if (has_ids) second.events.push_back(first.events[random.DrawBelow(40)]);
      KillRun({first, second});
      RunTrain({first, second}, DrawOptions()).IgnoreError();
      files.insert(files.end(), {first, second});
    }
  }

  // Appends those of `rows` that `file` lacks.
  static void AppendEvents(const Events& rows, File& file) {
    for (const Event& event : rows) {
      if (std::ranges::count(file.events, event.logit, &Event::logit) == 0) {
        file.events.push_back(event);
      }
    }
  }

  // Changes one of the `files` of a recurring command.
  void ChangeFile() {
    File& file = files[random.DrawBelow(files.size())];
    File& other = files[random.DrawBelow(files.size())];
    const uint64_t action = random.DrawBelow(7);
    SCOPED_TRACE(fmt::format("change {} of {}", action, file.name));
    if (action <= 1) AppendEvents(CreateEvents(1 + random.DrawBelow(30)), file);
    if (action == 2) {  // A roll-up.
      AppendEvents(Events(other.events), file);
      if (&other != &file) other.events = CreateEvents(1 + random.DrawBelow(30));
    }
    if (action == 3) {  // A backfill reaches the rows of another file.
      AppendEvents(Slice(events, random.DrawBelow(events.size()), events.size()), file);
    }
    if (action == 4) {  // A rename, which may compress or decompress the file.
      file.name = fmt::format("{}.{}{}", name_count++, file.name.contains("csv") ? "csv" : "jsonl",
                              random.DrawBool(0.5) ? ".gz" : "");
    }
    if (action == 5) file = MakeWindow();
    if (action == 6) std::swap(file, other);
  }

  // Runs the recurring command. After a refusal, its files may be trained one at a time.
  void RunJob() {
    if (random.DrawBool(0.4)) {
      if (random.DrawBool(0.5)) ChangeFile();
      KillRun(files);
      if (random.DrawBool(0.7)) ChangeFile();
    }
    if (RunTrain(files, DrawOptions()).ok()) return;
    for (File& file : files) {
      if (random.DrawBool(0.3)) file = {MakeName(), CreateEvents(1 + random.DrawBelow(30))};
      TrainUntilLearned(file);
    }
  }

  Random random{static_cast<uint64_t>(GetParam())};
  bool has_ids = GetParam() % 2 == 0;
  bool has_times = GetParam() % 4 < 2;
  bool has_late_times = false;
  const bool has_streams = GetParam() % 3 == 0;
  Events events;  // All, by time.
  std::vector<File> files;
  int name_count = 0;
  std::vector<wire::Batch> held_batches;
  std::vector<wire::Batch> late_batches;
};

TEST_P(TrainPropertyTest, EachEventIsLearnedOnceOrNothingIsApplied) {
  RunStep(0);
  for (int step = 0; step < 60 && !HasFailure(); ++step) {
    // Some users declare the columns late.
    if (step == 30 && GetParam() % 5 == 0) {
      has_late_times = has_ids && !has_times;
      has_ids = has_times = true;
    }
    const uint64_t action = random.DrawBelow(11);
    SCOPED_TRACE(fmt::format("step {}, action {}", step, action));
    RunStep(action);
    GetLearnedLogits();
  }
}

TEST_P(TrainPropertyTest, CommandWhoseFilesChangeLearnsNoEventTwice) {
  for (int round = 0; round < 6 && !HasFailure(); ++round) {
    // Only an empty model takes files without ids or times.
    service.RollBack(0);
    files.resize(2 + random.DrawBelow(2));
    for (File& file : files) file = {MakeName(), CreateEvents(1 + random.DrawBelow(40))};
    for (int step = 0; step < 5 && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("round {}, step {}", round, step));
      RunJob();
      if (random.DrawBool(0.15)) RollBack();
      ApplyLateBatches();
      ChangeFile();
    }
  }
}

TEST_P(TrainPropertyTest, DailyFilesWithIdsAndTimesNeedNoStatement) {
  TrainOptions options = {.id_column = "id", .time_column = "time"};
  for (int day = 0; day < 20 && !HasFailure(); ++day) {
    const size_t begin = events.size() - std::min<size_t>(events.size(), random.DrawBelow(50));
    std::ranges::copy(MakeEvents(10 + random.DrawBelow(80)), std::back_inserter(events));
    const File file{"export.csv", Slice(events, begin, events.size())};
    files.push_back({MakeName(), file.events});
    const uint64_t version = service.GetVersion();
    if (day > 0 && random.DrawBool(0.3)) KillRun({file});
    ASSERT_EQ(RunTrain({file}, options), OkStatus());
    if (day > 0 && random.DrawBool(0.3)) {
      service.RollBack(version + random.DrawBelow(service.GetVersion() - version + 1));
      ASSERT_EQ(RunTrain({file}, options), OkStatus());
    }
    ApplyLateBatches();
    options = {};
  }
  ExpectOnlyLearned(events);
  service.RollBack(0);
  ASSERT_EQ(RunTrain(files, options), OkStatus());
  ExpectOnlyLearned(events);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TrainPropertyTest, testing::Range(0, 40));

}  // namespace
}  // namespace neurocut::tools
