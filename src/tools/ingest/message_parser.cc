#include "tools/ingest/message_parser.h"

#include <algorithm>
#include <ranges>

#include "api/http/json_text.h"
#include "base/text_lines.h"
#include "model/categories.h"

namespace neurocut::tools::ingest {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

TableOptions MakeTransactionOptions(const IngestOptions& options,
                                    const model::FeatureSettings& features) {
  TableOptions table = options.table;
  table.features = features;
  table.keeps_other_cells = true;
  if (options.has_label_join()) table.label_column.clear();
  return table;
}

Status MakeMissingKeyError(std::string_view role, std::string_view key) {
  return MakeError(kInvalid, "the {} field {} is missing", role, api::QuoteExcerpt(key));
}

}  // namespace

bool IsEmptyMessage(std::string_view value) {
  return value.find_first_not_of(" \t\r\n") == std::string_view::npos;
}

MessageParser::MessageParser(const IngestOptions& options, const model::FeatureSettings& features)
    : options_(options),
      transaction_parser_(MakeTransactionOptions(options, features)),
      label_event_parser_({.keeps_other_cells = true}),
      labels_(options.table.positive_value, options.table.negative_values),
      writer_(features) {}

StatusOr<Transaction> MessageParser::ParseTransaction(std::string_view value, int64_t timestamp_ms,
                                                      int64_t now) {
  RETURN_IF_ERROR(ParseObject(transaction_parser_, value));
  Transaction transaction{.time = timestamp_ms / 1000, .label = row_.label, .weight = row_.weight};
  if (options_.has_label_join() || options_.start_time || !options_.time_field.empty()) {
    ASSIGN_OR_RETURN(const EventTime time, ReadTime(transaction_parser_, timestamp_ms, now));
    transaction.time = time.last;
  }
  if (options_.has_label_join()) {
    ASSIGN_OR_RETURN(transaction.id, ReadId(transaction_parser_));
    ASSIGN_OR_RETURN(const std::string_view label,
                     FindCell(transaction_parser_, options_.table.label_column));
    // Any other value, such as "pending", stands for a label that is not known yet.
    transaction.label =
        label.empty() ? options_.default_label
                      : labels_.ParseLabel(label, message_count_).value_or(options_.default_label);
  }
  if (!options_.score_field.empty()) {
    // The score serves only metrics, so a row without a valid one is still learned.
    const std::optional<double> score =
        api::ParseFiniteNumber(FindCell(transaction_parser_, options_.score_field).value_or(""));
    if (score && *score >= 0 && *score <= 1) transaction.served_score = score;
  }
  transaction.json.reserve(value.size());
  writer_.AppendTransaction(row_, transaction.json);
  return transaction;
}

StatusOr<LabelEvent> MessageParser::ParseLabelEvent(std::string_view value, int64_t timestamp_ms,
                                                    int64_t now) {
  RETURN_IF_ERROR(ParseObject(label_event_parser_, value));
  ASSIGN_OR_RETURN(const EventTime time, ReadTime(label_event_parser_, timestamp_ms, now));
  LabelEvent event{.time = time.first};
  // With any further key, a label with misspelled keys would pass for a heartbeat.
  const size_t heartbeat_key_count = options_.time_field.empty() ? 0 : 1;
  if (row_.other_cells.size() + row_.nested_keys.size() == heartbeat_key_count) return event;
  ASSIGN_OR_RETURN(event.id, ReadId(label_event_parser_));
  const std::string& label_key = options_.table.label_column;
  ASSIGN_OR_RETURN(const std::string_view label, FindCell(label_event_parser_, label_key));
  if (label.empty()) return MakeMissingKeyError("label", label_key);
  ASSIGN_OR_RETURN(event.label, labels_.ParseLabel(label, message_count_));
  return event;
}

Status MessageParser::ParseObject(JsonRowParser& parser, std::string_view value) {
  if (value.starts_with('\0')) {
    return {kInvalid,
            "the message starts with a zero byte, like one of a schema registry; "
            "expected a plain JSON object"};
  }
  text_ = value.substr(value.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  return parser.ParseRow(text_, ++message_count_, row_);
}

StatusOr<std::string_view> MessageParser::FindCell(const JsonRowParser& parser,
                                                   const std::string& key) const {
  const auto count = std::ranges::count(row_.other_cells | std::views::keys, key);
  if (count > 1) return MakeError(kInvalid, "the key {} is repeated", api::QuoteExcerpt(key));
  if (count == 1) {
    return std::ranges::find_if(row_.other_cells, [&](auto cell) { return cell.first == key; })
        ->second;
  }
  const std::optional<size_t> slot = parser.columns().FindSlot(key);
  return slot && *slot < row_.values.size() ? row_.values[*slot] : std::string_view();
}

StatusOr<Hash128> MessageParser::ReadId(const JsonRowParser& parser) const {
  ASSIGN_OR_RETURN(const std::string_view text, FindCell(parser, options_.id_field));
  std::string buffer;
  const StatusOr<std::string_view> id = model::CanonicalizeCategory(text, buffer);
  RETURN_IF_ERROR(AddContext(id.status(), "the id"));
  if (id->empty()) return MakeMissingKeyError("id", options_.id_field);
  return HashBytes128(*id);
}

StatusOr<EventTime> MessageParser::ReadTime(const JsonRowParser& parser, int64_t timestamp_ms,
                                            int64_t now) const {
  EventTime time{timestamp_ms / 1000, timestamp_ms / 1000, /*has_time_zone=*/true};
  if (!options_.time_field.empty()) {
    ASSIGN_OR_RETURN(const std::string_view text, FindCell(parser, options_.time_field));
    if (text.empty()) return MakeMissingKeyError("time", options_.time_field);
    ASSIGN_OR_RETURN(time, ParseEventTime(text));
  } else if (timestamp_ms <= 0) {
    return Status(kInvalid, "the message has no Kafka timestamp; give --time-field");
  }
  // Such a label would close every window, and such a transaction would block its partition.
  if (options_.has_label_join() && time.IsInFuture(now)) {
    return MakeError(kInvalid, "the event time {} is in the future", FormatEventTime(time.first));
  }
  return time;
}

}  // namespace neurocut::tools::ingest
