#include "model/categories.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "model/directory/model_file.h"
#include "model/features.h"
#include "model/load_network.h"

namespace neurocut::model {
namespace {

std::string GetCanonicalForm(std::string_view text, CategoryRules rules = {}) {
  std::string buffer;
  const StatusOr<std::string_view> result = CanonicalizeCategory(text, buffer, rules);
  EXPECT_TRUE(!IsTriviallyCanonical(text) || result.value_or("") == text) << text;
  return result.ok() ? std::string(*result) : std::string(GetMessage(result.status()));
}

TEST(CategoriesTest, SpellingsOfOneValueAreEqual) {
  const std::vector<std::vector<std::string>> groups = {
      {"1002", "1002.0", "1002.000", "1.002e+03", "1.002E3", "10020e-1"},
      {"0", "0.0", "-0.0", "0e+00"},
      {"100000", "1e+05"},
      {"-1.5", "-1.50", "-15e-1"},
      {"0.00001", "1e-05", "1.000000000000000082e-05"},
      {"123456789010", "1.2345678901E11", "1.234567890100000000e+11"},
      {"9007199254740991", "9007199254740991.0"},
      {"\u00e9", "e\u0301"},
      {"Z\u00fcrich", "Zu\u0308rich"},
      {"12 rue de l'\u00c9glise, Paris", "12 rue de l'E\u0301glise, Paris"},
      {"Vi\u1ec7t", "Vie\u0323\u0302t", "Vie\u0302\u0323t"},
      {"\ud55c", "\u1112\u1161\u11ab"},
      {"New York", "New\u00a0York", "New York  ", "\tNew York", "New York\u00a0"},
      {"12", " 12.0", "12 ", "\uff11\uff12.0"},
      {"", " ", "\u00a0", "None "},
      {"true", "True", "TRUE"},
      {"false", "False", "FALSE"},
      {"", "None", "nan", "NaN", "<NA>", "NaT", "null", "NULL", "\\N"}};
  for (const std::vector<std::string>& group : groups) {
    for (const std::string& text : group) EXPECT_EQ(GetCanonicalForm(text), group.front()) << text;
  }
}

TEST(CategoriesTest, LengthIsLimitedBeforeNormalization) {
  const std::string longest_text(65'536, 'a');
  EXPECT_TRUE(GetCanonicalForm(longest_text) == longest_text);
  for (const char* suffix : {"a", "\ufdfa"}) {
    EXPECT_TRUE(GetCanonicalForm(longest_text + suffix).contains("exceeds the limit of 65536"));
  }
}

TEST(CategoriesTest, OtherTextIsUnchanged) {
  for (const char* text : {"007",
                           "007.0",
                           "+4930",
                           "12e45678",
                           "1e5",
                           "10.0.0.10",
                           "1.",
                           ".50",
                           "-",
                           "1.0e",
                           "1 .0",
                           "1.0x",
                           "NA",
                           "none",
                           "Nan",
                           "Bob",
                           "é",

                           "\xff\x01",
                           "e\xcc\x81\xfe",
                           "1e+999",
                           "18446744073709551616001",
                           "1234567890.1609459201"}) {
    EXPECT_EQ(GetCanonicalForm(text), text);
  }
}

TEST(CategoriesTest, IdWithLostDigitsIsRefused) {
  for (const char* text : {"9007199254740992.0", "-9007199254740993.0", "1.2345678901234568e+17",
                           "1e+16", "1.0E16", "1.23457E+15", "-1.2345679e+08"}) {
    EXPECT_THAT(GetCanonicalForm(text), testing::HasSubstr("lost digits")) << text;
  }
}

TEST(CategoriesTest, ExactFloatEqualsItsInteger) {
  Random random(1);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    const uint64_t high_bits = random.DrawBelow(1 << 26);
    const uint64_t id = (high_bits << 27 | random.DrawBelow(1 << 27)) >> (iteration % 53);
    const auto value = static_cast<double>(id);
    ASSERT_EQ(GetCanonicalForm(fmt::format("{:.1f}", value)), std::to_string(id));
    ASSERT_EQ(GetCanonicalForm(fmt::format("{:.18e}", value)), std::to_string(id));
  }
}

TEST(CategoriesTest, CanonicalizationIsIdempotent) {
  constexpr std::string_view kAlphabet = "000139..eE+- ";
  Random random(2);
  for (int iteration = 0; iteration < 200'000; ++iteration) {
    std::string text(random.DrawBelow(14), ' ');
    for (char& character : text) character = kAlphabet[random.DrawBelow(kAlphabet.size())];
    const std::string canonical = GetCanonicalForm(text);
    ASSERT_EQ(GetCanonicalForm(canonical), canonical) << text;
  }
}

// Returns the canonical form or the error message, for the field "a" of an exported model.
std::string GetFormInModel(uint32_t defaults_version, const std::string& keys,
                           std::string_view text) {
  const auto network = ParseGeneratedNetwork(
      "network.neurons = 1000\n[features]\ncategorical = ['a']\n" + keys, defaults_version);
  if (!network.ok()) return std::string(GetMessage(network.status()));
  const ModelFile exported = ParseModelFile(FormatModelFile({(*network)->settings()})).value();
  const FeatureEncoder encoder(exported.settings.features.value(), 1 << 30);
  const Field& field = encoder.fields().front();
  return field.is_canonical ? GetCanonicalForm(text, field.category_rules) : std::string(text);
}

TEST(CategoriesTest, BooleanLettersAreBooleansFromDefaultsVersion5) {
  EXPECT_EQ(GetFormInModel(5, "", "t"), "true");
  EXPECT_EQ(GetFormInModel(5, "", " f"), "false");
  EXPECT_EQ(GetFormInModel(5, "", "F"), "F");
  EXPECT_EQ(GetFormInModel(5, "verbatim = ['a']", "f"), "f");
  EXPECT_EQ(GetFormInModel(4, "", "f"), "f");
}

TEST(CategoriesTest, TrailingZerosNeedADeclarationFromDefaultsVersion5) {
  EXPECT_THAT(GetFormInModel(5, "", "1.10"), testing::HasSubstr("features.decimal"));
  EXPECT_EQ(GetFormInModel(5, "", "1.1"), "1.1");
  EXPECT_EQ(GetFormInModel(5, "", "1002.00"), "1002");
  EXPECT_EQ(GetFormInModel(5, "decimal = ['a']", "1.10"), "1.1");
  EXPECT_EQ(GetFormInModel(5, "verbatim = ['a']", "1.10"), "1.10");
  EXPECT_EQ(GetFormInModel(4, "", "1.10"), "1.1");
  EXPECT_THAT(GetFormInModel(5, "decimal = ['a']\nverbatim = ['a']", ""),
              testing::HasSubstr("both verbatim and decimal"));
  EXPECT_THAT(GetFormInModel(5, "numeric = ['b']\ndecimal = ['b']", ""),
              testing::HasSubstr("not categorical"));
}

TEST(CategoriesTest, FirstDefaultsVersionHashesTheSpelling) {
  const auto parse_network = [](uint32_t version) {
    return ParseGeneratedNetwork("features.categorical = ['a']\nnetwork.neurons = 1000", version)
        .value();
  };
  EXPECT_NE(parse_network(1)->GetFingerprint(), parse_network(2)->GetFingerprint());
  for (const auto& [version, key] : {std::pair(1, "1002.0"), std::pair(2, "1002")}) {
    const ModelFile exported =
        ParseModelFile(FormatModelFile({parse_network(version)->settings()})).value();
    const FeatureEncoder encoder(exported.settings.features.value(), 1 << 30);
    const Field& field = encoder.fields().front();
    PartialRow row;
    ASSERT_TRUE(encoder.AddText(field, "1002.0", row).ok());
    RowBatch rows;
    encoder.FinishRow(row, rows);
    EXPECT_THAT(rows.GetRow(0),
                testing::ElementsAre(Input{encoder.EncodeCategorical(field, key), 1}));
  }
}

}  // namespace
}  // namespace neurocut::model
