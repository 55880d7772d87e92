#include "tools/ingest/dead_letter_writer.h"

namespace neurocut::tools::ingest {
namespace {

void RecordDelivery(rd_kafka_t* /*handle*/, const rd_kafka_message_t* message, void* /*client*/) {
  *static_cast<rd_kafka_resp_err_t*>(message->_private) = message->err;
}

bool IsTooLarge(rd_kafka_resp_err_t code) {
  return code == RD_KAFKA_RESP_ERR_MSG_SIZE_TOO_LARGE ||
         code == RD_KAFKA_RESP_ERR_RECORD_LIST_TOO_LARGE;
}

}  // namespace

StatusOr<std::unique_ptr<DeadLetterWriter>> DeadLetterWriter::Create(const IngestOptions& options) {
  const auto configure = [](rd_kafka_conf_t* configuration) {
    rd_kafka_conf_set_dr_msg_cb(configuration, RecordDelivery);
  };
  ASSIGN_OR_RETURN(auto client,
                   KafkaClient::Create(options, RD_KAFKA_PRODUCER,
                                       {{"acks", "all"},
                                        {"message.max.bytes", "100000000"},
                                        {"message.timeout.ms", std::to_string(kBrokerTimeoutMs)}},
                                       configure));
  return std::unique_ptr<DeadLetterWriter>(new DeadLetterWriter(options, std::move(client)));
}

Status DeadLetterWriter::WriteLetters(std::span<const DeadLetter> letters) {
  std::vector<rd_kafka_resp_err_t> codes = DeliverLetters(letters, /*includes_content=*/true);
  for (size_t index = 0; index < letters.size(); ++index) {
    // The broker refuses a whole record batch, so the letter is first resent by itself.
    for (const bool includes_content : {true, false}) {
      if (!IsTooLarge(codes[index])) break;
      codes[index] = DeliverLetters(letters.subspan(index, 1), includes_content).front();
    }
    if (codes[index] != RD_KAFKA_RESP_ERR_NO_ERROR) {
      return client_->MakeRequestError(
          "cannot write to the dead-letter topic " + options_.dead_letter_topic, codes[index]);
    }
  }
  return OkStatus();
}

std::vector<rd_kafka_resp_err_t> DeadLetterWriter::DeliverLetters(
    std::span<const DeadLetter> letters, bool includes_content) {
  std::vector<rd_kafka_resp_err_t> codes(letters.size(), RD_KAFKA_RESP_ERR__IN_PROGRESS);
  for (size_t index = 0; index < letters.size(); ++index) {
    const KafkaMessage& message = letters[index].message;
    const TopicPartition partition = message.GetPartition();
    KafkaPointer<rd_kafka_headers_t, rd_kafka_headers_destroy> headers(rd_kafka_headers_new(4));
    for (const auto& [name, value] : {std::pair("neurocut.cause", letters[index].cause),
                                      {"neurocut.topic", partition.topic},
                                      {"neurocut.partition", std::to_string(partition.index)},
                                      {"neurocut.offset", std::to_string(message.offset())}}) {
      rd_kafka_header_add(headers.get(), name, -1, value.data(), value.size());
    }
    const std::string_view key = includes_content ? message.key() : std::string_view();
    const std::string_view value = includes_content ? message.value() : std::string_view();
    // The RD_KAFKA_V macros are GNU extensions.
    const rd_kafka_resp_err_t code = rd_kafka_producev(
        client_->handle(), RD_KAFKA_VTYPE_TOPIC, options_.dead_letter_topic.c_str(),
        RD_KAFKA_VTYPE_KEY, key.data(), key.size(), RD_KAFKA_VTYPE_VALUE, value.data(),
        value.size(), RD_KAFKA_VTYPE_HEADERS, headers.get(), RD_KAFKA_VTYPE_OPAQUE, &codes[index],
        RD_KAFKA_VTYPE_END);
    if (code == RD_KAFKA_RESP_ERR_NO_ERROR) {
      std::ignore = headers.release();  // The produced message owns them.
    } else {
      codes[index] = code;
    }
  }
  // message.timeout.ms bounds the wait. No delivery report may outlive `codes`.
  while (rd_kafka_flush(client_->handle(), kBrokerTimeoutMs) != RD_KAFKA_RESP_ERR_NO_ERROR) {
  }
  return codes;
}

}  // namespace neurocut::tools::ingest
