#include "tools/ingest/consumer_group.h"

#include <span>

#include "tools/ingest/background_task.h"

namespace neurocut::tools::ingest {
namespace {

using Message = KafkaPointer<rd_kafka_message_t, rd_kafka_message_destroy>;

// After that, the coordinator removes the member when its session expires.
constexpr Duration kLeaveTimeout = 2s;
// A rebalance may wait for a session to expire.
constexpr Duration kAssignmentTimeout = 15s;

}  // namespace

StatusOr<std::unique_ptr<ConsumerGroup>> ConsumerGroup::Join(const IngestOptions& options,
                                                             const std::string& group,
                                                             int32_t partition_count) {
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
  std::unique_ptr<ConsumerGroup> member(new ConsumerGroup(options.topic, partition_count));
  client->set_owner(member.get());
  member->client_ = std::move(client);
  return member;
}

ConsumerGroup::~ConsumerGroup() {
  rd_kafka_t* const handle = client_->handle();
  const KafkaPointer<rd_kafka_queue_t, rd_kafka_queue_destroy> queue(rd_kafka_queue_new(handle));
  const KafkaPointer<rd_kafka_error_t, rd_kafka_error_destroy> error(
      rd_kafka_consumer_close_queue(handle, queue.get()));
  if (error) return;
  WaitUntil(BootClock::now() + kLeaveTimeout, [&] {
    rd_kafka_queue_poll_callback(queue.get(), /*timeout_ms=*/0);
    return rd_kafka_consumer_closed(handle) != 0;
  });
}

Status ConsumerGroup::PollAssignment() {
  const Message error(rd_kafka_consumer_poll(client_->handle(), /*timeout_ms=*/0));
  if (!error) {
    if (BootClock::now() - kAssignmentTimeout < unassigned_time_) return OkStatus();
    if (partitions_.empty()) {
      for (int32_t index = 0; index < partition_count_; ++index) partitions_.insert(index);
    }
    // librdkafka retries a missing coordinator without any error.
    return MakeError(StatusCode::kUnavailable,
                     "the consumer group has sent no assignment for over {:g} s; its coordinator "
                     "may be unavailable",
                     ToSeconds(kAssignmentTimeout));
  }
  const bool is_permanent = error->err == RD_KAFKA_RESP_ERR__FATAL ||
                            error->err == RD_KAFKA_RESP_ERR_GROUP_AUTHORIZATION_FAILED ||
                            error->err == RD_KAFKA_RESP_ERR_INVALID_SESSION_TIMEOUT;
  return MakeError(is_permanent ? StatusCode::kPermissionDenied : StatusCode::kUnavailable,
                   "consumer group: {}", rd_kafka_message_errstr(error.get()));
}

void ConsumerGroup::HandleRebalance(rd_kafka_t* handle, rd_kafka_resp_err_t code,
                                    rd_kafka_topic_partition_list_t* assignment, void* client) {
  auto& self = *static_cast<ConsumerGroup*>(static_cast<KafkaClient*>(client)->owner());
  if (code != RD_KAFKA_RESP_ERR__ASSIGN_PARTITIONS) {
    self.unassigned_time_ = std::min(self.unassigned_time_, BootClock::now());
    // partitions_ stays until the next assignment, so training continues during a rebalance.
    rd_kafka_assign(handle, nullptr);
    return;
  }
  self.unassigned_time_ = kDistantFuture;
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
