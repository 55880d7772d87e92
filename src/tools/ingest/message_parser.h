// The meaning of the messages of the transactions topic and the labels topic.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash128.h"
#include "tools/file_training/event_time.h"
#include "tools/ingest/ingest_options.h"
#include "tools/tables/json_row_parser.h"

namespace neurocut::tools::ingest {

inline constexpr const char* kMissingTimestampCause =
    "the message has no Kafka timestamp; give --time-field";

struct Transaction {
  std::string json;  // An element of a request's "transactions".
  // The last and the first second that its event time may stand for. They differ for a date.
  int64_t time = 0;
  int64_t first_time = 0;
  bool label = false;  // With a label join, a message of the labels topic may replace it.
  float weight = 1;
  bool has_joined_label = false;
  Hash128 id;  // Only with a label join.
  std::optional<double> served_score;
};

struct LabelEvent {
  EventTime time;
  std::optional<Hash128> id;  // Absent for a heartbeat.
  bool label = false;
};

// What can be read of a malformed message of the labels topic.
struct MalformedLabel {
  std::optional<int64_t> time;
  std::optional<int64_t> damaged_time;  // From a message that is no JSON object. It may be wrong.
  // Whether it may be the label of a row that `ids` lacks. False for a malformed heartbeat.
  bool lacks_id = true;
  std::vector<Hash128> ids;  // Its id, or else each string and word that could be one.
};

// Whether `value` holds only white space, like a tombstone.
bool IsEmptyMessage(std::string_view value);

// Reads a message like a line of a JSON Lines file. It accepts any bytes, and an error is the cause
// for the dead-letter topic. No error has a part of the message other than a key that the model or
// the options name, so errors may be logged. Not thread-safe.
class MessageParser {
 public:
  // `options` must outlive this object.
  MessageParser(const IngestOptions& options, const model::FeatureSettings& features);

  // `timestamp_ms` is Kafka's, and `now` is the Unix time.
  StatusOr<Transaction> ParseTransaction(std::string_view value, int64_t timestamp_ms, int64_t now);
  StatusOr<LabelEvent> ParseLabelEvent(std::string_view value, int64_t timestamp_ms, int64_t now);
  MalformedLabel InspectMalformedLabel(std::string_view value, int64_t timestamp_ms, int64_t now);
  // Whether a malformed transaction has a readable time, all of which precedes `start_time`.
  bool PrecedesTime(std::string_view value, int64_t timestamp_ms, int64_t now, int64_t start_time);
  // Returns `error` with a placeholder for each quoted text that is no known key or option value.
  Status RemoveValues(const Status& error) const;

  // The model's fields that no transaction has had so far.
  std::vector<std::string> ListMissingFields() const {
    return transaction_parser_.columns().ListMissingFields();
  }

 private:
  StatusOr<Transaction> ReadTransaction(std::string_view value, int64_t timestamp_ms, int64_t now);
  StatusOr<LabelEvent> ReadLabelEvent(std::string_view value, int64_t timestamp_ms, int64_t now);
  Status ParseObject(JsonRowParser& parser, std::string_view value);
  // These read the object that `parser` has just parsed. FindCell returns "" for an absent key.
  StatusOr<std::string_view> FindCell(const JsonRowParser& parser, const std::string& key) const;
  StatusOr<Hash128> ReadId(const JsonRowParser& parser) const;
  StatusOr<EventTime> ReadTime(const JsonRowParser& parser, int64_t timestamp_ms,
                               int64_t now) const;

  const IngestOptions& options_;
  JsonRowParser transaction_parser_;
  JsonRowParser label_event_parser_;
  LabelParser labels_;
  const TransactionWriter writer_;
  std::set<std::string, std::less<>> quoted_names_;  // Those that an error may have.
  uint64_t message_count_ = 0;
  std::string text_;
  TableRow row_;
};

}  // namespace neurocut::tools::ingest
