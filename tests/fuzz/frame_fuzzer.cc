// Frames on links between nodes, and the messages in them.
#include "tests/fuzz/fuzzer.h"
#include "transport/fragments.h"
#include "transport/frame.h"
#include "transport/handshake.pb.h"
#include "wire/messages.pb.h"

namespace neurocut {

void TestInput(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  for (const bool has_checksum : {false, true}) {
    for (std::string_view remainder = input;;) {
      const size_t previous_size = remainder.size();
      const auto payload =
          transport::ParseFrame(remainder, transport::kMaxFrameBytes, has_checksum);
      if (!payload.ok() || !*payload) break;
      NEUROCUT_CHECK(remainder.size() + (*payload)->size() < previous_size);
    }
  }
  const std::string bytes(input);
  std::ignore = wire::Handshake().ParseFromString(bytes);
  wire::Envelope message;
  if (!message.ParseFromString(bytes)) return;
  std::ignore = transport::MessageAssembler(1 << 20).AddFragment(message.fragment());
  const std::string frame = transport::EncodeFrame(message, true).value();
  std::string_view remainder = frame;
  NEUROCUT_CHECK(transport::ParseFrame(remainder, transport::kMaxFrameBytes, true).value() ==
                 message.SerializeAsString());
  NEUROCUT_CHECK(remainder.empty());
}

}  // namespace neurocut
