#include "api/grpc/grpc_session.h"

#include <nghttp2/nghttp2.h>

#include <array>
#include <map>
#include <vector>

#include "api/grpc/grpc_call.h"
#include "api/grpc/reset_limiter.h"

namespace neurocut::api {
namespace {

constexpr uint32_t kMaxConcurrentCalls = 1024;
constexpr uint32_t kCallWindowBytes = 1 << 20;
constexpr int32_t kConnectionWindowBytes = 16 << 20;
// Larger metadata closes the connection, as one field of this size does in nghttp2. It bounds the
// work for a header that HPACK expands.
constexpr size_t kMaxDecodedHeaderBytes = 64 << 10;
constexpr std::string_view kContentType = "application/grpc";

std::string_view ViewText(const uint8_t* data, size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

// nghttp2 copies the name and the value when the field is submitted.
nghttp2_nv MakeField(std::string_view name, std::string_view value) {
  const auto get_bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.begin()));
  };
  return {get_bytes(name), get_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

class GrpcSession final : public Session {
 public:
  GrpcSession(ThreadContext& thread, transport::Stream& stream)
      : thread_(thread), limits_(thread.server.options.limits), stream_(stream) {
    CreateHttp2Session();
    const auto settings = std::to_array<nghttp2_settings_entry>(
        {{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMaxConcurrentCalls},
         {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kCallWindowBytes},
         {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, limits_.max_header_bytes}});
    nghttp2_submit_settings(http2_.get(), NGHTTP2_FLAG_NONE, settings.data(), settings.size());
    nghttp2_session_set_local_window_size(http2_.get(), NGHTTP2_FLAG_NONE, 0,
                                          kConnectionWindowBytes);
  }

  size_t HandleInput(std::string_view input) override {
    reset_limiter_.DetectStall(BootClock::now());
    const auto* bytes = reinterpret_cast<const uint8_t*>(input.begin());
    if (nghttp2_session_mem_recv(http2_.get(), bytes, input.size()) < 0) Close();
    // Calls that the client holds back would reach their deadlines soon after they arrive, and
    // their resets would count as early ones.
    if (std::exchange(has_received_reset_, false)) stream_.AcknowledgeInput();
    WriteResponses();
    return input.size();
  }

  // An HTTP/2 client ends each call by itself, so this one has gone.
  void HandleInputEnd() override { Close(); }

  void WriteResponses() override {
    while (!is_closing_ && stream_.GetQueuedByteCount() == 0) {
      now_ = BootClock::now();
      output_stale_at_ = kDistantFuture;
      for (auto& [id, entry] : calls_) AdvanceCall(id, entry);
      if (!SendFrames()) break;
    }
    if (is_closing_) return;
    if (nghttp2_session_want_read(http2_.get()) == 0 &&
        nghttp2_session_want_write(http2_.get()) == 0) {
      return Close();
    }
    // Any frame can cause output, so a client that does not read is not read either.
    stream_.GetQueuedByteCount() > 0 ? stream_.PauseReading() : stream_.ResumeReading();
  }

  bool HasExpired(TimePoint now) override {
    reset_limiter_.DetectStall(now);
    if (stream_.GetQueuedByteCount() > 0) {
      return now + kExpiryInterval >= output_stale_at_ || now >= written_at_ + limits_.send_timeout;
    }
    if (is_closing_) return now >= written_at_ + kLingerTimeout;
    if (thread_.server.is_draining()) SubmitGoaway();
    for (auto& [id, entry] : calls_) {
      if (entry.call.HasExpired(now)) ResetStream(id, NGHTTP2_REFUSED_STREAM);
    }
    if (!calls_.empty()) {
      active_at_ = now;
    } else if (now >= active_at_ + limits_.idle_timeout) {
      nghttp2_session_terminate_session(http2_.get(), NGHTTP2_NO_ERROR);
    }
    WriteResponses();
    return false;
  }

 private:
  struct CallEntry {
    CallEntry(ThreadContext& thread, Session& session) : call(thread, session) {}

    GrpcCall call;
    bool has_response_header = false;
  };

  // Adapts a method to a callback of nghttp2, whose last argument is the session's user data.
  template <auto kMethod, typename... Arguments>
  static auto Forward(nghttp2_session*, Arguments... arguments, void* self) {
    return (static_cast<GrpcSession*>(self)->*kMethod)(arguments...);
  }

  void CreateHttp2Session() {
    using Frame = const nghttp2_frame*;
    using Bytes = const uint8_t*;
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_option* options = nullptr;
    NEUROCUT_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
    NEUROCUT_CHECK(nghttp2_option_new(&options) == 0);
    nghttp2_session_callbacks_set_on_header_callback(
        callbacks,
        Forward<&GrpcSession::HandleField, Frame, Bytes, size_t, Bytes, size_t, uint8_t>);
    nghttp2_session_callbacks_set_on_begin_headers_callback(
        callbacks, Forward<&GrpcSession::HandleHeaderStart, Frame>);
    nghttp2_session_callbacks_set_on_frame_recv_callback(
        callbacks, Forward<&GrpcSession::HandleReceivedFrame, Frame>);
    nghttp2_session_callbacks_set_on_frame_send_callback(
        callbacks, Forward<&GrpcSession::HandleSentFrame, Frame>);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
        callbacks, Forward<&GrpcSession::HandleData, uint8_t, int32_t, Bytes, size_t>);
    nghttp2_session_callbacks_set_on_stream_close_callback(
        callbacks, Forward<&GrpcSession::HandleStreamClose, int32_t, uint32_t>);
    nghttp2_option_set_no_auto_window_update(options, 1);
    nghttp2_option_set_no_closed_streams(options, 1);
    // reset_limiter_ replaces this limit, which also counts the resets at deadlines.
    nghttp2_option_set_stream_reset_rate_limit(options, UINT32_MAX, UINT32_MAX);
    nghttp2_session* session = nullptr;
    NEUROCUT_CHECK(nghttp2_session_server_new2(&session, callbacks, this, options) == 0);
    http2_.reset(session);
    nghttp2_option_del(options);
    nghttp2_session_callbacks_del(callbacks);
  }

  GrpcCall* FindCall(int32_t id) {
    const auto found = calls_.find(id);
    return found == calls_.end() ? nullptr : &found->second.call;
  }

  int HandleHeaderStart(const nghttp2_frame*) {
    header_ = {};
    return 0;
  }

  int HandleField(const nghttp2_frame*, const uint8_t* name_data, size_t name_size,
                  const uint8_t* value_data, size_t value_size, uint8_t) {
    header_.byte_count += name_size + value_size;
    if (header_.byte_count > kMaxDecodedHeaderBytes) return NGHTTP2_ERR_CALLBACK_FAILURE;
    const std::string_view name = ViewText(name_data, name_size);
    const std::string_view value = ViewText(value_data, value_size);
    if (name == ":path") header_.path = value;
    if (name == "authorization") header_.authorization = value;
    if (name == "neurocut-commit") header_.commit_token = value;
    if (name == "grpc-timeout") header_.timeout = value;
    if (name == "content-type") header_.is_grpc = value.starts_with(kContentType);
    return 0;
  }

  int HandleReceivedFrame(const nghttp2_frame* frame) {
    const int32_t id = frame->hd.stream_id;
    if (frame->hd.type == NGHTTP2_HEADERS && frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      active_at_ = BootClock::now();
      if (header_.is_grpc) {
        calls_.try_emplace(id, thread_, *this).first->second.call.Start(header_);
      } else {
        ResetStream(id, NGHTTP2_HTTP_1_1_REQUIRED);
      }
    }
    if (frame->hd.type == NGHTTP2_RST_STREAM) {
      has_received_reset_ = true;
      RemoveCall(id);
      if (!reset_limiter_.AdmitReset(id, BootClock::now())) {
        SubmitLastGoaway(NGHTTP2_ENHANCE_YOUR_CALM);
      }
    }
    if (GrpcCall* call = FindCall(id); call != nullptr && EndsStream(*frame)) call->EndInput();
    return 0;
  }

  // Tells a client to stop sending once its call has a status.
  int HandleSentFrame(const nghttp2_frame* frame) {
    const int32_t id = frame->hd.stream_id;
    if (EndsStream(*frame) && nghttp2_session_get_stream_remote_close(http2_.get(), id) == 0) {
      ResetStream(id, NGHTTP2_NO_ERROR);
    }
    return 0;
  }

  static bool EndsStream(const nghttp2_frame& frame) {
    return (frame.hd.type == NGHTTP2_HEADERS || frame.hd.type == NGHTTP2_DATA) &&
           (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
  }

  // Only each call's own window applies backpressure, so that a full call blocks no other.
  int HandleData(uint8_t, int32_t id, const uint8_t* data, size_t size) {
    if (GrpcCall* call = FindCall(id)) call->AppendInput(ViewText(data, size));
    return nghttp2_session_consume_connection(http2_.get(), size);
  }

  int HandleStreamClose(int32_t id, uint32_t) {
    RemoveCall(id);
    return 0;
  }

  void RemoveCall(int32_t id) {
    const GrpcCall* call = FindCall(id);
    if (call == nullptr) return;
    if (const std::optional<Duration> timeout = call->timeout();
        timeout && usage().is_authenticated) {
      reset_limiter_.RecordCallEnd(id, call->start_time(), *timeout, BootClock::now());
    }
    calls_.erase(id);
  }

  // RFC 9113, section 6.8: the first GOAWAY admits the calls that are in transit, and the second
  // names the last call that is answered.
  void SubmitGoaway() {
    if (!std::exchange(has_first_goaway_, true)) {
      nghttp2_submit_shutdown_notice(http2_.get());
    } else if (thread_.server.HasGracePeriodEnded()) {
      SubmitLastGoaway(NGHTTP2_NO_ERROR);
    }
  }

  void SubmitLastGoaway(nghttp2_error_code code) {
    if (std::exchange(has_last_goaway_, true)) return;
    nghttp2_submit_goaway(http2_.get(), NGHTTP2_FLAG_NONE,
                          nghttp2_session_get_last_proc_stream_id(http2_.get()), code, nullptr, 0);
  }

  void ResetStream(int32_t id, nghttp2_error_code code) {
    nghttp2_submit_rst_stream(http2_.get(), NGHTTP2_FLAG_NONE, id, code);
  }

  void AdvanceCall(int32_t id, CallEntry& entry) {
    if (const size_t byte_count = entry.call.Advance(now_); byte_count > 0) {
      nghttp2_session_consume_stream(http2_.get(), id, byte_count);
    }
    const bool has_output = !entry.call.output().empty();
    const std::optional<Status> status = entry.call.GetFinalStatus();
    if (!has_output && !status) return;
    if (std::exchange(entry.has_response_header, true)) {
      nghttp2_session_resume_data(http2_.get(), id);
      return;
    }
    std::vector fields = {MakeField(":status", "200"), MakeField("content-type", kContentType)};
    if (has_output) {
      const nghttp2_data_provider provider{.read_callback =
                                               Forward<&GrpcSession::ReadOutput, int32_t, uint8_t*,
                                                       size_t, uint32_t*, nghttp2_data_source*>};
      nghttp2_submit_response(http2_.get(), id, fields.data(), fields.size(), &provider);
    } else {
      SubmitStatus(id, *status, std::move(fields));
    }
  }

  // A call without any message has its status in the response header, which permits retries.
  void SubmitStatus(int32_t id, const Status& status, std::vector<nghttp2_nv> header_fields = {}) {
    std::vector<nghttp2_nv> fields = std::move(header_fields);
    const bool is_trailer = fields.empty();
    const std::string code = std::to_string(GetGrpcStatusCode(status));
    const std::string message = EncodeGrpcMessage(status);
    fields.push_back(MakeField("grpc-status", code));
    if (!status.ok()) fields.push_back(MakeField("grpc-message", message));
    if (is_trailer) {
      nghttp2_submit_trailer(http2_.get(), id, fields.data(), fields.size());
    } else {
      nghttp2_submit_response(http2_.get(), id, fields.data(), fields.size(), nullptr);
    }
  }

  ssize_t ReadOutput(int32_t id, uint8_t* buffer, size_t capacity, uint32_t* flags,
                     nghttp2_data_source*) {
    GrpcCall& call = *FindCall(id);
    transport::ByteQueue& output = call.output();
    if (!output.empty()) {
      // The client's window held the score back for too long. This resets the stream.
      if (now_ >= call.output_stale_at()) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
      output_stale_at_ = std::min(output_stale_at_, call.output_stale_at());
    }
    const size_t byte_count = output.view().copy(reinterpret_cast<char*>(buffer), capacity);
    output.Consume(byte_count);
    if (const std::optional<Status> status = call.GetFinalStatus(); status && output.empty()) {
      *flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
      SubmitStatus(id, *status);
    } else if (byte_count == 0) {
      return NGHTTP2_ERR_DEFERRED;
    }
    return byte_count;
  }

  // Returns whether there were any.
  bool SendFrames() {
    size_t byte_count = 0;
    while (byte_count < kWriteBytes) {
      const uint8_t* data = nullptr;
      const ssize_t size = nghttp2_session_mem_send(http2_.get(), &data);
      if (size < 0) Close();
      if (size <= 0) break;
      stream_.Append(ViewText(data, size));
      byte_count += size;
    }
    if (byte_count == 0) return false;
    stream_.Flush();
    written_at_ = now_;
    return true;
  }

  void Close() {
    is_closing_ = true;
    written_at_ = BootClock::now();
    stream_.CloseAfterFlush();
  }

  ThreadContext& thread_;
  const HttpLimits& limits_;
  transport::Stream& stream_;
  std::map<int32_t, CallEntry> calls_;  // By stream id.
  GrpcMetadata header_;                 // Of the one request whose header is being received.
  ResetLimiter reset_limiter_{BootClock::now(), kExpiryInterval};
  std::unique_ptr<nghttp2_session, decltype(&nghttp2_session_del)> http2_{nullptr,
                                                                          nghttp2_session_del};
  bool has_received_reset_ = false;  // In the present input.
  bool has_first_goaway_ = false;
  bool has_last_goaway_ = false;
  bool is_closing_ = false;

  TimePoint now_ = BootClock::now();  // The start of the present write.
  TimePoint written_at_ = now_;
  TimePoint active_at_ = now_;
  // When the oldest score of the last write becomes stale.
  TimePoint output_stale_at_ = kDistantFuture;
};

}  // namespace

std::unique_ptr<Session> CreateGrpcSession(ThreadContext& thread, transport::Stream& stream) {
  return std::make_unique<GrpcSession>(thread, stream);
}

}  // namespace neurocut::api
