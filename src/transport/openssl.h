// Ownership and error reporting for OpenSSL objects.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string_view>
#include <system_error>

#include "base/status.h"

namespace neurocut::transport {

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

template <typename T, auto kFree>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<kFree>>;

// Describes the oldest error in this thread's OpenSSL error queue, and empties the queue.
inline Status TakeOpenSslError(StatusCode code, std::string_view context) {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) {
    return MakeError(code, "{}: {}", context,
                     std::generic_category().message(ERR_GET_REASON(error)));
  }
  const char* reason = ERR_reason_error_string(error);
  return MakeError(code, "{}: {}", context, reason != nullptr ? reason : "unknown OpenSSL error");
}

}  // namespace neurocut::transport
