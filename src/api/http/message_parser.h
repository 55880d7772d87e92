// Incremental parsing of HTTP/1.x messages, for the gateway and its clients.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut::api {

// The response field with the time from a score request's arrival to the measurement of its age.
inline constexpr char kElapsedFieldName[] = "Neurocut-Elapsed-Ms";
// In every response. A request that has it is refused by any other cluster.
inline constexpr char kClusterIdFieldName[] = "Neurocut-Cluster-Id";
// See runtime::CommitTokens.
inline constexpr char kCommitFieldName[] = "Neurocut-Commit";

// The parts of a message that neurocut uses. The strings keep their capacity between messages.
struct HttpMessage {
  std::string method;
  std::string target;     // Without the scheme and authority of an absolute target.
  std::string authority;  // Of an absolute target, or else the Host field.
  std::string authorization;
  std::string inference_header_length;  // The Inference-Header-Content-Length field.
  std::string cluster_id;               // The kClusterIdFieldName field.
  std::string commit_token;             // The kCommitFieldName field.
  int status_code = 0;
  uint32_t elapsed_ms = 0;  // The kElapsedFieldName field, or 0.
  bool is_http_1_0 = false;
  bool is_keep_alive = false;
  bool expects_continue = false;
  bool has_origin = false;
  std::string body;
};

// Not thread-safe.
class HttpParser {
 public:
  enum class Event { kNeedInput, kHeader, kMessage };

  static std::unique_ptr<HttpParser> CreateForRequests(uint32_t max_header_bytes,
                                                       size_t max_body_bytes);
  static std::unique_ptr<HttpParser> CreateForResponses();

  virtual ~HttpParser() = default;

  // Removes a prefix of `input` and returns the next event. Each message yields kHeader and then
  // kMessage. After kNeedInput, the next `input` must start with what remains of this one. Fails
  // with kInvalidArgument or kOutOfRange; the parser must not be used again.
  virtual StatusOr<Event> Parse(std::string_view& input) = 0;

  // Valid from kHeader until the first Parse call after kMessage.
  virtual HttpMessage& message() = 0;
  // Whether a part of a message has been seen.
  virtual bool IsInMessage() const = 0;
  // Frees the present message's body, and stores none of the rest of it.
  virtual void DiscardBody() = 0;
};

}  // namespace neurocut::api
