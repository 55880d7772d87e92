#pragma once

#include <cstdint>
#include <cstdio>
#include <memory>
#include <string>

#include "base/hash128.h"
#include "tools/client/request_rows.h"

namespace neurocut::tools {

// A validated copy of all rows of an input, in unnamed temporary files. It lets a pipe be
// validated and hashed before any row is sent, and it cannot change between the two passes.
// Not thread-safe.
class RowSpool {
 public:
  // Reads `reader` to its end. The model has `categorical_count` categorical fields.
  static StatusOr<RowSpool> Create(RequestRowReader& reader, size_t categorical_count);

  uint64_t row_count() const { return row_count_; }
  uint64_t positive_count() const { return positive_count_; }

  // Of the first `row_count` rows; see row_identity.h.
  StatusOr<Hash128> ReadPrefixHash(uint64_t row_count);
  // Of the labels and the JSON text of the first `row_count` rows.
  StatusOr<Hash128> ReadTextHash(uint64_t row_count);
  // Fastest for consecutive indices.
  Status ReadRow(uint64_t row_index, RequestRow& row);

 private:
  struct FileCloser {
    void operator()(std::FILE* file) const { std::fclose(file); }
  };
  struct Prefix {
    uint64_t byte_count = 0;  // In row_file_.
    Hash128 hash;
    Hash128 text_hash;
  };

  RowSpool() = default;
  Status SeekToRow(uint64_t row_index);
  StatusOr<Prefix> ReadPrefix(uint64_t row_count);

  std::unique_ptr<std::FILE, FileCloser> row_file_;
  std::unique_ptr<std::FILE, FileCloser> prefix_file_;  // The Prefix that ends with each row.
  uint64_t next_row_index_ = 0;                         // At the position of row_file_.
  uint64_t row_count_ = 0;
  uint64_t positive_count_ = 0;
};

}  // namespace neurocut::tools
