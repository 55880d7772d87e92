// A frame is a 32-bit payload size, a 32-bit checksum (only on links without TLS) and the payload.
// Integers are little-endian. A frame with an empty payload is a keepalive.
#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "runtime/configuration.h"
#include "wire/messages.pb.h"

namespace neurocut::transport {

inline constexpr size_t kMaxFrameBytes = 512 << 20;
// A handshake has a replacement count for each of 4,096 nodes, and the configuration.
inline constexpr size_t kMaxHandshakeBytes = (32 << 10) + runtime::kMaxConfigurationBytes;

// Fails if `message` exceeds kMaxFrameBytes.
StatusOr<std::string> EncodeFrame(const google::protobuf::MessageLite& message, bool has_checksum);

// Returns one frame or, if `message` exceeds kMaxFrameBytes, the frames of its fragments.
std::string EncodeMessageFrames(const wire::Envelope& message, bool has_checksum);

// Removes the first frame from `input` and returns its payload, which points into the same bytes.
// Returns nullopt while the frame is incomplete. An excessive size fails without the payload.
StatusOr<std::optional<std::string_view>> ParseFrame(std::string_view& input,
                                                     size_t max_payload_bytes, bool has_checksum);

}  // namespace neurocut::transport
