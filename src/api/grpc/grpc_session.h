// The server side of one gRPC connection. nghttp2 does the HTTP/2 framing, on the serving thread.
#pragma once

#include <memory>

#include "api/http_context.h"
#include "api/session.h"
#include "transport/stream.h"

namespace neurocut::api {

// The arguments must outlive the session. Its first input is the HTTP/2 connection preface.
std::unique_ptr<Session> CreateGrpcSession(ThreadContext& thread, transport::Stream& stream);

}  // namespace neurocut::api
