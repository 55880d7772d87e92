#include "tools/ingest/consumer_group.h"

#include <span>

namespace neurocut::tools::ingest {
namespace {

using PartitionList =
    KafkaPointer<rd_kafka_topic_partition_list_t, rd_kafka_topic_partition_list_destroy>;
using Message = KafkaPointer<rd_kafka_message_t, rd_kafka_message_destroy>;

}  // namespace

StatusOr<std::unique_ptr<ConsumerGroup>> ConsumerGroup::Join(const IngestOptions& options,
                                                             const std::string& group) {
  const auto configure = [](rd_kafka_conf_t* configuration) {
    rd_kafka_conf_set_rebalance_cb(configuration, HandleRebalance);
  };
  ASSIGN_OR_RETURN(auto client, KafkaClient::Create(options, RD_KAFKA_CONSUMER,
                                                    {{"group.id", group},
                                                     {"enable.auto.commit", "false"},
                                                     {"session.timeout.ms", "10000"}},
                                                    configure));
  rd_kafka_poll_set_consumer(client->handle());
  const PartitionList topics(rd_kafka_topic_partition_list_new(1));
  rd_kafka_topic_partition_list_add(topics.get(), options.topic.c_str(), RD_KAFKA_PARTITION_UA);
  if (const rd_kafka_resp_err_t code = rd_kafka_subscribe(client->handle(), topics.get())) {
    return MakeError(StatusCode::kInvalidArgument, "cannot join the consumer group {}: {}", group,
                     rd_kafka_err2str(code));
  }
  std::unique_ptr<ConsumerGroup> member(new ConsumerGroup(options.topic));
  client->set_owner(member.get());
  member->client_ = std::move(client);
  return member;
}

ConsumerGroup::~ConsumerGroup() { rd_kafka_consumer_close(client_->handle()); }

Status ConsumerGroup::PollAssignment() {
  const Message error(rd_kafka_consumer_poll(client_->handle(), /*timeout_ms=*/0));
  if (!error) return OkStatus();
  const bool is_permanent = error->err == RD_KAFKA_RESP_ERR__FATAL ||
                            error->err == RD_KAFKA_RESP_ERR_GROUP_AUTHORIZATION_FAILED ||
                            error->err == RD_KAFKA_RESP_ERR_INVALID_SESSION_TIMEOUT;
  return MakeError(is_permanent ? StatusCode::kPermissionDenied : StatusCode::kUnavailable,
                   "consumer group: {}", rd_kafka_message_errstr(error.get()));
}

void ConsumerGroup::HandleRebalance(rd_kafka_t* handle, rd_kafka_resp_err_t code,
                                    rd_kafka_topic_partition_list_t* assignment, void* client) {
  if (code != RD_KAFKA_RESP_ERR__ASSIGN_PARTITIONS) {
    // partitions_ stays until the next assignment, so training continues during a rebalance.
    rd_kafka_assign(handle, nullptr);
    return;
  }
  auto& self = *static_cast<ConsumerGroup*>(static_cast<KafkaClient*>(client)->owner());
  self.partitions_.clear();
  for (const rd_kafka_topic_partition_t& entry : std::span(assignment->elems, assignment->cnt)) {
    self.partitions_.insert(entry.partition);
  }
  rd_kafka_assign(handle, PartitionList(rd_kafka_topic_partition_list_new(0)).get());
}

void ConsumerGroup::CommitOffsets(const std::map<int32_t, int64_t>& offsets) {
  if (offsets.empty()) return;
  const PartitionList list(rd_kafka_topic_partition_list_new(offsets.size()));
  for (const auto& [index, offset] : offsets) {
    rd_kafka_topic_partition_list_add(list.get(), topic_.c_str(), index)->offset = offset;
  }
  rd_kafka_commit(client_->handle(), list.get(), /*async=*/1);
}

}  // namespace neurocut::tools::ingest
