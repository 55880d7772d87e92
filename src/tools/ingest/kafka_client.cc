#include "tools/ingest/kafka_client.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <mutex>

#include "base/notes.h"
#include "tools/ingest/background_task.h"

namespace neurocut::tools::ingest {
namespace {

using Configuration = KafkaPointer<rd_kafka_conf_t, rd_kafka_conf_destroy>;

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
// A request in progress may take this long after a stop request.
constexpr Duration kStopTimeout = 1s;
// During a longer pause, a partition's leader may have changed and changed back.
constexpr Duration kMaxPollInterval = 10s;

struct RequiredProperty {
  const char* key;
  std::string_view value;
  std::string_view effect;  // Of another value.
};

constexpr auto kRequiredProperties = std::to_array<RequiredProperty>({
    // Without version negotiation, librdkafka fetches in a format that marks no aborted
    // transaction.
    {"api.version.request", "true", "aborted rows could be learned"},
    {"api.version.fallback.ms", "0", "aborted rows could be learned"},
    {"enable.sasl.oauthbearer.unsecure.jwt", "false",
     "librdkafka crashes when it renews the token"},
});

// Earlier exit handlers, such as OpenSSL's, would free state that librdkafka's threads still use.
void SkipEarlierExitHandlers(int exit_status, void* /*argument*/) {
  std::fflush(nullptr);
  std::_Exit(exit_status);
}

// An error concerns the first property that fails, and quotes it unless `is_secret`.
StatusOr<Configuration> CreateConfiguration(const KafkaProperties& properties, bool is_secret) {
  Configuration configuration(rd_kafka_conf_new());
  std::array<char, 512> text{};
  for (const auto& [key, value] : properties) {
    const rd_kafka_conf_res_t result = rd_kafka_conf_set(configuration.get(), key.c_str(),
                                                         value.c_str(), text.data(), text.size());
    if (result == RD_KAFKA_CONF_OK) continue;
    if (!is_secret) return MakeError(kInvalid, "invalid Kafka option: {}", text.data());
    if (result == RD_KAFKA_CONF_UNKNOWN) {
      return Status(kInvalid, "expected KEY=VALUE, but the key is not a property of librdkafka");
    }
    return MakeError(kInvalid, "librdkafka refuses the value of the property {}", key);
  }
  for (const auto& [key, required_value, effect] : kRequiredProperties) {
    size_t size = text.size();
    rd_kafka_conf_get(configuration.get(), key, text.data(), &size);
    if (text.data() == required_value) continue;
    return MakeError(kInvalid, "the Kafka property {} must be {}, or {}", key, required_value,
                     effect);
  }
  return configuration;
}

// Replaces each word of the user's values in `text` by its key.
std::string RedactValues(std::string text, const KafkaProperties& properties) {
  constexpr size_t kMinRedactedBytes = 5;  // Spares numbers and "true".
  KafkaProperties replacements;
  for (const auto& [key, value] : properties) {
    for (const auto word : absl::StrSplit(value, ' ')) {
      if (word.size() >= kMinRedactedBytes) replacements.emplace_back(word, "<" + key + ">");
    }
  }
  absl::StrReplaceAll(replacements, &text);
  return text;
}

// Set while this thread creates a client, which logs the path of each file that it cannot read.
thread_local const KafkaProperties* redacted_properties = nullptr;

// Also runs on librdkafka's threads.
void PrintLogLine(const rd_kafka_t* /*handle*/, int /*level*/, const char* facility,
                  const char* text) {
  // Failures also reach RecordError. CONFWARN reports a consumer's property given to a producer.
  const std::string_view name = facility;
  if (name == "FAIL" || name == "CONFWARN") return;
  PrintNote(fmt::format("librdkafka: {}",
                        redacted_properties ? RedactValues(text, *redacted_properties) : text));
}

}  // namespace

// Observes the responses on librdkafka's threads, before their messages are queued. Thread-safe.
class KafkaClient::ConnectionHistory {
 public:
  struct Broker {
    TimePoint fetch_time = kDistantPast;
    TimePoint reconnect_time = kDistantPast;  // Of the first handshake after a fetch.
  };

  static rd_kafka_resp_err_t AddInterceptor(rd_kafka_t* handle, const rd_kafka_conf_t*,
                                            void* history, char*, size_t) {
    return rd_kafka_interceptor_add_on_response_received(handle, "neurocut", RecordResponse,
                                                         history);
  }

  Broker GetBroker(int32_t broker_id) {
    const std::lock_guard lock(mutex_);
    return brokers_[broker_id];
  }

 private:
  static rd_kafka_resp_err_t RecordResponse(rd_kafka_t*, int, const char*, int32_t broker_id,
                                            int16_t api_key, int16_t, int32_t, size_t, int64_t,
                                            rd_kafka_resp_err_t code, void* history) {
    constexpr int16_t kFetchKey = 1;
    constexpr int16_t kApiVersionsKey = 18;  // The first request of each connection.
    ConnectionHistory& self = *static_cast<ConnectionHistory*>(history);
    const std::lock_guard lock(self.mutex_);
    Broker& broker = self.brokers_[broker_id];
    if (api_key == kFetchKey && code == RD_KAFKA_RESP_ERR_NO_ERROR) {
      broker.fetch_time = BootClock::now();
    } else if (api_key == kApiVersionsKey && broker.fetch_time > broker.reconnect_time) {
      broker.reconnect_time = BootClock::now();
    }
    return RD_KAFKA_RESP_ERR_NO_ERROR;
  }

  std::mutex mutex_;
  std::map<int32_t, Broker> brokers_;
};

Status CheckLastKafkaProperty(const KafkaProperties& properties) {
  return CreateConfiguration(properties, /*is_secret=*/true).status();
}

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
  // A follower may lack messages that were read, which would look like a truncated partition.
  properties.emplace_back("client.rack", "");
  ASSIGN_OR_RETURN(Configuration configuration,
                   CreateConfiguration(properties, /*is_secret=*/false));
  std::unique_ptr<KafkaClient> client(new KafkaClient(options));
  client->connections_ = new ConnectionHistory();
  rd_kafka_conf_interceptor_add_on_new(configuration.get(), "neurocut",
                                       ConnectionHistory::AddInterceptor, client->connections_);
  rd_kafka_conf_set_opaque(configuration.get(), client.get());
  rd_kafka_conf_set_error_cb(configuration.get(), RecordError);
  rd_kafka_conf_set_log_cb(configuration.get(), PrintLogLine);
  if (configure) configure(configuration.get());
  std::array<char, 512> error{};
  redacted_properties = &options.kafka_properties;
  // A failure frees the configuration's interceptors, so it cannot be destroyed then either.
  client->handle_ = rd_kafka_new(type, configuration.release(), error.data(), error.size());
  redacted_properties = nullptr;
  on_exit(SkipEarlierExitHandlers, nullptr);
  if (client->handle_ == nullptr) {
    return MakeError(kInvalid, "invalid Kafka options: {}",
                     RedactValues(error.data(), options.kafka_properties));
  }
  return client;
}

StatusOr<rd_kafka_topic_t*> KafkaClient::GetTopic(const std::string& name) {
  rd_kafka_topic_t*& topic = topics_[name];
  if (topic == nullptr) topic = rd_kafka_topic_new(handle_, name.c_str(), nullptr);
  if (topic == nullptr) return MakeRequestError("topic " + name, rd_kafka_last_error());
  return topic;
}

bool KafkaClient::AwaitResponse(absl::FunctionRef<bool()> is_done) const {
  const TimePoint start_time = BootClock::now();
  bool result = false;
  // librdkafka's own timeout, which has the better error, comes first.
  WaitUntil(start_time + kBrokerTimeoutMs * 1ms + 1s, [&] {
    result = is_done();
    return result || (options_.is_stop_requested() && BootClock::now() > start_time + kStopTimeout);
  });
  return result;
}

uint64_t KafkaClient::PollErrorCount() {
  const TimePoint now = BootClock::now();
  if (now > std::exchange(poll_time_, now) + kMaxPollInterval) interruption_time_ = now;
  rd_kafka_poll(handle_, /*timeout_ms=*/0);
  return error_count_;
}

TimePoint KafkaClient::GetInterruptionTime(int32_t broker_id) const {
  return std::max(interruption_time_, connections_->GetBroker(broker_id).reconnect_time);
}

TimePoint KafkaClient::GetFetchTime(int32_t broker_id) const {
  return connections_->GetBroker(broker_id).fetch_time;
}

Status KafkaClient::MakeRequestError(std::string_view context, rd_kafka_resp_err_t code) {
  const bool has_connection_error = code < 0 && PollErrorCount() > 0;
  return MakeError(StatusCode::kUnavailable, "{}: {}{}", context, rd_kafka_err2str(code),
                   has_connection_error ? "; the last connection error was " + last_error_ : "");
}

void KafkaClient::RecordError(rd_kafka_t* /*handle*/, int code, const char* reason, void* client) {
  KafkaClient& self = *static_cast<KafkaClient*>(client);
  ++self.error_count_;
  if (code == RD_KAFKA_RESP_ERR__UNKNOWN_TOPIC || code == RD_KAFKA_RESP_ERR__UNKNOWN_PARTITION ||
      code == RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART) {
    self.interruption_time_ = BootClock::now();
  }
  // That code follows the error with the cause.
  if (code != RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN || self.last_error_.empty())
    self.last_error_ = reason;
}

}  // namespace neurocut::tools::ingest
