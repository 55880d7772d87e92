// The state that HTTP sessions share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>

#include "gateway/http_server.h"
#include "gateway/json_request_parser.h"
#include "gateway/reply_inbox.h"

namespace neurocut {

class HttpSession;

// Shared by all threads of a server.
struct ServerContext {
  const HttpServerOptions options;
  GatewayService& service;
  const AccessPolicy access{options.tokens};
  GatewayMetrics metrics;
  std::atomic<size_t> connection_count = 0;
  std::atomic<size_t> buffered_bytes = 0;
};

// Shared by the sessions of one thread, and used on that thread only.
struct ThreadContext {
  // Where the reply to a service call goes.
  struct Recipient {
    HttpSession* session = nullptr;
    uint64_t request_number = 0;
  };

  ServerContext& server;
  std::shared_ptr<ReplyInbox> inbox;
  std::unique_ptr<JsonRequestParser> json_parser =
      JsonRequestParser::Create(server.options.settings);
  // By ticket. A ticket is never reused, and a reply whose ticket was erased is dropped.
  absl::flat_hash_map<uint64_t, Recipient> recipients;
  uint64_t last_ticket = 0;
  // Scratch buffers.
  std::string body;
  std::string output;
};

}  // namespace neurocut
