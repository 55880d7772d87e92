// The protobuf messages that `neurocut train` sends (wire/learned_rows.proto).
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "wire/learned_rows.pb.h"

namespace neurocut::api {

// `text` is the base64 value of "file_rows" in a batch with `sequence` and `row_count` rows.
StatusOr<wire::FileRows> ParseFileRows(std::string_view text, uint64_t sequence, size_t row_count);

// Parses the body of POST /v1/learned-rows.
StatusOr<wire::LearnedRowsQuery> ParseLearnedRowsQuery(const std::string& body);

}  // namespace neurocut::api
