// The response to GET /: a page that holds no data, and so needs no token. Its script polls
// GET /v1/status.
#pragma once

#include <string>

namespace neurocut::api {

struct StatusPage {
  std::string html;
  // Content-Type and the security policy, each followed by CRLF.
  std::string header_fields;
};

// Thread-safe.
const StatusPage& GetStatusPage();

}  // namespace neurocut::api
