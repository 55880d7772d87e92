#include "tools/ingest/message_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <ranges>

#include "api/http/json_text.h"
#include "base/text_lines.h"
#include "model/categories.h"
#include "tools/tables/cell_text.h"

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

// Whether the keys have equal results of NormalizeText, which would allocate for each message.
bool AreKeysEquivalent(std::string_view first, std::string_view second) {
  const auto is_plain = [](std::string_view key) {
    return std::ranges::all_of(key, absl::ascii_isgraph);
  };
  return is_plain(first) && is_plain(second)
             ? absl::EqualsIgnoreCase({first.data(), first.size()}, {second.data(), second.size()})
             : NormalizeText(first) == NormalizeText(second);
}

// Returns the size of the JSON string that `text` starts with, or of all `text` if it has no end.
size_t MeasureQuotedText(std::string_view text) {
  for (size_t offset = 1; offset < text.size(); offset += text[offset] == '\\' ? 2 : 1) {
    if (text[offset] == '"') return offset + 1;
  }
  return text.size();
}

StatusOr<std::optional<Hash128>> HashId(std::string_view text) {
  std::string buffer;
  // 1001.1 and 1001.10 can be two installments of an order.
  ASSIGN_OR_RETURN(const std::string_view id,
                   model::CanonicalizeCategory(text, buffer, {.keeps_trailing_zeros = true}));
  return id.empty() ? std::nullopt : std::optional(HashBytes128(id));
}

// Damage can swap the text inside and outside of quotes, so both count.
std::vector<Hash128> ListPossibleIds(std::string_view value) {
  std::vector<Hash128> ids;
  for (const std::string_view separators : {"\"", "\"'{}[]:,= \t\r\n"}) {
    for (size_t begin = 0, end = 0; begin < value.size(); begin = end + 1) {
      end = std::min(value.find_first_of(separators, begin), value.size());
      const auto id = HashId(value.substr(begin, end - begin)).value_or(std::nullopt);
      if (id) ids.push_back(*id);
    }
  }
  return ids;
}

// Whether `prefix` of a damaged JSON object ends within a nested object or array.
bool EndsInNestedValue(std::string_view prefix) {
  // The object's own brace precedes its first key, and may be damaged.
  prefix.remove_prefix(std::min(prefix.find('"'), prefix.size()));
  int depth = 0;
  bool is_in_string = false;
  for (size_t offset = 0; offset < prefix.size(); ++offset) {
    const char byte = prefix[offset];
    if (byte == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      offset += byte == '\\' ? 1 : 0;
    } else {
      depth += (byte == '{' || byte == '[') - (byte == '}' || byte == ']');
    }
  }
  return depth > 0;
}

// Returns the string or number that follows the only occurrence of `key` in damaged JSON, or an
// empty text if that is a nested key. A string must be whole, but a number may be truncated.
std::string_view FindDamagedCell(std::string_view value, const std::string& key) {
  const std::string quoted_key = fmt::format("\"{}\"", key);
  const size_t offset = value.find(quoted_key);
  if (offset == std::string_view::npos || offset != value.rfind(quoted_key) ||
      EndsInNestedValue(value.substr(0, offset))) {
    return {};
  }
  value.remove_prefix(offset + quoted_key.size());
  value.remove_prefix(std::min(value.find_first_not_of(": \t\r\n"), value.size()));
  if (!value.starts_with('"')) return value.substr(0, value.find_first_of(",} \t\r\n"));
  const size_t end = value.find('"', 1);
  return end == std::string_view::npos ? "" : value.substr(1, end - 1);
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
      writer_(features) {
  const ColumnMap& columns = transaction_parser_.columns();
  for (size_t slot = 0; slot < columns.slot_count(); ++slot) {
    quoted_names_.insert(api::QuoteExcerpt(columns.GetName(slot)));
  }
  for (const std::string& name : {options.table.label_column, options.id_field, options.time_field,
                                  options.table.positive_value.value_or("")}) {
    quoted_names_.insert(api::QuoteExcerpt(name));
  }
}

StatusOr<Transaction> MessageParser::ParseTransaction(std::string_view value, int64_t timestamp_ms,
                                                      int64_t now) {
  StatusOr<Transaction> transaction = ReadTransaction(value, timestamp_ms, now);
  if (!transaction.ok()) return RemoveValues(transaction.status());
  return transaction;
}

StatusOr<LabelEvent> MessageParser::ParseLabelEvent(std::string_view value, int64_t timestamp_ms,
                                                    int64_t now) {
  StatusOr<LabelEvent> event = ReadLabelEvent(value, timestamp_ms, now);
  if (!event.ok()) return RemoveValues(event.status());
  return event;
}

MalformedLabel MessageParser::InspectMalformedLabel(std::string_view value, int64_t timestamp_ms,
                                                    int64_t now) {
  MalformedLabel label;
  if (ParseObject(label_event_parser_, value).ok()) {
    const StatusOr<EventTime> time = ReadTime(label_event_parser_, timestamp_ms, now);
    if (time.ok()) label.time = time->first;
    if (const StatusOr<Hash128> id = ReadId(label_event_parser_); id.ok()) label.ids = {*id};
    const auto is_time_key = [this](const auto& cell) {
      return AreKeysEquivalent(cell.first, options_.time_field);
    };
    label.lacks_id = label.ids.empty() && !(row_.nested_keys.empty() &&
                                            std::ranges::all_of(row_.other_cells, is_time_key));
  } else {
    // A number at the end of the message may have lost digits.
    const std::string_view id = FindDamagedCell(value, options_.id_field);
    label.lacks_id = !HashId(id).value_or(std::nullopt) || id.end() == value.end() ||
                     id.starts_with('{') || id.starts_with('[');
    if (!options_.time_field.empty()) {
      const StatusOr<EventTime> time = ParseEventTime(FindDamagedCell(value, options_.time_field));
      if (time.ok() && !time->IsInFuture(now)) label.damaged_time = time->first;
    }
  }
  if (label.ids.empty()) label.ids = ListPossibleIds(value);
  return label;
}

bool MessageParser::PrecedesTime(std::string_view value, int64_t timestamp_ms, int64_t now,
                                 int64_t start_time) {
  if (!options_.time_field.empty() && !ParseObject(label_event_parser_, value).ok()) return false;
  const StatusOr<EventTime> time = ReadTime(label_event_parser_, timestamp_ms, now);
  return time.ok() && time->last < start_time;
}

Status MessageParser::RemoveValues(const Status& error) const {
  std::string_view text = GetMessage(error);
  std::string cause;
  for (size_t offset = 0; (offset = text.find('"')) != std::string_view::npos;) {
    const std::string_view quoted = text.substr(offset, MeasureQuotedText(text.substr(offset)));
    cause.append(text.substr(0, offset)).append(quoted_names_.contains(quoted) ? quoted : "<text>");
    text.remove_prefix(offset + quoted.size());
  }
  // Only the commands that read files have that option.
  cause.append(text.substr(0, text.find("; use --decimal-comma")));
  return {error.code(), cause};
}

StatusOr<Transaction> MessageParser::ReadTransaction(std::string_view value, int64_t timestamp_ms,
                                                     int64_t now) {
  RETURN_IF_ERROR(ParseObject(transaction_parser_, value));
  Transaction transaction{.time = timestamp_ms / 1000,
                          .first_time = timestamp_ms / 1000,
                          .label = row_.label,
                          .weight = row_.weight};
  if (options_.has_label_join() || options_.start_time || !options_.time_field.empty()) {
    ASSIGN_OR_RETURN(const EventTime time, ReadTime(transaction_parser_, timestamp_ms, now));
    transaction.time = time.last;
    transaction.first_time = time.first;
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

StatusOr<LabelEvent> MessageParser::ReadLabelEvent(std::string_view value, int64_t timestamp_ms,
                                                   int64_t now) {
  RETURN_IF_ERROR(ParseObject(label_event_parser_, value));
  ASSIGN_OR_RETURN(const EventTime time, ReadTime(label_event_parser_, timestamp_ms, now));
  LabelEvent event{.time = time};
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
  // Keys match as in ColumnMap. But beside its exact spelling, "ID" may well be another id.
  const bool has_exact_key = key != options_.table.label_column &&
                             std::ranges::count(row_.other_cells | std::views::keys, key) > 0;
  std::optional<std::string_view> result;
  for (const auto& [cell_key, text] : row_.other_cells) {
    if (has_exact_key ? cell_key != key : !AreKeysEquivalent(cell_key, key)) continue;
    if (result) return MakeError(kInvalid, "the key {} is repeated", api::QuoteExcerpt(key));
    result = text;
  }
  if (result) return *result;
  const std::optional<size_t> slot = parser.columns().FindSlot(key);
  return slot && *slot < row_.values.size() ? row_.values[*slot] : std::string_view();
}

StatusOr<Hash128> MessageParser::ReadId(const JsonRowParser& parser) const {
  ASSIGN_OR_RETURN(const std::string_view text, FindCell(parser, options_.id_field));
  const StatusOr<std::optional<Hash128>> id = HashId(text);
  RETURN_IF_ERROR(AddContext(id.status(), "the id"));
  if (!*id) return MakeMissingKeyError("id", options_.id_field);
  return **id;
}

StatusOr<EventTime> MessageParser::ReadTime(const JsonRowParser& parser, int64_t timestamp_ms,
                                            int64_t now) const {
  EventTime time{timestamp_ms / 1000, timestamp_ms / 1000, /*has_time_zone=*/true};
  if (!options_.time_field.empty()) {
    ASSIGN_OR_RETURN(const std::string_view text, FindCell(parser, options_.time_field));
    if (text.empty()) return MakeMissingKeyError("time", options_.time_field);
    std::string buffer;
    ASSIGN_OR_RETURN(time, ParseEventTime(ExpandEventTime(text, options_.table.has_exact_times,
                                                          /*is_json_number=*/true, buffer)));
    if (options_.has_label_join()) RETURN_IF_ERROR(time.CheckPrecision());
  } else if (timestamp_ms <= 0) {
    return Status(kInvalid, kMissingTimestampCause);
  }
  // Such a label would close every window, and such a transaction would block its partition.
  if (options_.has_label_join() && time.IsInFuture(now)) {
    return Status(kInvalid, "the event time is in the future");
  }
  return time;
}

}  // namespace neurocut::tools::ingest
