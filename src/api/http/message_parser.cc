#include "api/http/message_parser.h"

#include <boost/beast/core/string.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <charconv>
#include <optional>

namespace neurocut::api {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

constexpr uint32_t kMaxResponseHeaderBytes = 64 << 10;
constexpr size_t kMaxResponseBodyBytes = 256 << 20;
// A larger body buffer is freed between messages.
constexpr size_t kRetainedBodyBytes = 4 << 10;
// Spare capacity, so that the JSON parser need not copy a body to pad it.
constexpr size_t kBodyPaddingBytes = 64;

// RFC 9112, section 3.2.2: a server must accept "http://authority/path" as a target.
void SetTarget(std::string_view target, HttpMessage& message) {
  message.target = target;
  if (target.starts_with('/')) return;
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (!beast::iequals(target.substr(0, scheme.size()), scheme)) continue;
    const size_t path_offset = std::min(target.find_first_of("/?", scheme.size()), target.size());
    message.authority = target.substr(scheme.size(), path_offset - scheme.size());
    message.target.replace(0, path_offset, target.substr(path_offset).starts_with('/') ? "" : "/");
  }
}

// Parses one message into an HttpMessage.
template <bool kIsRequest>
class MessageReader final : public http::basic_parser<kIsRequest> {
 public:
  explicit MessageReader(HttpMessage& message) : message_(message) {}

  void DiscardBody() { is_discarding_ = true; }

 private:
  using Text = beast::string_view;
  using Error = beast::error_code;

  void on_request_impl(http::verb, Text method, Text target, int version, Error&) override {
    message_.method.assign(method.data(), method.size());
    SetTarget({target.data(), target.size()}, message_);
    message_.is_http_1_0 = version == 10;
  }
  void on_response_impl(int status_code, Text, int, Error&) override {
    message_.status_code = status_code;
  }
  void on_field_impl(http::field name, Text name_text, Text value, Error& error) override {
    if (this->is_header_done()) return;  // A trailer field.
    if (name == http::field::authorization) {
      message_.authorization.assign(value.data(), value.size());
    } else if (name == http::field::host) {
      if (message_.authority.empty()) message_.authority.assign(value.data(), value.size());
    } else if (name == http::field::origin) {
      message_.has_origin = true;
    } else if (name == http::field::expect) {
      message_.expects_continue = beast::iequals(value, "100-continue");
    } else if (name == http::field::transfer_encoding && !beast::iequals(value, "chunked")) {
      error = http::error::bad_transfer_encoding;
    } else if (beast::iequals(name_text, "Inference-Header-Content-Length")) {
      message_.inference_header_length.assign(value.data(), value.size());
    } else if (beast::iequals(name_text, kClusterIdFieldName)) {
      message_.cluster_id.assign(value.data(), value.size());
    } else if (beast::iequals(name_text, kCommitFieldName)) {
      message_.commit_token.assign(value.data(), value.size());
    } else if (beast::iequals(name_text, kElapsedFieldName)) {
      std::from_chars(value.begin(), value.end(), message_.elapsed_ms);
    }
  }
  void on_header_impl(Error&) override { message_.is_keep_alive = this->keep_alive(); }
  void on_body_init_impl(const boost::optional<uint64_t>&, Error&) override {}
  size_t on_body_impl(Text bytes, Error&) override {
    if (is_discarding_) return bytes.size();
    message_.body.reserve(message_.body.size() + bytes.size() + kBodyPaddingBytes);
    message_.body.append(bytes.data(), bytes.size());
    return bytes.size();
  }
  void on_chunk_header_impl(uint64_t, Text, Error&) override {}
  size_t on_chunk_body_impl(uint64_t, Text bytes, Error& error) override {
    return on_body_impl(bytes, error);
  }
  void on_finish_impl(Error&) override {}

  HttpMessage& message_;
  bool is_discarding_ = false;
};

template <bool kIsRequest>
class BeastParser final : public HttpParser {
 public:
  BeastParser(uint32_t max_header_bytes, size_t max_body_bytes)
      : max_header_bytes_(max_header_bytes), max_body_bytes_(max_body_bytes) {}

  StatusOr<Event> Parse(std::string_view& input) override {
    if (!reader_) {
      ClearBody();
      // RFC 9112, section 2.2: empty lines may precede a message.
      input.remove_prefix(std::min(input.find_first_not_of("\r\n"), input.size()));
      if (input.empty()) return Event::kNeedInput;
      StartMessage();
    }
    while (!reader_->is_done()) {
      if (input.empty()) return Event::kNeedInput;
      const bool is_in_header = !reader_->is_header_done();
      beast::error_code error;
      const size_t byte_count =
          reader_->put(boost::asio::const_buffer(input.data(), input.size()), error);
      input.remove_prefix(byte_count);
      // Beast's own limit covers neither the sum of many fields nor chunk lines and trailers.
      if (is_in_header) header_byte_count_ += byte_count;
      const bool needs_input = error == http::error::need_more;
      if (header_byte_count_ + (needs_input ? input.size() : 0) > max_header_bytes_) {
        return ConvertError(http::error::header_limit);
      }
      if (needs_input) return Event::kNeedInput;
      if (error) return ConvertError(error);
      if (is_in_header && reader_->is_header_done()) return Event::kHeader;
    }
    reader_.reset();
    return Event::kMessage;
  }

  HttpMessage& message() override { return message_; }
  bool IsInMessage() const override { return reader_.has_value(); }

  void DiscardBody() override {
    if (reader_) reader_->DiscardBody();
    ClearBody();
  }

 private:
  void StartMessage() {
    message_.authority.clear();
    message_.authorization.clear();
    message_.cluster_id.clear();
    message_.commit_token.clear();
    message_.inference_header_length.clear();
    message_.elapsed_ms = 0;
    message_.expects_continue = false;
    message_.has_origin = false;
    header_byte_count_ = 0;
    reader_.emplace(message_);
    reader_->header_limit(max_header_bytes_);
    reader_->body_limit(max_body_bytes_);
  }

  void ClearBody() {
    message_.body.clear();
    if (message_.body.capacity() > kRetainedBodyBytes) message_.body.shrink_to_fit();
  }

  Status ConvertError(beast::error_code error) const {
    if (error == http::error::header_limit) {
      return MakeError(StatusCode::kOutOfRange, "the HTTP header exceeds the limit of {} bytes",
                       max_header_bytes_);
    }
    if (error == http::error::body_limit) {
      return MakeError(StatusCode::kOutOfRange, "the HTTP body exceeds the limit of {} bytes",
                       max_body_bytes_);
    }
    return MakeError(StatusCode::kInvalidArgument, "malformed HTTP message: {}", error.message());
  }

  const uint32_t max_header_bytes_;
  const size_t max_body_bytes_;
  HttpMessage message_;
  std::optional<MessageReader<kIsRequest>> reader_;  // Absent between messages.
  size_t header_byte_count_ = 0;
};

}  // namespace

std::unique_ptr<HttpParser> HttpParser::CreateForRequests(uint32_t max_header_bytes,
                                                          size_t max_body_bytes) {
  return std::make_unique<BeastParser<true>>(max_header_bytes, max_body_bytes);
}

std::unique_ptr<HttpParser> HttpParser::CreateForResponses() {
  return std::make_unique<BeastParser<false>>(kMaxResponseHeaderBytes, kMaxResponseBodyBytes);
}

}  // namespace neurocut::api
