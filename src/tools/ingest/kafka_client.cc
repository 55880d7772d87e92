#include "tools/ingest/kafka_client.h"

#include <array>

#include "base/notes.h"

namespace neurocut::tools::ingest {
namespace {

// Runs on librdkafka's threads.
void PrintLogLine(const rd_kafka_t* /*handle*/, int /*level*/, const char* facility,
                  const char* text) {
  // Failures also reach RecordError. CONFWARN reports a consumer's property given to a producer.
  const std::string_view name = facility;
  if (name != "FAIL" && name != "CONFWARN") PrintNote(fmt::format("librdkafka: {}", text));
}

}  // namespace

StatusOr<std::unique_ptr<KafkaClient>> KafkaClient::Create(
    const IngestOptions& options, rd_kafka_type_t type, KafkaProperties properties,
    const std::function<void(rd_kafka_conf_t*)>& configure) {
  properties.insert(properties.end(), {{"bootstrap.servers", options.brokers},
                                       {"client.id", "neurocut-ingest"},
                                       {"log_level", "4"},
                                       {"allow.auto.create.topics", "false"},
                                       {"reconnect.backoff.max.ms", "2000"},
                                       {"topic.metadata.refresh.interval.ms", "10000"}});
  properties.insert(properties.end(), options.kafka_properties.begin(),
                    options.kafka_properties.end());
  KafkaPointer<rd_kafka_conf_t, rd_kafka_conf_destroy> configuration(rd_kafka_conf_new());
  std::array<char, 512> error{};
  for (const auto& [key, value] : properties) {
    if (rd_kafka_conf_set(configuration.get(), key.c_str(), value.c_str(), error.data(),
                          error.size()) != RD_KAFKA_CONF_OK) {
      return MakeError(StatusCode::kInvalidArgument, "invalid Kafka option: {}", error.data());
    }
  }
  std::unique_ptr<KafkaClient> client(new KafkaClient());
  rd_kafka_conf_set_opaque(configuration.get(), client.get());
  rd_kafka_conf_set_error_cb(configuration.get(), RecordError);
  rd_kafka_conf_set_log_cb(configuration.get(), PrintLogLine);
  if (configure) configure(configuration.get());
  client->handle_.reset(rd_kafka_new(type, configuration.get(), error.data(), error.size()));
  if (!client->handle_) {
    return MakeError(StatusCode::kInvalidArgument, "invalid Kafka options: {}", error.data());
  }
  std::ignore = configuration.release();  // The handle owns it.
  return client;
}

StatusOr<rd_kafka_topic_t*> KafkaClient::GetTopic(const std::string& name) {
  auto& topic = topics_[name];
  if (!topic) topic.reset(rd_kafka_topic_new(handle(), name.c_str(), nullptr));
  if (!topic) return MakeRequestError("topic " + name, rd_kafka_last_error());
  return topic.get();
}

uint64_t KafkaClient::PollErrorCount() {
  rd_kafka_poll(handle(), /*timeout_ms=*/0);
  return error_count_;
}

Status KafkaClient::MakeRequestError(std::string_view context, rd_kafka_resp_err_t code) {
  const bool has_connection_error = code < 0 && PollErrorCount() > 0;
  return MakeError(StatusCode::kUnavailable, "{}: {}{}", context, rd_kafka_err2str(code),
                   has_connection_error ? "; the last connection error was " + last_error_ : "");
}

void KafkaClient::RecordError(rd_kafka_t* /*handle*/, int code, const char* reason, void* client) {
  KafkaClient& self = *static_cast<KafkaClient*>(client);
  ++self.error_count_;
  // That code follows the error with the cause.
  if (code != RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN || self.last_error_.empty())
    self.last_error_ = reason;
}

}  // namespace neurocut::tools::ingest
