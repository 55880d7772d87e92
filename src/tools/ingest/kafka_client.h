// librdkafka's handles, and calls of them with a deadline.
#pragma once

#include <absl/functional/function_ref.h>
#include <librdkafka/rdkafka.h>

#include <cstdint>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <thread>

#include "base/status.h"
#include "base/time.h"
#include "tools/ingest/ingest_options.h"

namespace neurocut::tools::ingest {

inline constexpr int kBrokerTimeoutMs = 10'000;

template <auto kDestroy>
struct KafkaDeleter {
  void operator()(auto* object) const { kDestroy(object); }
};
template <typename Object, auto kDestroy>
using KafkaPointer = std::unique_ptr<Object, KafkaDeleter<kDestroy>>;
using PartitionList =
    KafkaPointer<rd_kafka_topic_partition_list_t, rd_kafka_topic_partition_list_destroy>;

// Fails if librdkafka refuses the last of `properties`, or if its value is unsafe. The error has no
// value and no unknown key, since either may contain a password.
Status CheckLastKafkaProperty(const KafkaProperties& properties);

// A consumer or a producer, with its connections to the brokers. Its librdkafka handles live until
// the process exits, because rd_kafka_destroy has no timeout, and never returns after a topic was
// deleted. Not thread-safe.
class KafkaClient {
 public:
  // The user's properties override `properties`. `configure` may set callbacks, which get this
  // object as their opaque pointer. `options` must outlive the result.
  static StatusOr<std::unique_ptr<KafkaClient>> Create(
      const IngestOptions& options, rd_kafka_type_t type, KafkaProperties properties,
      const std::function<void(rd_kafka_conf_t*)>& configure = {});

  const IngestOptions& options() const { return options_; }
  rd_kafka_t* handle() const { return handle_; }
  // For the callbacks of `configure`.
  void* owner() const { return owner_; }
  void set_owner(void* owner) { owner_ = owner; }
  StatusOr<rd_kafka_topic_t*> GetTopic(const std::string& name);

  // WaitUntil with the deadline of a broker request, which a stop request shortens.
  bool AwaitResponse(absl::FunctionRef<bool()> is_done) const;
  // Runs `call`, which blocks in librdkafka, on a thread of its own. Returns nullopt if
  // AwaitResponse fails. `call` then goes on, so it must own everything that it uses.
  template <typename Call>
  std::optional<std::invoke_result_t<Call>> RunBlockingCall(Call call) const {
    std::packaged_task<std::invoke_result_t<Call>()> task(std::move(call));
    auto result = task.get_future();
    std::thread(std::move(task)).detach();
    const auto is_ready = [&] { return result.wait_for(0s) == std::future_status::ready; };
    return AwaitResponse(is_ready) ? std::optional(result.get()) : std::nullopt;
  }

  // The number of failed and lost connections that librdkafka has reported. It omits repeated
  // errors and those of idle connections.
  uint64_t PollErrorCount();
  // The last time at which a broker's log may have been replaced unseen: a connection that had
  // fetched from it was reopened, a topic was missing, or this process resumed after a long pause.
  TimePoint GetInterruptionTime(int32_t broker_id) const;
  // When the broker last answered a fetch.
  TimePoint GetFetchTime(int32_t broker_id) const;
  // Returns a kUnavailable error. For a timeout, it includes the cause of the last failed
  // connection.
  Status MakeRequestError(std::string_view context, rd_kafka_resp_err_t code);

 private:
  class ConnectionHistory;

  explicit KafkaClient(const IngestOptions& options) : options_(options) {}

  static void RecordError(rd_kafka_t* handle, int code, const char* reason, void* client);

  const IngestOptions& options_;
  void* owner_ = nullptr;
  uint64_t error_count_ = 0;
  std::string last_error_;
  TimePoint poll_time_ = BootClock::now();
  TimePoint interruption_time_ = kDistantPast;  // For all brokers.
  ConnectionHistory* connections_ = nullptr;    // It lives as long as the handle.
  rd_kafka_t* handle_ = nullptr;
  std::map<std::string, rd_kafka_topic_t*> topics_;
};

}  // namespace neurocut::tools::ingest
