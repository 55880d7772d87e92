// Copies of a table whose ids or numbers have lost digits.
#include <absl/strings/escaping.h>

#include <cmath>

#include "api/file_rows_parser.h"
#include "base/random.h"
#include "tests/tools/file_training/train_fixture.h"
#include "tools/file_training/rounded_ids.h"

namespace neurocut::tools {
namespace {

using testing::HasSubstr;

std::string RoundId(std::string id) {
  std::fill(id.begin() + (id.starts_with('-') ? 16 : 15), id.end(), '0');
  return id;
}

// For a value in the normal range of float16, which has 11 significant bits.
double RoundToFloat16(double value) {
  const int exponent = std::ilogb(value) - 10;
  return std::ldexp(std::nearbyint(std::ldexp(value, -exponent)), exponent);
}

std::string FormatRow(size_t id, std::string_view amount, bool label = false) {
  return fmt::format("{},{},{:d}\n", id, amount, label);
}

class RoundedValuesTest : public TrainFixture {
 protected:
  RoundedValuesTest() : TrainFixture({}) {}

  StatusOr<TrainSummary> TrainRows(const std::string& rows,
                                   std::vector<std::string> statements = {}) {
    const std::string name = fmt::format("{}.csv", ++file_count);
    return TrainPaths(
        {WriteText(name, "id,amount,y\n" + rows)},
        {.id_column = "id", .statements = std::move(statements), .batch_rows = 10'000});
  }

  // Returns a float32 whose shortest text rounds to other 10 decimals than its exact value.
  float DrawAmbiguousFloat() {
    while (true) {
      const auto value = static_cast<float>((1'000'000'000 + random.DrawBelow(800'000'000)) / 2e12);
      const double shortest_value = std::stod(fmt::to_string(value));
      if (std::nearbyint(shortest_value * 1e10) != std::nearbyint(double{value} * 1e10))
        return value;
    }
  }

  Random random{1};
  int file_count = 0;
};

TEST_F(RoundedValuesTest, CopyWithFifteenDigitIdsIsRefused) {
  Events learned_events;
  for (const std::string prefix : {"4", "-41", "4123"}) {
    Events events = MakeEvents(20);
    for (Event& event : events) {
      event.id = fmt::format("{}{:015}", prefix, random.DrawBelow(1'000'000'000'000'000));
    }
    ASSERT_EQ(Train("a.csv", events, {.id_column = "id"}), OkStatus());
    learned_events.insert(learned_events.end(), events.begin(), events.end());
    Events copy = events;
    for (Event& event : copy) event.id = RoundId(event.id);
    Events extended_copy = copy;
    extended_copy.push_back(events[0]);
    extended_copy.back().id.back() = '7';
    for (const Events& rows : {copy, Slice(copy, 0, 4), extended_copy}) {
      EXPECT_THAT(GetRefusal("b.csv", rows, {.statements = {"new", "corrected"}}),
                  testing::ContainsRegex("from line 2 on.*15th digit.*--assume exact-ids"));
    }
  }
  ExpectOnlyLearned(learned_events);
}

TEST_F(RoundedValuesTest, CopyWithFloatsOfFifteenDigitIdsIsRefused) {
  for (const size_t min_id : {size_t{200'000'000'000'000'000}, size_t{1'200'000'000'000'000'000},
                              size_t{8'000'000'000'000'000'000}}) {
    std::string original_text;
    std::array<std::string, 2> copy_texts;
    for (size_t index = 0; index < 100; ++index) {
      const size_t id = min_id + random.DrawBelow(min_id / 8);
      original_text += FormatRow(id, "1");
      const LongId rounded_id = LongId::Parse(RoundId(fmt::to_string(id)));
      // Other values, so that no key of a single row matches.
      copy_texts[0] += FormatRow(static_cast<size_t>(rounded_id.nearest_float), "2");
      copy_texts[1] += FormatRow(static_cast<size_t>(rounded_id.accumulated_float), "2");
    }
    ASSERT_EQ(TrainRows(original_text).value().applied_row_count, 100);
    for (const std::string& text : {copy_texts[0], copy_texts[1], original_text + copy_texts[0]}) {
      EXPECT_THAT(GetMessage(TrainRows(text, {"new"}).status()),
                  testing::ContainsRegex("15th digit.*--assume exact-ids"));
    }
  }
  EXPECT_EQ(service.GetAppliedLogits().size(), 300);
}

TEST_F(RoundedValuesTest, SnowflakeIdsOfWholeMinutesAreLearned) {
  std::string text;
  for (size_t minute = 0; minute < 100; ++minute) {
    text += FormatRow(742'687'277'185'449'984 + (60'000 * minute << 22), "1");
  }
  EXPECT_EQ(TrainRows(text).value().applied_row_count, 100);
}

// An expected failure: it asserts that 100 events are learned twice.
TEST_F(RoundedValuesTest, KnownIssueFloatsWithEqualLastDigitsAreLearned) {
  std::string original_text;
  std::string copy_text;
  for (size_t minute = 0; minute < 100; ++minute) {
    const size_t id = 1'234'567'890'123'466'789 + (60'000 * minute << 22);
    original_text += FormatRow(id, "1");
    copy_text += FormatRow(static_cast<size_t>(std::stod(RoundId(std::to_string(id)))), "1");
  }
  ASSERT_EQ(TrainRows(original_text).value().applied_row_count, 100);
  EXPECT_EQ(TrainRows(copy_text).value().applied_row_count, 100);
}

// An expected failure: it asserts that one event is learned twice.
TEST_F(RoundedValuesTest, KnownIssueSingleFloatOfAFifteenDigitIdIsLearned) {
  constexpr size_t kId = 1'234'567'890'123'466'789;
  ASSERT_EQ(TrainRows(FormatRow(kId, "1")).value().applied_row_count, 1);
  const auto copy_id = static_cast<size_t>(std::stod(RoundId(std::to_string(kId))));
  EXPECT_EQ(TrainRows(FormatRow(copy_id, "1")).value().applied_row_count, 1);
}

TEST_F(RoundedValuesTest, SingleRoundedIdIsRefusedInEitherOrderAndWithinAFile) {
  const std::vector<std::pair<std::string, std::string>> id_pairs = {
      {"4111222233334441", "4111222233334440"},
      {"4111222233334447", "4111222233334450"},
      {"-41112222333344412", "-41112222333344400"},
      {"9999999999999996", "10000000000000000"},
      {"9007199254740995", "9007199254740996"},
      // The exact value of the float64, its shortest digits, and 17 digits.
      {"1234567890123456789", "1234567890123456768"},
      {"1234567890123456789", "1234567890123456800"},
      {"-1711944000123456789", "-1711944000123456768"},
      {"9876543210987655001", "9876543210987655168"},
      {"9876543210987655001", "9876543210987655000"},
      {"9876543210987655001", "9876543210987655200"},
      {"9876543210987655168", "9876543210987655000"},
      {"4111222233334441577", "4111222233334441000"},  // 16 digits.
      {"4111222233334441977", "4111222233334442000"},
      {"411122223333444200", "411122223333444000"},
      {"6295451486778761695", "6295451486778761216"},  // As pandas parses it.
      {"22345678901234567890", "22345678901234569216"},
      {"99999999999999999999999", "99999999999999991611392"}};
  for (const auto& [exact_id, rounded_id] : id_pairs) {
    for (const bool is_copy_first : {false, true}) {
      service.RollBack(0);
      Events first = MakeEvents(5);
      Events second = first;
      first[2].id = is_copy_first ? rounded_id : exact_id;
      second[2].id = is_copy_first ? exact_id : rounded_id;
      Events concatenated = first;
      concatenated.push_back(second[2]);
      EXPECT_THAT(GetRefusal("c.csv", concatenated, {.id_column = "id"}),
                  testing::ContainsRegex("^lines 4, 7: .*15 digits.*--assume exact-ids"));
      ASSERT_EQ(Train("a.csv", first, {.id_column = "id"}), OkStatus());
      EXPECT_THAT(GetRefusal("b.jsonl", second, {.statements = {"new", "corrected"}}),
                  testing::ContainsRegex("^line 4: .*15 digits.*--assume exact-ids"));
      ExpectOnlyLearned(first);
      ASSERT_EQ(Train("b.jsonl", second, {.statements = {"exact-ids"}}), OkStatus());
      ExpectOnlyLearned(concatenated);
    }
  }
}

TEST_F(RoundedValuesTest, RoundedCopyThatIsLearnedDuringARunStopsIt) {
  Events events = MakeEvents(30);
  Events copy = Slice(events, 25, 26);
  events[25].id = "4111222233334441";
  copy[0].id = RoundId(events[25].id);
  TrainOptions options = {.id_column = "id", .max_rows_in_flight = 10};
  int countdown = 1;
  options.on_progress = [&](const TrainSummary&) {
    if (countdown-- != 0) return;
    EXPECT_EQ(Train("b.csv", copy), OkStatus());
  };
  EXPECT_THAT(GetMessage(Train("a.csv", events, options)), HasSubstr("line 27: the label"));
  Events learned_events = Slice(events, 0, 20);
  learned_events.push_back(copy[0]);
  ExpectOnlyLearned(learned_events);
}

TEST_F(RoundedValuesTest, ExactIdsWithACommonPrefixAreLearned) {
  // Each file has one row, so that only its values show that an id with zeros is no copy.
  Events events = MakeEvents(22);
  for (size_t index = 0; index < events.size(); ++index) {
    events[index].id = fmt::to_string(4'111'222'233'334'461 - index);
    ASSERT_EQ(Train("a.csv", Slice(events, index, index + 1), {.id_column = "id"}), OkStatus());
  }
  ExpectOnlyLearned(events);
}

TEST_F(RoundedValuesTest, CounterOfLongIdsWithEqualValuesIsLearned) {
  for (const size_t first_id : {size_t{4'000'000'000'000'000}, size_t{4'000'000'000'005'001},
                                size_t{1'800'000'000'000'009'503}}) {
    for (const size_t offset : {1000, 0}) {
      std::string rows;
      for (size_t index = 0; index < 1000; ++index) {
        rows += FormatRow(first_id + offset + index, "1", index % 3 == 0);
      }
      EXPECT_EQ(TrainRows(rows).value().applied_row_count, 1000);
    }
  }
}

TEST_F(RoundedValuesTest, RoundedIdThatExtendsACounterIsRefused) {
  constexpr size_t kFloatId = 1'234'567'890'123'456'768;
  std::string original_text;
  std::string copy_text;
  for (size_t offset = 1; offset < 10; ++offset) {
    original_text += FormatRow(kFloatId + offset, "1");
    copy_text += FormatRow(kFloatId + (offset == 5 ? 0 : offset), "1");
  }
  ASSERT_EQ(TrainRows(original_text).value().applied_row_count, 9);
  EXPECT_THAT(GetMessage(TrainRows(copy_text).status()),
              testing::ContainsRegex("^line 6: .*float64"));
}

TEST_F(RoundedValuesTest, RandomAndSnowflakeIdsAreLearned) {
  for (size_t file_index = 0; file_index < 2; ++file_index) {
    std::string rows;
    for (size_t index = 0; index < 1000; ++index) {
      const size_t prefix = (400'000'000'000 + 2 * index + file_index) << 22;
      rows += FormatRow(random.DrawBelow(UINT64_MAX), "1");
      rows += FormatRow(prefix, "1") + FormatRow(prefix + 1, "2") + FormatRow(prefix + 4096, "3");
    }
    EXPECT_EQ(TrainRows(rows).value().applied_row_count, 4000);
  }
}

TEST_F(RoundedValuesTest, IdsThatOnlyLookRoundedPassWithAStatement) {
  Events events = MakeEvents(20);
  for (Event& event : events) event.id = fmt::format("{}000000000", event.time);
  EXPECT_THAT(GetRefusal("a.csv", events, {.id_column = "id"}), HasSubstr("15th digit"));
  const TrainOptions options = {.id_column = "id", .statements = {"new", "exact-ids"}};
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 10), options), OkStatus());
  ASSERT_EQ(Train("b.jsonl", events, options), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(RoundedValuesTest, OrdinaryIdsDoNotLookRounded) {
  std::array<std::vector<LongId>, 8> columns;
  std::array<Float32IdFinder, 8> float32_finders;
  for (uint64_t index = 0; index < 200'000; ++index) {
    const std::array ids = {fmt::to_string(1'000'000'000'000'000'000 + index),
                            fmt::to_string(random.DrawBelow(10'000'000'000'000'000)),
                            fmt::to_string(random.DrawBelow(uint64_t{1} << 41) << 22),
                            fmt::format("{:020}", index * 100'000),
                            fmt::format("tx{}0000000000000000", index),
                            fmt::to_string(16'700'000 + index),
                            fmt::to_string(20'000'000 + 10 * index),
                            fmt::to_string(random.DrawBelow(100'000'000))};
    for (size_t slot = 0; slot < ids.size(); ++slot) {
      columns[slot].push_back(LongId::Parse(ids[slot]));
      float32_finders[slot].AddId(index, ids[slot]);
    }
  }
  for (const std::vector<LongId>& column : columns) EXPECT_FALSE(FindRoundedRun(column));
  for (const Float32IdFinder& finder : float32_finders) EXPECT_FALSE(finder.FindFirstRow());
}

TEST_F(RoundedValuesTest, CopyWithFloat32IdsIsRefused) {
  for (const size_t min_id : {size_t{20'000'000}, size_t{500'000'000}, size_t{300'000'000'000}}) {
    std::string original_text;
    std::array<std::string, 2> copy_texts;
    for (size_t index = 0; index < 100; ++index) {
      const size_t id = min_id + random.DrawBelow(min_id);
      const auto value = static_cast<float>(id);
      original_text += FormatRow(id, "1");
      copy_texts[0] += FormatRow(static_cast<size_t>(value), "1");
      copy_texts[1] += fmt::format("{:.1f},1,0\n", std::stod(fmt::format("{}", value)));
    }
    ASSERT_EQ(TrainRows(original_text).value().applied_row_count, 100);
    for (const std::string& text : {copy_texts[0], copy_texts[1], original_text + copy_texts[0]}) {
      EXPECT_THAT(GetMessage(TrainRows(text, {"new"}).status()),
                  testing::ContainsRegex("float32 values.*--assume exact-ids"));
    }
  }
  EXPECT_EQ(service.GetAppliedLogits().size(), 300);
}

TEST_F(RoundedValuesTest, SingleFloat32CopyOfALearnedRowIsRefused) {
  // The exact value of the float32, and its shortest digits.
  for (const auto& [id, copy_id] :
       std::to_array<std::pair<size_t, size_t>>({{16'777'219, 16'777'220},
                                                 {123'456'789, 123'456'792},
                                                 {987'654'321, 987'654'340},
                                                 {50'000'000'123, 50'000'000'000}})) {
    ASSERT_EQ(TrainRows(FormatRow(id, "1")).value().applied_row_count, 1);
    EXPECT_THAT(GetMessage(TrainRows(FormatRow(copy_id, "1"), {"new"}).status()),
                testing::ContainsRegex("^line 2: .*float32.*--assume exact-ids"));
    EXPECT_EQ(TrainRows(FormatRow(copy_id, "2")).value().applied_row_count, 1);
  }
}

TEST_F(RoundedValuesTest, OriginalOfASingleFloat32CopyIsRefused) {
  const std::string other_rows = FormatRow(223'456'789, "1") + FormatRow(123'456'791, "2");
  ASSERT_EQ(TrainRows(FormatRow(323'456'789, "1")).value().applied_row_count, 1);
  ASSERT_EQ(TrainRows(FormatRow(423'456'789, "1")).value().applied_row_count, 1);
  EXPECT_EQ(service.GetQueriedKeyCount(), 2);  // The id, and the marker.
  ASSERT_EQ(TrainRows(FormatRow(123'456'792, "1")).value().applied_row_count, 1);
  const std::string text = other_rows + FormatRow(123'456'789, "1");
  EXPECT_THAT(GetMessage(TrainRows(text, {"new"}).status()),
              testing::ContainsRegex("^line 4: .*float32.*--assume exact-ids"));
  EXPECT_EQ(TrainRows(text, {"exact-ids"}).value().applied_row_count, 3);
}

TEST_F(RoundedValuesTest, SingleFloat32CopyAndItsOriginalAreRefusedInOneCommand) {
  const std::vector paths = {WriteText("a.csv", "id,amount,y\n123456792,1,0\n"),
                             WriteText("b.csv", "id,amount,y\n123456789,1,0\n")};
  EXPECT_THAT(TrainPaths(paths, {.id_column = "id"}).status(),
              api::IsError(StatusCode::kAlreadyExists, "float32"));
}

// An expected failure: it asserts that one event is learned twice (journal/row-identity.md).
TEST_F(RoundedValuesTest, KnownIssueFloat32CopyAmongExactIdsIsLearned) {
  ASSERT_EQ(TrainRows(FormatRow(123'456'789, "1")).value().applied_row_count, 1);
  const std::string text = FormatRow(123'456'792, "1") + FormatRow(223'456'789, "1");
  EXPECT_EQ(TrainRows(text).value().applied_row_count, 2);
}

TEST_F(RoundedValuesTest, EachReadingOfATinyFloat32IsTheSameRow) {
  std::array<std::string, 3> texts;
  for (size_t id = 0; id < 300; ++id) {
    const float value = DrawAmbiguousFloat();
    const std::string shortest_text = fmt::to_string(value);
    // A copy of the exact value, or of the shortest text as a float64.
    const double copy =
        id % 2 == 0 ? value : std::nearbyint(std::stod(shortest_text) * 1e10) / 1e10;
    const std::array rows = {FormatRow(id, shortest_text), FormatRow(id, fmt::to_string(copy))};
    texts[0] += rows[id / 2 % 2];
    texts[1] += rows[1 - id / 2 % 2];
    texts[2] += FormatRow(id + 300, shortest_text) + FormatRow(id + 300, fmt::to_string(copy));
  }
  ASSERT_EQ(TrainRows(texts[0]).value().applied_row_count, 300);
  EXPECT_EQ(TrainRows(texts[1]).value().skipped_row_count, 300);
  EXPECT_EQ(TrainRows(texts[2]).value().applied_row_count, 300);
}

TEST(RowKeyCountTest, BatchHasOneToTenKeysForEachRow) {
  wire::FileRows rows;
  rows.set_run(1);
  rows.set_source(1);
  rows.set_id_column("id");
  for (const int key_count : {999, 1000, 10'000, 10'001}) {
    rows.mutable_id_keys()->Resize(key_count, 1);
    rows.mutable_content_keys()->Resize(key_count, 1);
    const std::string text = absl::Base64Escape(rows.SerializeAsString());
    EXPECT_EQ(api::ParseFileRows(text, /*sequence=*/0, /*row_count=*/1000).ok(),
              key_count % 1000 == 0);
  }
}

TEST_F(RoundedValuesTest, EveryChangedRowWithATinyFloat32IsRefused) {
  std::array<std::string, 2> texts;
  for (size_t id = 0; id < 100'000; ++id) {
    const float value = DrawAmbiguousFloat();
    texts[0] += FormatRow(id, fmt::to_string(value));
    texts[1] += FormatRow(id, fmt::to_string(DrawAmbiguousFloat()), /*label=*/true);
  }
  ASSERT_EQ(TrainRows(texts[0]).status(), OkStatus());
  EXPECT_THAT(GetMessage(TrainRows(texts[1]).status()), HasSubstr("lines 2 to 100001: the id"));
}

TEST_F(RoundedValuesTest, Float32CopyIsSkippedAndFloat16CopyIsRefused) {
  std::string original_text;
  std::string float16_text;
  std::array<std::string, 2> float32_texts;
  for (size_t id = 0; id < 2000; ++id) {
    const double amount = (1 + random.DrawBelow(1'000'000)) / 100.0;
    const auto narrowed = static_cast<float>(amount);
    original_text += FormatRow(id, fmt::to_string(amount));
    float32_texts[0] += FormatRow(id, fmt::to_string(narrowed));
    float32_texts[1] += FormatRow(id, fmt::to_string(double{narrowed}));
    float16_text += FormatRow(id, fmt::to_string(RoundToFloat16(amount)));
  }
  ASSERT_EQ(TrainRows(original_text).value().applied_row_count, 2000);
  for (const std::string& text : float32_texts) {
    EXPECT_EQ(TrainRows(text, {"new"}).value().skipped_row_count, 2000);
  }
  EXPECT_THAT(GetMessage(TrainRows(float16_text, {"new"}).status()),
              HasSubstr("--assume corrected"));
  EXPECT_EQ(TrainRows(float16_text, {"new", "corrected"}).value().skipped_row_count, 2000);
  EXPECT_EQ(service.GetAppliedLogits().size(), 2000);
}

}  // namespace
}  // namespace neurocut::tools
