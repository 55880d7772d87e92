#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tools/ingest/message_parser.h"

namespace neurocut::tools::ingest {
namespace {

constexpr int64_t kNow = 1'800'000'000;
const model::FeatureSettings kFeatures{{"customer", "terminal"}, {"amount"}};
const IngestOptions kJoinOptions{.table = {.label_column = "fraud"},
                                 .time_field = "time",
                                 .labels_topic = "labels",
                                 .id_field = "id"};

RC_GTEST_PROP(MessageErrorsTest, NoErrorHasAValueOrAnUnknownKey, ()) {
  const std::vector<std::string> values = {
      R"("77777 EUR")",  "77777.10",        "1.77777e+09",    "7.7777E+15", R"("\"77777\\")",
      R"("2177-07-77")", R"("2127-07-07")", R"({"77777":1})", "77777x",     R"("77777,7")"};
  const std::vector<std::string> keys = {"id",       "time",   "fraud",  "customer",
                                         "terminal", "amount", "weight", "77777"};
  std::string text = "{";
  for (const std::string& key : keys) {
    const int choice = *rc::gen::resize(100, rc::gen::inRange(0, 6));
    if (choice == 0) continue;
    const std::string valid_value = key == "time" || key == "terminal" ? "1700000000" : "1";
    text +=
        fmt::format(R"("{}":{},)", key, choice == 1 ? *rc::gen::elementOf(values) : valid_value);
  }
  text.back() = '}';
  model::FeatureSettings features = kFeatures;
  features.timestamp_count = 1;
  IngestOptions options = kJoinOptions;
  options.table.weight_column = "weight";
  for (const char* labels_topic : {"labels", ""}) {
    options.labels_topic = labels_topic;
    MessageParser parser(options, features);
    for (const Status& status : {parser.ParseTransaction(text, 0, kNow).status(),
                                 parser.ParseLabelEvent(text, 0, kNow).status()}) {
      for (const char* forbidden : {"777", "2127", "2177", "--decimal-comma"}) {
        RC_ASSERT(!GetMessage(status).contains(forbidden));
      }
    }
  }
}

TEST(MessageErrorsTest, ErrorEscapesTheControlsOfAKey) {
  const std::string key = "a\x1b\x7f\u009b\u00a9";
  MessageParser parser(kJoinOptions, {{key}, {}});
  const Status status =
      parser.ParseTransaction(R"({"a\u001b\u007f\u009b\u00a9":[]})", 0, kNow).status();
  EXPECT_TRUE(GetMessage(status).starts_with(R"(column "a\u001b\u007f\u009b©")")) << status;
}

}  // namespace
}  // namespace neurocut::tools::ingest
