// Splits a message of any size into fragments, and assembles it again. Protocol Buffers cannot
// serialize more than 2 GiB, so the split follows the message's fields and not its encoding.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "wire/messages.pb.h"

namespace neurocut::transport {

// Each fragment has at most `max_data_bytes` of data, except that the numeric fields of one
// submessage stay together. The data is copied only by MakeFragment.
class MessageSplitter {
 public:
  // `message` must outlive this object, and must not change.
  MessageSplitter(const wire::Envelope& message, size_t max_data_bytes);

  size_t fragment_count() const { return parts_.size(); }
  // Returns an envelope that holds a Fragment.
  wire::Envelope MakeFragment(size_t index) const;

 private:
  struct Part {
    wire::Fragment fragment;  // Its data is from one of the members below, if that is set.
    const google::protobuf::Message* message = nullptr;
    std::string_view bytes;
  };

  void AddMessage(const google::protobuf::Message& message);
  void AddElement(const google::protobuf::Message& parent,
                  const google::protobuf::FieldDescriptor* field, int index);
  void AddBytes(std::string_view bytes);

  const size_t max_data_bytes_;
  wire::Fragment parent_fragment_;  // Has the path of the element that is being added.
  std::vector<Part> parts_;
};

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
