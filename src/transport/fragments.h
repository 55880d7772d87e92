// Splits a message of any size into fragments, and assembles it again. Protocol Buffers cannot
// serialize more than 2 GiB, so the split follows the message's fields and not its encoding.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "base/status.h"
#include "wire/messages.pb.h"

namespace neurocut::transport {

// Calls `on_fragment` with envelopes that hold a Fragment. Each has at most `max_data_bytes` of
// data, except that the numeric fields of one submessage stay together.
void SplitMessage(const wire::Envelope& message, size_t max_data_bytes,
                  absl::FunctionRef<void(const wire::Envelope&)> on_fragment);

// Takes one sender's fragments in order. Not thread-safe. Discard it after an error.
class MessageAssembler {
 public:
  // The default exceeds the gradients of the largest partition.
  explicit MessageAssembler(size_t max_field_bytes = size_t{1} << 36)
      : max_field_bytes_(max_field_bytes) {}

  // Returns the message after its last fragment, and nullopt before.
  StatusOr<std::optional<wire::Envelope>> AddFragment(const wire::Fragment& fragment);

 private:
  Status AppendFieldBytes(const wire::Fragment& fragment, google::protobuf::Message& parent,
                          const google::protobuf::FieldDescriptor& field);

  size_t max_field_bytes_;
  wire::Envelope message_;
  std::string field_bytes_;  // The received prefix of a bytes field.
};

}  // namespace neurocut::transport
