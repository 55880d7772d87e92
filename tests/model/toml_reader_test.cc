#include "model/toml_reader.h"

#include <gmock/gmock.h>

namespace neurocut::model {
namespace {

std::string RepeatText(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

TEST(TomlReaderTest, RefusesDeeplyDottedKeys) {
  for (const char* first_line :
       {"", "# it's", R"(x = "\\")", R"(x = '\')", R"(x = """a"""")", "x = '''a'''''", "x = ''"}) {
    for (const char* component : {"a.", R"("\",=#" . )", "''."}) {
      const std::string key = RepeatText(component, 50'000) + "a";
      for (const char* pattern : {"{} = 1", "[{}]", "[[{}]]", "y = {{ {} = 1 }}"}) {
        const std::string text =
            fmt::format("{}\n{}\n", first_line, fmt::format(fmt::runtime(pattern), key));
        EXPECT_THAT(TomlReader::Parse(text).status().ToString(),
                    testing::HasSubstr("line 2: a key or value has more than 8 dots"));
      }
    }
  }
}

TEST(TomlReaderTest, AcceptsDotsInValuesAndComments) {
  const std::string text =
      fmt::format("# {0}\na = \"\\\"{0}\"\nb = '''\n'{0}'''\nc = [{1}]\nd.e.f = 1.5\n",
                  std::string(100, '.'), RepeatText("0.5, ", 100));
  EXPECT_EQ(TomlReader::Parse(text).status(), OkStatus());
}

TEST(TomlReaderTest, LimitsDepthOfNestedInlineTables) {
  const auto parse_tables = [](size_t depth) {
    return TomlReader::Parse(RepeatText("a.a.a.a.a.a.a.a.a = {", depth) + std::string(depth, '}'));
  };
  EXPECT_EQ(parse_tables(250).status(), OkStatus());
  EXPECT_FALSE(parse_tables(50'000).ok());
}

}  // namespace
}  // namespace neurocut::model
