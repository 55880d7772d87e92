#include "tools/ingest/label_join.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>

#include "base/bytes.h"
#include "base/error_name.h"

namespace neurocut::tools::ingest {
namespace {

namespace fs = std::filesystem;

constexpr Duration kMetadataInterval = 200ms;
constexpr Duration kExpiryInterval = 1h;
constexpr int64_t kTimeSampleSize = 100;
constexpr int64_t kSecondsPerDay = 86'400;
constexpr int kTableFormatVersion = 9;

StatusOr<fs::path> ChooseParentDirectory(const IngestOptions& options) {
  if (!options.label_directory.empty()) return fs::path(options.label_directory);
  for (const auto& [variable, suffix] :
       {std::pair("XDG_CACHE_HOME", "neurocut/labels"), {"HOME", ".cache/neurocut/labels"}}) {
    const char* const path = std::getenv(variable);
    if (path != nullptr && *path != '\0') return fs::path(path) / suffix;
  }
  return absl::InvalidArgumentError("HOME is not set; give --label-directory");
}

// Covers everything that the table's content depends on.
uint64_t HashTableSettings(const IngestContext& context, const std::string& cluster_id) {
  const IngestOptions& options = context.options;
  std::string text = fmt::format(
      "{}", std::tuple(kTableFormatVersion, cluster_id, options.labels_topic, options.id_field,
                       options.time_field, options.table.label_column,
                       options.table.positive_value.value_or(""), options.table.negative_values,
                       options.label_delay_seconds, options.labels_complete_time.value_or(0)));
  for (const auto& [partition, range] : options.skipped_offsets) {
    if (partition.topic != options.labels_topic) continue;
    text += FormatOffsets(partition.topic, partition.index, range);
  }
  return HashBytes(text);
}

}  // namespace

StatusOr<std::unique_ptr<LabelJoin>> LabelJoin::Open(IngestContext& context, KafkaClient& client,
                                                     const std::string& cluster_id) {
  const IngestOptions& options = context.options;
  ASSIGN_OR_RETURN(const fs::path parent, ChooseParentDirectory(options));
  fs::path directory;
  StatusOr<roles::DirectoryLock> lock = absl::AlreadyExistsError("");
  // Each process of a machine takes the first table that is not in use.
  for (int index = 0; absl::IsAlreadyExists(lock.status()); ++index) {
    directory = parent / fmt::format("{}-{:016x}-{}", options.stream_name,
                                     HashTableSettings(context, cluster_id), index);
    lock = roles::DirectoryLock::Acquire(directory);
  }
  RETURN_IF_ERROR(lock.status());
  ASSIGN_OR_RETURN(auto table, LabelTable::Open(directory / "table"));
  ASSIGN_OR_RETURN(const std::string stored, table->ReadProgress());
  std::vector<LabelProgress> progress =
      CopyArray<LabelProgress>(stored).value_or(std::vector<LabelProgress>());
  progress.resize(std::max<size_t>(progress.size(), 1));
  std::unique_ptr<LabelJoin> join(
      new LabelJoin(context, client, *std::move(lock), std::move(table)));
  for (size_t index = 0; index < progress.size(); ++index) {
    join->readers_.emplace_back(context, client, *join->table_, index, progress[index]);
  }
  options.on_note(fmt::format("Caching the labels in {}", directory.string()));
  return join;
}

StatusOr<bool> LabelJoin::ReadLabels(TimePoint now) {
  if (std::exchange(has_learned_ids_, false)) RETURN_IF_ERROR(table_->CommitWrites());
  bool has_advanced = false;
  for (LabelReader& reader : readers_) {
    const StatusOr<bool> has_read = reader.ReadLabels(now);
    if (GetErrorName(has_read.status()) == kLabelsTopicReplaced) {
      // After a transient error, the reader's next attempt finds the replacement again.
      metadata_status_ = AddReplacementAdvice(has_read.status());
      if (IsTransient(metadata_status_)) continue;
      return metadata_status_;
    }
    RETURN_IF_ERROR(has_read.status());
    if (*has_read) RETURN_IF_ERROR(CommitProgress());
    has_advanced |= *has_read;
  }
  if (now >= metadata_time_ && (watermark_ == 0 || ComputeReadTime() > watermark_)) {
    metadata_status_ = AdvanceWatermark();
    if (!IsTransient(metadata_status_)) RETURN_IF_ERROR(metadata_status_);
    metadata_time_ = BootClock::now() + kMetadataInterval;
  }
  if (now >= expiry_time_ && watermark_ > 0) {
    expiry_time_ = now + kExpiryInterval;
    if (const Status status = ExpireEntries(); !IsTransient(status)) RETURN_IF_ERROR(status);
  }
  incomplete_time_ = 0;
  begin_time_ = kUnknownTime;
  for (const LabelReader& reader : readers_) {
    incomplete_time_ = std::max(incomplete_time_, reader.progress().incomplete_time);
    begin_time_ = std::min(begin_time_, reader.progress().begin_time);
  }
  // A row that waits until then gets the last of its labels, however many the topic already has.
  if (ComputeReadTime() == 0) watermark_ = 0;
  return has_advanced;
}

bool LabelJoin::IsWindowClosed(int64_t row_time) const {
  return watermark_ > 0 && watermark_ > row_time + context_.options.label_delay_seconds;
}

Status LabelJoin::CheckLabelsAvailable(const Transaction& transaction) const {
  const IngestOptions& options = context_.options;
  if (watermark_ == 0) return OkStatus();
  const int64_t row_time = transaction.first_time;
  const int64_t stated_time = options.labels_complete_time.value_or(0);
  const int64_t complete_time =
      std::max({incomplete_time_ + 1, stated_time, options.has_earlier_labels ? 0 : begin_time_});
  if (row_time >= complete_time) return OkStatus();
  // Rows with dates are skipped by whole days.
  const int64_t resolution = transaction.time - row_time + 1;
  const std::string start_time = FormatEventTime(
      row_time + (complete_time - row_time + resolution - 1) / resolution * resolution);
  if (row_time <= incomplete_time_) {
    return MakeError(StatusCode::kDataLoss,
                     "retention may have deleted labels up to {} from the topic {}, or they were "
                     "in a corrupt record batch, and its row is not later. To skip the rows that "
                     "could lack them, give --start-time {}",
                     FormatEventTime(incomplete_time_), options.labels_topic, start_time);
  }
  if (row_time < stated_time) {
    return MakeError(StatusCode::kDataLoss,
                     "its row is earlier than --labels-complete-from. To skip such rows, give "
                     "--start-time {}",
                     start_time);
  }
  return MakeError(StatusCode::kDataLoss,
                   "its row may be older than the topic {}, which may then lack its label. To skip "
                   "the earlier rows, give --start-time {}. If the topic has their labels too, "
                   "give --has-earlier-labels",
                   options.labels_topic, start_time);
}

StatusOr<StoredLabel> LabelJoin::SetLabel(Transaction& transaction) const {
  NEUROCUT_CHECK(IsWindowClosed(transaction.time));
  ASSIGN_OR_RETURN(const std::optional<StoredLabel> label, table_->FindLabel(transaction.id));
  transaction.has_joined_label = label.has_value();
  if (label) transaction.label = label == StoredLabel::kPositive;
  return label.value_or(transaction.label ? StoredLabel::kPositive : StoredLabel::kNegative);
}

void LabelJoin::RecordLearnedRow(const Transaction& transaction) {
  table_->AddLearnedId(transaction.id, transaction.time);
  has_learned_ids_ = true;
}

bool LabelJoin::IsAtEnd() const {
  const auto is_at_end = [](const LabelReader& reader) {
    return reader.is_stopped() || reader.IsCaughtUp();
  };
  return metadata_status_.ok() && std::ranges::all_of(readers_, is_at_end) &&
         watermark_ == ComputeReadTime();
}

std::string LabelJoin::DescribeHold() const {
  const LabelReader& reader = FindSlowestReader();
  const std::string name = reader.partition().ToString();
  if (!metadata_status_.ok()) return std::string(GetMessage(metadata_status_));
  if (!reader.status().ok()) return name + (reader.is_stopped() ? " has stopped" : " is retrying");
  if (!reader.IsCaughtUp()) return fmt::format("{} has {} offsets to load", name, reader.GetLag());
  if (const LabelBacklog& backlog = reader.progress().backlog; backlog.is_pending()) {
    return fmt::format(
        "{} has resumed, and may have a backlog. A heartbeat ends this wait, which lasts at most "
        "until {}",
        name, FormatEventTime(backlog.deadline()));
  }
  const int64_t time = reader.progress().latest_time;
  return fmt::format("{} has no label or heartbeat{}", name,
                     time == 0 ? "" : " after " + FormatEventTime(time));
}

const LabelReader& LabelJoin::FindSlowestReader() const {
  return *std::ranges::min_element(readers_, {}, &LabelReader::GetCompleteTime);
}

Status LabelJoin::AdvanceWatermark() {
  // The query follows the reads, so it shows each partition that has an earlier label.
  const std::string& topic = context_.options.labels_topic;
  ASSIGN_OR_RETURN(const int32_t partition_count, context_.brokers.FetchPartitionCount(topic));
  for (int32_t index = readers_.size(); index < partition_count; ++index) {
    readers_.emplace_back(context_, client_, *table_, index, LabelProgress());
  }
  watermark_ = ComputeReadTime();
  return OkStatus();
}

Status LabelJoin::ExpireEntries() {
  const IngestOptions& options = context_.options;
  // A rollback or a rebalance may need any row that the transactions topic retains.
  int64_t row_time = kUnknownTime;
  ASSIGN_OR_RETURN(const int32_t count, context_.brokers.FetchPartitionCount(options.topic));
  for (TopicPartition partition{options.topic}; partition.index < count; ++partition.index) {
    ASSIGN_OR_RETURN(const OffsetRange retained, context_.brokers.FetchRetainedOffsets(partition));
    ASSIGN_OR_RETURN(const auto time, FetchTimeSpan(partition, retained.begin));
    if (time) row_time = std::min(row_time, time->first);
  }
  if (row_time == kUnknownTime) return OkStatus();
  // A label with a date is stored with the start of its day.
  row_time = (row_time - options.label_delay_seconds) / kSecondsPerDay * kSecondsPerDay;
  // The table keeps all that a rebuilt one could use.
  int64_t label_time = 0;
  for (const LabelReader& reader : readers_) {
    ASSIGN_OR_RETURN(const auto retained,
                     context_.brokers.FetchRetainedOffsets(reader.partition()));
    if (retained.begin == 0) continue;
    ASSIGN_OR_RETURN(const auto time, FetchTimeSpan(reader.partition(), retained.begin));
    if (time) label_time = std::max(label_time, std::min(time->first, row_time));
  }
  for (LabelReader& reader : readers_) {
    reader.progress().incomplete_time = std::max(reader.progress().incomplete_time, label_time - 1);
  }
  RETURN_IF_ERROR(CommitProgress());
  return table_->SetExpiryTimes(label_time, row_time);
}

Status LabelJoin::CommitProgress() {
  std::string bytes;
  for (const LabelReader& reader : readers_) AppendValue(bytes, reader.progress());
  table_->SetProgress(bytes);
  return table_->CommitWrites();
}

Status LabelJoin::AddReplacementAdvice(const Status& error) {
  const IngestOptions& options = context_.options;
  // A truncated topic may have lost labels of any time before its newest message.
  std::optional<int64_t> newest_time;
  ASSIGN_OR_RETURN(const int32_t count, context_.brokers.FetchPartitionCount(options.labels_topic));
  for (TopicPartition partition{options.labels_topic}; partition.index < count; ++partition.index) {
    ASSIGN_OR_RETURN(const OffsetRange retained, context_.brokers.FetchRetainedOffsets(partition));
    if (retained.begin >= retained.end) continue;
    const int64_t offset = std::max(retained.begin, retained.end - kTimeSampleSize);
    ASSIGN_OR_RETURN(const auto time, FetchTimeSpan(partition, offset));
    if (time) newest_time = std::max(newest_time.value_or(0), time->last);
  }
  // Only another value than the present one accepts the topic.
  int64_t time =
      std::max(newest_time.value_or(std::time(nullptr)), options.labels_complete_time.value_or(0));
  for (const LabelReader& reader : readers_) time = std::max(time, reader.progress().latest_time);
  return MakeError(error.code(),
                   "{0}. To continue without the rows whose labels it may lack, give "
                   "--labels-complete-from {1} --start-time {1}. If it has all labels of earlier "
                   "rows, give an earlier time in both",
                   GetMessage(error), FormatEventTime(time + 1));
}

StatusOr<std::optional<EventTime>> LabelJoin::FetchTimeSpan(const TopicPartition& partition,
                                                            int64_t offset) {
  ASSIGN_OR_RETURN(const auto messages,
                   context_.brokers.FetchMessages(partition, offset, kTimeSampleSize));
  std::optional<EventTime> span;
  const auto add_time = [&](int64_t first, int64_t last) {
    if (!span) span = EventTime{first, last};
    span = EventTime{std::min(span->first, first), std::max(span->last, last)};
  };
  MessageParser& parser = context_.parsers.parser();
  const int64_t now = std::time(nullptr);
  for (const KafkaMessage& message : messages) {
    if (partition.topic == context_.options.topic) {
      const auto row = parser.ParseTransaction(message.value(), message.timestamp_ms(), now);
      if (row.ok()) add_time(row->first_time, row->time);
    } else {
      const auto event = parser.ParseLabelEvent(message.value(), message.timestamp_ms(), now);
      if (event.ok()) add_time(event->time.first, event->time.last);
    }
  }
  return span;
}

}  // namespace neurocut::tools::ingest
