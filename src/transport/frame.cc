#include "transport/frame.h"

#include <array>

#include "base/bytes.h"
#include "transport/fragments.h"

namespace neurocut::transport {
namespace {

constexpr size_t kFragmentDataBytes = 1 << 20;

uint32_t ComputeChecksum(std::string_view payload) {
  return static_cast<uint32_t>(HashBytes(payload));
}

}  // namespace

StatusOr<std::string> EncodeFrame(const google::protobuf::MessageLite& message, bool has_checksum) {
  const size_t size = message.ByteSizeLong();
  if (size > kMaxFrameBytes) {
    return MakeError(StatusCode::kOutOfRange, "a message of {} bytes exceeds the limit of {}", size,
                     kMaxFrameBytes);
  }
  const size_t header_bytes = sizeof(uint32_t) * (has_checksum ? 2 : 1);
  std::string frame(header_bytes + size, '\0');
  char* payload = frame.data() + header_bytes;
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(payload));
  const std::array<uint32_t, 2> header = {static_cast<uint32_t>(size),
                                          has_checksum ? ComputeChecksum({payload, size}) : 0};
  std::memcpy(frame.data(), header.data(), header_bytes);
  return frame;
}

std::string EncodeMessageFrames(const wire::Envelope& message, bool has_checksum) {
  if (auto frame = EncodeFrame(message, has_checksum); frame.ok()) return *std::move(frame);
  std::string frames;
  frames.reserve(message.ByteSizeLong() / 100 * 101);  // With space for the fragments' headers.
  const MessageSplitter splitter(message, kFragmentDataBytes);
  for (size_t index = 0; index < splitter.fragment_count(); ++index) {
    frames += EncodeFrame(splitter.MakeFragment(index), has_checksum).value();
  }
  return frames;
}

StatusOr<std::optional<std::string_view>> ParseFrame(std::string_view& input,
                                                     size_t max_payload_bytes, bool has_checksum) {
  ByteReader reader(input);
  const auto size = reader.ReadValue<uint32_t>();
  if (size > max_payload_bytes) {
    return MakeError(StatusCode::kOutOfRange, "a frame of {} bytes exceeds the limit of {}", size,
                     max_payload_bytes);
  }
  const uint32_t checksum = has_checksum ? reader.ReadValue<uint32_t>() : 0;
  const std::string_view payload = reader.ReadBytes(size);
  if (!reader.ok()) return std::nullopt;
  if (has_checksum && checksum != ComputeChecksum(payload)) {
    return MakeError(StatusCode::kDataLoss, "a frame of {} bytes has a wrong checksum", size);
  }
  input = reader.remaining();
  return payload;
}

}  // namespace neurocut::transport
