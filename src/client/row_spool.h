#pragma once

#include <cstdint>
#include <cstdio>
#include <memory>
#include <string>

#include "client/request_rows.h"

namespace neurocut {

// A validated copy of all rows of an input, in an unnamed temporary file. It lets a pipe be
// validated and hashed before any row is sent, and it cannot change between the two passes.
// Not thread-safe.
class RowSpool {
 public:
  // Reads `reader` to its end.
  static StatusOr<RowSpool> Create(RequestRowReader& reader);

  uint64_t row_count() const { return row_count_; }
  uint64_t positive_count() const { return positive_count_; }
  // 32 hexadecimal digits. Depends on the fields, the labels and the order of the rows only.
  const std::string& content_hash() const { return content_hash_; }

  // Returns the rows in order. Call it at most row_count() times after each Rewind.
  Status ReadRow(RequestRow& row);
  Status Rewind();

 private:
  struct FileCloser {
    void operator()(std::FILE* file) const { std::fclose(file); }
  };

  RowSpool() = default;

  std::unique_ptr<std::FILE, FileCloser> file_;
  uint64_t row_count_ = 0;
  uint64_t positive_count_ = 0;
  std::string content_hash_;
};

}  // namespace neurocut
