#pragma once

#include <cstddef>
#include <functional>
#include <string_view>

#include "base/time.h"

namespace neurocut::api {

struct ConnectionUsage {
  size_t buffered_bytes = 0;      // This connection's part of ServerContext::buffered_bytes.
  bool is_authenticated = false;  // Some request has passed AccessPolicy::Authenticate.
  std::move_only_function<void()> on_authenticated;  // Optional. Called when that first holds.
};

// The protocol of one client connection. One thread makes all calls.
class Session {
 public:
  // How often the owner calls HasExpired.
  static constexpr Duration kExpiryInterval = 100ms;
  // Responses are formatted this many bytes at a time, and only while no output is queued, so that
  // scores do not age behind a client that does not read.
  static constexpr size_t kWriteBytes = 64 << 10;
  // How long a closing connection waits for the client's end of stream.
  static constexpr Duration kLingerTimeout = 5s;

  virtual ~Session() = default;

  ConnectionUsage& usage() { return usage_; }

  // See StreamHandlers.
  virtual size_t HandleInput(std::string_view input) = 0;
  virtual void HandleInputEnd() = 0;
  // Call it after replies have arrived, and when the stream's output has drained.
  virtual void WriteResponses() = 0;
  // Applies the timeouts. Returns true if the caller must destroy the session.
  virtual bool HasExpired(TimePoint now) = 0;

 private:
  ConnectionUsage usage_;
};

}  // namespace neurocut::api
