#pragma once

#include <nghttp2/nghttp2.h>

#include <bit>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "tests/api/socket_client.h"

namespace neurocut::api {

// A blocking gRPC client that lets a test choose each frame. tests/system has the real clients.
class GrpcClient {
 public:
  struct Call {
    int32_t id = 0;
    std::string input;
    std::map<std::string, std::string> fields;
    std::optional<uint32_t> close_code;
  };

  explicit GrpcClient(const tools::Endpoint& endpoint, uint32_t window_bytes = 1 << 20)
      : socket_(endpoint) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_session_callbacks_new(&callbacks);
    nghttp2_session_callbacks_set_on_header_callback(
        callbacks,
        [](nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name, size_t name_size,
           const uint8_t* value, size_t value_size, uint8_t, void* self) {
          GetCall(self, frame->hd.stream_id).fields[{name, name + name_size}] = {
              value, value + value_size};
          return 0;
        });
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
        callbacks,
        [](nghttp2_session*, uint8_t, int32_t id, const uint8_t* data, size_t size, void* self) {
          GetCall(self, id).input.append(data, data + size);
          return 0;
        });
    nghttp2_session_callbacks_set_on_stream_close_callback(
        callbacks, [](nghttp2_session*, int32_t id, uint32_t code, void* self) {
          GetCall(self, id).close_code = code;
          return 0;
        });
    nghttp2_option* options = nullptr;
    nghttp2_option_new(&options);
    nghttp2_option_set_max_send_header_block_length(options, 1 << 20);
    nghttp2_session_client_new2(&session_, callbacks, this, options);
    nghttp2_option_del(options);
    nghttp2_session_callbacks_del(callbacks);
    const nghttp2_settings_entry window = {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, window_bytes};
    nghttp2_submit_settings(session_, 0, &window, 1);
  }
  GrpcClient(const GrpcClient&) = delete;
  GrpcClient& operator=(const GrpcClient&) = delete;
  ~GrpcClient() { nghttp2_session_del(session_); }

  static std::string FrameMessage(const std::string& message) {
    std::string bytes(1, '\0');
    AppendValue(bytes, std::byteswap<uint32_t>(message.size()));
    return bytes + message;
  }

  // Adds these fields to the header of each later call.
  void SetMetadata(std::multimap<std::string, std::string> metadata) {
    metadata_ = std::move(metadata);
  }

  // Returns once `body` is sent, or the call is closed.
  Call& StartCall(const std::string& method, std::string_view body, bool ends_input = true,
                  const std::string& authorization = "none") {
    std::vector<std::pair<std::string, std::string>> texts = {
        {":method", "POST"},
        {":scheme", "http"},
        {":authority", "gateway"},
        {":path", method.starts_with('/') ? method : "/inference.GRPCInferenceService/" + method},
        {"content-type", "application/grpc"},
        {"authorization", authorization}};
    texts.insert(texts.end(), metadata_.begin(), metadata_.end());
    std::vector<nghttp2_nv> fields;
    fields.reserve(texts.size());
    for (auto& [name, value] : texts) {
      fields.push_back({reinterpret_cast<uint8_t*>(name.data()),
                        reinterpret_cast<uint8_t*>(value.data()), name.size(), value.size()});
    }
    body_ = body;
    ends_input_ = ends_input;
    const nghttp2_data_provider provider{.read_callback = ReadBody};
    const int32_t id =
        nghttp2_submit_request(session_, nullptr, fields.data(), fields.size(), &provider, nullptr);
    Call& call = calls_[id] = {id};
    RunUntil([&] { return body_.empty() || call.close_code; });
    return call;
  }

  // Returns nullopt once the call is closed.
  template <typename Message>
  std::optional<Message> ReceiveMessage(Call& call) {
    ByteReader reader("");
    std::string_view bytes;
    RunUntil([&] {
      reader = ByteReader(call.input);
      reader.ReadValue<uint8_t>();
      bytes = reader.ReadBytes(std::byteswap(reader.ReadValue<uint32_t>()));
      return reader.ok() || call.close_code;
    });
    Message message;
    if (!reader.ok() || !message.ParseFromString(std::string(bytes))) return std::nullopt;
    call.input = std::string(reader.remaining());
    return message;
  }

  // Returns -1 for a call that was reset without a status.
  int ReceiveStatusCode(Call& call) {
    RunUntil([&] { return call.close_code.has_value(); });
    return call.fields.contains("grpc-status") ? std::stoi(call.fields["grpc-status"]) : -1;
  }

  void CancelCall(Call& call) {
    nghttp2_submit_rst_stream(session_, 0, call.id, NGHTTP2_CANCEL);
    RunUntil([&] { return call.close_code.has_value(); });
  }

  // Sends RST_STREAM even if the call is closed, as when the frame crosses the call's status.
  void SendReset(const Call& call) {
    std::string frame("\0\0\4\3\0", 5);
    AppendValue(frame, std::byteswap(call.id));
    AppendValue(frame, std::byteswap<uint32_t>(NGHTTP2_CANCEL));
    socket_.Send(frame);
  }

  bool HasGoaway() const { return nghttp2_session_check_request_allowed(session_) == 0; }

  void WaitForGoaway() {
    RunUntil([this] { return HasGoaway(); });
  }

  void WaitForClose() {
    while (!socket_.ReceiveRaw().empty()) {
    }
  }

 private:
  static Call& GetCall(void* self, int32_t id) {
    return static_cast<GrpcClient*>(self)->calls_[id];
  }

  static ssize_t ReadBody(nghttp2_session*, int32_t, uint8_t* buffer, size_t capacity,
                          uint32_t* flags, nghttp2_data_source*, void* self) {
    GrpcClient& client = *static_cast<GrpcClient*>(self);
    const size_t size = client.body_.copy(reinterpret_cast<char*>(buffer), capacity);
    client.body_.remove_prefix(size);
    if (client.body_.empty() && client.ends_input_) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return size > 0 || client.ends_input_ ? static_cast<ssize_t>(size)
                                          : ssize_t{NGHTTP2_ERR_DEFERRED};
  }

  void RunUntil(const auto& is_done) {
    for (;;) {
      const uint8_t* data = nullptr;
      while (const ssize_t size = std::max<ssize_t>(nghttp2_session_mem_send(session_, &data), 0)) {
        socket_.Send({reinterpret_cast<const char*>(data), static_cast<size_t>(size)});
      }
      if (is_done()) return;
      const std::string input = socket_.ReceiveRaw();
      ASSERT_FALSE(input.empty()) << "the connection has closed";
      nghttp2_session_mem_recv(session_, reinterpret_cast<const uint8_t*>(input.data()),
                               input.size());
    }
  }

  SocketClient socket_;
  nghttp2_session* session_ = nullptr;
  std::map<int32_t, Call> calls_;
  std::multimap<std::string, std::string> metadata_;
  std::string_view body_;
  bool ends_input_ = false;
};

}  // namespace neurocut::api
