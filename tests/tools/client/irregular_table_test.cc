// Tables that are read as their author meant, or refused.
#include "tests/api/fake_service.h"
#include "tests/tools/client/temporary_file.h"
#include "tools/tables/table_reader.h"

namespace neurocut::tools {
namespace {

using testing::ElementsAre;

class IrregularTableTest : public testing::Test {
 protected:
  // Returns the first value of each row.
  StatusOr<std::vector<std::string>> ReadTable(std::string_view content) const {
    const TemporaryFile file(content);
    ASSIGN_OR_RETURN(const auto reader, TableReader::Open(file.path(), options));
    std::vector<std::string> values;
    for (TableRow row;;) {
      ASSIGN_OR_RETURN(const bool has_row, reader->ReadRow(row));
      if (!has_row) return values;
      values.push_back(row.values[0]);
    }
  }

  void ExpectError(std::string_view content, const std::string& expected_message) const {
    EXPECT_THAT(ReadTable(content).status(),
                api::IsError(StatusCode::kInvalidArgument, expected_message));
  }

  TableOptions options{*api::MakeTestSettings().features, "fraud"};
};

TEST_F(IrregularTableTest, UnquotedDelimiterIsRefusedDespiteAnEmptyLastCell) {
  const std::string header = "fraud,customer,amount,note\n";
  ExpectError(header + "0,a,5,\n1,b,1,250.00,\n", "line 3: the row has 5 cells, but line 2 has 4");
  ExpectError(header + "1,b,1,250.00,\n0,a,5,\n", "line 3: the row has 4 cells, but line 2 has 5");
  EXPECT_THAT(ReadTable(header + "0,a,5,x,\n,,,\n1,b,6,,\n").value(), ElementsAre("a", "b"));
}

TEST_F(IrregularTableTest, RowAboveTheHeaderIsRefusedDespiteAnEmptyLastCellOrNoNumber) {
  options.positive_value = "yes";
  ExpectError("a,5,no,\ncustomer,amount,fraud,note\nz,6,yes,\n", "line 1: the line may be a row");
  ExpectError("a,t,no\ncustomer,terminal,fraud\nz,u,no\n", "line 1: the line may be a row");
  EXPECT_THAT(ReadTable("Report,,,\nYear,2024,,\ncustomer,amount,fraud,note\nz,6,yes,\n").value(),
              ElementsAre("z"));
}

TEST_F(IrregularTableTest, HeaderMayHaveALineBreakInAQuotedCell) {
  for (const std::string title : {"", "Report\r\n"}) {
    EXPECT_THAT(ReadTable(title + "customer,\"Reviewer\nnotes\",fraud\r\na,,0\r\nb,,1\r\n").value(),
                ElementsAre("a", "b"));
  }
}

TEST_F(IrregularTableTest, LetterCaseIsIgnoredBeyondAscii) {
  options.features.categorical[0] = "d\u00e9biteur";
  options.positive_value = "s\u00ed";
  options.negative_values = {"no"};
  EXPECT_THAT(ReadTable("D\u00c9BITEUR,amount,fraud\na,1,S\u00cd\n").value(), ElementsAre("a"));
}

TEST_F(IrregularTableTest, OneLabelCannotBePositiveAndNegative) {
  options.positive_value = "yes";
  options.negative_values = {"no", "YES"};
  ExpectError("customer,fraud\na,yes\n", "both --positive and --negative");
}

TEST_F(IrregularTableTest, RenamedKeyIsRefusedInTheMiddleAndInWideRows) {
  const auto format_rows = [](int first_index, int end_index, int other_key_count) {
    std::string text;
    for (int index = 0; index < 60; ++index) {
      text += R"({"customer":"a","fraud":0,)";
      for (int key = 0; key < other_key_count; ++key) text += fmt::format(R"("v{}":0,)", key);
      text += first_index <= index && index < end_index ? "\"amt\":1}\n" : "\"amount\":1}\n";
    }
    return text;
  };
  ExpectError(format_rows(20, 40, 0), R"("amount" is absent from lines 21 to 40)");
  ExpectError(format_rows(40, 60, 150), R"("amt" only on lines 41 to 60)");
}

}  // namespace
}  // namespace neurocut::tools
