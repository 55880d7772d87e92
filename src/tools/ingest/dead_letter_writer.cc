#include "tools/ingest/dead_letter_writer.h"

#include <bit>
#include <utility>

namespace neurocut::tools::ingest {
namespace {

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
                                        {"linger.ms", "0"},
                                        {"message.max.bytes", "100000000"},
                                        {"message.timeout.ms", std::to_string(kBrokerTimeoutMs)}},
                                       configure));
  std::unique_ptr<DeadLetterWriter> writer(new DeadLetterWriter(options, std::move(client)));
  writer->client_->set_owner(writer.get());
  return writer;
}

void DeadLetterWriter::RecordDelivery(rd_kafka_t* /*handle*/, const rd_kafka_message_t* message,
                                      void* client) {
  auto& self = *static_cast<DeadLetterWriter*>(static_cast<KafkaClient*>(client)->owner());
  const auto entry = self.awaited_codes_.extract(std::bit_cast<uintptr_t>(message->_private));
  if (entry) *entry.mapped() = message->err;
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
  std::vector<rd_kafka_resp_err_t> codes(letters.size(), RD_KAFKA_RESP_ERR__TIMED_OUT);
  const uintptr_t first_id = std::exchange(next_letter_id_, next_letter_id_ + letters.size());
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
        value.size(), RD_KAFKA_VTYPE_HEADERS, headers.get(), RD_KAFKA_VTYPE_OPAQUE,
        std::bit_cast<void*>(first_id + index), RD_KAFKA_VTYPE_END);
    if (code == RD_KAFKA_RESP_ERR_NO_ERROR) {
      std::ignore = headers.release();  // The produced message owns them.
      awaited_codes_[first_id + index] = &codes[index];
    } else {
      codes[index] = code;
    }
  }
  const auto find_awaited = [&] {
    return std::pair(awaited_codes_.lower_bound(first_id),
                     awaited_codes_.lower_bound(first_id + letters.size()));
  };
  client_->AwaitResponse([&] {
    client_->PollErrorCount();  // It serves the delivery reports.
    const auto [begin, end] = find_awaited();
    return begin == end;
  });
  const auto [begin, end] = find_awaited();
  awaited_codes_.erase(begin, end);
  return codes;
}

}  // namespace neurocut::tools::ingest
