#include "tools/tables/table_reader.h"

#include "tests/api/fake_service.h"
#include "tests/tools/client/temporary_file.h"

namespace neurocut::tools {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class TableReaderTest : public testing::Test {
 protected:
  // Returns each row's JSON followed by its label.
  StatusOr<std::string> ReadTable(std::string_view content) {
    const TemporaryFile file(content);
    ASSIGN_OR_RETURN(reader, TableReader::Open(file.path(), options));
    std::string text;
    for (TableRow row;;) {
      ASSIGN_OR_RETURN(const bool has_row, reader->ReadRow(row));
      if (!has_row) return text;
      TransactionWriter(options.features).AppendTransaction(row, text);
      text += row.label ? '1' : '0';
    }
  }

  std::vector<std::string> ListNotes() const {
    std::vector<std::string> notes;
    EXPECT_TRUE(reader->ReportSummary([&](const auto& note) { notes.push_back(note); }).ok());
    return notes;
  }

  void ExpectError(std::string_view content, const std::string& expected_message) {
    EXPECT_THAT(ReadTable(content).status(),
                api::IsError(StatusCode::kInvalidArgument, expected_message))
        << content;
  }

  TableOptions options{*api::MakeTestSettings().features, "fraud"};
  std::unique_ptr<TableReader> reader;
};

TEST_F(TableReaderTest, QuotedLinesThatCouldBeRowsNeedADeclaration) {
  for (const char* content :
       {"amount|fraud|memo\n1|0|\"Happy\n2|1|rent\n3|0|TV 32\"\n",
        "amount,fraud,memo\r\n1,0,\"a\r\n\r\n2,1,b, c\r\n3,0,d\"\r\n",
        "amount,memo,fraud\n1,\"a,1\r3,b\",0\n", "amount,memo,fraud\n1,\"a,1\n3,b\",0\n"}) {
    options.has_quoted_line_breaks = false;
    ExpectError(content, "line 2: a quoted cell spans lines that could each be a row");
    options.has_quoted_line_breaks = true;
    EXPECT_EQ(ReadTable(content).value_or("error"), R"({"amount":1}0)");
  }
}

TEST_F(TableReaderTest, OrdinaryQuotedLineBreaksAreText) {
  for (const char* content :
       {"amount,fraud,memo\n1,0,\"12 Main Street\nOslo, Norway\"\n",
        "memo,amount,fraud\n\"12 Main Street\nOslo\",1,0\n", "amount,fraud,memo\n1,0,\"rent\n\"\n",
        "amount,fraud,memo\n1,0,\"Dear Sir\nthanks\nred, green, blue\"\n"}) {
    EXPECT_EQ(ReadTable(content).value_or("error"), R"({"amount":1}0)") << content;
  }
}

TEST_F(TableReaderTest, OnlyJsonNumbersAndDeclaredTimesMayOmitSeconds) {
  options.features = {.categorical = {"time"}, .timestamp_count = 1};
  const std::string expected_row = R"({"time":"1711944000"}0)";
  EXPECT_EQ(ReadTable(R"({"time":1.711944E9,"fraud":0})").value_or("error"), expected_row);
  for (const char* content : {R"({"time":"1.711944E9","fraud":0})",
                              R"({"time":1.711944e+09,"fraud":0})", "time,fraud\n1.711944E9,0\n"}) {
    options.has_exact_times = false;
    ExpectError(content, "--exact-times");
    options.has_exact_times = true;
    EXPECT_EQ(ReadTable(content).value_or("error"), expected_row);
  }
}

TEST_F(TableReaderTest, EveryFormOfAFileGivesTheSameRows) {
  for (const char* content : {
           "customer,amount,fraud\nc1,12.5,0\n42,,1\n",
           "\xef\xbb\xbf\"customer\",\"amount\",\"fraud\"\r\n\"c1\",\"12.5\",\"0\"\r\n42,\"\",1",
           "{\"customer\":\"c1\",\"amount\":12.5,\"fraud\":0}\n"
           "{\"customer\":42,\"terminal\":NaN,\"amount\": NaN ,\"fraud\":1}",
           "customer,amount,fraud\rc1,12.5,0\r42,,1\r",
           "\n Fraud ; AMOUNT;note,more;Customer\n\nFALSE; 1.25E+01 "
           ";\"a\nb\";c1\n;;;\ntrue;NA;;42\n\n",
           "Report of May\ncustomer\tamount\tfraud\t\nc1\t+12.50\t0.0\t\n42\t\t1.0\n",
           "\xef\xbb\xbf{\"customer\":\"c1\",\"amount\":\"12.5\",\"fraud\":false,\"x\":{\"y\":[]}}"
           "\r\n\n"
           "{\"Fraud\":1,\"customer\":42,\"amount\":null}",
       }) {
    EXPECT_EQ(ReadTable(content),
              StatusOr<std::string>(R"({"customer":"c1","amount":12.5}0{"customer":"42"}1)"))
        << content;
  }
}

TEST_F(TableReaderTest, KeepsQuotedTextExactly) {
  options.has_quoted_line_breaks = true;
  EXPECT_EQ(ReadTable("customer,fraud\n\" \xc3\xa9,\"\"\n\\\",1\n").value(),
            "{\"customer\":\" \xc3\xa9,\\\"\\n\\\\\"}1");
}

TEST_F(TableReaderTest, ReportsIgnoredColumnsAndMissingFields) {
  ASSERT_TRUE(ReadTable("id,customer,amount,fraud\n1,c,2,0\n,,,\n").ok());
  EXPECT_THAT(ListNotes(), ElementsAre(HasSubstr("1 rows whose cells are all empty"),
                                       HasSubstr(R"(not fields of the model: "id")"),
                                       HasSubstr(R"(these fields of the model: "terminal")"),
                                       R"x(Labels: 0 "1" (positive), 1 "0" (negative))x"));
}

TEST_F(TableReaderTest, KeepsEmptyRowsIfNoLabelIsRead) {
  options.label_column.clear();
  for (const char* content :
       {"customer,amount\na,\n\n,\nb,\n\n", "customer\na\n\nb\n", "customer\r\na\r\n\r\nb\r\n",
        "customer\r\r\na\r\r\n\r\r\nb\r\r\n", "customer\ra\r\rb\r", "customer\na\n\"\"\nb",
        "{\"customer\":\"a\"}\n{}\n\n{\"customer\":\"b\"}\n"}) {
    EXPECT_EQ(ReadTable(content).value(), R"({"customer":"a"}0{}0{"customer":"b"}0)") << content;
  }
}

TEST_F(TableReaderTest, RejectsAbsentAndStrayLabels) {
  options.positive_value = "fraud";
  const std::string rows = "amount,fraud\n1,ok\n2,Fraud\n3,OK\n";
  for (const char* label : {"nan", "None", "<NA>", "NULL", ""}) {
    ExpectError(rows + "4," + label, "line 5: column \"fraud\": the label is absent");
  }
  for (const char* label : {"pending", "fra"}) {
    ExpectError(rows + "4," + label, R"(neither --positive "fraud" nor "ok", the label on line 2)");
  }
  ExpectError("amount,fraud\n1,fraud\n2,fra", R"(may be a truncated "fraud")");

  options.negative_values = {"ok", "none"};
  ExpectError(rows + "4,pending", "nor a --negative value");
  ASSERT_TRUE(ReadTable(rows + "4,None").ok());
  EXPECT_THAT(
      ListNotes(),
      Contains(R"x(Labels: 1 "fraud" (positive), 2 "ok" (negative), 1 "none" (negative))x"));
}

TEST_F(TableReaderTest, RejectsAnIdWithLostDigitsIfTheModelDoes) {
  const std::string content = "customer,fraud\n1,0\n1.23457E+15,1\n";
  options.features.has_canonical_categories = true;
  ExpectError(content, "line 3: column \"customer\"");
  options.features.has_canonical_categories = false;
  EXPECT_TRUE(ReadTable(content).ok());
}

TEST_F(TableReaderTest, RejectsRenamedKeys) {
  const std::string original = "{\"customer\":\"a\",\"amount\":1,\"fraud\":0}\n";
  const std::string renamed = "{\"customer\":\"a\",\"total\":1,\"fraud\":0}\n";
  ExpectError(original + R"({"client":"a","total":1,"fraud":0})",
              R"(line 2: the line has the column "client", but none of the model's fields)");
  ExpectError(original + original + renamed, R"("amount" is only on lines 1 to 2)");
  ExpectError(renamed + original + original, R"("total" only on lines 1 to 1)");
  // Optional keys that alternate are no renaming.
  EXPECT_TRUE(ReadTable(original + renamed + original).ok());
}

TEST_F(TableReaderTest, FindsTheSameHeaderWithAndWithoutFields) {
  const model::FeatureSettings features = options.features;
  for (const std::string preamble : {"Customer,All\n", "Fraud,All,\n", "Amount;EUR\nYear,2024\n\n",
                                     "Customer,All\nYear,2024\n", "# May 1, 2024\n"}) {
    const std::string content = preamble + "customer,amount,fraud\ncustomer,2,1\n";
    options.features = features;
    EXPECT_EQ(ReadTable(content).value(), R"({"customer":"customer","amount":2}1)") << content;
    options.features = {};
    options.keeps_other_cells = true;
    EXPECT_EQ(ReadTable(content).value(), "{}1") << content;
    EXPECT_THAT(ListNotes(), Contains(HasSubstr("above the header")));
  }
}

TEST_F(TableReaderTest, RejectsRowsOfAnotherHeader) {
  ExpectError("a,1,0\ncustomer,amount,fraud\nz,2,1\n", "line 1: the line may be a row");
  ExpectError("amount,fraud\n1,0\ncustomer,amount,fraud\nz,2,1\n", "line 2: the line may be a row");
  options.label_column.clear();
  ExpectError("id,customer,terminal\n1,c,t\nTerminal,id,Customer\nt,2,c\n",
              "line 3: the row repeats the header");
}

TEST_F(TableReaderTest, RejectsRowsAboveTheHeaderThatStartWithANumberSign) {
  for (const std::string row : {"#1001,-5,0\n", "#N/A,-5,0\n", "# 1,2,3\n"}) {
    ExpectError(row + "customer,amount,fraud\nz,2,1\n", "line 1: the line may be a row");
  }
}

TEST_F(TableReaderTest, LastLabelMayBeTruncatedIfItIsAPrefixOfTheOppositeLabel) {
  options.positive_value = "chargeback";
  options.negative_values = {"", "Chargeback_Reversed", "ok", "okay"};
  for (const auto& [label, may_be_truncated] : {std::pair("", true),
                                                {"CHARGEBACK", true},
                                                {"chargeback\n", false},
                                                {"\n", false},
                                                {"chargeback_reversed", false},
                                                {"ok", false}}) {
    const TemporaryFile file(std::string("amount,fraud\n1,") + label);
    TableRow row;
    ASSERT_TRUE(TableReader::Open(file.path(), options).value()->ReadRow(row).value());
    EXPECT_EQ(row.may_be_truncated, may_be_truncated) << label;
  }
}

TEST_F(TableReaderTest, AppliesPositiveValueAndDecimalComma) {
  options.positive_value = "yes";
  options.has_decimal_comma = true;
  EXPECT_EQ(ReadTable("amount;fraud\n12,5;Yes\n3;no\n").value(),
            R"({"amount":12.5}1{"amount":3}0)");
  EXPECT_FALSE(ReadTable("amount;fraud\n1.234;yes\n").ok());
}

TEST_F(TableReaderTest, DecimalPointResolvesAnAmbiguousNumber) {
  options.has_decimal_point = true;
  EXPECT_EQ(ReadTable("amount;fraud\n1.666;1\n").value(), R"({"amount":1.666}1)");
}

TEST_F(TableReaderTest, ErrorsNameTheCauseAndTheLine) {
  const std::pair<std::string, std::string> cases[] = {
      {" \n", "is empty"},
      {"[{\"fraud\":0}]", "is a JSON array"},
      {"c1,12.5,0\n", "the fields are customer, terminal, amount"},
      {"customer,label\n", R"(line 1: the label column "fraud" is missing)"},
      {"amount,Amount,fraud\n", R"(two columns match the name "amount")"},
      {"amount;fraud\n\n12,5;0\n",
       R"(line 3: column "amount": "12,5" is not a finite number; use)"},
      {"amount,fraud\n12,5,0\n", "line 2: the row has 3 cells, but the header has 2"},
      {"customer,amount,fraud\n\"a\nb\",1,0\nc,1\n", "line 4: the row has 2 cells"},
      {"amount;fraud\n0.125;0\n1.666;0\n", R"(line 3: column "amount": 1.666 is ambiguous)"},
      {"amount,fraud\ninf,0\n", "not a finite number"},
      {"amount,fraud\n1,ok\n", "--positive"},
      {"amount,fraud\n1,\n", "the label is absent"},
      {"customer,fraud\n\"a,0\nb,1\n", "line 2: a quoted cell has no closing quote"},
      {"customer,fraud\na\"b,0\n", "line 2: a cell that contains a quote"},
      {"customer,fraud\na,0\ncustomer,fraud\n", "line 3: the row repeats the header"},
      {"customer,fraud\n\xe9,0\n", "line 2: the line is not UTF-8"},
      {"{\"fraud\":0}\n{\"fraud\":0\n", "line 2: malformed JSON"},
      {"{\"fraud\":0}\n{\"amount\":1}\n", "line 2: the label column"},
      {"{\"fraud\":0}\r{\"fraud\":1}\r", "line 1: a line ends in CR alone"},
      {"{\"fraud\":0}\r\n{\"fraud\":0\r\n", "line 2: malformed JSON"},
  };
  for (const auto& [content, message] : cases) {
    EXPECT_THAT(ReadTable(content).status(), api::IsError(StatusCode::kInvalidArgument, message));
  }
  options.label_column = "amount";
  EXPECT_THAT(ReadTable("amount\n1\n").status(),
              api::IsError(StatusCode::kInvalidArgument, "also a field"));
}

TEST_F(TableReaderTest, QuotedCellMayHaveLinesThatLookLikeRows) {
  options.has_quoted_line_breaks = true;
  options.label_column = "fraud";
  for (const char* text : {"amount,memo,fraud\n1,\"12, Main St\nNairobi, 00100\",0\n",
                           "amount,memo,fraud\n1,\"1,2,3\n4,5,6\",0\n"}) {
    EXPECT_EQ(ReadTable(text).status(), OkStatus()) << text;
  }
}

}  // namespace
}  // namespace neurocut::tools
