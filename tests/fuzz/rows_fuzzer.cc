// Encoded rows, as in passes and in the training log.
#include "model/rows.h"
#include "tests/fuzz/fuzzer.h"

namespace neurocut {

void TestInput(std::string_view input) {
  for (const uint32_t input_count : {uint32_t{100}, UINT32_MAX}) {
    model::RowBatch rows;
    if (!rows.AppendEncoded(input, input_count).ok()) continue;
    // AppendRow establishes the invariant, so it must accept each row and change none.
    model::RowBatch rebuilt_rows;
    for (uint32_t index = 0; index < rows.row_count(); ++index) {
      std::vector inputs(rows.GetRow(index).begin(), rows.GetRow(index).end());
      NEUROCUT_CHECK(rebuilt_rows.AppendRow(inputs, input_count).ok());
    }
    NEUROCUT_CHECK(rebuilt_rows == rows);
    model::RowBatch decoded_rows;
    NEUROCUT_CHECK(decoded_rows.AppendEncoded(rows.Encode(), input_count).ok());
    NEUROCUT_CHECK(decoded_rows == rows);
  }
}

}  // namespace neurocut
