// Copies the messages that cannot be learned to the dead-letter topic.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "tools/ingest/partition_cursor.h"

namespace neurocut::tools::ingest {

struct DeadLetter {
  KafkaMessage message;
  std::string cause;
};

// Not thread-safe.
class DeadLetterWriter {
 public:
  // `options` must outlive the result.
  static StatusOr<std::unique_ptr<DeadLetterWriter>> Create(const IngestOptions& options);

  // Returns once all in-sync replicas have every letter. After an error, which is kUnavailable,
  // they may have some. A letter that is too large for the topic is written with headers only.
  // The waits are like those of BrokerQueries.
  Status WriteLetters(std::span<const DeadLetter> letters);

 private:
  DeadLetterWriter(const IngestOptions& options, std::unique_ptr<KafkaClient> client)
      : options_(options), client_(std::move(client)) {}

  static void RecordDelivery(rd_kafka_t* handle, const rd_kafka_message_t* message, void* client);
  std::vector<rd_kafka_resp_err_t> DeliverLetters(std::span<const DeadLetter> letters,
                                                  bool includes_content);

  const IngestOptions& options_;
  std::unique_ptr<KafkaClient> client_;
  uintptr_t next_letter_id_ = 0;
  // Where each awaited delivery report is stored, by the letter's id.
  std::map<uintptr_t, rd_kafka_resp_err_t*> awaited_codes_;
};

}  // namespace neurocut::tools::ingest
