#include "tools/inspect/model_draft.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <functional>
#include <random>
#include <regex>

#include "base/random.h"
#include "model/load_network.h"
#include "tests/tools/client/temporary_file.h"

namespace neurocut::tools {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

constexpr int kRowCount = 1000;

bool IsPositive(int row_index) { return row_index % 7 == 0; }

// `format_row` gets the row index and a random number below 1,000,000.
std::string MakeRows(const std::function<std::string(int, uint32_t)>& format_row) {
  std::mt19937 generator(1);
  std::string text;
  for (int index = 0; index < kRowCount; ++index) {
    text += format_row(index, generator() % 1'000'000) + "\n";
  }
  return text;
}

StatusOr<ModelDraft> DraftFromText(std::string_view text, bool has_decimal_comma = false) {
  const TemporaryFile file(text);
  ASSIGN_OR_RETURN(
      const TableProfile profile,
      ProfileTable(file.path(), {.label_column = "y", .has_decimal_comma = has_decimal_comma}));
  return DraftModel(profile);
}

model::FeatureSettings GetFeatures(const ModelDraft& draft) {
  return model::ParseGeneratedNetwork(draft.toml_text).value()->settings().features.value();
}

std::string GetDraftError(std::string_view text) {
  return std::string(GetMessage(DraftFromText(text).status()));
}

TEST(ModelDraftTest, TellsCodesFromQuantities) {
  const std::string rows = MakeRows([](int index, uint32_t random) {
    return fmt::format("c{},{},{:04},{},{},{},{:d}", random % 11, random % 300, random % 200,
                       random % 24, random % 9 == 0 ? "NA" : fmt::format("{}", random / 100.0),
                       random * 1000 + index, IsPositive(index));
  });
  const ModelDraft draft =
      DraftFromText("city,customerId,area,hour,amount,cents,Y\n" + rows).value();
  EXPECT_THAT(GetFeatures(draft).categorical, ElementsAre("city", "customerId", "area", "hour"));
  EXPECT_THAT(GetFeatures(draft).numeric, ElementsAre("amount", "cents"));
  EXPECT_THAT(draft.warnings,
              ElementsAre(HasSubstr("\"customerId\" has integers that look like ids")));
}

TEST(ModelDraftTest, ChoosesTheTypeOfIntegersFromTheDataAlone) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Random random(seed);
    // The names of the two quantities suggest ids.
    std::string text = "department,app,cc_num,shop,unit_number,age_code,y\n";
    for (int index = 0; index < 5000; ++index) {
      const uint64_t department = 1000 + random.DrawBelow(343);
      // Ids in the order of their frequency have a density as smooth as a quantity's.
      const auto app = static_cast<uint64_t>(300 * random.DrawFraction() * random.DrawFraction());
      const uint64_t card =
          4'000'000'000'000'000 + MixBits(random.DrawBelow(4000)) % 1'000'000'000'000;
      const std::string shop = index == 7 ? "" : fmt::format("{}.0", random.DrawBelow(200));
      const auto unit_count = static_cast<uint64_t>(std::exp(7 * random.DrawFraction()));
      const uint64_t age = 18 + random.DrawBelow(30) + random.DrawBelow(30);
      const bool is_risky = CombineHashes(seed, app) % 6 == 0 || unit_count > 400;
      text += fmt::format("{},{},{},{},{},{},{:d}\n", department, app, card, shop, unit_count, age,
                          random.DrawBool(is_risky ? 0.5 : 0.02));
    }
    const model::FeatureSettings features = GetFeatures(DraftFromText(text).value());
    EXPECT_THAT(features.categorical, ElementsAre("department", "app", "cc_num", "shop")) << seed;
    EXPECT_THAT(features.numeric, ElementsAre("unit_number", "age_code")) << seed;
  }
}

TEST(ModelDraftTest, KeepsOnlyTimestampsThatAModelCanParse) {
  const std::string rows = MakeRows([](int index, uint32_t random) {
    const uint64_t seconds = 1'700'000'000 + random;
    return fmt::format("2024-03-{0:02},{0}/3/2024 10:00,202403{0:02},{1},{2},{3},{4},{5:d}",
                       random % 28 + 1, seconds, seconds * 1000, seconds - seconds % 3600,
                       1'500'000'000 + random % 97 * 1001, IsPositive(index));
  });
  const ModelDraft draft = DraftFromText("a,b,c,d,e,f,account,y\n" + rows).value();
  EXPECT_THAT(GetFeatures(draft).categorical, ElementsAre("account", "a", "d", "e", "f"));
  EXPECT_EQ(GetFeatures(draft).timestamp_count, 4);
  EXPECT_THAT(GetFeatures(draft).numeric, ElementsAre());
  EXPECT_THAT(
      draft.warnings,
      ElementsAre(HasSubstr("\"b\": it holds timestamps"), HasSubstr("\"c\": it holds timestamps"),
                  HasSubstr("\"d\" has integers that look like Unix times"),
                  HasSubstr("\"e\" has integers that look like Unix times"),
                  HasSubstr("\"account\" has integers that look like ids")));
}

// Returns the type of the first column, or "omitted", and then each warning.
std::string DraftColumn(const std::function<std::string(int, uint32_t)>& format_cell) {
  const std::string rows = MakeRows([&](int index, uint32_t random) {
    return fmt::format("\"{}\",c{},{:d}", format_cell(index, random), random % 5,
                       IsPositive(index));
  });
  const ModelDraft draft = DraftFromText("x,city,y\n" + rows).value();
  const model::FeatureSettings features = GetFeatures(draft);
  const char* type = features.timestamp_count > 0      ? "timestamp"
                     : !features.numeric.empty()       ? "numeric"
                     : features.categorical.size() > 1 ? "categorical"
                                                       : "omitted";
  return fmt::format("{}; {}", type, fmt::join(draft.warnings, "; "));
}

TEST(ModelDraftTest, RepeatedUnixTimesInRowOrderAreTimestamps) {
  const auto format_seconds = [](int64_t offset) { return std::to_string(1'700'000'000 + offset); };
  EXPECT_THAT(DraftColumn([&](int index, uint32_t) { return format_seconds(index / 3); }),
              StartsWith("timestamp;"));
  EXPECT_THAT(DraftColumn([&](int index, uint32_t random) {
                return format_seconds(index / 3 + random % 3);
              }),
              StartsWith("timestamp;"));
  // In order for each customer.
  EXPECT_THAT(DraftColumn([&](int index, uint32_t) { return format_seconds(index % 20 * 1001); }),
              StartsWith("timestamp;"));
}

TEST(ModelDraftTest, AccountNumbersInTheRangeOfUnixTimesAreIds) {
  EXPECT_THAT(DraftColumn([](int, uint32_t random) {
                return std::to_string(1'200'000'000 + random % 4000 * 170'001);
              }),
              AllOf(StartsWith("categorical;"), HasSubstr("if they are Unix times")));
}

TEST(ModelDraftTest, PlaceholdersDoNotChangeTheTypeOfTimes) {
  const auto draft_dates = [](const char* placeholder) {
    return DraftColumn([&](int index, uint32_t random) {
      return index == 7 ? placeholder : fmt::format("2024-03-{:02}", random % 28 + 1);
    });
  };
  for (const char* date : {"9999-12-31", "1899-12-30"}) EXPECT_EQ(draft_dates(date), "timestamp; ");
  const auto is_omitted =
      AllOf(StartsWith("omitted;"), HasSubstr("timestamps, but the cell on line 9"));
  for (const char* text : {"0000-00-00", "-"}) EXPECT_THAT(draft_dates(text), is_omitted);
  EXPECT_THAT(DraftColumn([](int index, uint32_t) {
                return std::to_string(index == 7 ? 0 : 1'700'000'000 + 601 * index);
              }),
              is_omitted);
}

TEST(ModelDraftTest, DatesInOtherFormatsAreLeftOut) {
  for (const char* pattern :
       {"{:02}.03.24", "{:02}-03-24", "{:02}MAR2024", "{:02}MAR2024:10:15:00", "Mar {} 2024",
        "Sun, {} Mar 2024", "Sun Mar {:2} 10:15:00 2024", "Mar {:2} 10:15:00",
        "[{:02}/Mar/2024:10:15:00 +0000]", "{:02}/Mar/2024"}) {
    EXPECT_THAT(DraftColumn([&](int, uint32_t random) {
                  return fmt::format(fmt::runtime(pattern), random % 28 + 1);
                }),
                AllOf(StartsWith("omitted;"), HasSubstr("it holds timestamps")))
        << pattern;
  }
}

TEST(ModelDraftTest, CodesThatResembleDatesStayAndFrequentPlaceholdersAreNamed) {
  for (const char* pattern : {"20-39-{}", "10.19.{}", "12AXL{}"}) {
    EXPECT_EQ(DraftColumn([&](int, uint32_t random) {
                return fmt::format(fmt::runtime(pattern), random % 28 + 10);
              }),
              "categorical; ");
  }
  EXPECT_THAT(DraftColumn([](int index, uint32_t random) {
                return index % 5 < 3 ? "-" : fmt::format("2024-03-{:02}", random % 28 + 1);
              }),
              AllOf(StartsWith("omitted;"), HasSubstr("it holds timestamps")));
  EXPECT_THAT(DraftColumn([](int index, uint32_t random) {
                return std::to_string(index % 2 * (5'000'000'000 + random % 900 * 1'000'000));
              }),
              HasSubstr("if they are quantities"));
}

TEST(ModelDraftTest, LongIdsAreCategoricalWhateverTheirSignAndPlaceholders) {
  for (const int placeholder_count : {1, 600}) {
    EXPECT_THAT(DraftColumn([&](int index, uint32_t random) {
                  return std::to_string(index < placeholder_count
                                            ? 0
                                            : 4'000'000'000'000'000 +
                                                  MixBits(random % 4000) % 1'000'000'000'000);
                }),
                StartsWith("categorical;"));
  }
  EXPECT_THAT(DraftColumn([](int, uint32_t random) {
                return std::to_string(static_cast<int64_t>(MixBits(random % 4000)));
              }),
              StartsWith("categorical;"));
}

TEST(ModelDraftTest, KeysWithObjectsOrArraysAreLeftOutWithAWarning) {
  const ModelDraft draft =
      DraftFromText(MakeRows([](int index, uint32_t random) {
        return fmt::format(R"({{"card": {{"id": "c7"}}, "tags": [1], "city": "c{}", "y": {:d}}})",
                           random % 5, IsPositive(index));
      })).value();
  EXPECT_THAT(GetFeatures(draft).categorical, ElementsAre("city"));
  EXPECT_THAT(draft.warnings, ElementsAre(HasSubstr("\"card\": it holds JSON objects"),
                                          HasSubstr("\"tags\": it holds JSON objects or arrays")));
  EXPECT_THAT(draft.toml_text, HasSubstr("# \"card\","));
}

// In positive rows all 14 fields tend to be equal, so each of their 91 pairs interacts.
TEST(ModelDraftTest, WritesAtMost64Crosses) {
  constexpr int kFieldCount = 14;
  Random random(1);
  std::string text;
  for (int field = 0; field < kFieldCount; ++field) text += fmt::format("f{},", field);
  text += "y\n";
  for (int index = 0; index < 4000; ++index) {
    const bool is_positive = random.DrawBool(0.5);
    const uint64_t common_value = random.DrawBelow(4);
    for (int field = 0; field < kFieldCount; ++field) {
      const bool is_common = is_positive && random.DrawBool(0.6);
      text += fmt::format("v{},", is_common ? common_value : random.DrawBelow(4));
    }
    text += fmt::format("{:d}\n", is_positive);
  }
  EXPECT_EQ(GetFeatures(DraftFromText(text).value()).crosses.size(), 64);
}

TEST(ModelDraftTest, WeighsFieldsByTheirEffectAndCrossesThoseThatInteract) {
  size_t false_cross_count = 0;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Random random(seed);
    std::string text = "noise,device,shop,amount,y\n";
    for (int index = 0; index < 3000; ++index) {
      const uint64_t noise = random.DrawBelow(300);
      const uint64_t device = random.DrawBelow(10);
      const uint64_t shop = random.DrawBelow(10);
      const double amount = 1000 + random.DrawFraction();
      const double logit = (device < 3 ? 1 : -2) + ((shop < 5) == (amount < 1000.5) ? 1 : -1);
      text += fmt::format("n{},d{},s{},{},{:d}\n", noise, device, shop, amount,
                          random.DrawBool(1 / (1 + std::exp(-logit))));
    }
    const model::FeatureSettings features = GetFeatures(DraftFromText(text).value());
    EXPECT_GT(features.encodings[1].weight, 2 * features.encodings[0].weight) << seed;
    EXPECT_NEAR(features.encodings[3].quantiles.at(14), 1000.5, 0.05) << seed;
    ASSERT_FALSE(features.crosses.empty()) << seed;
    EXPECT_THAT(features.crosses[0].fields, ElementsAre("shop", "amount")) << seed;
    false_cross_count += features.crosses.size() - 1;
  }
  EXPECT_LE(false_cross_count, 3);  // Of 50 pairs that do not interact.
}

TEST(ModelDraftTest, QuantilesOfExtremeNumbersAreValid) {
  const std::string rows = MakeRows([](int index, uint32_t random) {
    return fmt::format("{}1.5e{},{:d}", random % 2 == 0 ? "-" : "",
                       static_cast<int>(random % 601) - 300, IsPositive(index));
  });
  const model::FeatureSettings features = GetFeatures(DraftFromText("a,y\n" + rows).value());
  EXPECT_EQ(features.encodings[0].quantiles.at(0), std::numeric_limits<float>::lowest());
}

TEST(ModelDraftTest, OneAbsentOrDamagedCellKeepsAColumnNumeric) {
  for (const auto& [cell, warning_count] : {std::pair("NaN", 0), std::pair("inf", 1)}) {
    const std::string rows = MakeRows([&](int index, uint32_t random) {
      return fmt::format("{},{:d}", index == 5 ? cell : fmt::format("{}", random / 100.0),
                         IsPositive(index));
    });
    const ModelDraft draft = DraftFromText("amount,y\n" + rows).value();
    EXPECT_THAT(GetFeatures(draft).numeric, ElementsAre("amount"));
    EXPECT_EQ(draft.warnings.size(), warning_count);
  }
}

TEST(ModelDraftTest, FormattedAmountsStayNumericAndMixedCodesCategorical) {
  const std::string rows = MakeRows([](int index, uint32_t random) {
    return fmt::format("${0},{0}{1},{2}.5{1},{3:d}", random / 100.0, index % 10 == 0 ? "-" : "",
                       random % 50, IsPositive(index));
  });
  const ModelDraft draft = DraftFromText("price,balance,code,y\n" + rows).value();
  EXPECT_THAT(GetFeatures(draft).numeric, ElementsAre("price", "balance"));
  EXPECT_THAT(GetFeatures(draft).categorical, ElementsAre("code"));
}

TEST(ModelDraftTest, LeavesOutRowIdsAndLabelLeaks) {
  const std::string rows = MakeRows([](int index, uint32_t random) {
    const bool label = IsPositive(index);
    return fmt::format("{},x{},{},{},{},{},{},EUR,{:d}", index, index, index * 7 % kRowCount,
                       index / 10, label ? fmt::format("day{}", index) : "",
                       (label ? 1000 : 10) + random / 1e6,
                       label && random % 2 == 0 ? "new" : "known", label);
  });
  const ModelDraft draft =
      DraftFromText(",uuid,shuffled,time,chargeback,loss,client,currency,y\n" + rows).value();
  EXPECT_THAT(GetFeatures(draft).categorical, ElementsAre("client"));
  EXPECT_THAT(GetFeatures(draft).numeric, ElementsAre());
  EXPECT_THAT(draft.warnings,
              ElementsAre(HasSubstr("no name"), HasSubstr("own value"), HasSubstr("own integer"),
                          HasSubstr("order of the rows"), HasSubstr("label leak"),
                          HasSubstr("label leak"), HasSubstr("one value")));
}

TEST(ModelDraftTest, LeavesOutShuffledRowNumbersOfALargeFile) {
  std::string text = "n,a,y\n";
  for (int index = 0; index < 200'000; ++index) {
    text += fmt::format("{},c{},{:d}\n", index * 11 % 200'000, index % 2, IsPositive(index));
  }
  EXPECT_THAT(DraftFromText(text).value().warnings, ElementsAre(HasSubstr("own integer")));
}

TEST(ModelDraftTest, GivesTheSameDraftForEachFormat) {
  const auto format_rows = [](std::string_view format, std::string_view decimal_separator) {
    return MakeRows([&](int index, uint32_t random) {
      return fmt::format(fmt::runtime(format), random % 11,
                         fmt::format("{}{}5", random % 500, decimal_separator),
                         static_cast<int>(IsPositive(index)));
    });
  };
  const std::string expected = DraftFromText("a,b,y\n" + format_rows("c{},{},{}", "."))->toml_text;
  const std::string json_lines = format_rows(R"({{"a":"c{}","b":{},"y":{}}})", ".");
  EXPECT_EQ(DraftFromText(json_lines).value().toml_text, expected);
  // A nested value adds only comments.
  const auto remove_comments = [](const std::string& text) {
    return std::regex_replace(text, std::regex(R"(\s*#.*)"), "");
  };
  const std::string nested = format_rows(R"({{"a":"c{}","n":{{"x":[1]}},"b":{},"y":{}}})", ".");
  EXPECT_EQ(remove_comments(DraftFromText(nested).value().toml_text), remove_comments(expected));
  const std::string european = "\xef\xbb\xbfTitle\r\na; b ;y\r\n" + format_rows("c{};{};{}\r", ",");
  EXPECT_EQ(DraftFromText(european, true).value().toml_text, expected);
  EXPECT_THAT(GetDraftError(european), HasSubstr("line 3: column \"b\" has numbers with a comma"));
}

TEST(ModelDraftTest, ColumnNamesStayText) {
  const ModelDraft draft = DraftFromText(R"({"a\"]\n[x]\\\u007f":"p","b\n[x]":null,"y":0})"
                                         "\n"
                                         R"({"y":1})")
                               .value();
  EXPECT_THAT(GetFeatures(draft).categorical, ElementsAre("a\"]\n[x]\\\x7f"));
}

TEST(ModelDraftTest, WarnsAboutTextAmongNumbersAndRepeatedNames) {
  EXPECT_THAT(DraftFromText("a,b,B,y\n1.5,1,2,0\n2.5,1,2,1\n$3,1,2,0\n").value().warnings,
              ElementsAre(HasSubstr("the first on line 4"), HasSubstr("two columns")));
  EXPECT_THAT(DraftFromText("a;y\n1.234,50 €;0\n7,00 €;1\n").value().warnings,
              ElementsAre(HasSubstr("\"a\" looks numeric")));
}

TEST(ModelDraftTest, ErrorsNameTheCause) {
  EXPECT_THAT(GetDraftError("a,b\n1,0\n"), HasSubstr("no header with the label column \"y\""));
  EXPECT_THAT(GetDraftError(R"({"a":Infinity,"y":0})"), HasSubstr("line 1: column \"a\""));
  EXPECT_THAT(GetDraftError("a,y\n"), HasSubstr("has no rows"));
  EXPECT_THAT(GetDraftError("a,y\n1,0\n2,0\n"), HasSubstr("0 of the 2 rows are positive"));
  EXPECT_THAT(GetDraftError("a,y\n1,0\n1,1\n"), HasSubstr("no usable column"));
}

}  // namespace
}  // namespace neurocut::tools
