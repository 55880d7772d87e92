#include "tools/ingest/broker_queries.h"

#include <absl/strings/numbers.h>

#include <span>

namespace neurocut::tools::ingest {

StatusOr<BrokerQueries> BrokerQueries::Create(const IngestOptions& options) {
  ASSIGN_OR_RETURN(auto client, PartitionCursor::CreateClient(options, /*prefetch_bytes=*/4 << 20));
  return BrokerQueries(std::move(client));
}

StatusOr<int32_t> BrokerQueries::FetchPartitionCount(const std::string& topic) {
  ASSIGN_OR_RETURN(rd_kafka_topic_t* const handle, client_->GetTopic(topic));
  const rd_kafka_metadata_t* reply = nullptr;
  rd_kafka_resp_err_t code =
      rd_kafka_metadata(client_->handle(), /*all_topics=*/0, handle, &reply, kBrokerTimeoutMs);
  const KafkaPointer<const rd_kafka_metadata_t, rd_kafka_metadata_destroy> metadata(reply);
  if (code == RD_KAFKA_RESP_ERR_NO_ERROR) {
    code = reply->topic_cnt == 1 ? reply->topics->err : RD_KAFKA_RESP_ERR__BAD_MSG;
  }
  if (code == RD_KAFKA_RESP_ERR_NO_ERROR && reply->topics->partition_cnt > 0) {
    return reply->topics->partition_cnt;
  }
  return client_->MakeRequestError("cannot list the partitions of the topic " + topic,
                                   code ? code : RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART);
}

std::string BrokerQueries::GetClusterId() const {
  char* const text = rd_kafka_clusterid(client_->handle(), kBrokerTimeoutMs);
  std::string id = text == nullptr ? "" : text;
  rd_kafka_mem_free(client_->handle(), text);
  return id;
}

StatusOr<OffsetRange> BrokerQueries::FetchRetainedOffsets(const TopicPartition& partition) {
  OffsetRange range;
  const rd_kafka_resp_err_t code =
      rd_kafka_query_watermark_offsets(client_->handle(), partition.topic.c_str(), partition.index,
                                       &range.begin, &range.end, kBrokerTimeoutMs);
  if (code == RD_KAFKA_RESP_ERR_NO_ERROR) return range;
  return client_->MakeRequestError("cannot query the offsets of " + partition.ToString(), code);
}

StatusOr<std::vector<KafkaMessage>> BrokerQueries::FetchMessages(const TopicPartition& partition,
                                                                 int64_t offset, size_t max_count) {
  ASSIGN_OR_RETURN(const auto cursor, PartitionCursor::Open(*client_, partition, offset));
  std::vector<KafkaMessage> messages;
  while (messages.size() < max_count && !cursor->is_at_end()) {
    ASSIGN_OR_RETURN(std::optional<KafkaMessage> message, cursor->ReadMessage(kBrokerTimeoutMs));
    if (message) {
      messages.push_back(*std::move(message));
    } else if (!cursor->is_at_end()) {
      return client_->MakeRequestError("cannot fetch from " + partition.ToString(),
                                       RD_KAFKA_RESP_ERR__TIMED_OUT);
    }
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
  const KafkaPointer<rd_kafka_event_t, rd_kafka_event_destroy> event(
      rd_kafka_queue_poll(queue.get(), kBrokerTimeoutMs));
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
