// Ownership of librdkafka's handles.
#pragma once

#include <librdkafka/rdkafka.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"
#include "tools/ingest/ingest_options.h"

namespace neurocut::tools::ingest {

inline constexpr int kBrokerTimeoutMs = 10'000;

template <auto kDestroy>
struct KafkaDeleter {
  void operator()(auto* object) const { kDestroy(object); }
};
template <typename Object, auto kDestroy>
using KafkaPointer = std::unique_ptr<Object, KafkaDeleter<kDestroy>>;

// A consumer or a producer, with its connections to the brokers. Not thread-safe.
class KafkaClient {
 public:
  // The user's properties override `properties`. `configure` may set callbacks, which get this
  // object as their opaque pointer.
  static StatusOr<std::unique_ptr<KafkaClient>> Create(
      const IngestOptions& options, rd_kafka_type_t type, KafkaProperties properties,
      const std::function<void(rd_kafka_conf_t*)>& configure = {});

  rd_kafka_t* handle() const { return handle_.get(); }
  // For the callbacks of `configure`.
  void* owner() const { return owner_; }
  void set_owner(void* owner) { owner_ = owner; }
  // The result lives as long as this object.
  StatusOr<rd_kafka_topic_t*> GetTopic(const std::string& name);

  // The number of failed and lost connections so far.
  uint64_t PollErrorCount();
  // Returns a kUnavailable error. For a timeout, it includes the cause of the last failed
  // connection.
  Status MakeRequestError(std::string_view context, rd_kafka_resp_err_t code);

 private:
  KafkaClient() = default;

  static void RecordError(rd_kafka_t* handle, int code, const char* reason, void* client);

  void* owner_ = nullptr;
  uint64_t error_count_ = 0;
  std::string last_error_;
  KafkaPointer<rd_kafka_t, rd_kafka_destroy> handle_;
  std::map<std::string, KafkaPointer<rd_kafka_topic_t, rd_kafka_topic_destroy>> topics_;
};

}  // namespace neurocut::tools::ingest
