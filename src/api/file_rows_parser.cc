#include "api/file_rows_parser.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <utility>

#include "runtime/gateway_service.h"
#include "runtime/row_key.h"

namespace neurocut::api {
namespace {

constexpr size_t kMaxColumnNameBytes = 256;
// For all members but the keys.
constexpr size_t kMaxOverheadBytes = 2048;

}  // namespace

StatusOr<wire::FileRows> ParseFileRows(std::string_view text, uint64_t sequence, size_t row_count) {
  std::string bytes;
  wire::FileRows rows;
  const size_t max_key_bytes = row_count * runtime::kMaxKeysPerRow * sizeof(runtime::RowKey);
  if (text.size() > 2 * (max_key_bytes + kMaxOverheadBytes) ||
      !absl::Base64Unescape({text.data(), text.size()}, &bytes) || !rows.ParseFromString(bytes)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "file_rows is not a FileRows message for {} rows in base64", row_count);
  }
  if (rows.run() == 0 || rows.source() == 0) {
    return absl::InvalidArgumentError("the run and source of file_rows must not be 0");
  }
  if (rows.last_sequence() < sequence || rows.last_sequence() > runtime::kMaxSequence) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the last_sequence of file_rows must be from {} to {}", sequence,
                     runtime::kMaxSequence);
  }
  const size_t min_key_count = rows.id_column().empty() ? 0 : row_count;
  const size_t max_key_count = min_key_count * runtime::kMaxKeysPerRow;
  if (std::cmp_less(rows.id_keys_size(), min_key_count) ||
      std::cmp_greater(rows.id_keys_size(), max_key_count) ||
      rows.content_keys_size() != rows.id_keys_size()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "file_rows must have {} to {} id_keys and as many content_keys", min_key_count,
                     max_key_count);
  }
  if (std::max({rows.id_column().size(), rows.time_column().size(), rows.weight_column().size(),
                rows.label_column().size()}) > kMaxColumnNameBytes) {
    return MakeError(
        StatusCode::kOutOfRange,
        "the name of the id, time, weight or label column exceeds the limit of {} bytes",
        kMaxColumnNameBytes);
  }
  return rows;
}

StatusOr<wire::LearnedRowsQuery> ParseLearnedRowsQuery(const std::string& body) {
  constexpr size_t kMaxBodyBytes =
      runtime::kMaxQueriedRowKeyCount * sizeof(runtime::RowKey) + kMaxOverheadBytes;
  if (body.size() > kMaxBodyBytes) {
    return MakeError(StatusCode::kOutOfRange, "the body exceeds the limit of {} bytes",
                     kMaxBodyBytes);
  }
  wire::LearnedRowsQuery query;
  if (!query.ParseFromString(body) || query.id_keys_size() != query.content_keys_size()) {
    return absl::InvalidArgumentError(
        "the body is not a LearnedRowsQuery message with as many id_keys as content_keys");
  }
  return query;
}

}  // namespace neurocut::api
