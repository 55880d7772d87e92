#include "tools/ingest/broker_queries.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include <functional>
#include <span>

namespace neurocut::tools::ingest {
namespace {

struct QueryResult {
  rd_kafka_resp_err_t code = RD_KAFKA_RESP_ERR_NO_ERROR;
  int64_t value = 0;
};

constexpr QueryResult kTimeoutResult = {RD_KAFKA_RESP_ERR__TIMED_OUT};

QueryResult QueryPartitionCount(rd_kafka_t* handle, rd_kafka_topic_t* topic) {
  const rd_kafka_metadata_t* reply = nullptr;
  const rd_kafka_resp_err_t code =
      rd_kafka_metadata(handle, /*all_topics=*/0, topic, &reply, kBrokerTimeoutMs);
  if (code != RD_KAFKA_RESP_ERR_NO_ERROR) return {code};
  const KafkaPointer<const rd_kafka_metadata_t, rd_kafka_metadata_destroy> metadata(reply);
  if (reply->topic_cnt != 1) return {RD_KAFKA_RESP_ERR__BAD_MSG};
  return {reply->topics->err, reply->topics->partition_cnt};
}

QueryResult QueryOffset(rd_kafka_t* handle, const TopicPartition& partition, int64_t position) {
  const PartitionList list(rd_kafka_topic_partition_list_new(1));
  rd_kafka_topic_partition_t& entry =
      *rd_kafka_topic_partition_list_add(list.get(), partition.topic.c_str(), partition.index);
  entry.offset = position;
  const rd_kafka_resp_err_t code = rd_kafka_offsets_for_times(handle, list.get(), kBrokerTimeoutMs);
  // The entry has the cause if the partition has no leader.
  const bool has_cause = entry.err && entry.err != RD_KAFKA_RESP_ERR__IN_PROGRESS;
  return {has_cause ? entry.err : code, entry.offset};
}

}  // namespace

StatusOr<BrokerQueries> BrokerQueries::Create(const IngestOptions& options) {
  // librdkafka asks its most recently used broker for metadata, so a hung one must be disconnected.
  ASSIGN_OR_RETURN(auto client,
                   PartitionCursor::CreateClient(options, /*prefetch_bytes=*/4 << 20,
                                                 /*request_timeout=*/kBrokerTimeoutMs * 1ms));
  return BrokerQueries(std::move(client));
}

StatusOr<int32_t> BrokerQueries::FetchPartitionCount(const std::string& topic) {
  ASSIGN_OR_RETURN(rd_kafka_topic_t* const handle, client_->GetTopic(topic));
  const auto [code, count] =
      client_->RunBlockingCall(std::bind(QueryPartitionCount, client_->handle(), handle))
          .value_or(kTimeoutResult);
  if (code == RD_KAFKA_RESP_ERR_NO_ERROR && count > 0) return static_cast<int32_t>(count);
  return client_->MakeRequestError("cannot list the partitions of the topic " + topic,
                                   code ? code : RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART);
}

std::string BrokerQueries::GetClusterId() const {
  char* const text = rd_kafka_clusterid(client_->handle(), /*timeout_ms=*/0);
  std::string id = text == nullptr ? "" : text;
  rd_kafka_mem_free(client_->handle(), text);
  return id;
}

StatusOr<OffsetRange> BrokerQueries::FetchRetainedOffsets(const TopicPartition& partition) {
  // rd_kafka_query_watermark_offsets of version 2.0.2 ignores its timeout, and reports an empty
  // partition if the first of its two requests fails.
  ASSIGN_OR_RETURN(const int64_t begin, FetchOffset(partition, RD_KAFKA_OFFSET_BEGINNING));
  ASSIGN_OR_RETURN(const int64_t end, FetchEndOffset(partition));
  return OffsetRange{begin, end};
}

StatusOr<int64_t> BrokerQueries::FetchOffset(const TopicPartition& partition, int64_t position) {
  const auto [code, offset] =
      client_->RunBlockingCall(std::bind(QueryOffset, client_->handle(), partition, position))
          .value_or(kTimeoutResult);
  if (code == RD_KAFKA_RESP_ERR_NO_ERROR && offset >= 0) return offset;
  return client_->MakeRequestError("cannot query the offsets of " + partition.ToString(),
                                   code ? code : RD_KAFKA_RESP_ERR__BAD_MSG);
}

StatusOr<std::vector<KafkaMessage>> BrokerQueries::FetchMessages(const TopicPartition& partition,
                                                                 int64_t offset, size_t max_count) {
  const auto make_timeout_error = [&] {
    return client_->MakeRequestError("cannot fetch from " + partition.ToString(),
                                     RD_KAFKA_RESP_ERR__TIMED_OUT);
  };
  if (!client_->AwaitResponse([&] { return fetching_partitions_.insert(partition).second; })) {
    return make_timeout_error();
  }
  const absl::Cleanup release_partition = [&] { fetching_partitions_.erase(partition); };
  ASSIGN_OR_RETURN(const auto cursor, PartitionCursor::Open(*client_, partition, offset));
  std::vector<KafkaMessage> messages;
  while (messages.size() < max_count && !cursor->is_at_end()) {
    StatusOr<std::optional<KafkaMessage>> message;
    const auto read_message = [&] {
      message = cursor->ReadMessage();
      return !message.ok() || message->has_value() || cursor->is_at_end();
    };
    if (!client_->AwaitResponse(read_message)) return make_timeout_error();
    RETURN_IF_ERROR(message.status());
    if (message->has_value()) messages.push_back(**std::move(message));
  }
  return messages;
}

StatusOr<std::map<std::string, std::string>> BrokerQueries::FetchSettings(const std::string& topic,
                                                                          std::string_view name) {
  const KafkaPointer<rd_kafka_ConfigResource_t, rd_kafka_ConfigResource_destroy> resource(
      rd_kafka_ConfigResource_new(RD_KAFKA_RESOURCE_TOPIC, topic.c_str()));
  const KafkaPointer<rd_kafka_queue_t, rd_kafka_queue_destroy> queue(
      rd_kafka_queue_new(client_->handle()));
  rd_kafka_ConfigResource_t* request = resource.get();
  rd_kafka_DescribeConfigs(client_->handle(), &request, 1, nullptr, queue.get());
  KafkaPointer<rd_kafka_event_t, rd_kafka_event_destroy> event;
  client_->AwaitResponse([&] {
    event.reset(rd_kafka_queue_poll(queue.get(), /*timeout_ms=*/0));
    return event != nullptr;
  });
  const auto make_error = [&](rd_kafka_resp_err_t code) {
    return client_->MakeRequestError(fmt::format("cannot read {} of the topic {}", name, topic),
                                     code);
  };
  if (!event) return make_error(RD_KAFKA_RESP_ERR__TIMED_OUT);
  if (const auto code = rd_kafka_event_error(event.get())) return make_error(code);
  size_t count = 0;
  const rd_kafka_ConfigResource_t** results = rd_kafka_DescribeConfigs_result_resources(
      rd_kafka_event_DescribeConfigs_result(event.get()), &count);
  if (count != 1) return make_error(RD_KAFKA_RESP_ERR__BAD_MSG);
  if (const auto code = rd_kafka_ConfigResource_error(*results)) return make_error(code);
  const rd_kafka_ConfigEntry_t** entries = rd_kafka_ConfigResource_configs(*results, &count);
  std::map<std::string, std::string> settings = {{"cleanup.policy", "delete"}};
  for (const rd_kafka_ConfigEntry_t* entry : std::span(entries, count)) {
    const char* const value = rd_kafka_ConfigEntry_value(entry);
    if (value != nullptr) settings[rd_kafka_ConfigEntry_name(entry)] = value;
  }
  return settings;
}

StatusOr<bool> BrokerQueries::FetchIsCompacted(const std::string& topic) {
  ASSIGN_OR_RETURN(auto settings, FetchSettings(topic, "cleanup.policy"));
  return settings["cleanup.policy"].contains("compact");
}

StatusOr<std::optional<int64_t>> BrokerQueries::FetchRetentionSeconds(const std::string& topic) {
  ASSIGN_OR_RETURN(auto settings, FetchSettings(topic, "retention.ms"));
  int64_t milliseconds = 0;
  if (!absl::SimpleAtoi(settings["retention.ms"], &milliseconds)) {
    return client_->MakeRequestError("cannot read retention.ms of the topic " + topic,
                                     RD_KAFKA_RESP_ERR__BAD_MSG);
  }
  if (milliseconds < 0 || !settings["cleanup.policy"].contains("delete")) return std::nullopt;
  return milliseconds / 1000;
}

}  // namespace neurocut::tools::ingest
